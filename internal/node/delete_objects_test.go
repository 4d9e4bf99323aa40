package node

import (
	"crypto/md5"
	"encoding/base64"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestDeleteObjectsFailsIfOneOfItsShardsIsUnreachable(t *testing.T) {
	t.Parallel()
	for _, unreachableKey := range []string{"below", "key"} {
		t.Run(unreachableKey, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				const upperShard topology.ShardID = 1000
				cluster.splitShard(cluster.putAroundSplitKey(), upperShard)
				cluster.createKey("writer")
				cluster.startS3Node(cluster.newGatewayConfig("g1"))
				cluster.waitUntil(cluster.nodes["g1"].CheckReady)
				require.Equal(t, http.StatusOK, cluster.getS3Status("g1", "writer"))
				cluster.waitUntilHealthy()
				// The leader of unreachableKey must lead neither the other key nor the root shard.
				_, lowerLeader := cluster.findLeader("below")
				_, upperLeader := cluster.findLeader("key")
				target := cluster.listOtherNodes(lowerLeader, upperLeader, cluster.getControllerName())[0]
				leader, _ := cluster.findLeader(unreachableKey)
				require.NoError(t, leader.TransferLeadership(t.Context(), cluster.getView(target).Self().StoreId))
				time.Sleep(100 * time.Millisecond) // The election follows the transfer.
				deleteBoth := func() int {
					const body = "<Delete><Object><Key>below</Key></Object><Object><Key>key</Key></Object></Delete>"
					request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://host/bucket?delete", strings.NewReader(body))
					require.NoError(t, err)
					digest := md5.Sum([]byte(body))
					request.Header.Set("Content-MD5", base64.StdEncoding.EncodeToString(digest[:]))
					return cluster.sendS3Request("g1", "writer", request)
				}
				requireRemainingKey := func(expected string) {
					for _, key := range []string{"below", "key"} {
						_, err := cluster.getObjects("c3").GetObject(t.Context(), object.GetInput{Bucket: "bucket", Key: key})
						if key == expected {
							require.NoError(t, err, key)
						} else {
							require.ErrorIs(t, err, object.ErrNoSuchKey, key)
						}
					}
				}
				// The gateway reaches only two nodes, and neither can forward its calls to target.
				reachable := []string{cluster.getControllerName(), lowerLeader}
				if unreachableKey == "below" {
					reachable[1] = upperLeader
				}
				cluster.network.Partition([]string{"g1"}, cluster.listOtherNodes(append(reachable, "g1")...))
				cluster.network.Partition(reachable, []string{target})
				require.Equal(t, http.StatusServiceUnavailable, deleteBoth())
				requireRemainingKey(unreachableKey)
				cluster.network.Heal()
				time.Sleep(5 * time.Second)
				require.Equal(t, http.StatusOK, deleteBoth())
				requireRemainingKey("")
			})
		})
	}
}

// findLeader returns the leader of the shard that has key of "bucket", and its node's name.
func (c *testCluster) findLeader(key string) (*journal.Replica, string) {
	bucket, err := c.nodes["c3"].services.Load().metadataClient.GetBucket(c.t.Context(), "bucket")
	require.NoError(c.t, err)
	for _, name := range nineNodes {
		for _, replica := range c.nodes[name].GetStore().Replicas() {
			if replica.LeaderTerm() != 0 && replica.Shard().Contains(keys.EncodeObject(bucket.Id, key)) {
				return replica, name
			}
		}
	}
	require.FailNow(c.t, "no node leads the shard", "key %q", key)
	return nil, ""
}
