package journal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// A merge needs no coordinator and has no abort. The right shard freezes for good, after which any of
// its replicas offers its contents to whichever shard then ends at its start. That shard absorbs them
// in one entry, so the two need not share any voter. Only small shards merge.
const (
	// MaxMergeBytes bounds the keys and values of a shard that merges, its shard-local state included.
	MaxMergeBytes = 4 << 20
	// mergeRowOverhead bounds what the encoding adds to each row.
	mergeRowOverhead = 16
	offerTimeout     = 5 * time.Second
	probeTimeout     = 500 * time.Millisecond
)

// Merge gives the shard's keys to its left neighbor and ends the shard. It returns once the shard is
// frozen; the keys are unavailable until the neighbor has absorbed them, which then needs no caller.
// It returns ErrNotMergeable if the shard holds more than maxBytes or MaxMergeBytes.
// After ErrOutcomeUnknown the merge may still take effect; after any other error it does not.
func (r *Replica) Merge(ctx context.Context, maxBytes int) error {
	g := r.group
	maxBytes = min(maxBytes, MaxMergeBytes)
	// The first check of the size spares a large shard the suspension.
	if err := r.CheckMerge(maxBytes); err != nil {
		return err
	}
	term, err := r.suspend(ctx, false, g.checkMergeState)
	if err != nil {
		return err
	}
	err = r.waitAsLeader(ctx, term, func(l *leadership) (bool, error) { return len(l.proposals.pending) == 0, nil })
	if err == nil {
		_, err = g.store.readRows(r.Shard(), maxBytes)
	}
	if err != nil {
		r.resume(term)
		return err
	}
	return r.proposeRangeChange(ctx, term, [][]byte{{freezeEntry}}, func() bool { return g.state.IsFrozen })
}

// CheckMerge returns the error with which Merge would refuse the shard now, or nil.
func (r *Replica) CheckMerge(maxBytes int) error {
	err := r.updateLeader(0, func(*leadership) error { return r.group.checkMergeState() })
	if err == nil {
		_, err = r.group.store.readRows(r.Shard(), min(maxBytes, MaxMergeBytes))
	}
	return err
}

func (g *group) checkMergeState() error {
	if g.state.StartBoundary == 0 {
		return fmt.Errorf("%w: shard %d starts at an initial boundary", ErrNotMergeable, g.id)
	}
	if !g.isMembershipApplied() || g.leadership.isChangingVoters {
		return fmt.Errorf("%w: shard %d is replacing a voter", ErrBusy, g.id)
	}
	if g.hasUnreplicatedTermGap() {
		return fmt.Errorf("%w: shard %d has recovered without a voter that is still absent", ErrBusy, g.id)
	}
	return nil
}

