package journalstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/rpc"
)

const storeCheckTimeout = 2 * time.Second

var checkStoresMethod = rpc.NewMethod[rpc.Empty, rpc.Empty](0x0801, rpc.ClassControl)

// listUsableDivergedStores omits the excluded stores, from which no shard is rebuilt.
func (m *Manager) listUsableDivergedStores() map[uint64]divergedStore {
	stores := m.divergedStores.getAll()
	maps.DeleteFunc(stores, func(_ uint64, store divergedStore) bool { return store.IsExcluded })
	return stores
}

// handleCheckStores returns an error if the node has a diverged store that is closed, or that selectNeededStore could
// close. A shard that is rebuilt from a closed store does not supersede the serving history.
func (m *Manager) handleCheckStores(context.Context, rpc.Peer, *rpc.Empty) (*rpc.Empty, error) {
	diverged, directories := m.listUsableDivergedStores(), m.listUsableDirectories()
	if closedShards, _ := m.ListClosedDivergedShards(); len(diverged) == 0 || len(directories) == 1 && len(closedShards) == 0 {
		return &rpc.Empty{}, nil
	}
	var divergedPaths, otherPaths []string
	for _, directory := range directories {
		if _, isDiverged := diverged[directory.Nonce]; isDiverged {
			divergedPaths = append(divergedPaths, directory.GetPath())
		} else {
			otherPaths = append(otherPaths, directory.GetPath())
		}
	}
	if len(diverged) > 1 {
		return nil, fmt.Errorf("it has %d diverged journal stores, of which its working disks hold %q (newest first): "+
			"stop the node, set aside all but the one whose history is to be kept and also its other stores %q, "+
			"and start it with the disks of all diverged stores", len(diverged), divergedPaths, otherPaths)
	}
	return nil, fmt.Errorf("its diverged journal store is closed or is not its only store: "+
		"stop the node, set aside its other stores %q, and start it with the disk of the diverged store", otherPaths)
}

// CheckDivergedStores returns an error if this node has diverged, which means that a rebuild through it is to keep the
// returning history, and a reachable node fails handleCheckStores.
func (m *Manager) CheckDivergedStores(ctx context.Context) error {
	if len(m.listUsableDivergedStores()) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	nodes := m.view.Snapshot().Nodes
	failures := make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, peer := range nodes {
		calls.Go(func() {
			_, err := checkStoresMethod.CallNode(ctx, m.config.Transport, peer.Id, m.view.GetAddress(peer.Id), &rpc.Empty{})
			if remote := (*rpc.RemoteError)(nil); errors.As(err, &remote) {
				failures[index] = fmt.Errorf("node %s: %s", peer.Name, remote.Message)
			}
		})
	}
	calls.Wait()
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("nothing was changed, because a rebuild could lose the returning history (see \"Diverged replicas\" in docs/operations.md): %w", err)
	}
	return nil
}
