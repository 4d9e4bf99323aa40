package journal

import (
	"cmp"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/internal/xp"
)

// A read round asks just enough voters whether they still follow this store, for all shards on which reads wait. This
// file decides when a round is sent and to whom, without I/O. journal/decisions/lookup-waits.md has the measurements.
const (
	// While reads overlap, the time between rounds is the mean wait for a probe, within these bounds. From minRoundInterval
	// on, a round also asks one spare voter, because the slowest of the required ones then sets the tail.
	minRoundInterval, maxRoundInterval = time.Millisecond, 8 * time.Millisecond
	// The interval applies in full once 1/pacingGain of the reads arrive while another waits. A single client never waits for it.
	pacingGain = 4
	// A round that no later one follows goes to the other voters too, after hedgeMargin plus twice the mean round trip.
	hedgeMargin = time.Millisecond
	// A voter that has had no probe for remeasureInterval gets an additional one.
	remeasureInterval = 500 * time.Millisecond
	// A voter that has refused or failed a probe gets none for that shard during refusalBackoff.
	refusalBackoff = 100 * time.Millisecond
	// maxRoundWaiters bounds the requests that wait for the rounds of one shard, and for heartbeats on one store.
	maxRoundWaiters = 1 << 13
)

// roundPeer is the latency of another store, for all shards.
type roundPeer struct {
	store         topology.StoreID
	meanRoundTrip time.Duration
	lastSendTime  time.Time
	// The peer has answered none of its inFlightCount probes since silenceStart.
	inFlightCount int
	silenceStart  time.Time
	// probe is the one that the current round is building, or nil.
	probe *roundProbe
}

// estimateRoundTrip rises while the peer stalls, so that the next round replaces it.
func (p *roundPeer) estimateRoundTrip(now time.Time) time.Duration {
	if p.inFlightCount > 0 {
		return max(p.meanRoundTrip, now.Sub(p.silenceStart))
	}
	return p.meanRoundTrip
}

// readQuorum counts the acknowledgments for one leader, term, set of voters and set of boot IDs. A change of any of
// them closes it, and so discards what it has counted.
type readQuorum struct {
	shard topology.ShardID
	term  uint64
	// requiredCount of voters, which omits the leader, complete a majority.
	requiredCount int
	voters        []roundVoter
	// waiters is in the order of arrival.
	waiters  []roundWaiter
	isClosed bool
}

type roundVoter struct {
	peer                         *roundPeer
	bootID                       uint64
	sentRound, acknowledgedRound uint64
	avoidedUntil                 time.Time
}

// roundWaiter needs a majority for round or a later one.
type roundWaiter struct {
	round uint64
	done  func(isConfirmed bool)
}

// roundProbe is the part of one round that goes to one store.
type roundProbe struct {
	peer     *roundPeer
	round    uint64
	sendTime time.Time
	items    []roundItem
}

type roundItem struct {
	quorum *readQuorum
	voter  *roundVoter
}

// roundActions is what the caller of a roundSchedule must do.
type roundActions struct {
	probes            []*roundProbe
	confirmed, failed []roundWaiter
}

// roundSchedule is not safe for concurrent use.
type roundSchedule struct {
	peers map[topology.StoreID]*roundPeer
	// active has each quorum with waiters.
	active []*readQuorum
	// sentRound is the number of the last round, which left at lastSendTime.
	sentRound    uint64
	lastSendTime time.Time
	// newWaiterCount have arrived since then.
	newWaiterCount int
	// overlapShare of the recent waiters arrived while another waited.
	overlapShare  float64
	meanRoundTrip time.Duration
	// isHedged is true if every available voter has a probe for each waiter.
	isHedged bool
	// candidates is reused by selectVoters.
	candidates []*roundVoter
}

