package journal

import (
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
)

// journal/decisions/quiescence.md has the measurements behind these values.
const (
	// A store starts a campaign, or the heartbeats for a follower that is behind, only while it has fewer than
	// maxStartedCount in progress, or twice as many for an urgent one. An overloaded store allows a quarter.
	maxStartedCount = 64
	// One that has not ended after startedTickCount ticks no longer counts, so that it cannot block the others.
	startedTickCount = 10
	// A store is overloaded if its messages queue for over minOverloadDelay. It then extends its timeouts by
	// marginFactor times the excess, up to maxTimeoutMargin. That margin halves in about seven seconds while the store
	// stays overloaded, and in two ticks once it is not, because it delays a failover.
	minOverloadDelay     = 50 * time.Millisecond
	marginFactor         = 4
	maxTimeoutMargin     = 4 * time.Second
	marginDecay          = 0.99
	recoveredMarginDecay = 0.7
)

// pacing keeps a shortage of CPU from causing elections, whose messages would sustain the shortage. It does no I/O.
type pacing struct {
	// timeoutMargin extends each wait for a leader or a majority. No lease depends on it.
	timeoutMargin time.Duration
	// startedCount is the number of campaigns and activations in progress.
	startedCount int
}

func (p *pacing) updateMargin(queueingDelay time.Duration) {
	decay := marginDecay
	if queueingDelay < minOverloadDelay && !failpoint.IsEnabled("keep-margin-after-overload") {
		decay = recoveredMarginDecay
	}
	p.timeoutMargin = min(maxTimeoutMargin, max(marginFactor*(queueingDelay-minOverloadDelay), time.Duration(decay*float64(p.timeoutMargin))))
}

// tryStart reports whether a campaign or an activation may start now, and if so counts it.
func (p *pacing) tryStart(isUrgent bool) bool {
	limit := maxStartedCount
	if isUrgent {
		limit *= 2
	}
	if p.timeoutMargin > minOverloadDelay {
		limit /= 4
	}
	if p.startedCount >= limit {
		return false
	}
	p.startedCount++
	return true
}

func (s *Store) getElectionTimeout() time.Duration {
	return s.config.Timing.ElectionTimeout + s.pacing.timeoutMargin
}

// isStarting reports whether the replica counts towards pacing.startedCount. The campaign of a shard that is not
// urgent ends when its leader becomes quiescent.
func (g *group) isStarting() bool {
	isRecent := func(start clock.Instant) bool {
		return start != 0 && g.store.now.Sub(start) < g.getTiming().getTicks(startedTickCount)+g.store.pacing.timeoutMargin
	}
	if l := g.leadership; l != nil {
		return !l.quiescence.isQuiescent && isRecent(l.quiescence.activeSince) && !g.election.isUrgent && g.store.allowsQuiescence()
	}
	return g.leader == 0 && isRecent(g.election.lastCampaign)
}

// isHeartbeatDue omits up to two of three heartbeats of an overloaded store.
func (g *group) isHeartbeatDue() bool {
	l, interval := g.leadership, g.getTiming().HeartbeatInterval
	margin := g.store.pacing.timeoutMargin
	return margin < 4*interval || l.isRoundRequested || g.store.now.Sub(l.sentRound) >= min(margin/4, 2*interval)+interval/2
}
