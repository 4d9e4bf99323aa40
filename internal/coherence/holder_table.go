package coherence

import (
	"slices"

	"github.com/tyto-store/tyto/internal/clock"
)

// Limits bound the memory of one Leader.
type Limits struct {
	// SessionCount is the number of gateways that can hold leases. Further ones use validation.
	SessionCount int
	// LeaseCount is the number of (key, session) pairs above which leases are evicted.
	LeaseCount int
	// InvalidationCount is the number of unacknowledged invalidations at which a session is no longer
	// renewed, and is forgotten once its lease has expired.
	InvalidationCount int
}

// DefaultLimits admit twice the gateways of the largest cluster, in about 30 MB per shard at most.
var DefaultLimits = Limits{SessionCount: 2048, LeaseCount: 1 << 19, InvalidationCount: 1024}

// evictionDivisor makes one eviction free 1/1024 of the table, so its messages serve many grants.
const evictionDivisor = 1024

// leaderSession is the leader's record of one gateway. It outlives its session lease: invalidations
// queue up meanwhile, and the next renewal delivers them, so an idle gateway keeps its key leases.
type leaderSession struct {
	id        uint64
	gatewayID uint64
	address   string
	// expiry is not before the end of any session lease that was granted.
	expiry clock.Instant
	// sequence numbers the invalidations, of which the unacknowledged ones are queued in order.
	sequence      uint64
	invalidations []queuedInvalidation
	// unsentCount is the length of the queue's suffix that takeInvalidations will send.
	unsentCount int
	pace        sessionPace
}

type queuedInvalidation struct {
	hash uint64
	// deadline is the session's expiry when the invalidation was issued, or 0 once it blocks nothing.
	// Later renewals do not extend it, because a gateway cannot use them before it has processed the
	// invalidation (I8).
	deadline clock.Instant
}

// revocation exists while some gateway may still serve a key under an invalidated lease.
type revocation struct {
	holderCount int
	waiters     []*waiter
}

type waiter struct {
	revocationCount int
	resume          func()
}

// holderTable tracks which gateways may serve which keys. Leader.mutex guards it.
type holderTable struct {
	term          uint64
	limits        Limits
	lastSessionID uint64
	sessions      map[uint64]*leaderSession // By session ID.
	gateways      map[uint64]*leaderSession // By gateway ID.
	// holders maps a key hash to session IDs, which may include forgotten sessions.
	holders     map[uint64][]uint64
	leaseCount  int
	revocations map[uint64]*revocation // By key hash.
	// earliestExpiry is a lower bound of the sessions' expiries, which spares a full table a scan per request.
	earliestExpiry clock.Instant

	unsent []*leaderSession
	ready  []func()
}

func newHolderTable(term uint64, limits Limits) holderTable {
	return holderTable{
		term:        term,
		limits:      limits,
		sessions:    make(map[uint64]*leaderSession),
		gateways:    make(map[uint64]*leaderSession),
		holders:     make(map[uint64][]uint64),
		revocations: make(map[uint64]*revocation),
	}
}

// openSession returns the gateway's session, or nil if it has none and the table is full.
func (t *holderTable) openSession(address string, gatewayID uint64, now clock.Instant) *leaderSession {
	if session := t.gateways[gatewayID]; session != nil {
		return session
	}
	if len(t.sessions) >= t.limits.SessionCount && !t.forgetExpiredSessions(now) {
		return nil
	}
	t.lastSessionID++
	session := &leaderSession{id: t.lastSessionID, gatewayID: gatewayID, address: address}
	t.sessions[session.id], t.gateways[gatewayID] = session, session
	return session
}

func (t *holderTable) forgetExpiredSessions(now clock.Instant) (isAnyForgotten bool) {
	if now < t.earliestExpiry {
		return false
	}
	t.earliestExpiry = 0
	for _, session := range t.sessions {
		if session.expiry <= now {
			t.forgetSession(session)
			isAnyForgotten = true
		} else if t.earliestExpiry == 0 || session.expiry < t.earliestExpiry {
			t.earliestExpiry = session.expiry
		}
	}
	return isAnyForgotten
}

// forgetSession removes a session whose lease has expired. Its ID is never renewed again, so its key
// leases stay unusable without any invalidation.
func (t *holderTable) forgetSession(session *leaderSession) {
	t.dequeue(session, len(session.invalidations))
	delete(t.sessions, session.id)
	delete(t.gateways, session.gatewayID)
}

func (t *holderTable) hasHolders(hash uint64) bool { return len(t.holders[hash]) > 0 }

func (t *holderTable) addHolder(hash uint64, session *leaderSession) {
	if sessionIDs := t.holders[hash]; !slices.Contains(sessionIDs, session.id) {
		t.holders[hash] = append(sessionIDs, session.id)
		t.leaseCount++
	}
}