// newQuorum takes the boot ID of each voter but the leader. Voters with boot ID 0 have not answered in this process.
func (s *roundSchedule) newQuorum(shard topology.ShardID, term uint64, bootIDs map[topology.StoreID]uint64) *readQuorum {
	quorum := &readQuorum{shard: shard, term: term, requiredCount: (len(bootIDs) + 1) / 2}
	if failpoint.IsEnabled("read-round-without-majority") {
		quorum.requiredCount--
	}
	if s.peers == nil {
		s.peers = make(map[topology.StoreID]*roundPeer)
	}
	for store, bootID := range bootIDs {
		if s.peers[store] == nil {
			s.peers[store] = &roundPeer{store: store}
		}
		if bootID != 0 {
			quorum.voters = append(quorum.voters, roundVoter{peer: s.peers[store], bootID: bootID})
		}
	}
	return quorum
}

// addWaiter returns false if a read round cannot confirm the read now.
func (s *roundSchedule) addWaiter(quorum *readQuorum, done func(isConfirmed bool), now time.Time) bool {
	if quorum.isClosed || len(quorum.waiters) >= maxRoundWaiters || !quorum.isAvailable(now) {
		return false
	}
	flow.UpdateMean(&s.overlapShare, float64(min(1, len(s.active))), 16)
	round := s.sentRound + 1 // Q1
	if len(quorum.waiters) == 0 {
		s.active = append(s.active, quorum)
	} else if failpoint.IsEnabled("join-sent-read-round") {
		round = quorum.waiters[0].round
	}
	quorum.waiters = append(quorum.waiters, roundWaiter{round, done})
	s.newWaiterCount++
	return true
}

func (q *readQuorum) isAvailable(now time.Time) bool {
	count := 0
	for index := range q.voters {
		if !now.Before(q.voters[index].avoidedUntil) {
			count++
		}
	}
	return count >= q.requiredCount
}

// takeWaiters removes the first count waiters of quorum.
func (s *roundSchedule) takeWaiters(quorum *readQuorum, count int) []roundWaiter {
	taken := quorum.waiters[:count:count]
	if quorum.waiters = quorum.waiters[count:]; len(quorum.waiters) == 0 && count > 0 {
		s.active = slices.DeleteFunc(s.active, func(other *readQuorum) bool { return other == quorum })
	}
	return taken
}

// closeQuorum returns the waiters, which have failed.
func (s *roundSchedule) closeQuorum(quorum *readQuorum) []roundWaiter {
	quorum.isClosed = true
	return s.takeWaiters(quorum, len(quorum.waiters))
}

// getDeadline returns when advance has something to send, or the zero time.
func (s *roundSchedule) getDeadline() time.Time {
	switch {
	case len(s.active) == 0:
		return time.Time{}
	case s.newWaiterCount > 0:
		interval := min(max(s.meanRoundTrip, minRoundInterval, time.Duration(xp.MinRound.Load()*1000)), cmp.Or(time.Duration(xp.MaxRound.Load()*1000), maxRoundInterval))
		return s.lastSendTime.Add(time.Duration(float64(interval) * min(1, pacingGain*s.overlapShare)))
	case !s.isHedged:
		return s.lastSendTime.Add(2*s.meanRoundTrip + hedgeMargin)
	}
	return time.Time{}
}

// advance adds a round to actions if one is due. Rounds do not wait for earlier ones, since an acknowledgment
// also counts for those.
func (s *roundSchedule) advance(now time.Time, actions *roundActions) {
	if len(s.active) == 0 || s.newWaiterCount == 0 && s.isHedged || now.Before(s.getDeadline()) {
		return
	}
	s.isHedged = s.newWaiterCount == 0
	s.sentRound, s.lastSendTime, s.newWaiterCount = s.sentRound+1, now, 0
	for _, quorum := range s.active {
		for _, voter := range s.selectVoters(quorum, now) {
			peer := voter.peer
			if peer.probe == nil {
				peer.probe = &roundProbe{peer: peer, round: s.sentRound, sendTime: now}
				actions.probes = append(actions.probes, peer.probe)
			}
			voter.sentRound, peer.probe.items = s.sentRound, append(peer.probe.items, roundItem{quorum, voter})
		}
	}
	for _, probe := range actions.probes {
		peer := probe.peer
		if peer.inFlightCount == 0 {
			peer.silenceStart = now
		}
		peer.probe, peer.lastSendTime, peer.inFlightCount = nil, now, peer.inFlightCount+1
	}
}

