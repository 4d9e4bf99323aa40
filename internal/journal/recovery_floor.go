package journal

import (
	"math"
	"slices"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// openingTimeoutFactor times AbsenceTimeout bounds the wait for a store that is being opened, which may never succeed.
const openingTimeoutFactor = 8

// unreachablePosition is more current than any log.
var unreachablePosition = position{math.MaxUint64, math.MaxUint64}

// floorBasis says why a floor covers the committed entries that a replica has lost.
type floorBasis int

const (
	// basisNone means that there is no floor yet.
	basisNone floorBasis = iota
	// basisProof means that no silent voter can hold the only copies of such an entry.
	basisProof
	// basisTimeout means that one voter has been silent for AbsenceTimeout. It holds the only copy of such an
	// entry only if four other disks have lost it, and no marker shows a loss.
	basisTimeout
)

// pollAnswer is a store's latest answer to a poll of this replica.
type pollAnswer struct {
	last position
	// hasReplica is false if the store has no replica of the shard, or one of another history.
	hasReplica bool
	// isRestored is false if the store may have lost entries too.
	isRestored bool
	// isIntact and isRolledBack are the result of the store's comparison with its marker.
	isIntact, isRolledBack bool
	time                   clock.Instant
}

// observedLogPosition is the latest description of a store's log in any message. It may precede this replica's
// start, so it can only raise a floor.
type observedLogPosition struct {
	last position
	// relayed is the most current log that the store has seen of another voter.
	relayed position
	time    clock.Instant
}

// recoveryReports is what a replica knows of the other voters' logs (I3). It does no I/O.
// See journal/decisions/zone-rollback.md.
type recoveryReports struct {
	answers      map[topology.StoreID]pollAnswer
	observations map[topology.StoreID]observedLogPosition
	// highestTerm is the highest term in any report.
	highestTerm uint64
	// committed is the highest position that any other replica has applied.
	committed position
	// hasSeenRollback is true once a voter has reported that its disk was rolled back.
	hasSeenRollback bool
	// quorumSince is when all voters but those that may be outwaited began to answer without interruption. Silence
	// counts only from then, so that neither a pause nor a partition of this replica shortens the wait.
	quorumSince clock.Instant
	// lastOpening is when a store last answered that it is being opened, or 0.
	lastOpening clock.Instant
}

// floorQuery is the context in which evidence is evaluated.
type floorQuery struct {
	// state has the newest known membership.
	state  *ShardState
	self   topology.StoreID
	now    clock.Instant
	timing *Timing
	// absenceTimes is Store.absenceTimes.
	absenceTimes map[topology.StoreID]clock.Instant
	// isRolledBack is recovery.isRolledBack.
	isRolledBack          bool
	maxUnresponsiveVoters int
}

func newRecoveryReports() recoveryReports {
	return recoveryReports{answers: make(map[topology.StoreID]pollAnswer), observations: make(map[topology.StoreID]observedLogPosition)}
}

func findHighestPosition(positions ...position) position {
	return slices.MaxFunc(positions, comparePositions)
}

func (q floorQuery) hasExpired(time clock.Instant) bool {
	return q.now.Sub(time) >= q.timing.AbsenceTimeout && !failpoint.IsEnabled("floor-outlives-its-holder")
}

func (e *recoveryReports) recordAnswer(query floorQuery, from topology.StoreID, answer pollAnswer) {
	isRecent := func(answer pollAnswer) bool {
		return answer.hasReplica && query.now.Sub(answer.time) < query.timing.RecoveryWait
	}
	if _, hasQuorum := e.findQuorumPosition(query, isRecent); !hasQuorum || !e.mayTimeOutUnresponsiveVoters(query) {
		e.quorumSince = query.now
	}
	answer.time = query.now
	e.answers[from] = answer
	e.hasSeenRollback = e.hasSeenRollback || answer.isRolledBack
}

// confirmsMarker reports whether an intact replica and the voters that have lost nothing are a majority. Any later boot
// than the marker's has announced itself to one of them, whose report would have discarded the marker.
func (e *recoveryReports) confirmsMarker(query floorQuery) bool {
	return query.state.hasMajority(func(voter topology.StoreID) bool {
		return voter == query.self || e.answers[voter].isRestored || e.answers[voter].isIntact
	})
}

// hasMajority reports whether isCounted accepts a majority of the voters, and of the outgoing voters if there are any.
func (s *ShardState) hasMajority(isCounted func(topology.StoreID) bool) bool {
	for _, voters := range [][]topology.StoreID{s.Shard.Voters, s.OutgoingVoters} {
		if len(voters) > 0 && 2*len(slices.DeleteFunc(slices.Clone(voters), isCounted)) >= len(voters) {
			return false
		}
	}
	return true
}

// listVoters returns the sorted voters, including the outgoing ones.
func (s *ShardState) listVoters() []topology.StoreID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Shard.Voters, s.OutgoingVoters))))
}

