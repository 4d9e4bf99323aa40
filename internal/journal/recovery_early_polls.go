package journal

import (
	"bytes"
	"math/rand/v2"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// A rebooted store that has missed a split gets its replica of the new shard only after it has caught up. The voters
// that could have given that replica its floor may have failed by then. So the poll of the parent also polls the shards
// that were split from it. That equals a poll by the later replica whose reports are delayed: it follows the restart
// wait, announces the replica's boot ID, and precedes every promise of the replica (I3).

const (
	// maxEarlyReportCount bounds the reports that one poll causes, and maxEarlyShardCount the shards whose reports are kept.
	maxEarlyReportCount, maxEarlyShardCount = 256, 4096
	earlyReportLifetime                     = 10 * time.Minute
)

// earlyPolls holds the reports about shards of which the store has no replica yet.
type earlyPolls struct {
	// bootID and nonce belong to the first replica of each shard in reports.
	bootID     uint64
	nonce      int64
	reports    map[topology.ShardID]map[topology.StoreID]*Message
	lastReport clock.Instant
}

func newEarlyPolls(now time.Time) earlyPolls {
	return earlyPolls{bootID: newBootVector(now).own, nonce: rand.Int64(), reports: make(map[topology.ShardID]map[topology.StoreID]*Message)}
}

// extendPoll asks for early reports, unless the replica's marker or its completed recovery covers the splits that it will apply.
func (g *group) extendPoll(poll *Message) {
	if !g.recovery.isComplete && !g.recovery.isIntact && !g.boots.isUnannounced {
		poll.EarlyBootId, poll.EarlyNonce = g.store.earlyPolls.bootID, g.store.earlyPolls.nonce
	}
}

// handleEarlyPoll polls the local replicas that start inside the sender's range. A shard keeps its start key, so the
// sender has no replica of them.
func (s *Store) handleEarlyPoll(from topology.StoreID, poll *Message) {
	polled := poll.State.GetShard()
	if poll.EarlyBootId == 0 || polled == nil {
		return
	}
	reportCount := 0
	for _, g := range s.listOverlappingGroups(polled) {
		if bytes.Compare(g.state.Shard.StartKey, polled.StartKey) > 0 && g.state.isVoter(from) && g.recovery.isComplete && reportCount < maxEarlyReportCount {
			reportCount++
			g.handleMessage(from, &Message{ShardId: g.id, Kind: Kind_KIND_POLL, Round: poll.EarlyNonce, BootId: poll.EarlyBootId})
		}
	}
}

// keepEarlyReport returns false if message is not a report about a shard that the store has never had.
func (s *Store) keepEarlyReport(from topology.StoreID, message *Message) bool {
	early, shard := &s.earlyPolls, message.ShardId
	if message.Kind != Kind_KIND_REPORT || message.Round != early.nonce || s.groups[shard] != nil {
		return false
	}
	if early.reports[shard] == nil && len(early.reports) < maxEarlyShardCount && s.tombstones[shard] == 0 {
		early.reports[shard] = make(map[topology.StoreID]*Message)
	}
	if reports := early.reports[shard]; reports != nil {
		reports[from], early.lastReport = message.CloneVT(), s.now
	}
	return true
}

func (s *Store) expireEarlyReports() {
	if s.now.Sub(s.earlyPolls.lastReport) > earlyReportLifetime {
		clear(s.earlyPolls.reports)
	}
}

// adoptEarlyReports makes a new group the sender of the early polls of its shard.
func (g *group) adoptEarlyReports() {
	early := &g.store.earlyPolls
	if reports := early.reports[g.id]; reports != nil {
		delete(early.reports, g.id)
		g.boots.own, g.recovery.nonce, g.recovery.earlyReports = early.bootID, early.nonce, reports
		g.recovery.lastPoll = g.store.getRecoveryStart()
	}
}

func (g *group) handleEarlyReports() {
	reports := g.recovery.earlyReports
	g.recovery.earlyReports = nil
	for from, report := range reports {
		if failpoint.IsEnabled("early-report-omits-log") {
			report.LogTerm, report.Index = initialTerm, initialIndex
		}
		g.handleMessage(from, report)
	}
}