// selectVoters returns the voters that the newest waiter of quorum still needs a probe of.
func (s *roundSchedule) selectVoters(quorum *readQuorum, now time.Time) []*roundVoter {
	round, missingCount := quorum.waiters[len(quorum.waiters)-1].round, quorum.requiredCount
	if s.meanRoundTrip >= minRoundInterval {
		missingCount++
	}
	s.candidates = s.candidates[:0]
	for index := range quorum.voters {
		if voter := &quorum.voters[index]; voter.acknowledgedRound >= round {
			missingCount--
		} else if !now.Before(voter.avoidedUntil) {
			s.candidates = append(s.candidates, voter)
		}
	}
	// A peer that another shard has selected costs no further call.
	getCost := func(voter *roundVoter) time.Duration {
		if voter.peer.probe != nil || voter.sentRound >= round {
			return voter.peer.estimateRoundTrip(now) / 2
		}
		return voter.peer.estimateRoundTrip(now)
	}
	slices.SortFunc(s.candidates, func(first, second *roundVoter) int { return cmp.Compare(getCost(first), getCost(second)) })
	selected := s.candidates[:0]
	for rank, voter := range s.candidates {
		if voter.sentRound < round && (rank < missingCount || s.isHedged || now.Sub(voter.peer.lastSendTime) > remeasureInterval) {
			selected = append(selected, voter)
		}
	}
	return selected
}

// finishProbe takes the response to probe, which is nil if the call has failed.
func (s *roundSchedule) finishProbe(probe *roundProbe, response *ReadRoundResponse, now time.Time, actions *roundActions) {
	peer, roundTrip := probe.peer, now.Sub(probe.sendTime)
	peer.inFlightCount, peer.silenceStart = peer.inFlightCount-1, now
	isAnswered := len(response.GetIsConfirmed()) == len(probe.items)
	if isAnswered {
		// One stall must not exclude the peer for many measurements.
		flow.UpdateMean(&peer.meanRoundTrip, min(roundTrip, 4*peer.meanRoundTrip+hedgeMargin), 4)
	}
	for index, item := range probe.items {
		quorum := item.quorum
		if isAnswered && response.IsConfirmed[index] {
			item.voter.acknowledgedRound = max(item.voter.acknowledgedRound, probe.round)
			if count := quorum.countConfirmedWaiters(); count > 0 {
				flow.UpdateMean(&s.meanRoundTrip, min(roundTrip, 2*maxRoundInterval), 16)
				actions.confirmed = appendWaiters(actions.confirmed, s.takeWaiters(quorum, count))
			}
			continue
		}
		if item.voter.avoidedUntil = now.Add(refusalBackoff); item.voter.sentRound == probe.round {
			item.voter.sentRound = item.voter.acknowledgedRound
		}
		// No timer repeats a hedged round.
		if !quorum.isAvailable(now) || s.isHedged && !quorum.hasEnoughProbes() {
			actions.failed = appendWaiters(actions.failed, s.takeWaiters(quorum, len(quorum.waiters)))
		}
	}
}

// hasEnoughProbes reports whether the voters that have been asked can still confirm every waiter.
func (q *readQuorum) hasEnoughProbes() bool {
	count := 0
	for index := range q.voters {
		if len(q.waiters) > 0 && q.voters[index].sentRound >= q.waiters[len(q.waiters)-1].round {
			count++
		}
	}
	return count >= q.requiredCount
}

// countConfirmedWaiters returns the number of leading waiters for whose round a majority has answered.
func (q *readQuorum) countConfirmedWaiters() (count int) {
	for ; count < len(q.waiters); count++ {
		round, acknowledgedCount := q.waiters[count].round, 0
		for index := range q.voters {
			if q.voters[index].acknowledgedRound >= round {
				acknowledgedCount++
			}
		}
		if acknowledgedCount < q.requiredCount {
			break
		}
	}
	return count
}

// appendWaiters avoids a copy in the usual case of one shard.
func appendWaiters(waiters, added []roundWaiter) []roundWaiter {
	if len(waiters) == 0 {
		return added
	}
	return append(waiters, added...)
}