// computeFloor returns the lower of two bounds on the committed entries that the replica may have
// acknowledged: that of a quorum of restored voters, and the most current reachable log.
func (e *recoveryReports) computeFloor(query floorQuery) (position, floorBasis) {
	if _, hasQuorum := e.findQuorumPosition(query, func(answer pollAnswer) bool { return answer.hasReplica }); !hasQuorum {
		return position{}, basisNone
	}
	restoredFloor, isProven := e.findQuorumPosition(query, func(answer pollAnswer) bool {
		return answer.isRestored || answer.hasReplica && failpoint.IsEnabled("recovery-trusts-five-reports")
	})
	floor, basis := e.findHighestReachable(query), basisNone
	switch {
	case e.hasUnprovenZoneMajority(query) && floor != getRebuildStart(query.state.getRebuildNumber()):
		// Only a rebuild accepts that risk, and its result is the floor until it has a leader.
	case len(e.listUnresponsiveVoters(query)) == 0:
		basis = basisProof
	case e.mayTimeOutUnresponsiveVoters(query) && e.hasTimedOut(query):
		basis = basisTimeout
	}
	if isProven && (basis == basisNone || comparePositions(restoredFloor, floor) <= 0) {
		return restoredFloor, basisProof
	}
	return floor, basis
}

// hasUnprovenZoneMajority reports whether the rollback of one zone may have removed a committed entry from every log.
// This replica counts as unproven, because confirmsMarker covers an intact one.
func (e *recoveryReports) hasUnprovenZoneMajority(query floorQuery) bool {
	return query.state.mayCommitInOneZone() && query.state.hasMajority(func(voter topology.StoreID) bool {
		return !e.answers[voter].isRestored && !e.answers[voter].isIntact
	})
}

// mayCommitInOneZone reports whether a rebuild has left so few voters that one zone can hold a majority.
func (s *ShardState) mayCommitInOneZone() bool { return len(s.Shard.Voters) < 2*topology.VotersPerZone }

// findQuorumPosition returns the fifth-lowest log among the eligible answers of nine voters. Any five
// of the others include one of each majority, even if this replica was in that majority.
func (e *recoveryReports) findQuorumPosition(query floorQuery, isEligible func(pollAnswer) bool) (highest position, hasQuorum bool) {
	for _, voters := range [][]topology.StoreID{query.state.Shard.Voters, query.state.OutgoingVoters} {
		var positions []position
		otherCount := 0
		for _, voter := range voters {
			if voter == query.self {
				continue
			}
			otherCount++
			if answer, found := e.answers[voter]; found && isEligible(answer) {
				positions = append(positions, answer.last)
			}
		}
		requiredCount := min(otherCount, len(voters)-len(voters)/2)
		if failpoint.IsEnabled("recover-with-four-reports") {
			requiredCount = min(otherCount, len(voters)/2)
		}
		if len(positions) < requiredCount {
			return position{}, false
		}
		if requiredCount > 0 {
			slices.SortFunc(positions, comparePositions)
			highest = findHighestPosition(highest, positions[requiredCount-1])
		}
	}
	return highest, true
}

