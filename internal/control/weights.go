package control

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/topology"
)

// journal/decisions/load-levelling.md has the measurements behind these values.
const (
	// A shard is hot from hotLoad key accesses a second. Background scans stay below that, and so move no voter.
	hotLoad = 500
	// A shard moves only if the two nodes differ by more than imbalanceFactor times its weight. Any factor above 1
	// levels the nodes, and the margin keeps the noise of the measurements from moving the shard back.
	imbalanceFactor = 1.5
	// A hot shard leaves only a node whose weight exceeds the mean by excessFactor.
	excessFactor = 1.15
	// A shard's smoothed load follows a rise within riseRoundCount plans, and a fall within fallRoundCount, so
	// that a pause of the clients moves nothing.
	riseRoundCount, fallRoundCount = 2, 8
	// A hot shard weighs more on a leader that has more CPU stolen than the median node: by a factor that rises from 1
	// at an excess of minStolenExcess to maxSlowdown at maxStolenExcess. Every request waits for a leader, but for no single follower.
	minStolenExcess, maxStolenExcess = 0.1, 0.4
	maxSlowdown                      = 4
	// clusterLoadDecay bridges the seconds in which the shards of a split have no measurement.
	clusterLoadDecay = 0.97
)

// loadEstimates smooths the loads that the leaders report. It does no I/O.
type loadEstimates struct {
	hotShards map[topology.ShardID]shardLoad
	// clusterLoad is the recent peak of the sum over hotShards.
	clusterLoad float64
}

type shardLoad struct {
	load   float64
	endKey []byte
}

// updateLoads takes one sample of each of shards, and sets its load. A new leader's shard keeps its estimate.
func (e *loadEstimates) updateLoads(shards []LedShard) {
	hotShards, totalLoad := make(map[topology.ShardID]shardLoad, len(e.hotShards)), 0.0
	for index, shard := range shards {
		descriptor, sample := shard.Report.Shard, float64(shard.Report.Load)
		estimate, isKnown := e.hotShards[descriptor.Id]
		switch {
		case !isKnown || !bytes.Equal(estimate.endKey, descriptor.EndKey):
			estimate = shardLoad{sample, descriptor.EndKey}
		case sample > estimate.load:
			flow.UpdateMean(&estimate.load, sample, riseRoundCount)
		case sample > 0:
			flow.UpdateMean(&estimate.load, sample, fallRoundCount)
		}
		if estimate.load >= hotLoad {
			hotShards[descriptor.Id], shards[index].load = estimate, estimate.load
			totalLoad += estimate.load
		}
	}
	e.hotShards, e.clusterLoad = hotShards, max(totalLoad, e.clusterLoad*clusterLoadDecay)
}

// weight is what some shards cost a node. Hot shards are balanced by their load, and cold ones apart by their number.
type weight struct{ hotLoad, coldCount float64 }

// selectClass returns the part of w that shards like shard make up, and the other part.
func (w weight) selectClass(shard LedShard) (same, other float64) {
	if shard.load > 0 {
		return w.hotLoad, w.coldCount
	}
	return w.coldCount, w.hotLoad
}

func (s LedShard) getWeight() float64 { return max(1, s.load) }

func (s LedShard) getMinImbalance() float64 { return imbalanceFactor * s.getWeight() }

// roleWeights has the weight of each node's voters, or of its leaders.
type roleWeights map[topology.NodeID]weight

func (r roleWeights) getWeight(node topology.NodeID, shard LedShard) float64 {
	same, _ := r[node].selectClass(shard)
	return same
}

func (r roleWeights) addShard(node topology.NodeID, shard LedShard, count float64) {
	total := r[node]
	if total.hotLoad += count * shard.load; shard.load == 0 {
		total.coldCount += count
	}
	r[node] = total
}

// isLighter reports whether left has less weight of shards like shard than right, or as much and less of others.
func (r roleWeights) isLighter(left, right topology.NodeID, shard LedShard) bool {
	leftSame, leftOther := r[left].selectClass(shard)
	rightSame, rightOther := r[right].selectClass(shard)
	return cmp.Or(cmp.Compare(leftSame, rightSame), cmp.Compare(leftOther, rightOther)) < 0
}

func (p *planner) findMedianStolenShare() float64 {
	var shares []float64
	for _, condition := range p.conditions {
		if condition.isStable {
			shares = append(shares, condition.stolenCPUShare)
		}
	}
	if len(shares) == 0 {
		return 0
	}
	slices.Sort(shares)
	return shares[len(shares)/2]
}

// getSlowdown returns the factor of the weight of shard as a leader on node.
func (p *planner) getSlowdown(node topology.NodeID, shard LedShard) float64 {
	excess := min(p.conditions[node].stolenCPUShare-p.medianStolenShare, maxStolenExcess)
	if shard.load == 0 || excess < minStolenExcess {
		return 1
	}
	return 1 + (maxSlowdown-1)*(excess-minStolenExcess)/(maxStolenExcess-minStolenExcess)
}

// predictLeaderWeight returns the weight of node once it also leads shard.
func (p *planner) predictLeaderWeight(node topology.NodeID, shard LedShard) float64 {
	return p.getSlowdown(node, shard) * (p.leaders.getWeight(node, shard) + shard.getWeight())
}

func (p *planner) isBetterLeader(left, right topology.NodeID, shard LedShard) bool {
	leftWeight, rightWeight := p.predictLeaderWeight(left, shard), p.predictLeaderWeight(right, shard)
	return leftWeight < rightWeight || leftWeight == rightWeight && p.leaders.isLighter(left, right, shard)
}

// weightSummary describes the nodes that may receive a shard. It spares a level cluster the search for targets.
type weightSummary struct {
	nodeCount    int
	totalHotLoad float64
	least        weight
}

// weightSummaries is indexed by zone, or has only the key "".
type weightSummaries map[string]weightSummary

func (p *planner) summarizeWeights(weights roleWeights, isByZone bool) weightSummaries {
	summaries := weightSummaries{}
	for _, node := range p.snapshot.Nodes {
		if node.StoreId == 0 || node.Draining || !p.conditions[node.Id].isStable {
			continue
		}
		zone, actual := "", weights[node.Id]
		if isByZone {
			zone = node.Zone
		}
		summary, isKnown := summaries[zone]
		if !isKnown {
			summary.least = weight{math.Inf(1), math.Inf(1)}
		}
		summaries[zone] = weightSummary{
			nodeCount: summary.nodeCount + 1, totalHotLoad: summary.totalHotLoad + actual.hotLoad,
			least: weight{min(summary.least.hotLoad, actual.hotLoad), min(summary.least.coldCount, actual.coldCount)},
		}
	}
	return summaries
}

// isExcessive reports whether a node that has nodeWeight in the class of shard should give that shard away.
func (s weightSummary) isExcessive(nodeWeight float64, shard LedShard) bool {
	least, _ := s.least.selectClass(shard)
	return s.nodeCount > 0 && nodeWeight-least > shard.getMinImbalance() &&
		(shard.load == 0 || nodeWeight > excessFactor*s.totalHotLoad/float64(s.nodeCount))
}
