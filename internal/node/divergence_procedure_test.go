package node

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

func (c *testCluster) listOtherNodes(excluded ...string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.nodes)), func(name string) bool { return slices.Contains(excluded, name) })
}

// listManifestVoters returns the sorted names of the voters of the shard that has the manifest.
func (c *testCluster) listManifestVoters(bucketID uint64) (names []string) {
	snapshot := c.getView("a1").Snapshot()
	for _, voter := range snapshot.FindShard(keys.EncodeObject(bucketID, "manifest")).Voters {
		names = append(names, snapshot.FindNode(topology.GetStoreNode(voter)).Name)
	}
	slices.Sort(names)
	return names
}

// divergeOneVoter returns the only node that has the deletion of the key "deleted", and which the other voters have outwaited.
func (c *testCluster) divergeOneVoter(bucketID uint64, absence time.Duration) string {
	voters := c.listManifestVoters(bucketID)
	restored, holder := voters[:4], voters[4]
	snapshots := c.stopNodes(restored)
	c.startNodes(snapshots)
	c.waitUntilHealthy()
	require.Equal(c.t, voters, c.listManifestVoters(bucketID))
	lagging := c.stopNodes(voters[5:])
	time.Sleep(5 * time.Second)
	require.NoError(c.t, c.getObjects(holder).DeleteObject(c.t.Context(), "bucket", object.Deletion{Key: "deleted"}).Err)
	time.Sleep(time.Second)
	holders := c.stopNodes(voters[:5])
	for index, snapshot := range snapshots {
		holders[index].JournalDisk, holders[index].MarkerDisk = snapshot.JournalDisk, disk.NewMemory()
	}
	c.startNodes(slices.Concat(holders[:4], lagging))
	time.Sleep(absence)
	require.Equal(c.t, "value", c.getContentOrError(voters[0], "bucket", "deleted"))
	require.NoError(c.t, c.putObject(voters[0], "bucket", "manifest", "version 2"))
	c.startNodes(holders[4:])
	time.Sleep(20 * time.Second)
	require.Equal(c.t, []string{holder}, c.waitForDivergedNodes(holder))
	return holder
}

// waitForDivergedNodes returns the diverged nodes once every shard without a diverged replica has nine live voters.
func (c *testCluster) waitForDivergedNodes(adminNode string) (names []string) {
	c.waitUntil(func() error {
		status, err := admin.GetStatus(c.t.Context(), c.nodes[adminNode])
		if err != nil {
			return err
		}
		var divergedShards []topology.ShardID
		names = nil
		for _, node := range status.Nodes {
			if len(node.DivergedShards) > 0 {
				names, divergedShards = append(names, node.Name), append(divergedShards, node.DivergedShards...)
			}
		}
		for _, shard := range status.Shards {
			if shard.LiveVoters < len(nineNodes) && !slices.Contains(divergedShards, shard.ID) {
				return fmt.Errorf("shard %d has %d live voters: %q", shard.ID, shard.LiveVoters, status.Problems)
			}
		}
		return nil
	})
	return names
}

// keepReturningHistory follows "Diverged replicas" in docs/operations.md.
func (c *testCluster) keepReturningHistory(holders ...string) {
	otherNames := c.listOtherNodes(holders...)
	others := c.stopNodes(otherNames)
	c.forceRecovery(holders[0])
	c.startNodes(others)
	c.runFor(20 * time.Second)
	diverged := c.waitForDivergedNodes(holders[0])
	require.Subset(c.t, otherNames, diverged)
	c.setExcludedStoresAside(diverged)
	c.waitUntilHealthy()
}

func TestOperatorKeepsTheHistoryOfAReturningZone(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneBByTimeout()
		cluster.keepReturningHistory(zoneB...)
		require.Equal(t, "version 2", cluster.getContentOrError("a1", "bucket", "manifest"))
	})
}

func TestDivergedNodesKeepBytesThatTheServingHistoryDoesNotReference(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneBByTimeout()
		time.Sleep(90 * time.Second) // Compaction and the check for orphans each make several passes.
		cluster.keepReturningHistory(zoneB...)
		require.Equal(t, "version 2", cluster.getContentOrError("a1", "bucket", "manifest"))
	})
}

func TestOperatorKeepsTheHistoryOfOneReturningVoter(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const bucketCount = 12
		for index := range bucketCount {
			require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), fmt.Sprint("bucket", index)))
			require.NoError(t, cluster.putObject("a1", fmt.Sprint("bucket", index), "key", "value"))
		}
		bucket, err := cluster.nodes["a1"].services.Load().metadataClient.CreateBucket(t.Context(), "bucket")
		require.NoError(t, err)
		require.NoError(t, cluster.putObject("a1", "bucket", "manifest", "version 1"))
		require.NoError(t, cluster.putObject("a1", "bucket", "deleted", "value"))
		cluster.keepReturningHistory(cluster.divergeOneVoter(bucket.Id, 35*time.Second))
		require.Contains(t, cluster.getContentOrError("a1", "bucket", "deleted"), "NoSuchKey")
		require.Equal(t, "version 1", cluster.getContentOrError("a1", "bucket", "manifest"))
		for index := range bucketCount {
			require.Equal(t, "value", cluster.getContentOrError("a1", fmt.Sprint("bucket", index), "key"))
		}
	})
}

func TestReturningVoterThatWasReplacedIsReportedAsDiverged(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		for name := range strings.FieldsSeq("a4 b4 c4") {
			cluster.addNode(cluster.newConfig(name))
			time.Sleep(time.Minute) // The voters spread to the node.
		}
		bucket, err := cluster.nodes["a1"].services.Load().metadataClient.CreateBucket(t.Context(), "bucket")
		require.NoError(t, err)
		require.NoError(t, cluster.putObject("a1", "bucket", "deleted", "value"))
		holder := cluster.divergeOneVoter(bucket.Id, 150*time.Second)
		require.NotContains(t, cluster.listManifestVoters(bucket.Id), holder)
	})
}
