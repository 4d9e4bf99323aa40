package control

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// nodeCondition is what the planner knows of a node beyond the map.
type nodeCondition struct {
	// downtime is 0 for a node that is up.
	downtime time.Duration
	// isStable is true for a node that has been up long enough to be given optional work.
	isStable bool
	// stolenCPUShare is the long forecast, and isStarved the verdict, of stolenShareEstimate.
	stolenCPUShare float64
	isStarved      bool
	// declinesHotShards and declinesColdShards are those of HeartbeatRequest.
	declinesHotShards, declinesColdShards bool
	// unreachableNodes are the nodes that this one cannot dial.
	unreachableNodes []topology.NodeID
	// divergedShards are the shards of which the node accepts no entry and no snapshot.
	divergedShards []topology.ShardID
}

// LedShard is a shard and the node that leads it.
type LedShard struct {
	Report *ShardReport
	Leader topology.NodeID
	// load is the filtered ShardReport.Load.
	load float64
	// peakLoad is the highest value that load has had.
	peakLoad float64
	// isHot is true if that load is worth a move.
	isHot bool
	// isSettled is true if the shard has been placed for its load, which has since been constant or has ended.
	isSettled bool
}

// getMoveOrder ranks the hot shards first: those whose load has changed, then the settled ones, each from the hottest.
// The cold ones follow from the cheapest to move. A new leader of the extent table starts its scans again.
func (s LedShard) getMoveOrder() (class int, key float64) {
	switch {
	case s.isHot && !s.isSettled:
		return 0, -s.load
	case s.isHot:
		return 1, -s.load
	case s.Report.Shard.Id == topology.RootShardID:
		return 4, s.load
	case keys.GetExtentSpan().Contains(s.Report.Shard.StartKey):
		return 3, s.load
	}
	return 2, s.load
}

func (s LedShard) getVoterMoveCost() int {
	if s.Report.SizeBytes > smallShardBytes {
		return largeMoveCost
	}
	return 1
}

// planner decides which voters and leaders move. It does no I/O.
type planner struct {
	snapshot   *topology.Snapshot
	conditions map[topology.NodeID]nodeCondition
	shards     []LedShard
	// voterGracePeriod is how long a node may be down before its voters move to other nodes.
	voterGracePeriod time.Duration
	// sequences has the actions with next actions that earlier plans have started. planActions updates it.
	sequences map[topology.ShardID]*ShardAction
	// unreportedLoads has the loads of the shards that are missing from shards. It may have others too.
	unreportedLoads map[topology.ShardID]shardLoad
	// hotLoad is the result of getHotLoad.
	hotLoad float64
	// budget has been refilled for this plan. planActions leaves the rest to splits and merges.
	budget changeBudget

	voters, leaders roleWeights
	// medianHotLoad and highestLoad are over the hot shards.
	medianHotLoad, highestLoad float64
	// decliningNodeCount counts the nodes with declinesHotShards.
	decliningNodeCount, storeNodeCount int
	// learnerCounts has the number of snapshots that each node is receiving, or is about to.
	learnerCounts map[topology.NodeID]int
}

// sumWeights describes the cluster before the plan.
func (p *planner) sumWeights() {
	p.voters, p.leaders, p.learnerCounts = roleWeights{}, roleWeights{}, map[topology.NodeID]int{}
	p.storeNodeCount = countStoreNodes(p.snapshot)
	p.measureHotShards()
	for _, condition := range p.conditions {
		if condition.declinesHotShards {
			p.decliningNodeCount++
		}
	}
	reportedShards := make(map[topology.ShardID]bool, len(p.shards))
	for _, shard := range p.shards {
		reportedShards[shard.Report.Shard.Id] = true
		p.leaders.addShard(shard.Leader, shard, 1)
		for _, voter := range slices.Concat(shard.Report.Shard.Voters, shard.Report.Shard.Learners) {
			p.voters.addShard(topology.GetStoreNode(voter), shard, 1)
		}
		if shard.Report.IsBusy && len(shard.Report.Shard.Learners) > 0 {
			p.learnerCounts[topology.GetStoreNode(shard.Report.Shard.Learners[0])]++
		}
	}
	for _, listed := range p.snapshot.Shards {
		if !reportedShards[listed.Id] { // An election must not make the voters appear uneven.
			estimate := p.unreportedLoads[listed.Id]
			for _, voter := range listed.Voters {
				p.voters.addShard(topology.GetStoreNode(voter), LedShard{load: estimate.value, peakLoad: estimate.peakLoad}, 1)
			}
		}
	}
}

