package journal

import (
	"cmp"
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// After a restore from snapshots of different instants, several memberships of one key can each have a majority. An
// earlier one cannot know of a later one, so the later one yields: it recovers only once the stores that may support
// another history are no majority of any earlier membership. See journal/decisions/rival-memberships.md.

// majorityVoterCount is the size of a majority of a complete membership.
const majorityVoterCount = topology.ZoneCount*topology.VotersPerZone/2 + 1

// rivalCheck is what a recovering replica knows of its rivals: the replicas that may elect a leader for its keys in a
// history that lacks its applied entries.
type rivalCheck struct {
	// answers has the latest answer of each store.
	answers map[topology.StoreID]rivalAnswer
	// isSuperseded is true once a store has reported that another history has continued without the replica's entries.
	isSuperseded bool
	// isAbsorbed is true once the replica has told a shard that has absorbed it that it is no rival. It then never recovers.
	isAbsorbed bool
	// termGaps is the longest list in a state that agrees with the replica.
	termGaps []*TermGap
}

type rivalAnswer struct {
	shards            []topology.ShardID
	removalGeneration uint64
}

// addFormerVoterNodes replaces s.FormerVoterNodes, which other states may share.
func (s *ShardState) addFormerVoterNodes(nodes ...topology.NodeID) {
	s.FormerVoterNodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.FormerVoterNodes, nodes))))
}

func listStoreNodes(stores []topology.StoreID) (nodes []topology.NodeID) {
	for _, store := range stores {
		nodes = append(nodes, topology.GetStoreNode(store))
	}
	return nodes
}

