package journal

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// A rebuild advances the generation, the term and the index far beyond what a lost voter can hold, so
// that one that returns is removed or overwritten. The rebuilds of a shard are numbered, and number n
// starts at term n*rebuildTermStep and index n*rebuildIndexStep.
const (
	// RebuildGenerationStep is the least by which a rebuild raises the generation of a shard.
	RebuildGenerationStep = 1 << 10
	rebuildTermStep       = 1 << 20
	rebuildIndexStep      = 1 << 40
)

func getRebuildStart(number uint64) position {
	return position{number * rebuildTermStep, number * rebuildIndexStep}
}

// getRebuildNumber returns the number of the last rebuild from which s descends, or 0.
func (s *ShardState) getRebuildNumber() uint64 { return s.GetAppliedIndex() / rebuildIndexStep }

// isTentative reports whether s is the result of a rebuild whose voters have committed nothing yet. If
// its origin fails, a rebuild from another survivor may replace it, so nothing is deleted because of it.
func (s *ShardState) isTentative() bool {
	return s.getRebuildNumber() > 0 && s.AppliedIndex%rebuildIndexStep == 0
}

type rebuildTask struct {
	request *RebuildRequest
	// done is closed when the worker has ended the task, and isRebuilt is set before that.
	done      chan struct{}
	isRebuilt bool
}

// handleRebuild rebuilds the local replica, and then sends it to the other new voters.
func (s *Store) handleRebuild(ctx context.Context, _ rpc.Peer, request *RebuildRequest) (*rpc.Empty, error) {
	if request.ToStore != s.ID() || !slices.Contains(request.Voters, s.ID()) || !s.db.acquire() {
		return nil, fmt.Errorf("journal: store %d cannot rebuild shard %d", s.ID(), request.ShardId)
	}
	defer s.db.release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	var task *rebuildTask
	s.update(func() {
		// A duplicate of the request finds that the replica is no longer fenced.
		g := s.groups[request.ShardId]
		if g == nil || !g.isIdle() {
			return
		}
		if s.isFenced(g.state) && s.getLastFence(g.id).Number == request.Number || failpoint.IsEnabled("rebuild-without-fence") && !g.hasRecentLeader() {
			task = &rebuildTask{request: request, done: make(chan struct{})}
			g.rebuild = task
			signal(g.wake)
		}
	})
	if task == nil {
		return nil, fmt.Errorf("%w: shard %d is absent, changing or not fenced for rebuild %d", ErrBusy, request.ShardId, request.Number)
	}
	select {
	case <-task.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !task.isRebuilt {
		return nil, fmt.Errorf("journal: store %d cannot apply the log of shard %d", s.ID(), request.ShardId)
	}
	// A voter that this misses is given a snapshot by the shard's next leader.
	var failures []error
	for _, voter := range request.Voters {
		if voter != s.ID() {
			_, err := s.sendSnapshot(ctx, request.ShardId, voter)
			failures = append(failures, err)
		}
	}
	if err := errors.Join(failures...); err != nil {
		s.config.Logger.Warn("some voters have not received the rebuilt shard", "shard", request.ShardId, "error", err)
	}
	return &rpc.Empty{}, nil
}

// rebuildShard applies the whole log, since any entry may have been acknowledged, and replaces the membership.
func (w *worker) rebuildShard(task *rebuildTask) error {
	g, store := w.group, w.group.store
	defer close(task.done)
	var entries []*raftpb.Entry
	isRunning := store.update(func() {
		g.closeNode()
		for index := g.state.AppliedIndex + 1; index <= g.log.getLast().index; index++ {
			entries = append(entries, g.log.getSlot(index).entry)
		}
	})
	if err := w.applyEntries(entries); err != nil || !isRunning {
		return err
	}
	w.closeMachine()
	previous, state := g.state, g.state.CloneVT()
	state.truncateRange(task.request.Next)
	state.Shard.Voters, state.Shard.Learners, state.OutgoingVoters = slices.Clone(task.request.Voters), nil, nil
	state.FormerVoterNodes = nil // The fences or the exclusion stop the earlier memberships.
	state.Shard.Generation = max(state.Shard.Generation, task.request.Newest.GetShard().GetGeneration()) +
		(task.request.Number-previous.getRebuildNumber())*RebuildGenerationStep
	start := getRebuildStart(task.request.Number)
	state.AppliedTerm, state.AppliedIndex = start.term, start.index
	state.recordRebuildGap(previous)
	if task.isRebuilt = !g.needsSnapshot || task.request.MayOmitBlockedMerge; !task.isRebuilt {
		state = previous
	} else {
		err := store.db.writeDurably(func(batch *pebble.Batch) (err error) {
			if endsBefore(state.Shard, previous.Shard) {
				err = deleteKeysFrom(batch, previous.Shard, state.Shard.EndKey)
			}
			return errors.Join(err, setShardState(batch, state))
		})
		if err != nil {
			return err
		}
		g.logger.Warn("rebuilt the shard with a new membership", "last_index", previous.AppliedIndex, "voters", state.Shard.Voters)
	}
	store.update(func() {
		g.state, g.rebuild = state, nil
		// An only voter has none to poll (I3). Its term and log are now beyond anything that it promised before.
		if task.isRebuilt && len(state.Shard.Voters) == 1 {
			g.recovery.isComplete, g.recovery.floor = true, position{state.AppliedTerm, state.AppliedIndex}
		}
	})
	return w.openMachine()
}

// recordRebuildGap makes a former voter that has committed entries after origin count as diverged, so that it
// keeps them. The gap includes the terms of the rebuilds that origin has missed, because they may have served.
func (s *ShardState) recordRebuildGap(origin *ShardState) {
	if !failpoint.IsEnabled("rebuild-discards-committed-entries") && !failpoint.IsEnabled("rebuild-without-fence") {
		s.TermGaps = origin.extendTermGaps(s.AppliedTerm)
	}
}

func (g *TermGap) isFromRebuild() bool { return g.NextTerm%rebuildTermStep == 0 }

// truncateRange ends the range of s at the start of next, which may be nil, if s has missed the split between them.
func (s *ShardState) truncateRange(next *ShardState) {
	if next != nil && s.Shard.Contains(next.Shard.StartKey) {
		// A split names its boundary after the new shard.
		s.Shard.EndKey, s.EndBoundary = slices.Clone(next.Shard.StartKey), next.Shard.Id
	}
}

// endsBefore compares two ranges with the same start.
func endsBefore(shard, other *topology.Shard) bool {
	return len(shard.EndKey) > 0 && other.Contains(shard.EndKey)
}
