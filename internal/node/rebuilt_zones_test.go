package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/disk"
)

func TestOneZoneOfARebuiltShardAcknowledgesNoWrite(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createOneObject()
		survivors := cluster.stopNodes(nineNodes)[4:]
		for index := range survivors {
			survivors[index].MarkerDisk = disk.NewMemory()
		}
		cluster.startNodes(survivors)
		time.Sleep(10 * time.Second)
		cluster.forceRecovery("c3")
		cluster.waitUntil(func() error { return cluster.putObject("c3", "bucket", "other", "new") })
		stopped := cluster.stopNodes(zoneB[1:])
		time.Sleep(20 * time.Second)
		require.Error(t, cluster.deleteOneObject(), "three of five voters, all in zone c, acknowledged a DELETE")

		// A second rebuild leaves voters only in zone c.
		cluster.forceRecovery("c3")
		time.Sleep(20 * time.Second)
		require.Error(t, cluster.deleteOneObject(), "a shard with all voters in zone c acknowledged a DELETE")
		require.Error(t, cluster.getObjects("c3").CreateBucket(t.Context(), "second"))
		require.Equal(t, "new", cluster.getContentOrError("c3", "bucket", "other"))
		status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"])
		require.NoError(t, err)
		require.Contains(t, strings.Join(status.Problems, "\n"), "refuse writes")

		cluster.startNodes(stopped)
		cluster.waitUntil(cluster.deleteOneObject)
	})
}

// Node a1 sends heartbeats and is the planner's first choice, but its store fails.
func TestRebuiltShardGainsASecondZoneDespiteATargetWithAFullJournalDisk(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createOneObject()
		configs := cluster.stopNodes(nineNodes)
		cluster.startNodes(configs[6:])
		time.Sleep(20 * time.Second)
		cluster.rebuildWithoutExclusion("c3")
		cluster.startNodes(configs[:1])
		time.Sleep(time.Second) // The store has opened, and is still passive.
		cluster.configs["a1"].JournalDisk.SetFull(true)
		time.Sleep(20 * time.Second)
		require.Error(t, cluster.deleteOneObject())
		cluster.startNodes(configs[5:6])
		time.Sleep(20 * time.Second)
		require.NoError(t, cluster.deleteOneObject())
	})
}
