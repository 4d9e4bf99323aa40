package journal

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// suspension stops a leader's service before it gives up keys. Reads stop when it begins, except as allowsQuorumReads says.
// Proposals stop once the leases are revoked, and stay queued.
type suspension struct {
	areLeasesRevoked bool
	// allowsQuorumReads exempts the reads in ReadQuorum mode, which grant no lease.
	allowsQuorumReads bool
}

// suspend waits for an established leader, runs check, stops reads and ends the application's leases.
// After a nil result the caller must end the term or the handle, or call resume. allowsQuorumReads applies only to a leaseless shard.
func (r *Replica) suspend(ctx context.Context, allowsQuorumReads bool, check func() error) (term uint64, err error) {
	g := r.group
	err = r.waitAsLeader(ctx, 0, func(l *leadership) (bool, error) {
		if l.suspension != nil {
			return false, fmt.Errorf("%w: shard %d is suspended", ErrBusy, g.id)
		}
		if !g.isEstablished() {
			return false, nil
		}
		if err := check(); err != nil {
			return false, err
		}
		term, l.suspension = l.term, &suspension{allowsQuorumReads: allowsQuorumReads && !g.grantsLeases()}
		g.sendDeferredAppends()
		l.readEpoch++
		g.publishLease()
		if g.hasReadLease(0) {
			g.sendRound() // It has no grants.
		}
		return true, nil
	})
	if err != nil {
		return 0, err
	}
	if err = r.machine.RevokeLeases(ctx); err == nil {
		err = r.waitAsLeader(ctx, term, func(l *leadership) (bool, error) {
			l.suspension.areLeasesRevoked = !g.hasReadLease(0) || failpoint.IsEnabled("hand-over-with-read-leases")
			return l.suspension.areLeasesRevoked, nil
		})
	}
	if err != nil {
		r.resume(term)
		return 0, fmt.Errorf("revoke the leases of shard %d: %w", g.id, err)
	}
	return term, nil
}

func (r *Replica) resume(term uint64) {
	_ = r.updateLeader(term, func(l *leadership) error { // A suspension ends with its term or handle.
		l.suspension = nil
		r.group.advanceLeader()
		return nil
	})
}

// TransferLeadership hands leadership to the voter to, or to any healthy voter if to is 0. The
// successor serves without waiting for a lease to expire. It returns once this replica has stepped
// down; if the successor then fails, another voter is elected.
func (r *Replica) TransferLeadership(ctx context.Context, to topology.StoreID) error {
	g := r.group
	if to == g.store.ID() {
		return r.updateLeader(0, func(*leadership) error { return nil })
	}
	term, err := r.suspend(ctx, true, func() error {
		if len(g.listSuccessors(to)) == 0 {
			return fmt.Errorf("journal: shard %d has no healthy voter to hand over to (requested store %d)", g.id, to)
		}
		return nil
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, g.getTiming().ElectionTimeout)
	defer cancel()
	err = r.waitAsLeader(ctx, term, func(l *leadership) (bool, error) {
		// Waiting for the pending commands spares them an unknown outcome.
		if len(l.proposals.pending) > 0 && !g.store.isDiskStalled {
			return false, nil
		}
		for _, successor := range g.listSuccessors(to) {
			if successor.MatchIndex == g.log.getLast().index {
				g.store.metrics.transfers.Inc()
				g.resign(successor.Store, "leadership transfer")
				return true, nil
			}
		}
		return false, nil
	})
	if err != nil {
		r.resume(term)
	}
	return err
}

// listSuccessors returns the voters that can take over among to, or among all if to is 0. It returns slow ones only
// if all are slow. The order depends on the shard, so that the shards of one leader go to different nodes.
func (g *group) listSuccessors(to topology.StoreID) []FollowerStatus {
	successors := slices.DeleteFunc(g.listFollowers(), func(f FollowerStatus) bool {
		return to != 0 && f.Store != to || !f.IsCaughtUp || g.leadership.getFollower(f.Store).isStalled ||
			!slices.Contains(g.state.Shard.Voters, f.Store)
	})
	if len(successors) == 0 {
		return nil
	}
	if fast := slices.DeleteFunc(slices.Clone(successors), func(f FollowerStatus) bool { return f.IsSlow }); len(fast) > 0 {
		successors = fast
	}
	first := g.id % uint64(len(successors))
	return slices.Concat(successors[first:], successors[:first])
}

// countHealthySuccessors leaves out slow voters.
func (g *group) countHealthySuccessors() int {
	if successors := g.listSuccessors(0); len(successors) > 0 && !successors[0].IsSlow {
		return len(successors)
	}
	return 0
}

// startHandover transfers leadership in the background. If that fails, the leader resigns anyway,
// unless no voter could take over and the handover is not required.
func (g *group) startHandover(reason string, isRequired bool) {
	l, replica := g.leadership, g.replica
	if l.isHandingOver || !isRequired && len(g.listSuccessors(0)) == 0 {
		return
	}
	if !isRequired {
		g.store.lastHandover = g.store.now
	}
	if replica == nil {
		// A split or a merge reopens the handle only after a write to the disk.
		if g.store.isDiskStalled {
			g.resign(0, reason)
		}
		return
	}
	l.isHandingOver = true
	g.store.metrics.handovers.Inc()
	g.logger.Warn("handing over leadership", "reason", reason)
	g.store.startWorker(func() error {
		ctx, cancel := context.WithTimeout(g.store.ctx, 2*g.getTiming().LeaseDuration)
		defer cancel()
		err := replica.TransferLeadership(ctx, 0)
		g.store.update(func() {
			l.isHandingOver = false
			if g.leadership == l && (!errors.Is(err, ErrBusy) || !isRequired) {
				g.resign(0, reason)
			}
		})
		return nil
	})
}

// GetLastHandoverTime returns when a leader last began to give up a shard because this store was slow, or 0.
func (s *Store) GetLastHandoverTime() clock.Instant {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastHandover
}

// proposeRangeChange proposes the entries that end a suspension, and waits until isApplied, which runs
// under the store's mutex, is true.
func (r *Replica) proposeRangeChange(ctx context.Context, term uint64, entries [][]byte, isApplied func() bool) error {
	g := r.group
	err := r.updateLeader(term, func(*leadership) error {
		g.proposeEntries(entries...)
		g.trackRangeChange()
		return nil
	})
	for err == nil {
		var changed chan struct{}
		isDone := false
		g.store.update(func() {
			if isDone = isApplied(); g.leadership != nil && g.leadership.term == term {
				g.recordRangeChangeCommit()
				g.probeDiskDuringRangeChange()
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
			err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
		}
	}
	return err
}
