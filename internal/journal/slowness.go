package journal

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

// journal/decisions/slow-nodes.md has the measurements behind these values.
const (
	// A latency is slow if it exceeds slowFactor times the median of the shard's followers, plus slowMargin.
	slowFactor = 3
	slowMargin = 3 * time.Millisecond
	// roundTripMargin replaces slowMargin for round trips, because 3 ms more on each validation doubles p99 of GET.
	roundTripMargin = 1500 * time.Microsecond
	// On saturated nodes, round trips differ several times over by chance. So the limit also rises by
	// queueingFactor times the followers' median queueing delay, as far as that exceeds queueingMargin.
	queueingFactor = 20
	queueingMargin = time.Millisecond
	// It rises likewise with their median stall, which shows saturation sooner and for longer.
	stallFactor = 15
	stallMargin = 4 * time.Millisecond
	// minimumLifetime is how long the least round trip to a voter counts as the one without queueing.
	minimumLifetime = 5 * time.Minute
	// quorumPeerCount is the number of followers that a commit waits for.
	quorumPeerCount = topology.ZoneCount * topology.VotersPerZone / 2
	// The sync latency is the median over this many ticks.
	minSyncSampleCount, maxSyncSampleCount = 2, 7
	// A round trip counts as no shorter than the wakeDelayRank-th longest of the last wakeSampleCount
	// scheduling delays. The median would miss a process that runs for half of the time.
	wakeSampleCount, wakeDelayRank = 8, 3
	// slowTickCount is the excess of slow ticks over others at which a leader hands over.
	slowTickCount = 5
	// sampleLifetime exceeds the time in which a store pings every other voter.
	sampleLifetime = 3 * time.Second
	// A store reaches every zone if its zone silence is below maxConnectedSilence, which exceeds one cycle of pings.
	// So does the gap to sampleLifetime, so that the failure of a zone makes no store appear partitioned.
	maxConnectedSilence = sampleLifetime / 2
	// A follower is excluded as a successor at maxSuccessorSilence, because its last ping may be later than the leader's.
	maxSuccessorSilence = 2 * time.Second
	// A leader that is still slow confirmationDelay after its handover was not slowed by the shard's load.
	// Nor was it if a later leader is not slow for healthyTickCount ticks in a row. Without such evidence
	// the shard has no further such handover for handoverCooldown. Healthy ticks may be a pause between bursts
	// of load, so their required number doubles with each handover within handoverSeriesGap of the previous one.
	confirmationDelay = 3500 * time.Millisecond
	healthyTickCount  = 100
	handoverCooldown  = 10 * time.Minute
	handoverSeriesGap = 2 * handoverCooldown
)

// latencyMeter measures a store in the same way whether or not it leads, so that a leader can compare
// itself with its followers. It is guarded by the store's mutex.
type latencyMeter struct {
	pingCount   int
	pingedShard topology.ShardID
	// isRefreshDue makes the next ping go to all voters.
	isRefreshDue bool
	// roundTrips has the last sample of each voter, and minimums the least one.
	roundTrips, minimums map[topology.StoreID]latencySample
	// wakeDelays has the scheduling delays of the last pings.
	wakeDelays [wakeSampleCount]latencySample
	// syncs has one sample for each of the last ticks in which the log was written.
	syncs []latencySample
	// syncTotal and syncCount cover the group commits since the last tick.
	syncTotal time.Duration
	syncCount int
	// latencies is as of the last tick. It is replaced, never modified.
	latencies *StoreLatencies
}

type latencySample struct {
	latency time.Duration
	time    clock.Instant
}

// slowHandover is a shard's last handover by a slow leader.
type slowHandover struct {
	// leader is 0 once its slowness is confirmed.
	leader topology.StoreID
	time   clock.Instant
	// requiredHealthyTicks is the number of a later leader's healthy ticks in a row that end the cooldown.
	requiredHealthyTicks int
}

func (g *group) recordSlowHandover(leader topology.StoreID) {
	last, tickCount := &g.election.slowHandover, healthyTickCount
	if g.store.now.Sub(last.time) < handoverSeriesGap {
		tickCount = min(max(tickCount, 2*last.requiredHealthyTicks), int(handoverCooldown/g.getTiming().HeartbeatInterval))
	}
	*last = slowHandover{leader, g.store.now, tickCount}
}

func newLatencyMeter() latencyMeter {
	return latencyMeter{roundTrips: make(map[topology.StoreID]latencySample), minimums: make(map[topology.StoreID]latencySample)}
}

func (m *latencyMeter) recordSync(latency time.Duration) {
	m.syncTotal += latency
	m.syncCount++
}

func (m *latencyMeter) recordRoundTrip(voter topology.StoreID, sample latencySample) {
	previous, found := m.roundTrips[voter]
	hasRisen := sample.latency > slowFactor*previous.latency+roundTripMargin
	hasRecovered := previous.latency > slowFactor*sample.latency+minOverloadDelay
	m.isRefreshDue = m.isRefreshDue || found && (hasRisen || hasRecovered)
	m.roundTrips[voter] = sample
	if minimum, found := m.minimums[voter]; !found || sample.latency <= minimum.latency || sample.time.Sub(minimum.time) > minimumLifetime {
		m.minimums[voter] = sample
	}
}

