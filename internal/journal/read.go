package journal

import (
	"cmp"
	"context"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
)

// ReadMode selects how a leader proves that it still leads.
type ReadMode int

const (
	// ReadLease uses the leader lease, and waits for a majority round only if the lease has lapsed.
	ReadLease ReadMode = iota
	// ReadQuorum needs a majority round that starts after the call, and relies on no clock.
	ReadQuorum
	// ReadRenewal is ReadQuorum by a round of heartbeats, which also starts a leader lease after the call.
	ReadRenewal
)

// ReadView is valid only during a read callback. Each Get and each new iterator sees the latest
// applied state, so two of them can see different states.
type ReadView struct {
	Reader
	// Term is the term in which the replica leads.
	Term uint64
	Mode ReadMode
	// The leader lease lasts from LeaseStart to LeaseExpiry on the store's clock, with the drift margin
	// already subtracted. Outside ReadLease mode it can have expired.
	LeaseStart, LeaseExpiry clock.Instant

	state *stateReader
}

// ExcludeFromLoad leaves the further accesses of this read out of the replica's Load.
func (v ReadView) ExcludeFromLoad() { v.state.load = nil }

// Read calls read with a view that reflects every command acknowledged before the call. It waits for
// a leader that is not serving yet. What read saw may be used only if Read returns nil or read's own
// error: the proof is checked again afterwards, and *NotLeaderError then replaces the result.
//
// The applied state suffices, because a leader acknowledges a command only after applying it, and a
// new leader first applies all that its predecessors committed (I4).
func (r *Replica) Read(ctx context.Context, mode ReadMode, read func(view ReadView) error) error {
	term := r.LeaderTerm()
	if term == 0 {
		return r.newNotLeaderError()
	}
	if mode == ReadLease && !r.group.grantsLeases() {
		mode = ReadQuorum
	} else if mode == ReadLease && !r.isProven(r.lease.Load(), mode) {
		r.renewLease()
	}
	if mode == ReadRenewal {
		if err := r.confirmByHeartbeats(ctx, term); err != nil {
			return err
		}
	}
	if mode != ReadQuorum {
		return r.readInTerm(ctx, term, mode, read)
	}
	outcomes := make(chan bool, 1)
	if !r.joinReadRound(term, func(isConfirmed bool) { outcomes <- isConfirmed }) {
		return r.Read(ctx, ReadRenewal, read)
	}
	readError := r.ReadUnconfirmed(ctx, term, read)
	select {
	case isConfirmed := <-outcomes:
		if isConfirmed {
			return readError
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	return cmp.Or(r.confirmByHeartbeats(ctx, term), readError)
}

// ReadUnconfirmed is the half of a ReadQuorum in term that reads the state. ConfirmLeadership is the other, and may
// run before, beside or after it. The result of read, also an error, may be used only once both have succeeded.
func (r *Replica) ReadUnconfirmed(ctx context.Context, term uint64, read func(view ReadView) error) error {
	return r.readInTerm(ctx, term, ReadQuorum, read)
}

// TryReadUnconfirmed is ReadUnconfirmed, except that it returns ErrWouldBlock instead of waiting.
func (r *Replica) TryReadUnconfirmed(term uint64, read func(view ReadView) error) error {
	current := r.lease.Load()
	if current.term != term || !current.isQuorumReadable {
		return ErrWouldBlock
	}
	return r.runRead(current, ReadQuorum, read)
}

func (r *Replica) readInTerm(ctx context.Context, term uint64, mode ReadMode, read func(view ReadView) error) error {
	current, err := r.waitForLease(ctx, term, func(current *lease) bool { return r.isProven(current, mode) })
	if err != nil {
		return err
	}
	return r.runRead(current, mode, read)
}

// waitForLease returns the first lease of term that isReady accepts.
func (r *Replica) waitForLease(ctx context.Context, term uint64, isReady func(*lease) bool) (*lease, error) {
	for {
		current := r.lease.Load()
		if current.term != term {
			return nil, &NotLeaderError{Leader: current.leaderHint}
		}
		if isReady(current) {
			return current, nil
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// TryRead is Read in ReadLease mode, except that it returns ErrWouldBlock instead of waiting.
func (r *Replica) TryRead(read func(view ReadView) error) error {
	current := r.lease.Load()
	if current.term == 0 {
		return &NotLeaderError{Leader: current.leaderHint}
	}
	if !r.group.grantsLeases() || !r.isProven(current, ReadLease) {
		return ErrWouldBlock
	}
	return r.runRead(current, ReadLease, read)
}

// ReadAsFollower is Read under a follower's read lease (I15). The view is current only for the keys with
// keyHashes, which may include AllKeys. It waits for their received writes to be released, for at most
// maxWait, and then returns *NotLeaderError as it does without a lease.
func (r *Replica) ReadAsFollower(keyHashes []uint64, maxWait time.Duration, read func(view ReadView) error) error {
	lease, config := r.readLease.Load(), &r.group.store.config
	if lease == nil {
		return r.newNotLeaderError()
	}
	// A grant stores its floor before its start, so this order never pairs a start with an older floor.
	view := ReadView{Term: lease.term, LeaseStart: clock.Instant(lease.start.Load())}
	view.LeaseExpiry = view.LeaseStart.Add(clock.SubtractDriftMargin(config.Timing.LeaseDuration))
	required := lease.getRequiredIndex(keyHashes)
	if config.Clock.Now() >= view.LeaseExpiry && !failpoint.IsEnabled("read-after-read-lease") ||
		required > lease.appliedIndex.Load() && !r.waitForApply(lease, required, maxWait) {
		return r.newNotLeaderError()
	}
	// In a later term, the replica may apply entries that are not released.
	return r.readState(view, read, func() bool { return r.readLease.Load() == lease })
}

func (r *Replica) newNotLeaderError() error {
	return &NotLeaderError{Leader: r.lease.Load().leaderHint}
}

func (r *Replica) isProven(current *lease, mode ReadMode) bool {
	if mode == ReadQuorum {
		return current.isQuorumReadable
	}
	return current.isReadable && (mode != ReadLease || r.group.store.config.Clock.Now() < current.expiry || failpoint.IsEnabled("read-after-leader-lease"))
}

func (r *Replica) runRead(before *lease, mode ReadMode, read func(view ReadView) error) error {
	view := ReadView{Term: before.term, Mode: mode, LeaseStart: before.start, LeaseExpiry: before.expiry}
	// A replica that was deposed meanwhile may have applied entries that the new leader has not, and a
	// lease granted by read may have missed a RevokeLeases.
	return r.readState(view, read, func() bool {
		after := r.lease.Load()
		return after.term == before.term && after.readEpoch == before.readEpoch && r.isProven(after, mode)
	})
}

// readState calls read, and returns its result only if isStillProven afterwards.
func (r *Replica) readState(view ReadView, read func(view ReadView) error, isStillProven func() bool) error {
	store := r.group.store
	if !store.db.acquire() {
		return &NotLeaderError{}
	}
	defer store.db.release()
	reader := &stateReader{source: store.db.DB, shard: r.Shard(), load: &r.load, compactor: &store.db.compactor}
	reader.keyBuffer, view.Reader, view.state = reader.initialBuffer[:0], reader, reader
	err := read(view)
	if !isStillProven() || store.ctx.Err() != nil {
		return r.newNotLeaderError()
	}
	return err
}