// readRows returns the shard's state, data and shard-local rows, as of one moment.
func (s *Store) readRows(shard *topology.Shard, maxBytes int) (*MergeCommand, error) {
	if !s.db.acquire() {
		return nil, &NotLeaderError{}
	}
	defer s.db.release()
	iterator, err := s.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	spans := listShardSpans(shard)
	states, err := readShardStates(iterator, spans[0])
	command := &MergeCommand{Right: states[shard.Id]}
	remainingBytes := maxBytes
	for index := 1; index < len(spans) && err == nil; index++ {
		err = visitSpan(iterator, spans[index], func(key, value []byte) error {
			if remainingBytes -= len(key) + len(value) + mergeRowOverhead; remainingBytes < 0 {
				return fmt.Errorf("%w: shard %d holds more than %d bytes", ErrNotMergeable, shard.Id, maxBytes)
			}
			command.Rows = append(command.Rows, &Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			return nil
		})
	}
	return command, err
}

// applyFreeze also applies the entries that follow a freeze, which are all empty.
func (w *worker) applyFreeze(entry *raftpb.Entry) error {
	g := w.group
	state := w.advanceState(entry)
	state.IsFrozen = true
	if err := w.storeState(state); err != nil {
		return err
	}
	g.store.update(func() {
		g.closeReplica()
		g.store.publishReplica(g.id, nil)
		g.noteRangeChange(state, entry)
		if g.node != nil {
			g.tickMerge()
		}
	})
	w.closeMachine()
	return nil
}

// isMergedInto reports whether other proves that the shard has ended. A shard owns its start key for
// life, and generations increase along the history of each key.
func isMergedInto(shard, other *topology.Shard) bool {
	return other != nil && other.Id != shard.Id && other.Generation > shard.Generation && other.Contains(shard.StartKey)
}

func (g *group) removeMergedReplica() {
	if !g.mayHaveDiverged() {
		g.startMergedRemoval()
	}
}

// startMergedRemoval does nothing until the committed entries are applied, so the caller must compare the histories again.
// After a restart, those entries can hold the term gap that shows that the shard has continued without the merge.
func (g *group) startMergedRemoval() {
	if !g.hasEntriesToApply() || failpoint.IsEnabled("remove-merged-replica-before-apply") {
		g.startRemoval(math.MaxUint64)
	}
}

func (s *ShardState) mayBeAbsorbed() bool { return s.GetIsFrozen() && !s.isTentative() }

func (g *group) tickMerge() {
	store, shard := g.store, g.state.Shard
	// The directory may describe another history, so the listed shard's voters must confirm the merge.
	listed := g.findListedShard()
	isListedAsMerged := isMergedInto(shard, listed) && g.areAncestorsCurrent()
	if !isListedAsMerged && !g.state.mayBeAbsorbed() {
		return
	}
	// The leader offers at once. The others do so later, in case the shard has no leader any more.
	retryDelay := g.getTiming().HeartbeatInterval
	if g.leadership == nil {
		retryDelay = g.getTiming().RecoveryWait + 4*g.getRankDelay()
		if g.offerAfter == 0 {
			g.offerAfter = store.now.Add(retryDelay)
		}
	}
	if store.now < g.offerAfter {
		return
	}
	g.offerAfter = math.MaxInt64
	state, candidates, isLeader := g.getCommittedState(), g.listNeighborVoters(listed), g.leadership != nil
	state.IsFrozen = true // handleMerge answers no other probe.
	store.startWorker(func() error {
		response := store.offerMerge(state, candidates, isLeader)
		store.update(func() {
			g.offerAfter = store.now.Add(retryDelay)
			g.divergence.isLineageExcluded = g.divergence.isLineageExcluded || response.GetIsDiverged()
			// The response does not cover a gap that the replica has applied since the probe.
			if response.GetSuccessor() != nil && (g.state.IsFrozen || !response.LacksTermGap && len(g.state.TermGaps) == len(state.TermGaps)) {
				g.removeMergedReplica()
			}
		})
		return nil
	})
}

// listNeighborVoters returns the stores that may hold the shard's left neighbor, and the voters of owner.
func (g *group) listNeighborVoters(owner *topology.Shard) []topology.StoreID {
	start := g.state.Shard.StartKey
	var listed *topology.Shard
	for _, shard := range g.store.config.View.Snapshot().Shards {
		if bytes.Compare(shard.StartKey, start) < 0 {
			listed = shard
		}
	}
	voters := slices.Concat(listed.GetVoters(), owner.GetVoters(), g.state.Shard.Voters)
	for _, other := range g.store.groups {
		if bytes.Equal(other.state.Shard.EndKey, start) {
			voters = append(voters, other.state.Shard.Voters...)
		}
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}

// offerMerge returns the response that names a successor or reports a divergence, if there is one. Only a
// leader knows that a majority shares its history, so any other replica waits for all probes before it offers.
func (s *Store) offerMerge(frozen *ShardState, candidates []topology.StoreID, isLeader bool) *MergeResponse {
	type answer struct {
		address  string
		response *MergeResponse
	}
	answers := make(chan answer, len(candidates))
	for _, candidate := range candidates {
		address, probe := s.getAddress(candidate), &MergeRequest{Command: &MergeCommand{Right: frozen}, IsProbe: true}
		mergeMethod.Go(s.config.Transport, address, probe, probeTimeout, func(response *MergeResponse, _ error) {
			answers <- answer{address, response}
		})
	}
	var neighborAddress string
	for range candidates {
		answer := <-answers
		if answer.response.GetIsDiverged() && !isLeader || answer.response.GetSuccessor() != nil {
			return answer.response
		}
		if answer.response.GetIsLeader() {
			if neighborAddress = answer.address; isLeader {
				break
			}
		}
	}
	if neighborAddress == "" {
		return nil
	}
	command, err := s.readRows(frozen.Shard, math.MaxInt)
	if err != nil || !command.Right.mayBeAbsorbed() {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, offerTimeout)
	defer cancel()
	response, _ := mergeMethod.Call(ctx, s.config.Transport, neighborAddress, &MergeRequest{Command: command}) // Offers are repeated.
	return response
}

// isLeftOf compares the boundary's ID too, so that an old offer cannot follow a later split at the same key.
func (s *ShardState) isLeftOf(right *ShardState) bool {
	return !s.IsFrozen && bytes.Equal(s.Shard.EndKey, right.Shard.StartKey) && s.EndBoundary == right.StartBoundary
}

func (s *Store) handleMerge(ctx context.Context, _ rpc.Peer, request *MergeRequest) (*MergeResponse, error) {
	right := request.GetCommand().GetRight()
	if right.GetShard() == nil || !right.IsFrozen {
		return nil, errors.New("journal: the merge request has no frozen shard")
	}
	var left, successor *Replica
	response := &MergeResponse{}
	findNeighbor := func() {
		// A rebuild can raise the generation of a frozen shard beyond that of its successor.
		hasEnded := s.tombstones[right.Shard.Id] == math.MaxUint64 && !failpoint.IsEnabled("keep-rebuilt-absorbed-shard")
		for _, g := range s.groups {
			isSuccessor := isMergedInto(right.Shard, g.state.Shard) || hasEnded && g.state.Shard.Contains(right.Shard.StartKey)
			if g.state.excludesLineage(right) {
				response.IsDiverged = response.IsDiverged || !g.mayHaveDiverged()
			} else if isSuccessor && !g.mayHaveDiverged() && !g.state.isTentative() && !right.excludesLineage(g.state) {
				successor, response.Successor, response.LacksTermGap = g.replica, g.state.Shard, g.state.lacksTermGapOf(right)
			} else if g.state.isLeftOf(right) && g.leadership != nil && g.replica != nil {
				left, response.IsLeader = g.replica, true
			}
		}
	}
	updateResponse := func() {
		if s.update(findNeighbor); !hasMajority(ctx, successor) && !failpoint.IsEnabled("confirm-merge-without-majority") {
			response.Successor = nil
		}
	}
	if updateResponse(); left == nil || request.IsProbe {
		return response, nil
	}
	command, err := request.Command.MarshalVT()
	if err != nil {
		return nil, err
	}
	// A handle's range never changes, so left is still the neighbor. Its leases end because the new
	// state machine would not know of them.
	term, err := left.suspend(ctx, false, func() error { return nil })
	if err == nil {
		err = left.proposeRangeChange(ctx, term, [][]byte{append([]byte{mergeEntry}, command...)}, func() bool {
			return left.group.replica != nil && isMergedInto(right.Shard, left.group.state.Shard)
		})
	}
	updateResponse()
	return response, err
}

// hasMajority reports whether replica, which may be nil, leads a majority now. Any other replica may have diverged
// without knowing it yet, and the serving history may then lack its merges.
func hasMajority(ctx context.Context, replica *Replica) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return replica != nil && replica.Read(ctx, ReadQuorum, func(ReadView) error { return nil }) == nil
}

func (w *worker) applyMerge(entry *raftpb.Entry) error {
	g, store := w.group, w.group.store
	command := &MergeCommand{}
	if err := command.UnmarshalVTUnsafe(entry.Data[1:]); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	right := command.Right.Shard
	merged := w.advanceState(entry)
	merged.absorbRange(command.Right)
	merged.inheritTermGaps(command.Right)
	if !w.claimRange(merged, right.Id) {
		return nil
	}
	batch := newStateBatch(store.db.DB, merged.Shard)
	defer batch.batch.Close()
	err := deleteKeysFrom(batch.batch, right, nil)
	for _, row := range command.Rows {
		err = errors.Join(err, batch.batch.Set(row.Key, row.Value, nil))
	}
	if err == nil {
		err = w.replica.machine.MergeLocal(batch, &stateReader{source: batch.batch, shard: right})
	}
	if w.closeMachine(); err != nil {
		return err
	}
	err = store.db.writeDurably(func(final *pebble.Batch) error {
		return errors.Join(final.Apply(batch.batch, nil), deleteSpans(final, makePrefixSpan(appendLocalKey(nil, right.Id, nil))),
			setTombstone(final, right.Id, math.MaxUint64), setShardState(final, merged))
	})
	if err != nil {
		return err
	}
	store.update(func() {
		store.tombstones[right.Id] = math.MaxUint64
		g.noteRangeChange(merged, entry)
	})
	store.metrics.merges.Inc()
	g.logger.Info("applied a merge", "absorbed_shard", right.Id)
	return w.openMachine()
}

// claimRange waits until the replicas that merged has replaced are removed, then closes the handle and
// reserves the range. It returns false if the store has stopped, or if it holds a shard that a later
// split took from merged or that has diverged: this replica can then continue only from a snapshot.
// absorbed, if not 0, is a shard that has ended even if a rebuild has raised its generation since its offer.
func (w *worker) claimRange(merged *ShardState, absorbed topology.ShardID) (isClaimed bool) {
	g, store := w.group, w.group.store
	for {
		var changed chan struct{}
		store.update(func() {
			switch other := store.findOverlap(merged.Shard, g); {
			case other == nil:
				g.closeReplica()
				g.state = g.state.CloneVT()
				// Surveys and messages see this state, so it has the gaps and the boundary of the keys that it claims.
				g.state.Shard, g.state.EndBoundary, g.state.InheritedTermGaps = merged.Shard, merged.EndBoundary, merged.InheritedTermGaps
				isClaimed = true
			case other.compareLineage(merged) && (other.id == absorbed || isMergedInto(other.state.Shard, merged.Shard)) && other.acceptMerge(merged):
				other.startMergedRemoval()
				changed = other.getChangeSignal()
			default:
				if g.needsSnapshot = true; g.leadership != nil {
					g.resign(0, "the replica needs a snapshot")
				}
			}
		})
		if changed == nil {
			return isClaimed
		}
		select {
		case <-changed:
		case <-store.ctx.Done():
		}
	}
}
