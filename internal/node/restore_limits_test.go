package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/compaction"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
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
			for _, replica := range running.GetStore().Replicas() {
				span := keys.Span{Start: replica.Shard().StartKey, End: replica.Shard().EndKey}
				if replica.LeaderTerm() != 0 && replica.ShardID() != newShardID && span.Contains(splitKey) {
					err = errors.Join(err, replica.Split(c.t.Context(), splitKey, newShardID))
				}
			}
		}
		return err
	})
}

// callRecover sends the request of 'tyto recover' to c3.
func (c *testCluster) callRecover(ctx context.Context, options admin.RecoverOptions) []admin.LostShard {
	return c.callRecoverOnNode(ctx, "c3", options)
}

func (c *testCluster) callRecoverOnNode(ctx context.Context, name string, options admin.RecoverOptions) (shards []admin.LostShard) {
	body, err := json.Marshal(options)
	require.NoError(c.t, err)
	request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/recover", bytes.NewReader(body)), httptest.NewRecorder()
	request.SetBasicAuth(admin.UserName, admin.DerivePassword("token"))
	admin.NewHandler(admin.Config{Backend: c.nodes[name], Token: "token"}).ServeHTTP(response, request)
	require.NoError(c.t, json.Unmarshal(response.Body.Bytes(), &shards))
	return shards
}

// putAroundSplitKey gives the objects "below" and "key" the content "old", and returns a row key between them.
func (c *testCluster) putAroundSplitKey() []byte {
	require.NoError(c.t, c.getObjects("c3").CreateBucket(c.t.Context(), "bucket"))
	require.NoError(c.t, c.putObject("c3", "bucket", "below", "old"))
	require.NoError(c.t, c.putObject("c3", "bucket", "key", "old"))
	bucket, err := c.nodes["c3"].services.Load().metadataClient.GetBucket(c.t.Context(), "bucket")
	require.NoError(c.t, err)
	return keys.EncodeObject(bucket.Id, "k")
}

// rollBackRangeChange restores all journal disks to before changeRange and a later write of "key". It requires
// that "below" is readable, and that "key" stays unavailable while no operator accepts the loss.
func (c *testCluster) rollBackRangeChange(changeRange func()) {
	snapshots := c.stopNodes(nineNodes)
	// Compaction would delete the extent that the restored records reference, since the data disks are not restored.
	for index := range snapshots {
		snapshots[index].Tune = func(componentConfig any) {
			if config, isCompaction := componentConfig.(*compaction.Config); isCompaction {
				config.Interval = time.Hour
			}
		}
	}
	c.startNodes(snapshots)
	c.waitUntilHealthy()
	changeRange()
	require.Empty(c.t, c.callRecover(c.t.Context(), admin.RecoverOptions{}))
	c.waitUntil(func() error { return c.putObject("c3", "bucket", "key", "new") })
	time.Sleep(5 * time.Second)

	configs := c.stopNodes(nineNodes)
	for index := range configs {
		configs[index].JournalDisk = snapshots[index].JournalDisk
	}
	c.startNodes(configs)
	time.Sleep(10 * time.Second)
	c.waitUntil(func() error {
		status, err := admin.GetStatus(c.t.Context(), c.nodes["c3"])
		if err == nil && !strings.Contains(strings.Join(status.Problems, "\n"), "was rolled back to before a split or a merge") {
			err = fmt.Errorf("unexpected problems: %q", status.Problems)
		}
		return err
	})
	for _, shard := range c.callRecover(c.t.Context(), admin.RecoverOptions{Confirm: true, AssumeIntactDisks: true}) {
		require.True(c.t, shard.IsRangeRolledBack)
		require.False(c.t, shard.IsRebuilt)
	}
	require.Equal(c.t, "old", c.getContentOrError("c3", "bucket", "below"))
	require.Contains(c.t, c.getContentOrError("c3", "bucket", "key"), "error: ")
}

func (c *testCluster) requireRestoredKeys() {
	c.waitUntilHealthy()
	for _, name := range nineNodes {
		c.waitUntil(c.nodes[name].CheckReady)
		require.Equal(c.t, "old", c.getContentOrError(name, "bucket", "below"), name)
		require.Equal(c.t, "old", c.getContentOrError(name, "bucket", "key"), name)
	}
	require.NoError(c.t, c.putObject("a1", "bucket", "key", "newest"))
	require.Equal(c.t, "newest", c.getContentOrError("c3", "bucket", "key"))
	require.Empty(c.t, c.callRecover(c.t.Context(), admin.RecoverOptions{}))
}

func TestRecoverRemovesARolledBackSplitFromTheMap(t *testing.T) {
	t.Parallel()
	for name, isRebuilt := range map[string]bool{"Complete": true, "CancelledAfterItsFences": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				splitKey := cluster.putAroundSplitKey()
				cluster.rollBackRangeChange(func() { cluster.splitShard(splitKey, 1000) })
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				if !isRebuilt {
					transport, view := cluster.nodes["a1"].transport, cluster.getView("a1")
					isFenced := func(lost journal.LostShard) bool { return lost.IsInterrupted }
					go func() {
						for clock.Sleep(ctx, 500*time.Millisecond) && !slices.ContainsFunc(journal.FindLostShards(ctx, transport, view), isFenced) {
						}
						cancel()
					}()
				}
				shards := cluster.callRecover(ctx, admin.RecoverOptions{Confirm: true, AcceptDataLoss: true})
				require.Len(t, shards, 1)
				require.Equal(t, isRebuilt, shards[0].IsRebuilt, shards[0].Error)
				if !isRebuilt { // The stores resume no rebuild that needs an exclusion.
					cluster.forceRecovery("c3")
				}
				cluster.requireRestoredKeys()
			})
		})
	}
}

func TestRecoverRemovesARolledBackMergeFromTheMap(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const rightShardID = 1000
		splitKey := cluster.putAroundSplitKey()
		cluster.splitShard(splitKey, rightShardID)
		cluster.rollBackRangeChange(func() {
			cluster.waitUntil(func() error {
				if cluster.getView("c3").Snapshot().FindShard(splitKey).GetId() != rightShardID {
					return nil
				}
				err := fmt.Errorf("the map still lists shard %d", rightShardID)
				for _, running := range cluster.nodes {
					if replica := running.GetStore().Replica(rightShardID); replica != nil && replica.LeaderTerm() != 0 {
						err = errors.Join(err, replica.Merge(t.Context(), 1<<20))
					}
				}
				return err
			})
		})
		for _, shard := range cluster.callRecover(t.Context(), admin.RecoverOptions{Confirm: true, AcceptDataLoss: true}) {
			require.True(t, shard.IsRebuilt, shard.Error)
		}
		cluster.requireRestoredKeys()
	})
}

func TestRecoverFindsARolledBackSplitAfterManyMapVersions(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		splitKey := cluster.putAroundSplitKey()
		cluster.rollBackRangeChange(func() {
			for index := range 20 {
				cluster.createKey(fmt.Sprint("key-", index))
			}
			cluster.splitShard(splitKey, 1000)
		})
		shards := cluster.callRecover(t.Context(), admin.RecoverOptions{Confirm: true, AcceptDataLoss: true})
		require.Len(t, shards, 1)
		require.True(t, shards[0].IsRebuilt, shards[0].Error)
		cluster.requireRestoredKeys()
	})
}
