package coherence

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
)

// minimumQuietPeriod is how long after a write a key gets no lease. It limits a key to one round of
// invalidations per period, whatever its write rate.
const minimumQuietPeriod = time.Second

// Leader is the protocol state of one shard's leader in one term. Every write that the term proposes
// to an object key must be enclosed by BeginWrite and FinishWrite. It is safe for concurrent use.
type Leader struct {
	term  uint64
	epoch uint64
	clock clock.Clock
	// meanCommitLatency is a moving average in nanoseconds, or 0 before the first commit.
	meanCommitLatency atomic.Int64

	mutex   sync.Mutex // Guards the fields below. Callbacks run without it.
	writes  *writeSummary
	holders holderTable
}

// Invalidation is a message that the caller must send to a gateway. Losing it only delays a write.
type Invalidation struct {
	Address string
	Update  *SessionUpdate
}

// ValidationItem is one key of a gateway's request.
type ValidationItem struct {
	Hash uint64
	// Stamp is that of the record which the gateway will hold: its cached one, or the one in the reply.
	Stamp Stamp
	// IsLeaseRequested is an input of Renew. IsCurrent is the result of Validate, and IsLeased of Renew.
	IsLeaseRequested, IsCurrent, IsLeased bool
}

// NewLeader returns the state for a term in which no write has been proposed yet.
func NewLeader(term uint64, leaseClock clock.Clock, limits Limits) *Leader {
	return &Leader{
		term:    term,
		epoch:   rand.Uint64() | 1,
		clock:   leaseClock,
		writes:  new(writeSummary),
		holders: newHolderTable(term, limits),
	}
}

// Term returns the Raft term that the Leader belongs to.
func (l *Leader) Term() uint64 { return l.term }

// GetStamp returns the stamp for records that are read from storage after this call.
func (l *Leader) GetStamp() Stamp {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Stamp{Epoch: l.epoch, Time: l.writes.time}
}

// Validate sets IsCurrent in each item whose record is known to be the applied one, and reports
// whether all are. The caller must hold a proof of leadership for the term.
func (l *Leader) Validate(items []ValidationItem) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	areAllCurrent := true
	for index := range items {
		item := &items[index]
		item.IsCurrent = l.isCurrentLocked(item)
		areAllCurrent = areAllCurrent && item.IsCurrent
	}
	return areAllCurrent
}

func (l *Leader) isCurrentLocked(item *ValidationItem) bool {
	return item.Stamp.Epoch == l.epoch && l.writes.isUnchangedSince(item.Hash, item.Stamp.Time)
}

// Renew opens or renews the session of the gateway at address until leaseExpiry, which is the expiry
// of the leader lease (I6), and grants the requested key leases that it can. It returns the update
// for the reply (nil if the session table is full) and the invalidations to send: those of evicted
// leases, or the probe of a slow gateway.
func (l *Leader) Renew(address string, state *SessionState, items []ValidationItem, leaseExpiry clock.Instant) (*SessionUpdate, []Invalidation) {
	now := l.clock.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	session := l.holders.openSession(address, state.GatewayId, now)
	if session == nil {
		return nil, nil
	}
	l.holders.acknowledge(state)
	// A gateway that does not acknowledge gets nothing more, which bounds its queue.
	if len(session.invalidations) >= l.holders.limits.InvalidationCount || leaseExpiry <= now {
		return l.holders.buildUpdate(session, 0), nil
	}
	if session.pace.isSlow {
		return l.holders.buildUpdate(session, 0), l.holders.probeSession(session, now)
	}
	session.expiry = max(session.expiry, leaseExpiry)
	l.holders.evictLeases(now)
	for index := range items {
		item := &items[index]
		// I7: isCurrentLocked is false from BeginWrite on.
		item.IsLeased = item.IsLeaseRequested && l.isCurrentLocked(item) &&
			l.isQuietLocked(item.Hash, now)
		if item.IsLeased {
			l.holders.addHolder(item.Hash, session)
		}
	}
	update := l.holders.buildUpdate(session, 0)
	update.LeaseNanoseconds = int64(leaseExpiry.Sub(now))
	if failpoint.IsEnabled("outlast-leader-lease") {
		update.LeaseNanoseconds += int64(time.Second)
	}
	return update, l.holders.takeInvalidations()
}

func (l *Leader) isQuietLocked(hash uint64, now clock.Instant) bool {
	lastWriteTime := l.writes.getLastWriteTime(hash)
	return lastWriteTime == 0 || now.Sub(lastWriteTime) >= minimumQuietPeriod
}

// BeginWrite starts a write to the keys with the given hashes. If isReady, the caller may propose it
// now. Otherwise it must send the invalidations and wait until TakeReady returns resume (I7).
func (l *Leader) BeginWrite(hashes []uint64, resume func()) (invalidations []Invalidation, isReady bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var now clock.Instant
	var write *waiter
	for _, hash := range hashes {
		l.writes.begin(hash)
		if hash == AllKeys {
			l.holders.invalidateAll(l.clock.Now())
		} else if l.holders.hasHolders(hash) {
			if now == 0 {
				now = l.clock.Now()
			}
			l.holders.invalidateKey(hash, now)
		}
		if !failpoint.IsEnabled("write-without-waiting-for-holders") {
			write = l.holders.addWaiter(hash, write, resume)
		}
	}
	return l.holders.takeInvalidations(), write == nil
}

// FinishWrite ends a write that is visible to reads, or that will never be applied in this term.
func (l *Leader) FinishWrite(hashes []uint64) {
	now := l.clock.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writes.finish(hashes, now)
}

// RevokeAll ends every key lease and every stamp, before a range or the leadership moves. The caller
// must already refuse reads. Its results mean the same as those of BeginWrite.
func (l *Leader) RevokeAll(resume func()) (invalidations []Invalidation, isReady bool) {
	now := l.clock.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writes.reset()
	l.holders.invalidateAll(now)
	revocation := l.holders.addWaiter(AllKeys, nil, resume)
	return l.holders.takeInvalidations(), revocation == nil
}

// Acknowledge records the invalidations that a gateway has processed.
func (l *Leader) Acknowledge(state *SessionState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.holders.acknowledge(state)
}

// Expire stops waiting for holders whose session lease has run out, and reports whether any
// invalidation still blocks writes. The caller must call it periodically while one does.
func (l *Leader) Expire() (isBlocked bool) {
	now := l.clock.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.holders.expire(now)
}

// TakeReady returns the resume functions of the waits that have ended, which the caller must run.
// Renew, Acknowledge and Expire can end waits.
func (l *Leader) TakeReady() []func() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ready := l.holders.ready
	l.holders.ready = nil
	return ready
}