// planActions returns the next action of each shard that needs one, by the node that leads it. Lost voters are replaced
// in all shards at once. Balancing adds moves while the budget has room. The weights include the planned moves.
func (p *planner) planActions() map[topology.NodeID][]*ShardAction {
	slices.SortFunc(p.shards, func(left, right LedShard) int {
		leftClass, leftKey := left.getMoveOrder()
		rightClass, rightKey := right.getMoveOrder()
		return cmp.Or(cmp.Compare(leftClass, rightClass), cmp.Compare(leftKey, rightKey), cmp.Compare(left.Report.Shard.Id, right.Report.Shard.Id))
	})
	p.sumWeights()
	actions := map[topology.NodeID][]*ShardAction{}
	changingShards := map[topology.ShardID]bool{}
	addAction := func(shard LedShard, action *ShardAction) {
		if action == nil {
			return
		}
		action.ShardId, action.Generation = shard.Report.Shard.Id, shard.Report.Shard.Generation
		actions[shard.Leader] = append(actions[shard.Leader], action)
		changingShards[action.ShardId] = true
		p.budget.charge(p.countAction(shard, action), !shard.isHot)
		if action.ReplacedStore != 0 {
			p.learnerCounts[topology.GetStoreNode(action.TargetStore)]++
		}
		for _, next := range action.NextActions {
			p.countAction(shard, next)
			p.sequences[action.ShardId] = action
		}
	}
	p.countRemainingActions()
	for _, shard := range p.shards {
		if shard.Report.IsBusy {
			changingShards[shard.Report.Shard.Id] = true
			p.budget.charge(shard.getVoterMoveCost(), !shard.isHot)
		} else {
			addAction(shard, p.planReplacement(shard))
		}
	}
	leaderSummaries, voterSummaries := p.summarizeWeights(p.leaders, false), p.summarizeWeights(p.voters, true)
	planMoves := func(shards []LedShard, planMove func(LedShard, weightSummaries) *ShardAction, summaries weightSummaries) {
		for _, shard := range shards {
			if p.budget.hasRoom(!shard.isHot) && !changingShards[shard.Report.Shard.Id] {
				addAction(shard, planMove(shard, summaries))
			}
		}
	}
	planMoves(p.shards, p.planEvacuation, nil)
	hotCount := sort.Search(len(p.shards), func(index int) bool { return !p.shards[index].isHot })
	planMoves(p.shards[:hotCount], func(shard LedShard, _ weightSummaries) *ShardAction {
		return p.planSequence(shard, leaderSummaries, voterSummaries)
	}, nil)
	hotShards, coldShards := p.shards[:hotCount], p.shards[hotCount:]
	if p.budget.hasRefusedMerge { // The counts are about to change, and a new leader would wait for the merge delay again.
		coldShards, p.budget.hasRefusedMerge = nil, false
	}
	for _, shards := range [][]LedShard{hotShards, coldShards} {
		planMoves(shards, p.planLeaderMove, leaderSummaries)
		planMoves(shards, p.planVoterMove, voterSummaries)
	}
	return actions
}