func (m *latencyMeter) update(now clock.Instant) {
	if m.syncCount > 0 {
		m.syncs = append(m.syncs[max(0, len(m.syncs)+1-maxSyncSampleCount):], latencySample{m.syncTotal / time.Duration(m.syncCount), now})
		m.syncTotal, m.syncCount = 0, 0
	}
	isExpired := func(sample latencySample) bool { return now.Sub(sample.time) > sampleLifetime }
	m.syncs = slices.DeleteFunc(m.syncs, isExpired)
	maps.DeleteFunc(m.roundTrips, func(_ topology.StoreID, sample latencySample) bool { return isExpired(sample) })
	maps.DeleteFunc(m.minimums, func(voter topology.StoreID, sample latencySample) bool {
		return now.Sub(sample.time) > minimumLifetime && m.roundTrips[voter].time == 0
	})
	roundTrip := selectLatency(slices.Collect(maps.Values(m.roundTrips)), quorumPeerCount-1)
	if roundTrip > 0 {
		roundTrip = max(roundTrip, selectLatency(m.wakeDelays[:], wakeSampleCount-wakeDelayRank))
	}
	minimum := selectLatency(slices.Collect(maps.Values(m.minimums)), quorumPeerCount-1)
	m.latencies = &StoreLatencies{RoundTripNanoseconds: roundTrip, QueueingNanoseconds: max(1, roundTrip-minimum)}
	if len(m.syncs) >= minSyncSampleCount {
		m.latencies.SyncNanoseconds = selectLatency(m.syncs, (len(m.syncs)-1)/2)
	}
}

// selectLatency returns the latency at index in ascending order, at least 1 ns, or 0 if there is none.
func selectLatency(samples []latencySample, index int) int64 {
	if index >= len(samples) {
		return 0
	}
	latencies := make([]time.Duration, len(samples))
	for position, sample := range samples {
		latencies[position] = sample.latency
	}
	slices.Sort(latencies)
	return int64(max(1, latencies[index]))
}

// measureLatencies runs in each tick, and schedules one ping. Its round trip counts from the scheduled time,
// because a process that is starved of CPU sends only while it runs. That time varies within the tick, so
// that it cannot stay in phase with a CPU quota.
func (s *Store) measureLatencies() {
	s.latencyMeter.update(s.now)
	s.latencyMeter.latencies.ZoneSilenceNanoseconds = int64(s.measureZoneSilence())
	s.latencyMeter.latencies.LacksSpace = s.LacksSpace()
	// An idle store does not measure stalls, which costs a wake-up for each probe.
	stall, shouldStart := s.stallMeter.update(s.now, len(s.latencyMeter.syncs) > 0)
	if s.latencyMeter.latencies.StallNanoseconds = stall; shouldStart {
		s.startWorker(s.measureStalls)
	}
	s.metrics.roundTripSeconds.Set(time.Duration(s.latencyMeter.latencies.RoundTripNanoseconds).Seconds())
	delay := rand.N(s.config.Timing.HeartbeatInterval)
	due := time.Now().Add(delay)
	time.AfterFunc(delay, func() { s.update(func() { s.sendPing(s.now.Add(time.Until(due))) }) })
}

// measureZoneSilence returns the age of the newest round trip to the zone in which that is oldest, from 1 ns
// to sampleLifetime, or 0 if the store sends no pings. The store's own zone does not count.
func (s *Store) measureZoneSilence() time.Duration {
	if len(s.groups) == 0 || !s.getPingedGroup().recovery.isComplete {
		return 0
	}
	snapshot, silences := s.config.View.Snapshot(), make(map[string]time.Duration, topology.ZoneCount)
	getZone := func(store topology.StoreID) string { return snapshot.FindNode(topology.GetStoreNode(store)).GetZone() }
	for _, voter := range s.getPingedGroup().state.Shard.Voters {
		silences[getZone(voter)] = sampleLifetime
	}
	for voter, sample := range s.latencyMeter.roundTrips {
		silences[getZone(voter)] = min(silences[getZone(voter)], s.now.Sub(sample.time))
	}
	delete(silences, "") // The map does not list these voters' nodes.
	silences[getZone(s.ID())] = 1
	return slices.Max(slices.Collect(maps.Values(silences)))
}

// getPingedGroup requires that the store has a group.
func (s *Store) getPingedGroup() *group {
	// The search visits every group, so it is repeated only in each keepalive interval.
	if m := &s.latencyMeter; s.groups[m.pingedShard] == nil || s.tickCount%keepaliveTickCount == 0 || len(s.groups) <= defaultMaxActiveReplicas {
		m.pingedShard = slices.Min(slices.Collect(maps.Keys(s.groups)))
	}
	return s.groups[s.latencyMeter.pingedShard]
}