// evictLeases invalidates random keys if the table is full. An evicted lease blocks writes like any
// other invalidated one (I7).
func (t *holderTable) evictLeases(now clock.Instant) {
	if t.leaseCount < t.limits.LeaseCount {
		return
	}
	targetCount := t.limits.LeaseCount - 1 - t.limits.LeaseCount/evictionDivisor
	for hash := range t.holders {
		if t.invalidateKey(hash, now); t.leaseCount <= targetCount {
			return
		}
	}
}

func (t *holderTable) invalidateKey(hash uint64, now clock.Instant) {
	for _, sessionID := range t.holders[hash] {
		if session := t.sessions[sessionID]; session != nil {
			t.enqueue(session, hash, now)
		}
	}
	t.leaseCount -= len(t.holders[hash])
	delete(t.holders, hash)
}

// invalidateAll keeps the holders, so that a write which starts before the acknowledgments arrive
// still waits for its own keys.
func (t *holderTable) invalidateAll(now clock.Instant) {
	for _, session := range t.sessions {
		t.enqueue(session, AllKeys, now)
	}
}

func (t *holderTable) enqueue(session *leaderSession, hash uint64, now clock.Instant) {
	invalidation := queuedInvalidation{hash: hash}
	switch {
	case now < session.expiry:
		invalidation.deadline = session.expiry
		if t.revocations[hash] == nil {
			t.revocations[hash] = new(revocation)
		}
		t.revocations[hash].holderCount++
		if session.unsentCount++; session.unsentCount == 1 {
			t.unsent = append(t.unsent, session)
		}
	case len(session.invalidations) >= t.limits.InvalidationCount:
		t.forgetSession(session)
		return
	}
	session.sequence++
	session.invalidations = append(session.invalidations, invalidation)
}

// takeInvalidations returns one message for each session that has new blocking invalidations.
func (t *holderTable) takeInvalidations() []Invalidation {
	var messages []Invalidation
	for _, session := range t.unsent {
		update := t.buildUpdate(session, len(session.invalidations)-session.unsentCount)
		messages = append(messages, Invalidation{Address: session.address, Update: update})
		session.unsentCount = 0
	}
	t.unsent = nil
	return messages
}

// buildUpdate returns the session's queued invalidations from firstIndex on.
func (t *holderTable) buildUpdate(session *leaderSession, firstIndex int) *SessionUpdate {
	update := &SessionUpdate{GatewayId: session.gatewayID, Term: t.term, SessionId: session.id, Sequence: session.sequence}
	for _, invalidation := range session.invalidations[firstIndex:] {
		update.InvalidatedHashes = append(update.InvalidatedHashes, invalidation.hash)
	}
	return update
}

// addWaiter makes pending, which it creates if nil, wait for the revocation of hash if there is one.
func (t *holderTable) addWaiter(hash uint64, pending *waiter, resume func()) *waiter {
	blocker := t.revocations[hash]
	if blocker == nil {
		return pending
	}
	if pending == nil {
		pending = &waiter{resume: resume}
	}
	pending.revocationCount++
	blocker.waiters = append(blocker.waiters, pending)
	return pending
}

func (t *holderTable) acknowledge(state *SessionState) {
	session := t.gateways[state.GetGatewayId()]
	if session == nil || state.Term != t.term || state.SessionId != session.id || state.Sequence > session.sequence {
		return
	}
	if remainingCount := session.sequence - state.Sequence; remainingCount < uint64(len(session.invalidations)) {
		t.dequeue(session, len(session.invalidations)-int(remainingCount))
	}
}

func (t *holderTable) dequeue(session *leaderSession, count int) {
	for index := range count {
		t.unblock(&session.invalidations[index])
	}
	session.invalidations = session.invalidations[count:]
}

func (t *holderTable) expire(now clock.Instant) (isBlocked bool) {
	for _, session := range t.sessions {
		for index := range session.invalidations {
			if invalidation := &session.invalidations[index]; invalidation.deadline <= now {
				t.unblock(invalidation)
			}
		}
	}
	return len(t.revocations) > 0
}

func (t *holderTable) unblock(invalidation *queuedInvalidation) {
	if invalidation.deadline == 0 {
		return
	}
	invalidation.deadline = 0
	blocker := t.revocations[invalidation.hash]
	if blocker.holderCount--; blocker.holderCount > 0 {
		return
	}
	delete(t.revocations, invalidation.hash)
	for _, pending := range blocker.waiters {
		if pending.revocationCount--; pending.revocationCount == 0 {
			t.ready = append(t.ready, pending.resume)
		}
	}
}
