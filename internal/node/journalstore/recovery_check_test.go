package journalstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestStoreCheckNamesBothDivergedStoresOfANode(t *testing.T) {
	t.Parallel()
	manager := NewManager(Config{Disks: []*Disk{{Disk: disk.NewMemory(), Label: "label"}}}, nil)
	first, second := manager.GetDirectory(), manager.createDirectory(nil)
	entry := divergedStore{DiskLabel: "label", Shards: []topology.ShardID{topology.RootShardID}}
	manager.divergedStores.byNonce = map[uint64]divergedStore{first.Nonce: entry, second.Nonce: entry}

	_, err := manager.handleCheckStores(t.Context(), rpc.Peer{}, nil)
	require.ErrorContains(t, err, first.GetName())
	require.ErrorContains(t, err, second.GetName())
}