// countAction changes the weights to what they will be after action, and returns its cost.
func (p *planner) countAction(shard LedShard, action *ShardAction) int {
	target := topology.GetStoreNode(action.TargetStore)
	if action.ReplacedStore == 0 && !action.IsAddition {
		p.leaders.addShard(shard.Leader, shard, -1)
		p.leaders.addShard(target, shard, 1)
		return 1
	}
	p.voters.addShard(topology.GetStoreNode(action.ReplacedStore), shard, -1)
	if !slices.Contains(shard.Report.Shard.Learners, action.TargetStore) {
		p.voters.addShard(target, shard, 1)
	}
	return shard.getVoterMoveCost()
}

// planReplacement replaces a voter whose store is gone or whose node is leaving.
func (p *planner) planReplacement(shard LedShard) *ShardAction {
	for _, voter := range shard.Report.Shard.Voters {
		node := p.snapshot.FindNode(topology.GetStoreNode(voter))
		isLost := node.GetStoreId() != voter || p.conditions[node.GetId()].downtime > p.voterGracePeriod
		if !isLost && !node.GetDraining() {
			continue
		}
		if target := p.chooseTarget(shard, voter); target != nil {
			return p.buildReplacement(shard, voter, target)
		}
	}
	return p.planAddition(shard)
}

// planAddition fills a zone that a rebuild left with fewer than three voters.
func (p *planner) planAddition(shard LedShard) *ShardAction {
	if len(shard.Report.Shard.Voters) >= topology.ZoneCount*topology.VotersPerZone {
		return nil
	}
	if target := p.chooseTargetInIncompleteZone(shard, 0); target != nil {
		return &ShardAction{TargetStore: target.StoreId, IsAddition: true}
	}
	return nil
}

// buildReplacement moves leadership first if the voter to replace is the leader.
func (p *planner) buildReplacement(shard LedShard, voter topology.StoreID, target *topology.Node) *ShardAction {
	if topology.GetStoreNode(voter) != shard.Leader {
		return &ShardAction{ReplacedStore: voter, TargetStore: target.StoreId}
	}
	if successor := p.chooseLeader(shard); successor != nil {
		return &ShardAction{TargetStore: successor.StoreId}
	}
	return nil
}

// chooseTarget returns the node that should take over from voter, or nil. It is in the voter's
// zone and holds no other voter of the shard (I1).
func (p *planner) chooseTarget(shard LedShard, voter topology.StoreID) *topology.Node {
	if node := p.snapshot.FindNode(topology.GetStoreNode(voter)); node != nil {
		return p.chooseTargetInZone(shard, voter, node.Zone)
	}
	return p.chooseTargetInIncompleteZone(shard, voter) // The voter's node was removed, and its zone is unknown.
}

// chooseTargetInIncompleteZone returns a target in a zone that has fewer than three voters on listed nodes, or nil.
func (p *planner) chooseTargetInIncompleteZone(shard LedShard, voter topology.StoreID) *topology.Node {
	voterCounts := map[string]int{}
	for _, other := range shard.Report.Shard.Voters {
		voterCounts[p.snapshot.FindNode(topology.GetStoreNode(other)).GetZone()]++
	}
	for _, zone := range p.snapshot.Zones {
		if voterCounts[zone] >= topology.VotersPerZone {
			continue
		}
		if target := p.chooseTargetInZone(shard, voter, zone); target != nil {
			return target
		}
	}
	return nil
}

func (p *planner) chooseTargetInZone(shard LedShard, voter topology.StoreID, zone string) *topology.Node {
	descriptor := shard.Report.Shard
	var best *topology.Node
	for _, node := range p.snapshot.Nodes {
		if node.Zone != zone {
			continue
		}
		holdsVoter := slices.ContainsFunc(descriptor.Voters, func(other topology.StoreID) bool {
			return other == node.StoreId || other != voter && topology.GetStoreNode(other) == node.Id
		})
		if node.StoreId == 0 || node.Draining || holdsVoter || p.conditions[node.Id].downtime > 0 ||
			slices.Contains(p.conditions[shard.Leader].unreachableNodes, node.Id) || slices.Contains(p.conditions[node.Id].divergedShards, descriptor.Id) {
			continue
		}
		// A learner is left by an interrupted replacement, and has already received a snapshot.
		if slices.Contains(descriptor.Learners, node.StoreId) {
			return node
		}
		if best == nil || p.voters.isBetterTarget(topology.GetStoreNode(voter), node.Id, best.Id, shard) {
			best = node
		}
	}
	return best
}

