package node

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

// splitShard splits the shard that owns splitKey, and waits until the map of c3 lists newShardID.
func (c *testCluster) splitShard(splitKey []byte, newShardID topology.ShardID) {
	c.waitUntil(func() error {
		if slices.ContainsFunc(c.getView("c3").Snapshot().Shards, func(shard *topology.Shard) bool { return shard.Id == newShardID }) {
			return nil
		}
		err := fmt.Errorf("the map does not list shard %d", newShardID)
		for _, running := range c.nodes {
			for _, replica := range running.services.Load().store.Load().Replicas() {
				span := keys.Span{Start: replica.Shard().StartKey, End: replica.Shard().EndKey}
				if replica.LeaderTerm() != 0 && replica.ShardID() != newShardID && span.Contains(splitKey) {
					err = errors.Join(err, replica.Split(c.t.Context(), splitKey, newShardID))
				}
			}
		}
		return err
	})
}

func TestKnownIssueRolledBackSplitStaysInTheMap(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createOneObject()
		require.NoError(t, cluster.putObject("c3", "bucket", "below", "content"))
		bucket, err := cluster.nodes["c3"].services.Load().metadataClient.GetBucket(t.Context(), "bucket")
		require.NoError(t, err)
		snapshots := cluster.stopNodes(nineNodes)
		cluster.startNodes(snapshots)
		cluster.waitUntilHealthy()
		cluster.splitShard(keys.EncodeObject(bucket.Id, "k"), 1000)
		time.Sleep(5 * time.Second)

		configs := cluster.stopNodes(nineNodes)
		for index := range configs {
			configs[index].JournalDisk = snapshots[index].JournalDisk
		}
		cluster.startNodes(configs)
		readKey := func(key string) error {
			objects, err := cluster.nodes["c3"].GetObjects()
			if err == nil {
				_, err = objects.GetObject(t.Context(), object.GetInput{Bucket: "bucket", Key: key})
			}
			return err
		}
		cluster.waitUntil(func() error { return readKey("below") })
		time.Sleep(30 * time.Second)
		knownissue.AllowFailure(t, readKey("key"))
	})
}
