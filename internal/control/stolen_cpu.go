package control

import (
	"math"

	"github.com/tyto-store/tyto/internal/topology"
)

// journal/decisions/stolen-cpu.md has the measurements behind these values.
const (
	// stolenMeanPlanCount gives the mean of a stolen share a memory of two minutes.
	stolenMeanPlanCount = 100
	// lastShareWeight is that of the last report in a forecast. The mean has the rest.
	lastShareWeight = 0.7
	// A node is starved from when its forecast exceeds the median node's by starvedExcess, until it does by only half of that.
	starvedExcess = 0.25
	// A starved node leads no shard with minEvacuatedLoad, unless the successor would have starvedSlowdown times its load.
	minEvacuatedLoad, starvedSlowdown = 200, 4
	// In the choice of a leader, a node's load counts 1 + stolenShareFactor times its long forecast.
	stolenShareFactor = 4
	// Nodes learn the forecasts from minPublishedStolenPercent on, in multiples of stolenPercentResolution.
	minPublishedStolenPercent, stolenPercentResolution = 15, 5
)

// stolenShareEstimate forecasts a node's HeartbeatRequest.StolenCpuShare. Hosts steal in bursts of about 20 s, which
// recur on the same machines. It does no I/O.
type stolenShareEstimate struct {
	forecast, mean float64
	sampleCount    int
	isStarved      bool
}

func (e *stolenShareEstimate) addSample(share float64) {
	e.sampleCount = min(e.sampleCount+1, stolenMeanPlanCount)
	e.mean += (share - e.mean) / float64(e.sampleCount)
	e.forecast = lastShareWeight*share + (1-lastShareWeight)*e.mean
}

// getLongForecast covers the minute or so for which a new leader stays.
func (e *stolenShareEstimate) getLongForecast() float64 { return (e.forecast + e.mean) / 2 }

func (e *stolenShareEstimate) updateStarvation(medianForecast float64) {
	excess := e.forecast - medianForecast
	e.isStarved = excess > starvedExcess || e.isStarved && excess > starvedExcess/2
}

// updateStolenShares takes one sample of each node that has reported, finds the starved ones, and sets stolenPercents.
func (o *observations) updateStolenShares(snapshot *topology.Snapshot) {
	o.stolenPercents = map[topology.NodeID]uint32{}
	if measureCluster(snapshot).isOneMachine { // The reports differ only by when they were taken.
		return
	}
	var forecasts []float64
	for id, node := range o.nodes {
		if node.heartbeat != nil {
			node.stolenShare.addSample(float64(node.heartbeat.StolenCpuShare))
			o.nodes[id] = node
			forecasts = append(forecasts, node.stolenShare.forecast)
		}
	}
	if len(forecasts) == 0 {
		return
	}
	median := findMedian(forecasts)
	for id, node := range o.nodes {
		node.stolenShare.updateStarvation(median)
		o.nodes[id] = node
		percent := uint32(math.Round(100*node.stolenShare.forecast/stolenPercentResolution)) * stolenPercentResolution
		if percent >= minPublishedStolenPercent {
			o.stolenPercents[id] = percent
		}
	}
}

// getSlowdown returns the factor of the load of node, if it leads shard.
func (p *planner) getSlowdown(node topology.NodeID, shard LedShard) float64 {
	if shard.load < minEvacuatedLoad {
		return 1
	}
	return 1 + stolenShareFactor*p.conditions[node].stolenCPUShare
}

// planEvacuation takes the leader of a shard with client requests off a starved node. Every request waits for
// a leader, but for no single follower, so the voters stay.
func (p *planner) planEvacuation(shard LedShard, _ weightSummaries) *ShardAction {
	if !p.conditions[shard.Leader].isStarved || shard.load < minEvacuatedLoad || shard.Report.Shard.Id == topology.RootShardID {
		return nil
	}
	if p.budget.evacuationCredit == 0 {
		return nil
	}
	target := p.chooseLeader(shard)
	maxLoad := starvedSlowdown * max(p.leaders[shard.Leader].load, p.medianHotLoad, p.hotLoad)
	if target == nil || p.declinesLeadership(target.Id, shard) || p.leaders[target.Id].load+shard.load > maxLoad {
		return nil
	}
	p.budget.evacuationCredit--
	return &ShardAction{TargetStore: target.StoreId}
}
