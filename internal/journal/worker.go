package journal

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// lazyApplyBytes is how much a follower lets accumulate between ticks. Unless a read waits for them,
// larger batches cost fewer wake-ups and commits.
const lazyApplyBytes = 64 << 10

// maxApplyBatchBytes is the size at which a batch takes no more entries. An entry can write much more than its
// own size, and Pebble panics on a batch of 4 GiB.
const maxApplyBatchBytes = 4 << 20

// worker does all the I/O on one group's state, on one goroutine: it applies entries, installs
// snapshots and removes the replica. It is the only writer of group.state, so it reads that without
// the mutex.
type worker struct {
	group *group
	// replica is the handle whose state machine is open, or nil.
	replica *Replica
	// results holds the result of each command of the current batch, and resultStarts the index of
	// each entry's first one.
	results      []any
	resultStarts []int
}

// openGroups opens the state machines of new groups, whose state is durable, and starts their workers.
func (s *Store) openGroups(groups []*group) error {
	for _, g := range groups {
		w := &worker{group: g}
		if err := w.openMachine(); err != nil {
			return err
		}
		if !s.update(func() { s.startWorker(w.run) }) {
			w.closeMachine()
		}
	}
	return nil
}

// openMachine opens the state machine, unless the shard is frozen, and publishes its handle. It also
// starts Raft if that is stopped.
func (w *worker) openMachine() error {
	g, store := w.group, w.group.store
	if !g.state.IsFrozen {
		replica := newReplica(g, g.state.Shard)
		var err error
		replica.machine, err = store.config.Application.OpenShard(replica, &stateReader{source: store.db.DB, shard: g.state.Shard})
		if err != nil {
			return fmt.Errorf("open shard %d: %w", g.id, err)
		}
		w.replica = replica
	}
	store.update(func() {
		if g.removalGeneration != 0 {
			return
		}
		g.replica = w.replica
		if g.node == nil && g.rebuild == nil {
			g.openNode()
		}
		g.signalChange()
		g.publishLease()
		store.publishReplica(g.id, w.replica)
	})
	return nil
}

func (w *worker) closeMachine() {
	if w.replica != nil {
		w.replica.machine.Close()
		w.replica = nil
	}
}

func (w *worker) run() error {
	g, store := w.group, w.group.store
	defer w.closeMachine()
	for {
		var entries []*raftpb.Entry
		var incoming *incomingSnapshot
		var rebuild *rebuildTask
		var removalGeneration uint64
		select {
		case <-g.wake:
		case <-store.ctx.Done():
		}
		isRunning := store.update(func() {
			entries, incoming, rebuild, removalGeneration = g.takeReleasedEntries(), g.incoming, g.rebuild, g.removalGeneration
		})
		if !isRunning {
			return nil
		}
		if removalGeneration != 0 {
			return w.removeReplica(removalGeneration)
		}
		err := w.applyEntries(entries)
		if err == nil && incoming != nil {
			err = w.installSnapshot(incoming)
		}
		if err == nil && rebuild != nil {
			err = w.rebuildShard(rebuild)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", g.id, err)
		}
	}
}

// isIdle reports whether the worker can be given a snapshot, a rebuild or a removal.
func (g *group) isIdle() bool { return g.node != nil && g.incoming == nil && g.rebuild == nil }

// hasEntriesToApply reports whether the log has committed entries that the worker will apply without help from another store.
func (g *group) hasEntriesToApply() bool {
	return g.state.AppliedIndex < g.log.commit && !g.needsSnapshot
}

func (w *worker) applyEntries(entries []*raftpb.Entry) error {
	// Only the worker writes needsSnapshot while it runs.
	for len(entries) > 0 && w.group.store.ctx.Err() == nil && !w.group.needsSnapshot {
		count, err := w.applyPrefix(entries)
		if err != nil {
			return fmt.Errorf("apply entry %d: %w", entries[0].GetIndex(), err)
		}
		entries = entries[count:]
	}
	return nil
}

