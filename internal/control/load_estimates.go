package control

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// The planner reaches a fixed point if its inputs are constant. So a measurement becomes an input only once it has
// changed by much and for several plans. See journal/decisions/balancing-at-rest.md.
const (
	// medianSampleCount samples, one for each plan, exclude a burst of up to 5 s.
	medianSampleCount = 9
	// A filtered value follows the median once that differs by minRelativeChange, and by minLoadChange.
	minRelativeChange = 0.25
	minLoadChange     = 200
	// A hot shard has settled settlePlanCount plans after the last change of its load.
	settlePlanCount = 20
	// A shard is hot from the split load divided by hotLoadDivisor, within minHotLoad and maxHotLoad key accesses a second.
	hotLoadDivisor         = 4
	minHotLoad, maxHotLoad = 500, minSplitLoad / hotLoadDivisor
	// clusterLoadDecay bridges the seconds in which the shards of a split have no measurement.
	clusterLoadDecay = 0.97
)

// getHotLoad returns the least load that is worth a move. splitLoad is ResizeConfig.SplitLoad.
func getHotLoad(splitLoad float64) float64 {
	return min(max(cmp.Or(splitLoad, minSplitLoad)/hotLoadDivisor, minHotLoad), maxHotLoad)
}

// medianFilter is the median of the recent samples, with hysteresis.
type medianFilter struct {
	value   float64
	samples []float64
}

// addSample reports whether the quantity has changed.
func (f *medianFilter) addSample(sample float64) (hasChanged bool) {
	isFirstFullWindow := len(f.samples) == medianSampleCount-1
	f.samples = append(f.samples[max(0, len(f.samples)+1-medianSampleCount):], sample)
	median := findMedian(f.samples)
	hasChanged = math.Abs(median-f.value) > max(minRelativeChange*f.value, minLoadChange)
	if hasChanged {
		// The older half precedes the change. A biased value would be corrected at a random time, and cause late moves.
		f.value = findMedian(f.samples[len(f.samples)/2:])
	} else if isFirstFullWindow || slices.Max(f.samples) == 0 {
		f.value = median
	}
	return hasChanged
}

// getCurrentValue returns value, unless the last two samples are under half of it. A load that has moved to other keys
// then frees its nodes before the new shards are placed. One such sample may be a stall of the leader.
func (f *medianFilter) getCurrentValue() float64 {
	if len(f.samples) >= 2 {
		if recent := slices.Max(f.samples[len(f.samples)-2:]); recent < f.value/2 {
			return recent
		}
	}
	return f.value
}

func findMedian(samples []float64) float64 {
	return slices.Sorted(slices.Values(samples))[len(samples)/2]
}

// loadEstimates filters the loads that the leaders report. It does no I/O.
type loadEstimates struct {
	shards map[topology.ShardID]shardLoad
	// currentLoad is the sum of the last samples, and clusterLoad its recent peak.
	currentLoad, clusterLoad float64
}

type shardLoad struct {
	medianFilter
	endKey []byte
	// age counts the plans since the load changed. wasHot is true if the range has ever been hot.
	age    int
	wasHot bool
	// peakLoad is LedShard.peakLoad.
	peakLoad float64
}

func (e *loadEstimates) isUnderLoad() bool { return e.currentLoad >= minHotLoad }

// updateLoads takes one sample of each of shards, and sets its loads, isHot and isSettled. A shard that directory lists
// keeps its estimate through an election. A new range starts with its first sample, so the parts of a split move at once.
func (e *loadEstimates) updateLoads(shards []LedShard, directory []*topology.Shard, hotLoad float64) {
	previous := e.shards
	e.shards, e.currentLoad = make(map[topology.ShardID]shardLoad, len(directory)), 0
	for _, listed := range directory {
		e.shards[listed.Id] = previous[listed.Id]
	}
	for index, shard := range shards {
		descriptor := shard.Report.Shard
		estimate := previous[descriptor.Id]
		if !bytes.Equal(estimate.endKey, descriptor.EndKey) {
			estimate = shardLoad{endKey: slices.Clone(descriptor.EndKey)}
		}
		sample := estimate.value
		if shard.Report.Load != 0 {
			sample = float64(shard.Report.Load)
			if shard.Report.Load == idleLoad {
				sample = 0
			}
			if estimate.addSample(sample) {
				estimate.age = 0
			}
		}
		if previous == nil { // The previous controller has placed the shard.
			estimate.age = settlePlanCount
		}
		// The estimates fall one by one after a load has ended, which must move nothing.
		isHot := estimate.value >= hotLoad && sample >= estimate.value/2
		estimate.age++
		estimate.peakLoad = max(estimate.value, estimate.peakLoad)
		estimate.wasHot = estimate.wasHot || isHot
		e.shards[descriptor.Id] = estimate
		e.currentLoad += sample
		shards[index].load, shards[index].peakLoad, shards[index].isHot = estimate.getCurrentValue(), estimate.peakLoad, isHot
		shards[index].isSettled = estimate.wasHot && (!isHot || estimate.age > settlePlanCount)
	}
	e.clusterLoad = max(e.currentLoad, e.clusterLoad*clusterLoadDecay)
}
