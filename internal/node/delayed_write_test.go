package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

func (c *testCluster) moveLeaderToC3(shard topology.ShardID, voters []string) {
	getReplica := func(name string) *journal.Replica {
		return c.nodes[name].GetStore().Replica(shard)
	}
	c.waitUntil(func() error {
		for _, name := range voters {
			if replica := getReplica(name); replica.Status().IsServing && name != "c3" {
				_ = replica.TransferLeadership(c.t.Context(), c.getView(name).Snapshot().FindNodeByName("c3").StoreId)
			}
		}
		if !getReplica("c3").Status().IsServing {
			return fmt.Errorf("c3 does not lead shard %d", shard)
		}
		return nil
	})
}

// delayDeletionAcrossRollback has the voters other than c3 acknowledge a deletion of "key". Those in restarted reboot with journals
// that lack it, and the rest stay down. After restoreService and a PUT of "newer", c3 receives the same request as a delayed
// attempt. The result is the content that the key then has.
func (c *testCluster) delayDeletionAcrossRollback(restarted []string, restoreService func()) string {
	shard := c.getView("a1").Snapshot().FindShard(c.putAroundSplitKey()).Id
	bucket, err := c.nodes["c3"].services.Load().metadataClient.GetBucket(c.t.Context(), "bucket")
	require.NoError(c.t, err)
	deletion := &metadata.Command{
		Operation: metadata.Operation_OPERATION_DELETE_OBJECT, Key: keys.EncodeObject(bucket.Id, "key"), BucketGeneration: bucket.Generation, Sequence: 1,
	}
	header, err := (&metadata.CommandBatch{FormatVersion: metadata.FormatVersion, SessionId: 1}).MarshalVT()
	require.NoError(c.t, err)
	request := &metadata.CommitRequest{
		Batch: metadata.AppendCommand(header, deletion), RebuildsHash: journal.RebuildSet{}.Hash(), HistoryHash: journal.InitialHistoryHash,
	}
	isAcknowledgedBy := func(name string) bool {
		response, err := metadata.CommitMethod.Call(c.t.Context(), c.nodes["a1"].transport, name, request)
		require.NoError(c.t, err)
		return response.Statuses[0] == metadata.Status_STATUS_OK
	}

	others, snapshots := nineNodes[:8], make(map[string]*disk.Disk)
	for _, name := range restarted {
		snapshots[name] = c.configs[name].JournalDisk.Clone()
	}
	c.network.Partition([]string{"c3"}, others)
	time.Sleep(3 * time.Second)
	require.True(c.t, slices.ContainsFunc(others, isAcknowledgedBy))
	for _, config := range c.stopNodes(others) {
		if slices.Contains(restarted, config.Name) {
			config.JournalDisk, config.MarkerDisk = snapshots[config.Name], disk.NewMemory()
			c.startNode(config)
		}
	}
	c.network.Heal()
	restoreService()
	c.waitUntil(func() error { return c.putObject("c3", "bucket", "below", "old") })
	require.Equal(c.t, "old", c.getContentOrError("c3", "bucket", "key"))
	c.moveLeaderToC3(shard, restarted)
	require.NoError(c.t, c.putObject("c3", "bucket", "key", "newer"))
	isAcknowledgedBy("c3")
	return c.getContentOrError("c3", "bucket", "key")
}

func TestDelayedWriteIsRefusedAfterARebuildFromRolledBackDisks(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.Equal(t, "newer", cluster.delayDeletionAcrossRollback([]string{"a1", "a2", "b1", "b2"}, func() {
			time.Sleep(7 * time.Second)
			shards := cluster.callRecover(t.Context(), admin.RecoverOptions{Confirm: true, AssumeIntactDisks: true})
			require.NotEmpty(t, shards)
			for _, shard := range shards {
				require.True(t, shard.IsRebuilt, shard.Error)
			}
		}))
	})
}

func TestDelayedWriteIsRefusedAfterARollbackOfAllItsJournals(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.Equal(t, "newer", cluster.delayDeletionAcrossRollback(nineNodes[:8], func() {}))
	})
}
