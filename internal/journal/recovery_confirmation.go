package journal

import (
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/topology"
)

// A replica that returns from an absence finds a divergence only after some seconds, or never if it reaches no other
// voter. So each records when it was last known to be part of the serving history.

// discardContactsAfterPause ignores the messages that were queued during a pause. A leader that was paused too sends
// heartbeats without a majority.
func (s *Store) discardContactsAfterPause(pause time.Duration) {
	if pause > s.config.Timing.ElectionTimeout {
		s.minConfirmedContact = s.now.Add(s.config.Timing.RecoveryWait)
	}
}

// confirmContact updates confirmedContact.
func (g *group) confirmContact() {
	contact := g.election.lastContact
	if l := g.leadership; l != nil {
		// An active leader resigns after one lease without a majority, and a quiescent one only later.
		if contact = g.store.now; l.quiescence.majorityTime != 0 {
			contact = min(contact, max(l.quiescence.majorityTime, l.confirmedRound).Add(g.getTiming().LeaseDuration))
		}
	}
	// A queued keepalive can precede the tick that notices a pause.
	hasPaused := g.store.now.Sub(g.store.lastTick) > g.getTiming().ElectionTimeout
	if g.isCurrent() && contact >= g.store.minConfirmedContact && !hasPaused {
		g.confirmedContact = contact
	}
}

// CheckHistory returns the sorted shards whose replicas are known to have diverged, also from before the store's start
// or failure. isConfirmed is true if there are none, and every replica has followed a leader within RecoveryWait. That
// outlasts an election, and is half of the shortest absence after which a shard continues without a committed entry.
func (s *Store) CheckHistory() (diverged []topology.ShardID, isConfirmed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.config.Clock.Now()
	isConfirmed = true
	for _, g := range s.groups {
		isConfirmed = isConfirmed && g.confirmedContact != 0 && now.Sub(g.confirmedContact) < s.config.Timing.RecoveryWait
		if g.divergence.isKnown() {
			diverged = append(diverged, g.id)
		}
	}
	slices.Sort(diverged)
	return diverged, isConfirmed && len(diverged) == 0
}
