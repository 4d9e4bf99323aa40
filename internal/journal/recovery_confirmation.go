package journal

import (
	"maps"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

// confirmations tracks which replicas are part of the serving history. One that returns from an absence finds a
// divergence only after some seconds, or never if it reaches no other voter.
type confirmations struct {
	// lastContacts has the time at which each replica last had a leader and an entry of its term.
	lastContacts map[*group]clock.Instant
	// No contact before minContact counts. Messages from before a pause may be queued, and a leader that was
	// paused too sends heartbeats without a majority.
	minContact clock.Instant
}

func (s *Store) tickConfirmations(pause time.Duration) {
	c := &s.confirmations
	if pause > s.config.Timing.ElectionTimeout {
		c.minContact = s.now.Add(s.config.Timing.RecoveryWait)
	}
	maps.DeleteFunc(c.lastContacts, func(g *group, _ clock.Instant) bool { return s.groups[g.id] != g })
	for _, g := range s.groups {
		contact := g.election.lastContact
		if g.leadership != nil {
			contact = s.now
		}
		if g.isCurrent() && contact >= c.minContact {
			c.lastContacts[g] = contact
		}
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
		contact, found := s.confirmations.lastContacts[g]
		isConfirmed = isConfirmed && found && now.Sub(contact) < s.config.Timing.RecoveryWait
		if g.divergence.isKnown() {
			diverged = append(diverged, g.id)
		}
	}
	slices.Sort(diverged)
	return diverged, isConfirmed && len(diverged) == 0
}
