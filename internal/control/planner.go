package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/topology"
)

// nodesPerMove bounds the share of the nodes that balancing disturbs at once.
const nodesPerMove = 6

// nodeCondition is what the planner knows of a node beyond the map.
type nodeCondition struct {
	// downtime is 0 for a node that is up.
	downtime time.Duration
	// isStable is true for a node that has been up long enough to be given optional work.
	isStable bool
	// unreachableNodes are the nodes that this one cannot dial.
	unreachableNodes []topology.NodeID
	// divergedShards are the shards of which the node accepts no entry and no snapshot.
	divergedShards []topology.ShardID
}

// LedShard is a shard and the node that leads it.
type LedShard struct {
	Report *ShardReport
	Leader topology.NodeID
	isHot  bool
}

// roleCounts counts the voters or the leaders of each node. Hot shards are counted and balanced apart
// from the others, since equal totals could leave all of them on a few nodes.
type roleCounts map[roleKey]int

type roleKey struct {
	node  topology.NodeID
	isHot bool
}

func (c roleCounts) getCount(node topology.NodeID, shard LedShard) int {
	return c[roleKey{node, shard.isHot}]
}

func (c roleCounts) addCount(node topology.NodeID, shard LedShard, delta int) {
	c[roleKey{node, shard.isHot}] += delta
}

// hasFewer reports whether left has fewer shards like shard than right, or as many and fewer others.
func (c roleCounts) hasFewer(left, right topology.NodeID, shard LedShard) bool {
	return cmp.Or(c.getCount(left, shard)-c.getCount(right, shard), c[roleKey{left, !shard.isHot}]-c[roleKey{right, !shard.isHot}]) < 0
}

// planner decides which voters and leaders move. It does no I/O.
type planner struct {
	snapshot   *topology.Snapshot
	conditions map[topology.NodeID]nodeCondition
	shards     []LedShard
	// voterGracePeriod is how long a node may be down before its voters move to other nodes.
	voterGracePeriod time.Duration

	voterCounts  roleCounts
	leaderCounts roleCounts
}

// planActions returns the next action of each shard that needs one, by the node that leads it.
// Lost voters are replaced in all shards at once. Balancing adds moves only while fewer shards are
// changing than one for every nodesPerMove nodes. The counts include the moves that are planned.
func (p *planner) planActions() map[topology.NodeID][]*ShardAction {
	p.voterCounts, p.leaderCounts = roleCounts{}, roleCounts{}
	for _, shard := range p.shards {
		p.leaderCounts.addCount(shard.Leader, shard, 1)
		for _, voter := range slices.Concat(shard.Report.Shard.Voters, shard.Report.Shard.Learners) {
			p.voterCounts.addCount(topology.GetStoreNode(voter), shard, 1)
		}
	}
	actions := map[topology.NodeID][]*ShardAction{}
	changingShards := map[topology.ShardID]bool{}
	addAction := func(shard LedShard, action *ShardAction) {
		if action == nil {
			return
		}
		action.ShardId, action.Generation = shard.Report.Shard.Id, shard.Report.Shard.Generation
		actions[shard.Leader] = append(actions[shard.Leader], action)
		changingShards[action.ShardId] = true
		p.countAction(shard, action)
	}
	for _, shard := range p.shards {
		if shard.Report.IsBusy {
			changingShards[shard.Report.Shard.Id] = true
		} else {
			addAction(shard, p.planReplacement(shard))
		}
	}
	maxChangingShards := max(1, countStoreNodes(p.snapshot)/nodesPerMove)
	for _, planMove := range []func(LedShard) *ShardAction{p.planLeaderMove, p.planVoterMove} {
		for _, shard := range p.shards {
			if len(changingShards) < maxChangingShards && !changingShards[shard.Report.Shard.Id] {
				addAction(shard, planMove(shard))
			}
		}
	}
	return actions
}

// countAction changes the counts to what they will be after action.
func (p *planner) countAction(shard LedShard, action *ShardAction) {
	target := topology.GetStoreNode(action.TargetStore)
	if action.ReplacedStore == 0 && !action.IsAddition {
		p.leaderCounts.addCount(shard.Leader, shard, -1)
		p.leaderCounts.addCount(target, shard, 1)
		return
	}
	p.voterCounts.addCount(topology.GetStoreNode(action.ReplacedStore), shard, -1)
	if !slices.Contains(shard.Report.Shard.Learners, action.TargetStore) {
		p.voterCounts.addCount(target, shard, 1)
	}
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
		holdsVoter := slices.ContainsFunc(descriptor.Voters, func(other topology.StoreID) bool {
			return other == node.StoreId || other != voter && topology.GetStoreNode(other) == node.Id
		})
		if node.Zone != zone || node.StoreId == 0 || node.Draining || holdsVoter || p.conditions[node.Id].downtime > 0 ||
			slices.Contains(p.conditions[shard.Leader].unreachableNodes, node.Id) || slices.Contains(p.conditions[node.Id].divergedShards, descriptor.Id) {
			continue
		}
		// A learner is left by an interrupted replacement, and has already received a snapshot.
		if slices.Contains(descriptor.Learners, node.StoreId) {
			return node
		}
		if best == nil || p.voterCounts.hasFewer(node.Id, best.Id, shard) {
			best = node
		}
	}
	return best
}

// chooseLeader returns the node of the live voter that leads the fewest shards, or nil.
func (p *planner) chooseLeader(shard LedShard) *topology.Node {
	var best *topology.Node
	for _, voter := range shard.Report.LiveVoters {
		node := p.snapshot.FindNode(topology.GetStoreNode(voter))
		if node.GetStoreId() != voter || node.Id == shard.Leader || node.Draining || !p.conditions[node.Id].isStable ||
			slices.Contains(shard.Report.SlowVoters, voter) {
			continue
		}
		if best == nil || p.leaderCounts.hasFewer(node.Id, best.Id, shard) {
			best = node
		}
	}
	return best
}

func (p *planner) planLeaderMove(shard LedShard) *ShardAction {
	target := p.chooseLeader(shard)
	if target == nil || p.leaderCounts.getCount(shard.Leader, shard)-p.leaderCounts.getCount(target.Id, shard) < 2 {
		return nil
	}
	return &ShardAction{TargetStore: target.StoreId}
}

// planVoterMove returns the move that evens the counts most, or nil.
func (p *planner) planVoterMove(shard LedShard) (action *ShardAction) {
	if len(shard.Report.LiveVoters) < len(shard.Report.Shard.Voters) {
		return nil
	}
	bestDifference := 1
	for _, voter := range shard.Report.Shard.Voters {
		source := topology.GetStoreNode(voter)
		if source == shard.Leader || p.voterCounts.getCount(source, shard) <= bestDifference {
			continue
		}
		target := p.chooseTarget(shard, voter)
		if target == nil || !p.conditions[target.Id].isStable {
			continue
		}
		if difference := p.voterCounts.getCount(source, shard) - p.voterCounts.getCount(target.Id, shard); difference > bestDifference {
			action, bestDifference = p.buildReplacement(shard, voter, target), difference
		}
	}
	return action
}
