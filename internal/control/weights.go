package control

import (
	"cmp"
	"math"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// journal/decisions/load-levelling.md and balancing-at-rest.md have the measurements behind these values.
const (
	// A shard moves only if the two nodes differ by more than imbalanceFactor times its weight. Any factor above 1
	// levels the nodes, and the margin keeps a small change of the loads from moving the shard back.
	imbalanceFactor = 1.5
	// Balancing stops at that limit, which the next small change would cross again. So a settled shard needs settledMargin
	// more, unless it is a hot leader: two equal ones on one node must part.
	settledMargin = 1
	// The move of a hot leader must gain the least hot load. That of a voter costs a snapshot, and must gain voterGainFactor times as much.
	voterGainFactor = 2
	// Counts may also differ by countTolerance of their mean.
	countTolerance = 1.0 / 8
	// A hot leader leaves only a node whose load exceeds the mean by excessFactor, unless a node has under deficitFactor of the mean.
	excessFactor, deficitFactor = 1.15, 0.5
	// Nor does a hot leader leave a node that has no more load than the hottest shard, and than tolerableShardCount median ones.
	tolerableShardCount = 2
	// Random placement would give the loads of the nodes' voters some standard deviation. A voter of a hot shard leaves only a node
	// that is excessDeviations of those above the mean, unless a node is deficitDeviations below it.
	excessDeviations, deficitDeviations = 1.5, 2.5
)

// weight is what some shards cost a node. Each shard is part of both sums, so it changes neither by becoming hot or cold.
// Hot shards move to level the loads, and cold ones to level the counts. No move by count makes the loads less even,
// so the two cannot undo each other.
type weight struct {
	load, count float64
	// coldLoad is the part of load that is not of hot shards.
	coldLoad float64
	// peakLoad is the sum of LedShard.peakLoad.
	peakLoad float64
}

// selectMeasure returns the part of w that a move of shard levels, and the other part.
func (w weight) selectMeasure(shard LedShard) (levelled, other float64) {
	if shard.isHot {
		return w.load, w.count
	}
	return w.count, w.load
}

func (s LedShard) getWeight() float64 {
	levelled, _ := weight{load: s.load, count: 1}.selectMeasure(s)
	return levelled
}

// roleWeights has the weight of each node's voters, or of its leaders.
type roleWeights map[topology.NodeID]weight

func (r roleWeights) getWeight(node topology.NodeID, shard LedShard) float64 {
	levelled, _ := r[node].selectMeasure(shard)
	return levelled
}

func (r roleWeights) addShard(node topology.NodeID, shard LedShard, count float64) {
	total := r[node]
	total.load += count * shard.load
	total.peakLoad += count * shard.peakLoad
	total.count += count
	if !shard.isHot {
		total.coldLoad += count * shard.load
	}
	r[node] = total
}

// getSourceWeight is getWeight for a node that shard may leave. The load of cold shards keeps a hot one from a node, but
// drives none away: it would otherwise move before each scan that passes through them.
func (r roleWeights) getSourceWeight(node topology.NodeID, shard LedShard) float64 {
	if shard.isHot {
		return r[node].load - r[node].coldLoad
	}
	return r[node].count
}

// isBetterTarget reports whether shard should rather move from source to left than to right. After worsensLoads, the measure
// that shard levels decides, and then the other one.
func (r roleWeights) isBetterTarget(source, left, right topology.NodeID, shard LedShard) bool {
	if leftWorsens := r.worsensLoads(source, left, shard); leftWorsens != r.worsensLoads(source, right, shard) {
		return !leftWorsens
	}
	leftLevelled, leftOther := r[left].selectMeasure(shard)
	rightLevelled, rightOther := r[right].selectMeasure(shard)
	return cmp.Or(cmp.Compare(leftLevelled, rightLevelled), cmp.Compare(leftOther, rightOther)) < 0
}

// worsensLoads reports whether moving the cold shard from source to target would make their loads less even. It compares
// the peak loads, or each pause of the clients would undo the moves of the hot shards.
func (r roleWeights) worsensLoads(source, target topology.NodeID, shard LedShard) bool {
	return !shard.isHot && shard.peakLoad > 0 && r[target].peakLoad+shard.peakLoad > r[source].peakLoad
}

func (p *planner) measureHotShards() {
	var loads []float64
	for _, shard := range p.shards {
		if shard.isHot {
			loads = append(loads, shard.load)
		}
	}
	if len(loads) > 0 {
		p.medianHotLoad, p.highestLoad = findMedian(loads), slices.Max(loads)
	}
}

// predictLeaderLoad returns the weighted load of node once it also leads shard.
func (p *planner) predictLeaderLoad(node topology.NodeID, shard LedShard) float64 {
	return p.getSlowdown(node, shard) * (p.leaders[node].load + shard.load)
}

// declinesLeadership reports whether node is starved, or has recently been a slow leader. If more than a zone's share of
// the nodes have been, the cause is the load, and hot shards need them all.
func (p *planner) declinesLeadership(node topology.NodeID, shard LedShard) bool {
	if p.conditions[node].isStarved {
		return true
	}
	if shard.isHot {
		return p.conditions[node].declinesHotShards && p.decliningNodeCount*topology.ZoneCount <= p.storeNodeCount
	}
	return p.conditions[node].declinesColdShards
}

func (p *planner) isBetterLeader(left, right topology.NodeID, shard LedShard) bool {
	if leftDeclines := p.declinesLeadership(left, shard); leftDeclines != p.declinesLeadership(right, shard) {
		return !leftDeclines
	}
	leftLoad, rightLoad := p.predictLeaderLoad(left, shard), p.predictLeaderLoad(right, shard)
	if (shard.isHot || p.conditions[shard.Leader].isStarved) && leftLoad != rightLoad {
		return leftLoad < rightLoad
	}
	return p.leaders.isBetterTarget(shard.Leader, left, right, shard)
}

// weightSummary describes the nodes that may receive a shard. It spares a level cluster the search for targets.
type weightSummary struct {
	nodeCount    int
	total, least weight
	// isOfVoters is false for a summary of leaders.
	isOfVoters bool
	// minGain is the least that the move of a hot shard must take off the greater of the two loads.
	minGain float64
	// medianHotLoad is that of the planner.
	medianHotLoad float64
}

// weightSummaries is indexed by zone for voters, and has only the key "" for leaders.
type weightSummaries map[string]weightSummary

func (p *planner) summarizeWeights(weights roleWeights, isOfVoters bool) weightSummaries {
	summaries, minGain := weightSummaries{}, p.hotLoad
	if isOfVoters {
		minGain *= voterGainFactor
	}
	for _, node := range p.snapshot.Nodes {
		if node.StoreId == 0 || node.Draining || !p.conditions[node.Id].isStable {
			continue
		}
		zone, actual := "", weights[node.Id]
		if isOfVoters {
			zone = node.Zone
		}
		summary, isKnown := summaries[zone]
		if !isKnown {
			summary.least = weight{load: math.Inf(1), count: math.Inf(1)}
		}
		summaries[zone] = weightSummary{
			nodeCount: summary.nodeCount + 1, isOfVoters: isOfVoters, minGain: minGain, medianHotLoad: p.medianHotLoad,
			total: weight{load: summary.total.load + actual.load, count: summary.total.count + actual.count},
			least: weight{load: min(summary.least.load, actual.load), count: min(summary.least.count, actual.count)},
		}
	}
	return summaries
}

// getMinImbalance returns the difference between two nodes above which a move of shard is worth its cost.
func (s weightSummary) getMinImbalance(shard LedShard) float64 {
	factor, meanCount := imbalanceFactor, s.total.count/float64(max(1, s.nodeCount))
	if !shard.isHot {
		factor = max(factor, countTolerance*meanCount)
	}
	if shard.isSettled && (s.isOfVoters || !shard.isHot) {
		factor += settledMargin
	}
	if shard.isSettled && !shard.isHot { // The splits of a moving load make the counts vary by about this much.
		factor += math.Sqrt(meanCount)
	}
	if shard.isHot {
		return max(factor*shard.load, shard.load+s.minGain)
	}
	return factor
}

// isExcessive reports whether a node that has nodeWeight of the measure that shard levels should give that shard away.
func (s weightSummary) isExcessive(nodeWeight float64, shard LedShard) bool {
	least, _ := s.least.selectMeasure(shard)
	if s.nodeCount == 0 || nodeWeight-least <= s.getMinImbalance(shard) {
		return false
	}
	meanLoad := s.total.load / float64(s.nodeCount)
	if s.isOfVoters && shard.isHot {
		deviation := math.Sqrt(meanLoad * s.medianHotLoad)
		return nodeWeight > meanLoad+excessDeviations*deviation || nodeWeight > meanLoad && least < meanLoad-deficitDeviations*deviation
	}
	return !shard.isHot || nodeWeight > excessFactor*meanLoad || nodeWeight > meanLoad && least < deficitFactor*meanLoad
}
