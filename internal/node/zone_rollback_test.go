package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Only zone a loses data. Zone b runs, is reachable and has every entry throughout.
func TestRolledBackZoneAndLaggingZoneKeepAcknowledgedWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const bucketCount = 12
		for index := range bucketCount {
			require.NoError(t, cluster.getObjects("b1").CreateBucket(t.Context(), fmt.Sprint("bucket", index)))
			require.NoError(t, cluster.putObject("b1", fmt.Sprint("bucket", index), "manifest", "version 1"))
		}
		snapshotsOfA := cluster.stopNodes(zoneA)
		cluster.startNodes(snapshotsOfA)
		cluster.waitUntilHealthy()

		disksOfC := cluster.stopNodes(zoneC)
		time.Sleep(5 * time.Second)
		for index := range bucketCount {
			require.NoError(t, cluster.putObject("b1", fmt.Sprint("bucket", index), "manifest", "version 2"))
		}
		cluster.stopNodes(zoneA)
		time.Sleep(3 * time.Second)
		cluster.startNodes(snapshotsOfA)
		cluster.startNodes(disksOfC)
		time.Sleep(20 * time.Second)

		for index := range bucketCount {
			assert.Equal(t, "version 2", cluster.getContentOrError("b1", fmt.Sprint("bucket", index), "manifest"), "bucket%d", index)
		}
		cluster.waitUntilHealthy()
	})
}
