package control

import (
	"math"

	"github.com/tyto-store/tyto/internal/topology"
)

// journal/decisions/stolen-cpu.md has the measurements behind these values.
const (
	// stolenMeanPlanCount gives the mean of a stolen share a memory of two minutes.
	stolenMeanPlanCount = 100
	// Nodes learn the forecasts from minPublishedStolenPercent on, in multiples of stolenPercentResolution.
	minPublishedStolenPercent, stolenPercentResolution = 15, 5
)

// stolenShareEstimate forecasts a node's HeartbeatRequest.StolenCpuShare. Hosts steal in bursts of about ten seconds, which
// recur on the same machines, so the last report and the mean count equally. It does no I/O.
type stolenShareEstimate struct {
	forecast, mean float64
	sampleCount    int
}

func (e *stolenShareEstimate) addSample(share float64) {
	e.sampleCount = min(e.sampleCount+1, stolenMeanPlanCount)
	e.mean += (share - e.mean) / float64(e.sampleCount)
	e.forecast = (share + e.mean) / 2
}

// updateStolenShares takes one sample of each node that has reported, and sets stolenPercents.
func (o *observations) updateStolenShares(snapshot *topology.Snapshot) {
	o.stolenPercents = map[topology.NodeID]uint32{}
	if measureCluster(snapshot).isOneMachine { // The reports differ only by when they were taken.
		return
	}
	for id, node := range o.nodes {
		if node.heartbeat == nil {
			continue
		}
		node.stolenShare.addSample(float64(node.heartbeat.StolenCpuShare))
		o.nodes[id] = node
		percent := uint32(math.Round(100*node.stolenShare.forecast/stolenPercentResolution)) * stolenPercentResolution
		if percent >= minPublishedStolenPercent {
			o.stolenPercents[id] = percent
		}
	}
}
