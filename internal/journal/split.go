package journal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// A store flushes ahead of a split if it has received minEarlyFlushBytes of entries since it last did.
	minEarlyFlushBytes = 1 << 20
	earlyFlushTimeout  = time.Second
)

// Split is SplitAtKeys for one key.
func (r *Replica) Split(ctx context.Context, key []byte, newShard topology.ShardID) error {
	return r.SplitAtKeys(ctx, []*SplitCommand{{Key: key, ShardId: newShard}})
}

// SplitAtKeys gives the keys from each Key upwards to a new shard with the same voters. splits must be in descending order of
// Key, and each ShardId must never have been used. The handle is closed when SplitAtKeys succeeds. After ErrOutcomeUnknown
// any prefix of splits may still take effect; after any other error none does.
//
// The leases on the whole shard end before the splits are proposed, and reads stay suspended until all
// are applied or the term ends. A later leader applies them before serving. So a new shard's first
// leader has no lease to wait for (I4). Quorum reads continue until the handle closes: in this term no
// follower learns of the commit before that (I16), and a later term fails their proof.
func (r *Replica) SplitAtKeys(ctx context.Context, splits []*SplitCommand) error {
	g := r.group
	r.flushVoters(ctx)
	var entries [][]byte
	term, err := r.suspend(ctx, true, func() (err error) {
		if err := g.checkSplits(splits); err != nil {
			return err
		}
		entries, err = g.encodeSplits(splits)
		return err
	})
	if err != nil {
		return err
	}
	return r.proposeRangeChange(ctx, term, entries, func() bool {
		return g.replica != nil && !g.replica.Shard().Contains(splits[len(splits)-1].Key)
	})
}

func (g *group) checkSplits(splits []*SplitCommand) error {
	if len(splits) == 0 {
		return fmt.Errorf("journal: the split of shard %d has no key", g.id)
	}
	shard := g.state.Shard.CloneVT()
	for index, split := range splits {
		isUsed := g.store.groups[split.ShardId] != nil ||
			slices.ContainsFunc(splits[:index], func(earlier *SplitCommand) bool { return earlier.ShardId == split.ShardId })
		if !shard.Contains(split.Key) || bytes.Equal(split.Key, shard.StartKey) || split.ShardId == 0 || isUsed {
			return fmt.Errorf("journal: cannot split shard %d [%q, %q) at %q into shard %d",
				g.id, shard.StartKey, shard.EndKey, split.Key, split.ShardId)
		}
		shard.EndKey = split.Key
	}
	if !g.isMembershipApplied() || g.leadership.isChangingVoters {
		return fmt.Errorf("%w: shard %d is replacing a voter", ErrBusy, g.id)
	}
	// With a bare majority, one more failure would leave a new shard on fewer than five disks.
	if healthyCount := g.countHealthySuccessors(); 2*healthyCount < len(shard.Voters) {
		return fmt.Errorf("%w: shard %d has only %d healthy followers", ErrBusy, g.id, healthyCount)
	}
	return nil
}

// encodeSplits returns the data of one entry for each split.
func (g *group) encodeSplits(splits []*SplitCommand) (entries [][]byte, err error) {
	candidates := g.selectFirstCandidates(splits)
	for index, split := range splits {
		command, err := (&SplitCommand{Key: split.Key, ShardId: split.ShardId, FirstCandidate: candidates[index]}).MarshalVT()
		if err != nil {
			return nil, err
		}
		entries = append(entries, append([]byte{splitEntry}, command...))
	}
	return entries, nil
}

// flushVoters empties the voters' memtables while the shard still serves. The flush that applies a split then has
// little to write. It waits only for the local flush, since the others take about as long.
func (r *Replica) flushVoters(ctx context.Context) {
	g := r.group
	var flushed <-chan struct{}
	_ = r.updateLeader(0, func(*leadership) error { // The suspension notices a change of the leader.
		if flushed = g.store.startEarlyFlush(); flushed != nil {
			for _, voter := range g.state.Shard.Voters {
				g.store.send(voter, &Message{ShardId: g.id, Kind: Kind_KIND_FLUSH})
			}
		}
		return nil
	})
	if flushed == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, earlyFlushTimeout)
	defer cancel()
	select {
	case <-flushed:
	case <-ctx.Done():
	}
}

// startEarlyFlush returns a channel that is closed after the flush, or nil if it is not worthwhile and none is in progress.
func (s *Store) startEarlyFlush() <-chan struct{} {
	if s.isDiskStalled {
		return nil
	} else if s.unflushedBytes < minEarlyFlushBytes {
		return s.earlyFlush
	}
	flushed := make(chan struct{})
	s.unflushedBytes, s.earlyFlush = 0, flushed
	s.metrics.earlyFlushes.Inc()
	s.startWorker(func() error {
		defer close(flushed)
		err := s.db.Flush()
		s.update(func() {
			if s.earlyFlush == flushed {
				s.earlyFlush = nil
			}
		})
		return err
	})
	return flushed
}

// splitRange ends the range of s at the key of command, and returns the state of the new shard without its lineage.
func (s *ShardState) splitRange(command *SplitCommand) *ShardState {
	s.Shard = s.Shard.CloneVT()
	s.Shard.Generation++
	right := &ShardState{Shard: s.Shard.CloneVT(), AppliedIndex: initialIndex, AppliedTerm: initialTerm}
	right.addFormerVoterNodes(s.FormerVoterNodes...)
	s.Shard.EndKey, right.Shard.StartKey, right.Shard.Id = command.Key, command.Key, command.ShardId
	s.EndBoundary, right.StartBoundary, right.EndBoundary = command.ShardId, command.ShardId, s.EndBoundary
	return right
}

