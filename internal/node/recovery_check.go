package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/rpc"
)

const storeCheckTimeout = 2 * time.Second

var checkStoresMethod = rpc.NewMethod[rpc.Empty, rpc.Empty](0x0801, rpc.ClassControl)

// handleCheckStores returns an error if the node has a diverged store that is closed, or that selectNeededStore could
// close. A shard that is rebuilt from a closed store does not supersede the serving history.
func (s *services) handleCheckStores(context.Context, rpc.Peer, *rpc.Empty) (*rpc.Empty, error) {
	diverged, directories := s.divergedStores.getAll(), s.node.listStoreDirectories()
	if len(diverged) == 0 || len(directories) == 1 && len(s.listClosedDivergedShards()) == 0 {
		return &rpc.Empty{}, nil
	}
	var divergedPaths, otherPaths []string
	for _, directory := range directories {
		if _, isDiverged := diverged[directory.nonce]; isDiverged {
			divergedPaths = append(divergedPaths, directory.getPath())
		} else {
			otherPaths = append(otherPaths, directory.getPath())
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

// checkDivergedStores returns an error if this node has diverged, which means that a rebuild through it is to keep the
// returning history, and a reachable node fails handleCheckStores.
func (s *services) checkDivergedStores(ctx context.Context) error {
	if len(s.divergedStores.getAll()) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	nodes := s.view.Snapshot().Nodes
	failures := make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, peer := range nodes {
		calls.Go(func() {
			_, err := checkStoresMethod.CallNode(ctx, s.node.transport, peer.Id, s.view.GetAddress(peer.Id), &rpc.Empty{})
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
