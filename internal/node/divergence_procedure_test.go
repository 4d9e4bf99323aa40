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
	"github.com/tyto-store/tyto/internal/journal"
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
	require.NoError(c.t, c.getObjects(holder).DeleteObject(c.t.Context(), "bucket", object.Deletion{Key: "deleted"}))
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

// requireNoFormerLeader fails if a membership from before the rebuild of shards leads. It would tell compaction that the kept bytes are dead.
func (c *testCluster) requireNoFormerLeader(shards []*topology.Shard) {
	for name, running := range c.nodes {
		services := running.services.Load()
		if services == nil || running.GetStore() == nil {
			continue
		}
		for _, shard := range shards {
			if replica := running.GetStore().Replica(shard.Id); replica != nil && replica.Status().IsLeader {
				require.True(c.t, journal.IsRebuiltSince(shard, replica.Shard()), "node %s leads the former shard %d", name, shard.Id)
			}
		}
	}
}

// keepReturningHistory follows "Diverged replicas" in docs/operations.md.
func (c *testCluster) keepReturningHistory(holders ...string) {
	var rebuiltShards []*topology.Shard
	rebuildShards := func() {
		acceptDataLoss := func(journal.LostShard) bool { return true }
		for _, outcome := range journal.RebuildLostShards(c.t.Context(), c.nodes[holders[0]].transport, c.getView(holders[0]), acceptDataLoss) {
			require.Equal(c.t, len(outcome.Survivors) > 0, outcome.IsRebuilt, "shard %d: %v", outcome.Shard.Id, outcome.Err)
			if outcome.IsRebuilt {
				rebuiltShards = append(rebuiltShards, outcome.Shard)
			}
		}
	}
	others := c.stopNodes(c.listOtherNodes(holders...))
	time.Sleep(10 * time.Second)
	rebuildShards()
	c.startNodes(others)
	for start := time.Now(); time.Since(start) < 20*time.Second; time.Sleep(50 * time.Millisecond) {
		c.requireNoFormerLeader(rebuiltShards)
	}
	for range len(others) {
		diverged := c.waitForDivergedNodes(holders[0])
		if len(diverged) == 0 {
			return
		}
		require.NotContains(c.t, holders, diverged[0])
		c.startNodes(setJournalStoresAside(c.t, c.stopNodes(diverged[:1])))
		time.Sleep(20 * time.Second)
		rebuildShards()
	}
}

func TestOperatorKeepsTheHistoryOfAReturningZone(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneBByTimeout()
		cluster.keepReturningHistory(zoneB...)
		require.Equal(t, "version 2", cluster.getContentOrError("a1", "bucket", "manifest"))
		cluster.waitUntilHealthy()
	})
}

func TestDivergedNodesKeepBytesThatTheServingHistoryDoesNotReference(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.divergeZoneBByTimeout()
		time.Sleep(90 * time.Second) // Compaction and the check for orphans each make several passes.
		cluster.keepReturningHistory(zoneB...)
		require.Equal(t, "version 2", cluster.getContentOrError("a1", "bucket", "manifest"))
		cluster.waitUntilHealthy()
	})
}

func TestOperatorKeepsTheHistoryOfOneReturningVoter(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		extraNodes      string
		absence         time.Duration
		isVoterReplaced bool
	}{
		"9 nodes":                       {absence: 35 * time.Second},
		"12 nodes":                      {extraNodes: "a4 b4 c4", absence: 35 * time.Second},
		"12 nodes and a replaced voter": {extraNodes: "a4 b4 c4", absence: 150 * time.Second, isVoterReplaced: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				for name := range strings.FieldsSeq(test.extraNodes) {
					cluster.addNode(cluster.newConfig(name))
					time.Sleep(time.Minute) // The voters spread to the node.
				}
				const bucketCount = 12
				for index := range bucketCount {
					require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), fmt.Sprint("bucket", index)))
					require.NoError(t, cluster.putObject("a1", fmt.Sprint("bucket", index), "key", "value"))
				}
				bucket, err := cluster.nodes["a1"].services.Load().metadataClient.CreateBucket(t.Context(), "bucket")
				require.NoError(t, err)
				require.NoError(t, cluster.putObject("a1", "bucket", "manifest", "version 1"))
				require.NoError(t, cluster.putObject("a1", "bucket", "deleted", "value"))
				holder := cluster.divergeOneVoter(bucket.Id, test.absence)
				require.Equal(t, test.isVoterReplaced, !slices.Contains(cluster.listManifestVoters(bucket.Id), holder))

				cluster.keepReturningHistory(holder)
				require.Contains(t, cluster.getContentOrError("a1", "bucket", "deleted"), "NoSuchKey")
				require.Equal(t, "version 1", cluster.getContentOrError("a1", "bucket", "manifest"))
				cluster.waitUntilHealthy()
				for index := range bucketCount {
					require.Equal(t, "value", cluster.getContentOrError("a1", fmt.Sprint("bucket", index), "key"))
				}
			})
		})
	}
}
