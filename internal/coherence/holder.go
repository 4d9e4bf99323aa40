package coherence

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
)

// Holder is a gateway's side of the lease protocol for one shard. It is safe for concurrent use.
type Holder struct {
	gatewayID uint64

	mutex sync.Mutex
	// session is the newest session that any message has named. Older ones never become valid again.
	session *session
}

// session is one gateway's session with one leader. Holder.mutex guards the fields that are not atomic.
type session struct {
	holder   *Holder
	term, id uint64
	// expiry ends the session lease, and renewalTime is when a hit should renew it. Both are clock.Instants.
	expiry, renewalTime atomic.Int64
	// processed is the sequence number up to which there is no gap; newest is the highest one seen.
	processed, newest uint64
	leases            map[uint64]*Lease
}

// Lease is the key lease of one cached record. The zero value is not held.
type Lease struct {
	hash    uint64
	session atomic.Pointer[session]
	// isReleased prevents a grant to a record that has left the cache.
	isReleased atomic.Bool
}

// NewHolder returns the state of a gateway that has no session with the shard yet. A Holder must not
// be replaced while its gatewayID is in use.
func NewHolder(gatewayID uint64) *Holder {
	holder := &Holder{gatewayID: gatewayID}
	holder.session = &session{holder: holder}
	return holder
}

// GetState returns the state to send with a request or as an acknowledgment.
func (h *Holder) GetState() *SessionState {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return &SessionState{GatewayId: h.gatewayID, Term: h.session.term, SessionId: h.session.id, Sequence: h.session.processed}
}

// Invalidate processes an update that the leader sent on its own.
func (h *Holder) Invalidate(update *SessionUpdate) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.invalidateLocked(update)
}

// Renew processes the update in the reply to a request that was sent at sendTime or later, and the
// key leases that the reply granted. The session lease ends no later than leaderExpiry (I14).
func (h *Holder) Renew(update *SessionUpdate, sendTime, leaderExpiry clock.Instant, granted []*Lease) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current := h.invalidateLocked(update)
	// I8: after a gap, the renewal would revive a lease whose invalidation was lost.
	if current == nil || current.processed < update.Sequence && !failpoint.IsEnabled("renew-after-gap") {
		return
	}
	// I6: the leader's clock may run fast and this one slow, so the drift margin applies twice.
	duration := clock.SubtractDriftMargin(clock.SubtractDriftMargin(time.Duration(update.LeaseNanoseconds)))
	if failpoint.IsEnabled("omit-drift-margin") {
		duration = time.Duration(update.LeaseNanoseconds)
	}
	if !failpoint.IsEnabled("session-outlasts-verified-lease") {
		duration = min(duration, leaderExpiry.Sub(sendTime))
	}
	if expiry := sendTime.Add(duration); duration > 0 && int64(expiry) > current.expiry.Load() {
		if failpoint.IsEnabled("keep-expired-leases") {
			expiry = expiry.Add(time.Hour)
		}
		current.expiry.Store(int64(expiry))
		current.renewalTime.Store(int64(sendTime.Add(duration * 3 / 4)))
	}
	// I8: a later invalidation, which may be for one of these keys, has overtaken the grants.
	if current.newest > update.Sequence && !failpoint.IsEnabled("accept-overtaken-grant") {
		return
	}
	for _, lease := range granted {
		current.grant(lease)
	}
}

// invalidateLocked applies the update's invalidations and returns their session, or nil if it has ended.
func (h *Holder) invalidateLocked(update *SessionUpdate) *session {
	order := cmp.Or(cmp.Compare(update.GetTerm(), h.session.term), cmp.Compare(update.GetSessionId(), h.session.id))
	count := uint64(len(update.GetInvalidatedHashes()))
	if update.GetGatewayId() != h.gatewayID || order < 0 || count > update.Sequence {
		return nil
	}
	if order > 0 {
		h.session.revokeAll()
		h.session = &session{holder: h, term: update.Term, id: update.SessionId, leases: make(map[uint64]*Lease)}
	}
	current := h.session
	firstSequence := update.Sequence - count + 1
	for index, hash := range update.InvalidatedHashes {
		switch {
		case firstSequence+uint64(index) <= current.processed:
		case hash == AllKeys:
			current.revokeAll()
		case !failpoint.IsEnabled("ignore-invalidations"):
			current.revoke(hash)
		}
	}
	current.newest = max(current.newest, update.Sequence)
	if firstSequence <= current.processed+1 {
		current.processed = max(current.processed, update.Sequence)
	}
	return current
}

func (s *session) grant(lease *Lease) {
	s.revoke(lease.hash)
	s.leases[lease.hash] = lease
	lease.session.Store(s)
	if lease.isReleased.Load() {
		s.revoke(lease.hash)
	}
}

func (s *session) revoke(hash uint64) {
	if lease := s.leases[hash]; lease != nil {
		// After a split, another shard's session may hold the same record.
		lease.session.CompareAndSwap(s, nil)
		delete(s.leases, hash)
	}
}

func (s *session) revokeAll() {
	for hash := range s.leases {
		s.revoke(hash)
	}
}

// Check reports whether the lease proves the record current at now, which must be read after the
// request arrived. isRenewalDue is true for the one caller that should renew the session.
func (l *Lease) Check(now clock.Instant) (isValid, isRenewalDue bool) {
	current, expiry := l.loadSession()
	if now >= expiry {
		return false, false
	}
	renewalTime := current.renewalTime.Load()
	return true, int64(now) >= renewalTime && current.renewalTime.CompareAndSwap(renewalTime, int64(expiry))
}

// GetExpiry returns the time until which the lease proves the record current, or 0 if it is not held.
func (l *Lease) GetExpiry() clock.Instant {
	_, expiry := l.loadSession()
	return expiry
}

func (l *Lease) loadSession() (*session, clock.Instant) {
	if current := l.session.Load(); current != nil {
		// The expiry may come from a renewal that also revoked this lease, so the lease is read again (I8).
		if expiry := current.expiry.Load(); l.session.Load() == current {
			return current, clock.Instant(expiry)
		}
	}
	return nil, 0
}

// release gives the lease up for good. The leader is not told, and finds out at its next invalidation.
func (l *Lease) release() {
	l.isReleased.Store(true)
	current := l.session.Load()
	if current == nil {
		return
	}
	current.holder.mutex.Lock()
	defer current.holder.mutex.Unlock()
	if current.leases[l.hash] == l {
		current.revoke(l.hash)
	}
}
