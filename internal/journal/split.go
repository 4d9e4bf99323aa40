package journal

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/topology"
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
	term, err := r.suspend(ctx, func() error {
		shard := g.state.Shard
		if !shard.Contains(key) || bytes.Equal(key, shard.StartKey) || newShard == 0 || g.store.groups[newShard] != nil {
			return fmt.Errorf("journal: cannot split shard %d [%q, %q) at %q into shard %d", g.id, shard.StartKey, shard.EndKey, key, newShard)
		}
		if !g.isMembershipSettled() || g.leadership.isChangingVoters {
			return fmt.Errorf("%w: shard %d is replacing a voter", ErrBusy, g.id)
		}
		// Each new replica needs the reports of five others before it takes part (I3).
		if healthyCount := len(g.listSuccessors(0)); 2*healthyCount < len(shard.Voters) {
			return fmt.Errorf("%w: shard %d has only %d healthy followers", ErrBusy, g.id, healthyCount)
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = r.updateLeader(term, func(*leadership) error {
		g.proposeEntry(append([]byte{splitEntry}, command...))
		return nil
	})
	if err != nil {
		return err
	}
	return r.waitForReplacement(ctx, term, func(next *Replica) bool { return !next.Shard().Contains(key) })
}

// waitForReplacement waits until a proposed change of the range has given the shard a new handle, for
// which isChanged is true.
func (r *Replica) waitForReplacement(ctx context.Context, term uint64, isChanged func(*Replica) bool) error {
	g := r.group
	for {
		var changed chan struct{}
		isDone := false
		g.store.update(func() {
			if isDone = g.replica != nil && isChanged(g.replica); g.leadership != nil && g.leadership.term == term {
				changed = g.getChangeSignal()
			}
		})
		if isDone {
			return nil
		}
		if changed == nil {
			return ErrOutcomeUnknown
		}
		select {
		case <-changed:
		case <-g.store.ctx.Done():
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
		}
	}
}

// applySplit moves no data: it stores two descriptors and copies the shard-local state.
func (w *worker) applySplit(entry *raftpb.Entry) error {
	g, store := w.group, w.group.store
	command := &SplitCommand{}
	if err := command.UnmarshalVT(entry.Data[1:]); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	left := w.advanceState(entry)
	left.Shard = left.Shard.CloneVT()
	left.Shard.Generation++
	right := &ShardState{Shard: left.Shard.CloneVT(), AppliedIndex: initialIndex, AppliedTerm: initialTerm}
	left.Shard.EndKey, right.Shard.StartKey, right.Shard.Id = command.Key, command.Key, command.ShardId

	store.update(g.closeReplica)
	w.closeMachine()
	err := store.db.writeDurably(func(batch *pebble.Batch) error {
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
		if g.leadership != nil {
			g.leadership.suspension = nil
		}
		g.noteApplied(left, []*raftpb.Entry{entry})
		created = append(created, store.addGroup(right, &shardLog{}))
	})
	g.logger.Info("applied a split", "new_shard", right.Shard.Id)
	if err := store.openGroups(created); err != nil {
		return err
	}
	return w.openMachine()
}