// absorbRange extends the range of s to the end of right.
func (s *ShardState) absorbRange(right *ShardState) {
	s.Shard = s.Shard.CloneVT()
	s.Shard.EndKey, s.EndBoundary = bytes.Clone(right.Shard.EndKey), right.EndBoundary
	s.Shard.Generation = max(s.Shard.Generation, right.Shard.Generation) + 1
	s.addFormerVoterNodes(slices.Concat(right.FormerVoterNodes, listStoreNodes(right.listVoters()))...)
}

// splitPart is the new shard of one split entry.
type splitPart struct {
	state          *ShardState
	firstCandidate topology.StoreID
	// A store that lags behind a merge and this split may have had a replica of the new shard already.
	wasRemoved bool
}

func holdsSplit(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 && entry.Data[0] == splitEntry
}

// planSplits returns the state after the split entries, and the part that each creates.
func (w *worker) planSplits(entries []*raftpb.Entry) (left *ShardState, parts []splitPart, err error) {
	left = w.group.state
	for _, entry := range entries {
		command := &SplitCommand{}
		if err := command.UnmarshalVT(entry.Data[1:]); err != nil {
			return nil, nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		left = left.advanceTo(entry)
		right := left.splitRange(command)
		right.Origin = &SplitOrigin{ParentId: w.group.id, Term: entry.GetTerm(), Index: entry.GetIndex()}
		right.inheritTermGaps(left)
		origins := left.listOrigins()
		right.AncestorOrigins = origins[:min(len(origins), maxAncestorOrigins)]
		_, wasRemoved, err := getValue(w.group.store.db, makeTombstoneKey(right.Shard.Id))
		if err != nil {
			return nil, nil, err
		}
		parts = append(parts, splitPart{right, command.FirstCandidate, wasRemoved})
	}
	return left, parts, nil
}

// write stores the part's descriptor and a copy of the shard-local state of parent, or deletes the keys of a removed part.
func (p *splitPart) write(batch *pebble.Batch, parent *stateReader) error {
	if p.wasRemoved {
		return deleteKeysFrom(batch, p.state.Shard, nil)
	}
	err := parent.ScanLocal(nil, func(key, value []byte) error {
		return batch.Set(appendLocalKey(nil, p.state.Shard.Id, key), value, nil)
	})
	return errors.Join(err, setShardState(batch, p.state))
}

// applySplits applies the split entries at the start of entries with one flush, and returns how many. It moves no data.
func (w *worker) applySplits(entries []*raftpb.Entry) (int, error) {
	g, store := w.group, w.group.store
	isOther := func(entry *raftpb.Entry) bool { return !holdsSplit(entry) || entry.GetTerm() != entries[0].GetTerm() }
	if count := slices.IndexFunc(entries, isOther); count >= 0 {
		entries = entries[:count]
	}
	left, parts, err := w.planSplits(entries)
	if err != nil {
		return 0, err
	}
	if slices.ContainsFunc(parts, func(part splitPart) bool { return part.wasRemoved }) {
		w.closeSplitReplica()
	}
	err = store.db.writeDurably(func(batch *pebble.Batch) error {
		err := setShardState(batch, left)
		for _, part := range parts {
			err = errors.Join(err, part.write(batch, &stateReader{source: store.db.DB, shard: left.Shard}))
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	w.closeSplitReplica()
	var created []*group
	store.update(func() {
		g.noteRangeChange(left, entries...)
		for _, part := range parts {
			if !part.wasRemoved {
				created = append(created, g.addSplitPart(part))
			}
		}
	})
	store.metrics.splits.Add(float64(len(parts)))
	for _, part := range parts {
		g.logger.Info("applied a split", "new_shard", part.state.Shard.Id)
	}
	if err := store.openGroups(created); err != nil {
		return 0, err
	}
	return len(entries), w.openMachine()
}

func (g *group) addSplitPart(part splitPart) *group {
	child := g.store.addGroup(part.state, &shardLog{})
	child.election.isUrgent, child.election.successor = true, part.firstCandidate
	child.recovery.isFirstReplica = true // The parent's recovery may complete later.
	child.recovery.isRolledBack = child.recovery.isRolledBack || g.recovery.isRolledBack
	if g.recovery.isCommittedAfterStart(position{part.state.Origin.Term, part.state.Origin.Index}) {
		child.skipRecovery()
	}
	return child
}

// closeSplitReplica closes the handle and its state machine, if they are open. The replica goes on confirming its leader's reads.
func (w *worker) closeSplitReplica() {
	g, store := w.group, w.group.store
	if w.replica == nil {
		return
	}
	hasServedReads := false
	store.update(func() {
		if l := g.leadership; l != nil && l.suspension != nil && l.suspension.allowsQuorumReads {
			hasServedReads, l.suspension.allowsQuorumReads = true, false
			l.readEpoch++
			g.publishLease()
		}
	})
	// The application may have stamped the results of those reads. The call has no lease to wait for, so it fails
	// only if the term has ended, and the stamps with it.
	if hasServedReads && !failpoint.IsEnabled("keep-stamps-across-split") {
		_ = w.replica.machine.RevokeLeases(store.ctx)
	}
	store.update(func() {
		followed := g.followedLeader.Load()
		g.closeReplica()
		g.followedLeader.Store(followed)
	})
	w.closeMachine()
}

// noteRangeChange ends the suspension, unless more of its splits follow, while the group has no handle.
func (g *group) noteRangeChange(state *ShardState, entries ...*raftpb.Entry) {
	if l := g.leadership; l != nil && (l.rangeChange == nil || state.AppliedIndex >= l.rangeChange.change.index) {
		l.suspension = nil
	}
	g.noteApplied(state, entries)
}