// listPossibleRivalNodes returns the other nodes of the cluster map that are or were voters for the replica's keys.
func (g *group) listPossibleRivalNodes() (nodes []*topology.Node) {
	state, clusterMap := g.getNewestState(), g.store.config.View.Snapshot()
	ids := slices.Concat(state.FormerVoterNodes, listStoreNodes(state.listVoters()), listStoreNodes(g.findInDirectory().GetVoters()))
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if node := clusterMap.FindNode(id); node != nil && id != topology.GetStoreNode(g.store.ID()) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// findRivalAnswer prefers the answer of a voter, because the map can list another store of node.
func (g *group) findRivalAnswer(node *topology.Node) (answer rivalAnswer, hasAnswered bool) {
	for _, store := range append(g.getNewestState().listVoters(), node.StoreId) {
		answer, hasAnswered = g.recovery.rivals.answers[store]
		if hasAnswered && topology.GetStoreNode(store) == node.Id {
			// A tombstone of an unknown generation shows that a later membership exists, of which the store says nothing.
			return answer, answer.removalGeneration <= g.getNewestState().Shard.Generation
		}
	}
	return rivalAnswer{}, false
}

// listPossibleRivalStores returns the stores that the replica has to poll until it has recovered.
func (g *group) listPossibleRivalStores() (stores []topology.StoreID) {
	if g.recovery.isComplete {
		return nil
	}
	for _, node := range g.listPossibleRivalNodes() {
		answer, hasAnswered := g.findRivalAnswer(node)
		if !hasAnswered || len(answer.shards) > 0 {
			stores = append(stores, cmp.Or(node.StoreId, topology.MakeStoreID(node.Id, 0)))
		}
	}
	return stores
}

// areRivalsExcluded reports whether no other history of the replica's keys has a majority, or can get one.
func (g *group) areRivalsExcluded() bool {
	check := &g.recovery.rivals
	switch {
	case g.recovery.isComplete, g.state.isTentative(), failpoint.IsEnabled("recovery-ignores-rivals"):
		return true
	case check.isAbsorbed:
		return false
	case g.isHistoryConfirmed():
		return true
	}
	return !check.isSuperseded && !g.mayRivalsHaveMajority()
}

// isHistoryConfirmed reports whether the replica's history has lost nothing, or a voter has already recovered in it.
func (g *group) isHistoryConfirmed() bool {
	isRival := func(store topology.StoreID) bool {
		return slices.Contains(g.recovery.rivals.answers[store].shards, g.id)
	}
	for store, answer := range g.recovery.evidence.answers {
		if answer.isRestored && comparePositions(answer.last, g.state.getApplied()) >= 0 && !isRival(store) {
			return true
		}
	}
	return g.getNewestState().hasMajority(func(voter topology.StoreID) bool { return g.hasLostNothing(voter) && !isRival(voter) })
}

// mayRivalsHaveMajority counts each silent node as a replica of every rival shard.
func (g *group) mayRivalsHaveMajority() bool {
	var silentZones []string
	zonesByShard := make(map[topology.ShardID][]string)
	for _, node := range g.listPossibleRivalNodes() {
		answer, hasAnswered := g.findRivalAnswer(node)
		if !hasAnswered {
			silentZones = append(silentZones, node.Zone)
			continue
		}
		for _, shard := range answer.shards {
			zonesByShard[shard] = append(zonesByShard[shard], node.Zone)
		}
	}
	for _, zones := range zonesByShard {
		if mayFormMajority(slices.Concat(zones, silentZones)) {
			return true
		}
	}
	return mayFormMajority(silentZones)
}

// mayFormMajority reports whether nodes, with one element of zones each, can be a majority of some membership (I1).
func mayFormMajority(zones []string) bool {
	voterCount, nodeCounts := 0, make(map[string]int)
	for _, zone := range zones {
		nodeCounts[zone]++
		if nodeCounts[zone] <= topology.VotersPerZone {
			voterCount++
		}
	}
	return voterCount >= majorityVoterCount
}

// isSupersededByRival reports whether the replica cannot recover, because another history has continued without its entries.
func (g *group) isSupersededByRival() bool {
	return g.recovery.rivals.isSuperseded && !g.areRivalsExcluded()
}

// recordRivals takes note of an answer to a poll. An answer that concerns a state from before the replay of the log is ignored.
func (g *group) recordRivals(from topology.StoreID, answer *Message) {
	check := &g.recovery.rivals
	if g.recovery.isComplete || answer.Round != g.recovery.nonce || g.hasEntriesToApply() && !g.needsSnapshot {
		return
	}
	if check.answers == nil {
		check.answers = make(map[topology.StoreID]rivalAnswer)
	}
	check.answers[from] = rivalAnswer{shards: slices.Clone(answer.RivalShards), removalGeneration: answer.RemovalGeneration}
	check.isSuperseded = check.isSuperseded || answer.IsSuperseded
}

// addRivals describes to answer the local rivals of the sender of poll.
func (s *Store) addRivals(poll, answer *Message) {
	polled := poll.State
	if !poll.IsRivalCheck || polled.GetShard() == nil {
		return
	}
	for _, g := range s.listOverlappingGroups(polled.Shard) {
		isRival, isSuperseding := g.compareWithRecoveringState(polled)
		if isRival {
			answer.RivalShards = append(answer.RivalShards, g.id)
		}
		answer.IsSuperseded = answer.IsSuperseded || isSuperseding
	}
	shards := []topology.ShardID{polled.Shard.Id}
	for _, origin := range polled.listOrigins() {
		shards = append(shards, origin.ParentId)
	}
	for _, shard := range shards {
		removed := s.removedStates[shard]
		answer.IsSuperseded = answer.IsSuperseded || removed != nil && !isOrderedByRebuild(removed, polled) && removed.continuesWithout(polled)
	}
}

func isOrderedByRebuild(state, other *ShardState) bool {
	return state.isTentative() || state.supersedes(other) || other.supersedes(state)
}

// continuesWithout reports whether the history of s lacks an entry of other, and began later. If a backup has a term gap
// of its own, each excludes the other, and the wall times in their history IDs order them.
func (s *ShardState) continuesWithout(other *ShardState) bool {
	return s.excludesLineage(other) && (!other.excludesLineage(s) || s.findLatestHistoryID() > other.findLatestHistoryID())
}

func (s *ShardState) findLatestHistoryID() (historyID uint64) {
	for _, gap := range slices.Concat(s.TermGaps, s.InheritedTermGaps) {
		historyID = max(historyID, gap.HistoryId)
	}
	return historyID
}

// compareWithRecoveringState reports whether the replica is a rival of the one with polled, and whether its history has
// continued without the entries of polled. A replica that is no rival does not become one until its store restarts.
func (g *group) compareWithRecoveringState(polled *ShardState) (isRival, isSuperseding bool) {
	state, isDiverged := g.state, g.divergence.isKnown()
	if state.AppliedIndex == 0 || g.store.isFenced(state) || isOrderedByRebuild(state, polled) {
		return false, false
	}
	isSameShard, isAbsorbed := g.id == polled.Shard.Id, isMergedInto(state.Shard, polled.Shard) && !state.IsFrozen
	switch {
	case state.continuesWithout(polled):
		return true, !isDiverged
	case state.excludesLineage(polled) && !isDiverged:
		return true, false // A wrong clock may have ordered the two.
	case polled.excludesLineage(g.getCommittedState()):
		return g.isRestored() && !isDiverged, false // Otherwise its own check finds the sender's history.
	case isAbsorbed && !isDiverged && polled.lacksTermGapOf(state):
		return true, true
	case isSameShard:
		return g.contradictsState(polled) || g.isStartingHistoryWithout(polled.getApplied()), false
	case state.IsFrozen:
		return false, false
	case state.Shard.Generation > polled.Shard.Generation:
		return g.isRestored(), false // Otherwise it waits for the sender.
	case isAbsorbed && !g.recovery.isComplete:
		g.recovery.rivals.isAbsorbed = true
		return false, false
	}
	return !g.hasFreezeEntry(), false // It owns keys of polled until it applies a split or a freeze.
}

// isStartingHistoryWithout reports whether the replica has recovered with a term gap, and may have voted for a log without entry.
func (g *group) isStartingHistoryWithout(entry position) bool {
	committed, slot := g.getCommitted(), g.log.getSlot(entry.index)
	hasEntry := entry.index <= committed.index || slot != nil && slot.term == entry.term
	return g.recovery.isComplete && !hasEntry && g.log.term >= committed.term+minTermGap && comparePositions(g.recovery.floor, entry) < 0
}

func (g *group) hasFreezeEntry() bool {
	projected := g.projectLog()
	return len(projected) > 0 && projected[0].IsFrozen
}

// acceptRivalHistory returns false if the shard is known to have continued without the last entry of state. Both that
// history and state can extend the log of a replica that is behind, and it must not wait for the voters of state.
func (g *group) acceptRivalHistory(state *ShardState) bool {
	recovery := &g.recovery
	gaps := slices.DeleteFunc(slices.Clone(state.TermGaps), (*TermGap).isFromRebuild)
	if len(gaps) > len(recovery.rivals.termGaps) {
		recovery.rivals.termGaps = (&ShardState{TermGaps: gaps}).CloneVT().TermGaps
	}
	if recovery.newest != nil && isInTermGap(recovery.newest.getApplied(), recovery.rivals.termGaps) {
		recovery.newest = nil
	}
	return !isInTermGap(state.getApplied(), recovery.rivals.termGaps)
}
