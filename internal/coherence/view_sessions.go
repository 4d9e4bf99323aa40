package coherence

import (
	"math"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
)

const (
	// untilClosed is the leaderSession.expiry of a session that was renewed in a view. Only FinishClosure ends it.
	untilClosed clock.Instant = math.MaxInt64
	// viewSessionDuration is how long a holder uses one renewal. No write relies on it: it makes the reads of a shard
	// without a majority fail.
	viewSessionDuration = 500 * time.Millisecond
	// An invalidation is overdue after lateFactor times the duration of a commit, plus overdueMargin. A closure costs
	// the gateways of one group a quorum read of each shard.
	overdueMargin = 20 * time.Millisecond
	// idleSessionAge is the time without a renewal after which a full table closes a session.
	idleSessionAge = time.Minute
)

// HolderView is a gateway's view (package views). The zero value stands for a session lease that ends by time.
type HolderView struct {
	Number uint64
	// Group names the witnesses that can close the view.
	Group string
}

// viewSession is the part of a leaderSession that only views use.
type viewSession struct {
	// view is the newest one of any renewal. The gateway has left all earlier ones.
	view         HolderView
	renewalCount uint64
	lastRenewal  clock.Instant
	isClosing    bool
}

// Closure asks the caller to close the views of Group, and then to call FinishClosure.
type Closure struct {
	Group string

	sessionID, sequence, renewalCount uint64
}

// RenewInView is Renew for a gateway whose request belongs to view. It does not retain the memory of view.Group.
func (l *Leader) RenewInView(address string, state *SessionState, items []ValidationItem, view HolderView) (*SessionUpdate, []Invalidation) {
	return l.renew(address, state, items, untilClosed, view)
}

// recordViewRenewal turns update into a renewal in view.
func (s *leaderSession) recordViewRenewal(update *SessionUpdate, view HolderView, now clock.Instant) {
	if view.Number > s.view.Number || failpoint.IsEnabled("close-group-of-delayed-request") {
		s.view = HolderView{view.Number, strings.Clone(view.Group)}
	}
	s.renewalCount, s.lastRenewal = s.renewalCount+1, now
	update.LeaseNanoseconds, update.ViewNumber = int64(viewSessionDuration), view.Number
	if failpoint.IsEnabled("end-view-session-by-time") {
		s.expiry = now.Add(viewSessionDuration)
	}
}

// BeginClosures returns the closures that are due. The caller must call it whenever it calls Expire, and periodically,
// so that the sessions of a group that isObsolete end before its last witness fails. isObsolete must not use l.
func (l *Leader) BeginClosures(isObsolete func(group string) bool) (closures []Closure) {
	now, timeout := l.clock.Now(), lateFactor*time.Duration(l.meanCommitLatency.Load())+overdueMargin
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isFull := len(l.holders.sessions) >= l.holders.limits.SessionCount
	for _, session := range l.holders.sessions {
		if session.expiry != untilClosed || session.isClosing {
			continue
		}
		if session.isOverdue(now, timeout) || isObsolete(session.view.Group) || isFull && now.Sub(session.lastRenewal) >= idleSessionAge {
			session.isClosing = true
			closures = append(closures, Closure{session.view.Group, session.id, session.sequence, session.renewalCount})
		}
	}
	return closures
}

func (s *leaderSession) isOverdue(now clock.Instant, timeout time.Duration) bool {
	for _, invalidation := range s.invalidations {
		if invalidation.deadline != 0 {
			return s.pace.isSlow || now.Sub(invalidation.issueTime) >= timeout
		}
	}
	// A slow session is not renewed, so one closure spares all later writes the wait.
	return s.pace.isSlow
}

// FinishClosure ends the waits for the holder if isClosed: a witness of the group has counted a request that was
// sent after BeginClosures.
func (l *Leader) FinishClosure(closure Closure, isClosed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	session := l.holders.sessions[closure.sessionID]
	if session == nil {
		return
	}
	if session.isClosing = false; !isClosed {
		return
	}
	// A later renewal may be in a new view. It has the invalidations up to closure.sequence (I8), and perhaps no more.
	if session.renewalCount == closure.renewalCount || failpoint.IsEnabled("closure-ends-later-renewal") {
		l.holders.endViewSession(session)
	} else {
		l.holders.unblockUpTo(session, closure.sequence)
	}
}

// EndViewSessions ends the waits for all holders without a closure, after a forced recovery has ended their views.
func (l *Leader) EndViewSessions() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, session := range l.holders.sessions {
		if session.expiry == untilClosed {
			l.holders.endViewSession(session)
		}
	}
}

func (t *holderTable) endViewSession(session *leaderSession) {
	session.expiry, t.earliestExpiry = 0, 0
	t.unblockUpTo(session, session.sequence)
}

func (t *holderTable) unblockUpTo(session *leaderSession, sequence uint64) {
	for index := range len(session.invalidations) - int(session.sequence-sequence) {
		t.unblock(&session.invalidations[index])
	}
}

// GetViewNumber returns the view in which the lease proves the record current, or 0.
func (l *Lease) GetViewNumber() uint64 {
	if current := l.session.Load(); current != nil {
		// The number may come from a renewal that also revoked this lease, so the lease is read again (I8).
		if number := current.viewNumber.Load(); l.session.Load() == current {
			return number
		}
	}
	return 0
}