func (e *recoveryReports) listUnresponsiveVoters(query floorQuery) []topology.StoreID {
	return slices.DeleteFunc(query.state.listVoters(), func(voter topology.StoreID) bool {
		answer, found := e.answers[voter]
		return voter == query.self || found && !query.hasExpired(answer.time)
	})
}

// mayTimeOutUnresponsiveVoters is false if the loss of one zone's disks could leave a committed entry only on silent voters.
func (e *recoveryReports) mayTimeOutUnresponsiveVoters(query floorQuery) bool {
	if (query.isRolledBack || e.hasSeenRollback) && !failpoint.IsEnabled("outwait-voter-after-rollback") {
		return false
	}
	// A rebuilt shard can have fewer voters, and so fewer copies of an entry.
	missingCount := topology.ZoneCount*topology.VotersPerZone - len(query.state.Shard.Voters)
	return missingCount+len(e.listUnresponsiveVoters(query)) <= query.maxUnresponsiveVoters || failpoint.IsEnabled("outwait-several-voters")
}

// needsFullWait is false if another local replica has just outwaited store, which has been silent since.
func (q floorQuery) needsFullWait(store topology.StoreID) bool {
	absenceTime, isAbsent := q.absenceTimes[store]
	return !isAbsent || q.now.Sub(absenceTime) >= q.timing.AbsenceTimeout || failpoint.IsEnabled("outwait-absent-store-again")
}

// hasTimedOut reports whether the replica has waited long enough for the silent voters.
func (e *recoveryReports) hasTimedOut(query floorQuery) bool {
	timeout := query.timing.AbsenceTimeout
	if e.lastOpening != 0 && query.now.Sub(e.lastOpening) < query.timing.RecoveryWait && !failpoint.IsEnabled("recovery-ignores-opening-store") {
		timeout *= openingTimeoutFactor
	} else if !slices.ContainsFunc(e.listUnresponsiveVoters(query), query.needsFullWait) {
		// A replica that gets its quorum only after its parent has recovered waits just for relayed logs.
		timeout = min(timeout, 2*query.timing.RecoveryWait)
	}
	return query.now.Sub(e.quorumSince) >= timeout || failpoint.IsEnabled("recovery-ignores-silent-voters")
}

// listObservedLogs returns the logs that voters have recently described as their own, later than after.
func (e *recoveryReports) listObservedLogs(query floorQuery, after clock.Instant) (logs []position) {
	for store, observation := range e.observations {
		// A merge is committed, so its tombstone does not expire.
		isCurrent := !query.hasExpired(observation.time) || observation.last == unreachablePosition && !failpoint.IsEnabled("merge-tombstone-expires")
		if query.state.isVoter(store) && observation.time > after && isCurrent {
			logs = append(logs, observation.last)
		}
	}
	return logs
}

func (e *recoveryReports) findHighestObservedLog(query floorQuery) position {
	return findHighestPosition(append(e.listObservedLogs(query, 0), position{})...)
}

// findHighestReachable forgets the log of a voter that has fallen silent, because no candidate may ever
// reach it. It never forgets an entry that is known to be committed.
func (e *recoveryReports) findHighestReachable(query floorQuery) position {
	highest := e.findHighestObservedLog(query)
	if !failpoint.IsEnabled("floor-forgets-applied-entries") {
		highest = findHighestPosition(highest, e.committed)
	}
	for store, answer := range e.answers {
		if !query.state.isVoter(store) || query.hasExpired(answer.time) {
			continue
		}
		highest = findHighestPosition(highest, answer.last)
		if !failpoint.IsEnabled("recovery-ignores-relayed-logs") {
			highest = findHighestPosition(highest, e.observations[store].relayed)
		}
	}
	return highest
}
