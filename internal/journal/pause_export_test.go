package journal

import (
	"time"

	"github.com/tyto-store/tyto/internal/topology"
)

// TickAfterPause runs the first tick after pause, which a queued message of the leader precedes if hasQueuedMessage
// is true. It returns the time until the replica campaigns.
func (s *Store) TickAfterPause(shard topology.ShardID, pause time.Duration, hasQueuedMessage bool) (remaining time.Duration) {
	s.update(func() {
		g := s.groups[shard]
		e := &g.election
		e.lastContact, e.leaderDeadline, e.campaignDeadline = e.lastContact.Add(-pause), e.leaderDeadline.Add(-pause), e.campaignDeadline.Add(-pause)
		if hasQueuedMessage {
			g.acceptLeaderMessage(&Message{Term: g.log.term})
		}
		g.tick(pause)
		remaining = e.campaignDeadline.Sub(s.now)
	})
	return remaining
}
