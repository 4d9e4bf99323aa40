package compaction

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/knownissue"
)

// Every pass repeats the error of an extent's sample. Here no sampled frame is dead, and at least 68% of all are.
func TestKnownIssueExtentWithAnUnrepresentativeSampleIsNotReclaimed(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		var writes []*pendingWrite
		for index := range 150 {
			writes = append(writes, f.writeBytes(fmt.Sprintf("key%03d", index), 1000))
		}
		id := writes[0].getExtent()
		for _, write := range writes {
			require.Equal(t, id, write.getExtent())
			require.NoError(t, f.commitWrite(write))
		}
		f.waitUntilClosed(id)
		sampled := f.extents.GetRow(id).Sample.Frames
		for _, write := range writes {
			if !slices.ContainsFunc(sampled, func(frame *extent.SampledFrame) bool { return string(frame.Key) == write.key }) {
				f.deleteObject(write.key)
			}
		}
		f.startCompaction()
		time.Sleep(10 * testInterval)
		var violation error
		if f.hasRow(id) {
			violation = fmt.Errorf("extent %v remains with %d of %d objects", id, len(f.expected), len(writes))
		}
		knownissue.ExpectFailure(t, violation)
		f.requireContent()
	})
}
