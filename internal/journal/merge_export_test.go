package journal

import (
	"context"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// PrepareMergeProbe returns a function that asks a store for the successor of the replica's shard, as a frozen
// replica does whose generation rebuilds have raised by generationIncrease.
func (r *Replica) PrepareMergeProbe(generationIncrease uint64) func(context.Context, *Store) (*topology.Shard, error) {
	var frozen *ShardState
	r.group.store.update(func() { frozen = r.group.state.CloneVT() })
	frozen.IsFrozen = true
	frozen.Shard.Generation += generationIncrease
	return func(ctx context.Context, target *Store) (*topology.Shard, error) {
		response, err := target.handleMerge(ctx, rpc.Peer{}, &MergeRequest{Command: &MergeCommand{Right: frozen}, IsProbe: true})
		return response.GetSuccessor(), err
	}
}
