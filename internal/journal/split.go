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

	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// A store flushes ahead of a split or a snapshot if it has received minEarlyFlushBytes of entries since it last did.
	minEarlyFlushBytes = 1 << 20
	earlyFlushTimeout  = time.Second
)

// Split gives the keys from key upwards to a new shard with the same voters. newShard must never have
// been used. The handle is closed when Split succeeds. After ErrOutcomeUnknown the split may still
// take effect; after any other error it does not.
//
// The leases on the whole shard end before the split is proposed, and reads stay suspended until it
// is applied or the term ends. A later leader applies it before serving. So the new shard's first
// leader has no lease to wait for (I4).
func (r *Replica) Split(ctx context.Context, key []byte, newShard topology.ShardID) error {
	g := r.group
	command, err := (&SplitCommand{Key: key, ShardId: newShard}).MarshalVT()
	if err != nil {
		return err
	}
	r.flushVoters(ctx)
	term, err := r.suspend(ctx, func() error {
		shard := g.state.Shard
		if !shard.Contains(key) || bytes.Equal(key, shard.StartKey) || newShard == 0 || g.store.groups[newShard] != nil {
			return fmt.Errorf("journal: cannot split shard %d [%q, %q) at %q into shard %d", g.id, shard.StartKey, shard.EndKey, key, newShard)
		}
		if !g.isMembershipApplied() || g.leadership.isChangingVoters {
			return fmt.Errorf("%w: shard %d is replacing a voter", ErrBusy, g.id)
		}
		// With a bare majority, one more failure would leave the new shard on fewer than five disks.
		if healthyCount := g.countHealthySuccessors(); 2*healthyCount < len(shard.Voters) {
			return fmt.Errorf("%w: shard %d has only %d healthy followers", ErrBusy, g.id, healthyCount)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.proposeRangeChange(ctx, term, append([]byte{splitEntry}, command...), func() bool {
		return g.replica != nil && !g.replica.Shard().Contains(key)
	})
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

// applySplit moves no data: it stores two descriptors and copies the shard-local state.
func (w *worker) applySplit(entry *raftpb.Entry) error {
	g, store := w.group, w.group.store
	command := &SplitCommand{}
	if err := command.UnmarshalVT(entry.Data[1:]); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	left := w.advanceState(entry)
	right := left.splitRange(command)
	right.Origin = &SplitOrigin{ParentId: g.id, Term: entry.GetTerm(), Index: entry.GetIndex()}
	right.inheritTermGaps(left)
	origins := left.listOrigins()
	right.AncestorOrigins = origins[:min(len(origins), maxAncestorOrigins)]
	// A store that lags behind a merge and this split may have had a replica of the new shard already.
	_, wasRemoved, err := getValue(store.db, makeTombstoneKey(right.Shard.Id))
	if err != nil {
		return err
	}

	store.update(g.closeReplica)
	w.closeMachine()
	err = store.db.writeDurably(func(batch *pebble.Batch) error {
		if wasRemoved {
			return errors.Join(deleteKeysFrom(batch, right.Shard, nil), setShardState(batch, left))
		}
		reader := &stateReader{source: store.db.DB, shard: left.Shard}
		err := reader.ScanLocal(nil, func(key, value []byte) error {
			return batch.Set(appendLocalKey(nil, right.Shard.Id, key), value, nil)
		})
		return errors.Join(err, setShardState(batch, left), setShardState(batch, right))
	})
	if err != nil {
		return err
	}
	var created []*group
	store.update(func() {
		g.noteRangeChange(left, entry)
		if !wasRemoved {
			child := store.addGroup(right, &shardLog{})
			child.election.isUrgent = true
			child.recovery.isFirstReplica = true // The parent's recovery may complete later.
			child.recovery.isRolledBack = child.recovery.isRolledBack || g.recovery.isRolledBack
			if g.recovery.isCommittedAfterStart(position{entry.GetTerm(), entry.GetIndex()}) {
				child.skipRecovery()
			}
			created = append(created, child)
		}
	})
	store.metrics.splits.Inc()
	g.logger.Info("applied a split", "new_shard", right.Shard.Id)
	if err := store.openGroups(created); err != nil {
		return err
	}
	return w.openMachine()
}

// noteRangeChange ends the suspension, while the group has no handle.
func (g *group) noteRangeChange(state *ShardState, entry *raftpb.Entry) {
	if g.leadership != nil {
		g.leadership.suspension = nil
	}
	g.noteApplied(state, []*raftpb.Entry{entry})
}