func (g *group) enqueueApply(entries []*raftpb.Entry) {
	if g.needsSnapshot {
		return
	}
	g.applyQueue = append(g.applyQueue, entries...)
	changesShard := false
	for _, entry := range entries {
		g.applyQueueBytes += len(entry.Data)
		changesShard = changesShard || !holdsCommands(entry)
		g.trackBacklog(entry)
	}
	if changesShard {
		// Stores the commit index. A restart must not return to a membership that has lost its majority.
		g.enqueueRecord(nil, false)
	}
	if changesShard || g.leadership != nil || g.applyQueueBytes >= lazyApplyBytes || g.isReadWaiting() {
		g.wakeForRelease()
	}
}

func (g *group) takeReleasedEntries() []*raftpb.Entry {
	count := g.countReleasedEntries()
	entries := g.applyQueue[:count:count]
	g.applyQueue = append([]*raftpb.Entry(nil), g.applyQueue[count:]...)
	for _, entry := range entries {
		g.applyQueueBytes -= len(entry.Data)
	}
	return entries
}

// holdsCommands is false for an entry that changes the shard's range, members or history ID.
func holdsCommands(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && (len(entry.Data) == 0 || entry.Data[0] == commandsEntry)
}

// applyPrefix applies at least one of entries, all of one term, and returns how many.
func (w *worker) applyPrefix(entries []*raftpb.Entry) (int, error) {
	count := 0
	for count < len(entries) && holdsCommands(entries[count]) && entries[count].GetTerm() == entries[0].GetTerm() {
		count++
	}
	switch first := entries[0]; {
	case w.group.state.IsFrozen || first.GetType() == raftpb.EntryNormal && count == 0 && first.Data[0] == freezeEntry:
		return 1, w.applyFreeze(first)
	case count > 0:
		return w.applyCommands(entries[:count])
	case first.GetType() == raftpb.EntryConfChangeV2:
		return 1, w.applyMembershipChange(first)
	case holdsSplit(first):
		return w.applySplits(entries)
	case first.GetType() == raftpb.EntryNormal && first.Data[0] == mergeEntry:
		return 1, w.applyMerge(first)
	case decodeHistoryID(first) != 0:
		return 1, w.applyHistoryID(first)
	}
	return 0, fmt.Errorf("unknown format of an entry of type %v", entries[0].GetType())
}

func (w *worker) advanceState(entry *raftpb.Entry) *ShardState { return w.group.state.advanceTo(entry) }

// advanceTo returns a copy of s, positioned at entry. It shares the descriptor.
func (s *ShardState) advanceTo(entry *raftpb.Entry) *ShardState {
	return &ShardState{
		Shard: s.Shard, OutgoingVoters: s.OutgoingVoters, AppliedIndex: entry.GetIndex(), AppliedTerm: entry.GetTerm(),
		StartBoundary: s.StartBoundary, EndBoundary: s.EndBoundary, IsFrozen: s.IsFrozen,
		Origin: s.Origin, AncestorOrigins: s.AncestorOrigins, TermGaps: s.listTermGapsAfter(entry),
		InheritedTermGaps: s.InheritedTermGaps, FormerVoterNodes: s.FormerVoterNodes,
	}
}

