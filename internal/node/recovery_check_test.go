package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestStoreCheckNamesBothDivergedStoresOfANode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		node := cluster.nodes["b1"]
		open := node.storeDirectory.Load()
		closed := &storeDirectory{disk: open.disk, nonce: open.nonce + 1}
		require.NoError(t, closed.disk.FS().MkdirAll(closed.getPath(), 0o700))
		entry := divergedStore{DiskLabel: open.disk.label.Label, Shards: []topology.ShardID{topology.RootShardID}}
		checked := &services{node: node, divergedStores: &divergedStores{byNonce: map[uint64]divergedStore{open.nonce: entry, closed.nonce: entry}}}

		_, err := checked.handleCheckStores(t.Context(), rpc.Peer{}, nil)
		require.ErrorContains(t, err, open.getName())
		require.ErrorContains(t, err, closed.getName())
	})
}
