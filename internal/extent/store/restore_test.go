package store_test

import (
	"cmp"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
)

func TestRestoreReportsEveryFrameOfTheLastIntactBatch(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		id := gateway.Write(100).GetExtent()
		// Concurrent writes share batches. A batch is over when the next frame does not follow directly.
		const payloadSize, frameOverhead = 5000, 48 + 4 + 4
		var batch []*extenttest.Object
		for attempt := 0; len(batch) < 3; attempt++ {
			require.Less(t, attempt, 100, "no concurrent writes shared a batch")
			objects := make([]*extenttest.Object, 16)
			var writes sync.WaitGroup
			for index := range objects {
				object := extenttest.NewObject(payloadSize)
				object.Owner.BucketID += uint64(index)
				objects[index] = object
				writes.Go(func() {
					if written, err := gateway.Writer.WriteBytes(t.Context(), object.Owner, object.Data); assert.NoError(t, err) {
						object.Segments = written.Segments
						written.Release()
					}
				})
			}
			writes.Wait()
			slices.SortFunc(objects, func(a, b *extenttest.Object) int { return cmp.Compare(a.Segments[0].Offset, b.Segments[0].Offset) })
			batch = nil
			var frameEnd uint64
			for _, object := range objects {
				require.Equal(t, id, object.GetExtent())
				if object.Segments[0].Offset != frameEnd {
					batch = nil
				}
				batch = append(batch, object)
				frameEnd = object.Segments[0].Offset + uint64(payloadSize+frameOverhead+len(object.Owner.Key))
			}
		}
		torn := gateway.Write(10_000)
		require.Equal(t, id, torn.GetExtent())
		batchEnd, disks := torn.Segments[0].Offset, torn.Segments[0].Disks[:4]
		expected := &extent.Batch{End: batchEnd}
		for _, object := range batch {
			expected.Frames = append(expected.Frames,
				&extent.SampledFrame{BucketId: object.Owner.BucketID, Key: []byte(object.Owner.Key), Offset: object.Segments[0].Offset})
		}
		require.Equal(t, extent.AlignDown(expected.Frames[0].Offset), expected.Frames[0].Offset)
		for _, disk := range disks {
			cluster.TruncateReplica(disk, id, int64(batchEnd+4096))
		}
		restoreReplica := func(length, skipBelow uint64) (lastBatch *extent.Batch, restoredLength uint64, err error) {
			request := &extent.RestoreRequest{Disk: disks[0], ExtentId: uint64(id), Length: length, SkipBelow: skipBelow, Sources: disks}
			restoredLength, err = gateway.Client.Restore(t.Context(), request, func(step extent.RestoreStep) { lastBatch = step.LastBatch })
			return lastBatch, restoredLength, err
		}

		beforeTornEnd, length, err := restoreReplica(batchEnd+4096, 0)
		require.True(t, extent.HasStatus(err, extent.Status_STATUS_CORRUPT), "error: %v", err)
		require.Equal(t, batchEnd, length)
		atIntactEnd, _, err := restoreReplica(batchEnd, 0)
		require.NoError(t, err)

		for _, disk := range disks {
			extenttest.FlipPayloadBit(t, cluster, batch[1], disk, 0)
		}
		afterSkip, length, err := restoreReplica(batchEnd, batchEnd)
		require.ErrorIs(t, err, extent.ErrUnitSkipped)
		require.Equal(t, batchEnd, length)
		require.Nil(t, afterSkip)

		// The comparisons come last, so that they also detect keys that alias a reused buffer.
		require.Equal(t, expected.String(), beforeTornEnd.String())
		require.Equal(t, expected.String(), atIntactEnd.String())
	})
}