// sendPing visits the voters of one shard in turn, so its cost does not depend on the size of the cluster.
// After a round trip has risen or fallen sharply it pings them all, which spares the wait for their turns.
func (s *Store) sendPing(scheduledAt clock.Instant) {
	if len(s.groups) == 0 {
		return
	}
	g := s.getPingedGroup()
	if voters := g.state.Shard.Voters; len(voters) > 0 && g.recovery.isComplete {
		s.latencyMeter.pingCount++
		s.latencyMeter.wakeDelays[s.latencyMeter.pingCount%wakeSampleCount] = latencySample{s.now.Sub(scheduledAt), s.now}
		for index, voter := range voters {
			if s.latencyMeter.isRefreshDue || index == s.latencyMeter.pingCount%len(voters) {
				s.send(voter, &Message{ShardId: g.id, Kind: Kind_KIND_PING, Round: int64(scheduledAt)})
			}
		}
		s.latencyMeter.isRefreshDue = false
	}
}

func (s *Store) handlePing(from topology.StoreID, message *Message) {
	sentAt := clock.Instant(message.Round)
	if message.Kind == Kind_KIND_PING {
		s.send(from, &Message{ShardId: message.ShardId, Kind: Kind_KIND_PONG, Round: message.Round})
	} else if sentAt >= s.openedAt && sentAt <= s.now {
		s.latencyMeter.recordRoundTrip(from, latencySample{s.now.Sub(sentAt), s.now})
	}
}

// isSlow compares the latencies of a store with those of the leader's live followers. If all are slow, none is.
func (g *group) isSlow(latencies *StoreLatencies) bool {
	exceedsLimit := func(getLatency func(*StoreLatencies) int64, margin time.Duration) bool {
		latency := time.Duration(getLatency(latencies))
		if latency <= margin {
			return false
		}
		median := g.findFollowerMedian(getLatency)
		return median > 0 && latency > slowFactor*median+margin+g.getSaturationMargin()
	}
	return g.isPartitioned(latencies, sampleLifetime) || exceedsLimit((*StoreLatencies).GetRoundTripNanoseconds, roundTripMargin) ||
		exceedsLimit((*StoreLatencies).GetSyncNanoseconds, slowMargin) || exceedsLimit((*StoreLatencies).GetStallNanoseconds, slowMargin)
}

// isPartitioned reports whether a store has had no answer from a zone for minSilence, although the leader or most
// live followers reach every zone. As leader it would keep its majority, but that zone's gateways could not use
// the shard. See journal/decisions/partial-partitions.md.
func (g *group) isPartitioned(latencies *StoreLatencies, minSilence time.Duration) bool {
	isConnected := func(silence time.Duration) bool { return silence > 0 && silence < maxConnectedSilence }
	return time.Duration(latencies.GetZoneSilenceNanoseconds()) >= minSilence &&
		(isConnected(time.Duration(g.store.latencyMeter.latencies.GetZoneSilenceNanoseconds())) ||
			isConnected(g.findFollowerMedian((*StoreLatencies).GetZoneSilenceNanoseconds)))
}

// getSaturationMargin returns how far the limit for slowness rises because the followers are short of CPU.
func (g *group) getSaturationMargin() time.Duration {
	queueing, stall := g.findFollowerMedian((*StoreLatencies).GetQueueingNanoseconds), g.findFollowerMedian((*StoreLatencies).GetStallNanoseconds)
	return queueingFactor*max(0, queueing-queueingMargin) + stallFactor*max(0, stall-stallMargin)
}

// findFollowerMedian returns 0 if fewer than quorumPeerCount live followers know their value.
func (g *group) findFollowerMedian(getLatency func(*StoreLatencies) int64) time.Duration {
	var values []int64
	for _, f := range g.leadership.followers {
		if value := getLatency(f.latencies); value > 0 && g.isLive(f) {
			values = append(values, value)
		}
	}
	if len(values) < quorumPeerCount {
		return 0
	}
	slices.Sort(values)
	return time.Duration(values[len(values)/2])
}

// checkSlowness runs in each tick of a leader, and reports whether it should hand over.
func (g *group) checkSlowness() bool {
	l, last, now := g.leadership, &g.election.slowHandover, g.store.now
	if g.isSlow(g.store.latencyMeter.latencies) {
		l.slowTicks, l.healthyTicks = min(l.slowTicks+1, slowTickCount), 0
		g.store.latencyMeter.isRefreshDue = true // Each slow tick needs its own samples.
	} else {
		l.slowTicks, l.healthyTicks = max(l.slowTicks-1, 0), l.healthyTicks+1
	}
	isConfirming := now.Sub(last.time) > confirmationDelay && now.Sub(last.time) < 2*confirmationDelay
	previous := l.followers[last.leader]
	if l.healthyTicks >= last.requiredHealthyTicks || previous != nil && isConfirming && g.isSlow(previous.latencies) {
		last.leader = 0
	}
	return l.slowTicks == slowTickCount && l.suspension == nil &&
		(last.leader == 0 || now.Sub(last.time) > handoverCooldown || g.isLeaderPartitioned())
}

// isLeaderPartitioned exempts a handover from the cooldown, since a shard's load cannot cause a partition.
func (g *group) isLeaderPartitioned() bool {
	return g.isPartitioned(g.store.latencyMeter.latencies, sampleLifetime)
}