// chooseLeader returns the node of the live voter that would have the least weight as a leader, or nil.
func (p *planner) chooseLeader(shard LedShard) *topology.Node {
	var best *topology.Node
	for _, voter := range shard.Report.LiveVoters {
		node := p.snapshot.FindNode(topology.GetStoreNode(voter))
		if node.GetStoreId() != voter || node.Id == shard.Leader || node.Draining || !p.conditions[node.Id].isStable ||
			slices.Contains(shard.Report.SlowVoters, voter) {
			continue
		}
		if best == nil || p.isBetterLeader(node.Id, best.Id, shard) {
			best = node
		}
	}
	return best
}

// planLeaderMove leaves the root shard where it is, because a new controller has no estimates.
func (p *planner) planLeaderMove(shard LedShard, summaries weightSummaries) *ShardAction {
	weight, summary := p.leaders.getSourceWeight(shard.Leader, shard), summaries[""]
	if shard.Report.Shard.Id == topology.RootShardID || !summary.isExcessive(weight, shard) {
		return nil
	}
	if shard.isHot && weight <= min(p.highestLoad, tolerableShardCount*p.medianHotLoad) {
		return nil
	}
	target := p.chooseLeader(shard)
	if target == nil || p.declinesLeadership(target.Id, shard) || p.leaders.worsensLoads(shard.Leader, target.Id, shard) {
		return nil
	}
	// Stolen CPU can prevent a move, but is too noisy to cause one.
	targetWeight := p.leaders.getWeight(target.Id, shard) + shard.getWeight()
	targetWeight *= max(1, p.getSlowdown(target.Id, shard)/p.getSlowdown(shard.Leader, shard))
	if weight-targetWeight <= summary.getMinImbalance(shard)-shard.getWeight() {
		return nil
	}
	return &ShardAction{TargetStore: target.StoreId}
}

// mayBalanceVoters requires that every voter is caught up. Those of a hot shard may lag while their nodes are stable,
// because an overload makes them lag until the shard has moved. A learner has caught up before it replaces a voter.
func (p *planner) mayBalanceVoters(shard LedShard) bool {
	if len(shard.Report.LiveVoters) >= len(shard.Report.Shard.Voters) {
		return true
	}
	return shard.isHot && !slices.ContainsFunc(shard.Report.Shard.Voters, func(voter topology.StoreID) bool {
		node := topology.GetStoreNode(voter)
		condition := p.conditions[node]
		return !condition.isStable || p.snapshot.FindNode(node).GetStoreId() != voter || slices.Contains(condition.divergedShards, shard.Report.Shard.Id)
	})
}

// planVoterMove returns the move that levels the weights most, or nil.
func (p *planner) planVoterMove(shard LedShard, summaries weightSummaries) (action *ShardAction) {
	if !p.mayBalanceVoters(shard) {
		return nil
	}
	bestDifference := 0.0
	for _, voter := range shard.Report.Shard.Voters {
		source := topology.GetStoreNode(voter)
		weight, summary := p.voters.getSourceWeight(source, shard), summaries[p.snapshot.FindNode(source).GetZone()]
		if source == shard.Leader || weight <= bestDifference || !summary.isExcessive(weight, shard) {
			continue
		}
		target := p.chooseTarget(shard, voter)
		if target == nil || !p.conditions[target.Id].isStable || p.voters.worsensLoads(source, target.Id, shard) ||
			!shard.isHot && p.learnerCounts[target.Id] >= p.budget.learnerLimit {
			continue
		}
		if difference := weight - p.voters.getWeight(target.Id, shard); difference > max(bestDifference, summary.getMinImbalance(shard)) {
			action, bestDifference = p.buildReplacement(shard, voter, target), difference
		}
	}
	return action
}
