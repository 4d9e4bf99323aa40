package journal

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/topology"
)

// DeadlineRenewals are the events that can set the election deadline between a pause and the next tick.
var DeadlineRenewals = map[string]func(*group){
	"message of the leader": func(g *group) { g.acceptLeaderMessage(&Message{Term: g.log.term}) },
	"campaign timer":        func(g *group) { g.scheduleCampaign(time.Second) },
	"vote for a candidate":  func(g *group) { g.yieldToCandidate(raftpb.MsgVoteResp) },
}

// TickAfterPause runs the first tick after pause, which renew precedes if it is not nil. It returns the time until
// the replica campaigns.
func (s *Store) TickAfterPause(shard topology.ShardID, pause time.Duration, renew func(*group)) (remaining time.Duration) {
	s.update(func() {
		g := s.groups[shard]
		e := &g.election
		e.renewedAt, e.leaderDeadline, e.campaignDeadline = e.renewedAt.Add(-pause), e.leaderDeadline.Add(-pause), e.campaignDeadline.Add(-pause)
		if renew != nil {
			renew(g)
		}
		g.extendDeadlines(pause)
		g.tick()
		remaining = e.campaignDeadline.Sub(s.now)
	})
	return remaining
}