// storeState commits a state that comes with no other write.
func (w *worker) storeState(state *ShardState) error {
	batch := w.group.store.db.NewBatch()
	defer batch.Close()
	if err := setShardState(batch, state); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// applyCommands applies at least one of entries in one batch, and returns how many.
func (w *worker) applyCommands(entries []*raftpb.Entry) (int, error) {
	g, machine := w.group, w.replica.machine
	batch := newStateBatch(g.store.db.DB, g.state.Shard)
	defer batch.batch.Close()
	if w.replica.LeaderTerm() != 0 {
		batch.load = &w.replica.load
	}
	clear(w.results)
	w.results, w.resultStarts = w.results[:0], w.resultStarts[:0]
	for index, entry := range entries {
		if batch.batch.Len() >= maxApplyBatchBytes {
			entries = entries[:index]
			break
		}
		w.resultStarts = append(w.resultStarts, len(w.results))
		if len(entry.Data) == 0 {
			continue
		}
		err := visitCommands(g.id, entry.Data, func(command []byte) error {
			result, err := machine.Apply(batch, command)
			w.results = append(w.results, result)
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	state := w.advanceState(entries[len(entries)-1])
	if err := machine.Flush(batch); err != nil {
		return 0, err
	}
	if err := setShardState(batch.batch, state); err != nil {
		return 0, err
	}
	if err := batch.batch.Commit(pebble.NoSync); err != nil {
		return 0, err
	}
	machine.Committed()

	// Pending entries belong to the current leadership, so the applied entry at each index is theirs.
	var completed []pendingEntry
	g.store.update(func() {
		if g.leadership != nil {
			completed = g.leadership.proposals.takeApplied(state.AppliedIndex)
		}
		g.noteApplied(state, entries)
	})
	for _, entry := range completed {
		results := w.results[w.resultStarts[entry.index-entries[0].GetIndex()]:]
		for index, proposal := range entry.proposals {
			proposal.done(results[index], nil)
		}
	}
	return len(entries), nil
}

func (g *group) noteApplied(state *ShardState, entries []*raftpb.Entry) {
	if g.replica != nil && g.replica.rebuilds.Load() == nil {
		g.replica.rebuilds.Store(state.listRebuilds())
	}
	if g.state = state; g.node == nil {
		return
	}
	if lease := g.getReadLease(); lease != nil {
		lease.appliedIndex.Store(state.AppliedIndex)
	}
	_ = g.node.Step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
	g.processReady(nil)
	if g.leadership != nil && !holdsCommands(entries[0]) {
		g.sendRound() // Tells the followers of the commit.
	}
	if g.leadership != nil {
		g.publishLease()
		g.proposeQueued()
		g.announceReleases()
	}
}

func (w *worker) applyMembershipChange(entry *raftpb.Entry) error {
	g := w.group
	change := &raftpb.ConfChangeV2{}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	state := w.advanceState(entry)
	state.changeMembers(change)
	if !g.store.waitForLogSync() {
		return nil
	}
	if err := w.storeState(state); err != nil {
		return err
	}
	w.replica.shard.Store(state.Shard)
	g.store.update(func() {
		if g.leadership != nil {
			g.checkLeaderDeadlines() // A new quorum can commit entries on old acknowledgments.
		}
		if g.state = state; g.node != nil {
			g.node.ApplyConfChange(change)
		}
		g.noteApplied(state, []*raftpb.Entry{entry})
	})
	return nil
}

// startRemoval deletes the replica, and keeps snapshots up to generation from creating it again. It
// does nothing while the worker has another task.
func (g *group) startRemoval(generation uint64) {
	if g.isIdle() {
		g.logger.Info("removing the replica")
		g.removalGeneration = generation
		g.closeNode()
		g.store.publishReplica(g.id, nil)
		signal(g.wake)
	}
}

func (w *worker) removeReplica(generation uint64) error {
	g, store := w.group, w.group.store
	w.closeMachine()
	// The tombstone of a merge stops every replica of the shard, whatever its history.
	keepsState := generation != math.MaxUint64 && len(g.state.TermGaps) > 0
	err := store.db.writeDurably(func(batch *pebble.Batch) (err error) {
		if keepsState {
			err = setRemovedState(batch, g.state)
		}
		return errors.Join(err, deleteSpans(batch, listShardSpans(g.state.Shard)...), setTombstone(batch, g.id, generation))
	})
	if err != nil {
		return err
	}
	store.update(func() {
		*g.log = shardLog{}
		g.enqueueRecord(nil, true)
		delete(store.groups, g.id)
		store.tombstones[g.id] = generation
		if keepsState {
			store.removedStates[g.id] = g.state
		}
		if g.recovery.isComplete {
			store.removedFloors[g.id] = g.recovery.floor
		}
		g.signalChange()
	})
	return nil
}
