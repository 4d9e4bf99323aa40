package coherence

import (
	"time"

	"github.com/tyto-store/tyto/internal/clock"
)

const (
	// An acknowledgment is late if it takes lateFactor times as long as a commit, plus lateMargin. Both
	// grow with the distance between zones and with the load, so neither makes a gateway slow.
	lateFactor = 2
	lateMargin = 2 * time.Millisecond
	// A late acknowledgment adds latePoints to a session's score, and a timely one subtracts 1. The session
	// is slow from a score of slowScore until the score is 0 again.
	latePoints = 2
	slowScore  = 6
	// probeInterval is the least time between two probes of a slow gateway.
	probeInterval = 200 * time.Millisecond
)

// sessionPace says whether a gateway acknowledges invalidations in time. A slow session is not renewed, so
// within one lease duration no write waits for it, and the gateway validates every read. This only withholds
// leases, so safety does not depend on it (journal/decisions/slow-nodes.md).
type sessionPace struct {
	score     int
	isSlow    bool
	lastProbe clock.Instant
}

// RecordCommitLatency takes the time from the proposal of a write until its result.
func (l *Leader) RecordCommitLatency(latency time.Duration) {
	if mean := l.meanCommitLatency.Load(); mean == 0 {
		l.meanCommitLatency.Store(int64(max(1, latency)))
	} else {
		l.meanCommitLatency.Add((int64(latency) - mean) / 16)
	}
}

// RecordRoundTrip takes the time from the sending of invalidation until its acknowledgment or its failure.
func (l *Leader) RecordRoundTrip(invalidation Invalidation, roundTrip time.Duration) {
	commitLatency := time.Duration(l.meanCommitLatency.Load())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	session := l.holders.sessions[invalidation.Update.SessionId]
	if session == nil || commitLatency == 0 {
		return
	}
	pace := &session.pace
	if roundTrip > lateFactor*commitLatency+lateMargin {
		pace.score = min(pace.score+latePoints, slowScore)
	} else {
		pace.score = max(pace.score-1, 0)
	}
	pace.isSlow = pace.score == slowScore || pace.isSlow && pace.score > 0
}

// probeSession returns an invalidation that no write waits for, if one is due. Its round trip shows
// whether the gateway is still slow.
func (t *holderTable) probeSession(session *leaderSession, now clock.Instant) []Invalidation {
	if now.Sub(session.pace.lastProbe) < probeInterval {
		return nil
	}
	session.pace.lastProbe = now
	return []Invalidation{{Address: session.address, Update: t.buildUpdate(session, 0)}}
}
