package journal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// An empty shard has a random ID in this range, which the controller's counter never reaches and JSON represents exactly.
// So no store has a replica, a tombstone or a fence of it.
const minEmptyShardID, maxEmptyShardID = 1 << 32, 1 << 48

// listRangesWithoutReplica returns the ranges between the owners. It divides them at the boundaries of directory,
// which include the initial ones.
func (p *RecoveryPlan) listRangesWithoutReplica(directory []*topology.Shard) (ranges []LostShard) {
	previous := &ShardState{Shard: &topology.Shard{}}
	for _, owner := range p.owners {
		if bytes.Compare(previous.Shard.EndKey, owner.state.Shard.StartKey) < 0 && (len(previous.Shard.EndKey) > 0 || previous.Shard.Id == 0) {
			ranges = append(ranges, p.divideGap(previous, owner.state, directory)...)
		}
		previous = owner.state
	}
	if len(previous.Shard.EndKey) > 0 || previous.Shard.Id == 0 {
		ranges = append(ranges, p.divideGap(previous, &ShardState{Shard: &topology.Shard{}}, directory)...)
	}
	return ranges
}

// divideGap returns the ranges from the end of previous to the start of next.
func (p *RecoveryPlan) divideGap(previous, next *ShardState, directory []*topology.Shard) (ranges []LostShard) {
	gap := &topology.Shard{StartKey: previous.Shard.EndKey, EndKey: next.Shard.StartKey}
	starts := [][]byte{gap.StartKey}
	for _, entry := range directory {
		starts = append(starts, entry.StartKey, entry.EndKey)
	}
	starts = slices.DeleteFunc(starts, func(key []byte) bool { return !gap.Contains(key) })
	slices.SortFunc(starts, bytes.Compare)
	starts = slices.CompactFunc(starts, bytes.Equal)
	for index, start := range starts {
		// Boundary 0 keeps an empty shard from merging away. That at the end lets a frozen next shard merge.
		planned := &ShardState{Shard: &topology.Shard{StartKey: start, EndKey: gap.EndKey}, EndBoundary: next.StartBoundary}
		if index+1 < len(starts) {
			planned.Shard.EndKey, planned.EndBoundary = starts[index+1], 0
		}
		shard := planned.Shard.CloneVT()
		if listed := slices.IndexFunc(directory, func(entry *topology.Shard) bool { return entry.Contains(start) }); listed >= 0 {
			if shard.Voters = directory[listed].Voters; bytes.Equal(directory[listed].StartKey, start) {
				shard.Id = directory[listed].Id
			}
		}
		// An outdated replica in the range refuses the new shard until its store has replaced or removed it.
		candidates := p.ListStores()
		for _, replica := range slices.Concat(slices.Collect(maps.Values(p.survey.replicas))...) {
			if haveOverlap(replica.State.Shard, shard) {
				candidates = slices.DeleteFunc(candidates, func(store topology.StoreID) bool { return store == replica.store })
				shard.Generation = max(shard.Generation, replica.State.Shard.Generation)
			}
		}
		ranges = append(ranges, LostShard{
			Shard: shard, AbsentVoters: shard.Voters, MayLoseWrites: true, NewVoters: chooseVoters(p.view.Snapshot(), candidates),
			newest: &ShardState{Shard: shard}, planned: planned,
		})
	}
	return ranges
}

// createEmptyShard gives the range to a new shard, in the state that a rebuild from an empty log would leave.
func (l LostShard) createEmptyShard(ctx context.Context, transport *rpc.Transport, view *topology.View) error {
	if len(l.NewVoters) == 0 {
		return fmt.Errorf("%w: every store still has an outdated replica of the keys from %q", ErrBusy, l.Shard.StartKey)
	}
	state, start := l.planned.CloneVT(), getRebuildStart(1)
	state.Shard.Id, state.Shard.Voters = minEmptyShardID+rand.Uint64N(maxEmptyShardID-minEmptyShardID), l.NewVoters
	state.Shard.Generation += RebuildGenerationStep
	state.AppliedTerm, state.AppliedIndex, state.TermGaps = start.term, start.index, []*TermGap{{NextTerm: start.term}}
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	for _, voter := range l.NewVoters {
		request := &CreateShardRequest{ToStore: voter, State: state}
		if _, err := createShardMethod.Call(ctx, transport, view.GetAddress(topology.GetStoreNode(voter)), request); err != nil {
			return fmt.Errorf("create empty shard %d on node %q: %w", state.Shard.Id, getNodeName(view, voter), err)
		}
	}
	return nil
}

func (s *Store) handleCreateShard(_ context.Context, _ rpc.Peer, request *CreateShardRequest) (*rpc.Empty, error) {
	state := request.State.CloneVT()
	if request.ToStore != s.ID() || state.GetShard() == nil || !state.isVoter(s.ID()) || !s.db.acquire() {
		return nil, fmt.Errorf("journal: store %d cannot create shard %d", s.ID(), state.GetShard().GetId())
	}
	defer s.db.release()
	var created []*group
	var err error
	s.update(func() {
		overlap := s.findOverlap(state.Shard, nil)
		switch _, wasRemoved := s.tombstones[state.Shard.Id]; {
		case wasRemoved || s.groups[state.Shard.Id] != nil: // A duplicate, or a leader's snapshot came first.
		case overlap != nil:
			err = fmt.Errorf("%w: shard %d overlaps the local replica of shard %d", ErrBusy, state.Shard.Id, overlap.id)
		default:
			created = append(created, s.addGroup(state, &shardLog{}))
			created[0].skipRecovery() // The shard is newer than the store's start (I3).
		}
	})
	if len(created) == 0 {
		return &rpc.Empty{}, errors.Join(err, s.Err())
	}
	err = s.db.writeDurably(func(batch *pebble.Batch) error {
		return errors.Join(deleteKeysFrom(batch, state.Shard, nil), setShardState(batch, state))
	})
	if err == nil {
		err = s.openGroups(created)
	}
	if err != nil {
		s.fail(err)
	}
	return &rpc.Empty{}, s.Err()
}

// ListDiscardedShards returns the sorted shards of lineages whose keys a rebuild has given to another shard without
// their contents. It is meant for a store that a forced recovery has excluded, and complements ListDivergedShards,
// which compares the logs of one shard. A shard that was merged while its store was absent can also be in the result.
func (c *ClusterReplicaStates) ListDiscardedShards(lineages Lineages) (shards []topology.ShardID) {
	for _, id := range slices.Sorted(maps.Keys(lineages)) {
		if slices.ContainsFunc(c.states, func(state *ShardState) bool { return c.hasLeader(state) && state.hasDiscarded(lineages[id]) }) {
			shards = append(shards, id)
		}
	}
	return shards
}

// hasDiscarded reports whether s has keys of saved through a rebuild that no replica of that shard took part in.
func (s *ShardState) hasDiscarded(saved *ShardState) bool {
	if s.Shard.Id == saved.Shard.Id || !haveOverlap(s.Shard, saved.Shard) || s.isTentative() {
		return false
	}
	if known := saved.listRebuilds(); known != nil && known.Includes(*s.listRebuilds()) {
		return false
	}
	isFromEmptyShard := slices.ContainsFunc(slices.Concat(s.TermGaps, s.InheritedTermGaps), func(gap *TermGap) bool { return gap.LastIndex == 0 })
	return isFromEmptyShard || s.Shard.Contains(saved.Shard.StartKey) && s.descendsFromRebuild() &&
		!slices.ContainsFunc(s.listTermGaps(saved.Shard.Id), (*TermGap).isFromRebuild)
}
