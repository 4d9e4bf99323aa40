package s3

import (
	"maps"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/topology"
)

// journal/decisions/overload.md has the measurements behind these values.
const (
	// These are the latencies at which an overloaded node keeps a request of cost 1. They exceed those of a healthy cluster near its peak.
	readTargetLatency  = 400 * time.Millisecond
	writeTargetLatency = 800 * time.Millisecond
	// latencyPerCost is added to the target for each further unit of cost.
	latencyPerCost = 5 * time.Millisecond
	// shardTargetFactor multiplies the target of one shard, whose latency varies more than that of all.
	shardTargetFactor = 2
	// The node's window does not refuse requests for a shard whose mean latency ratio is below fastLatencyRatio.
	fastLatencyRatio = 0.5
	// ratioSampleCount is the inverse of a request's weight in that mean.
	ratioSampleCount = 2
	// A faster request has waited for no other node, and shows nothing of the queues.
	minSampledLatency = 100 * time.Microsecond
	// A node's window is enforced once its load is maxBacklogTime of work, which is between a failover and the deadline
	// of a request. Below that, the requests must be slow for nodeSlowTime: on a slow machine, a split of a shard takes several seconds.
	maxBacklogTime = 2500 * time.Millisecond
	nodeSlowTime   = 6 * time.Second
	// Only after backlogIntervalCount slow intervals, which a stall does not cause, is the rate of service the node's capacity and not its past demand.
	backlogIntervalCount = 3
	// shardSlowTime is as long as it can be: at twice its capacity, a shard's backlog is then 3.5 s.
	shardSlowTime = 1500 * time.Millisecond
	// The headroom of a node's window is busyLoad over nodeHeadroomDivisor.
	nodeHeadroomDivisor = 8
	shardHeadroom       = 1
)

var errShardOverloaded = newError("SlowDown", "The range of keys is overloaded; reduce the request rate.")

// admissionController admits either the reads or the writes, through one loadWindow for the node and one for each shard
// and access key.
// Unless the node is busy, that costs only atomic operations.
type admissionController struct {
	targetLatency time.Duration
	overload      *overloadDetector
	// demand counts the requests that are admitted or wait for their refusal.
	demand    limit
	maxDemand int64
	// reserveLoad is always full below its reserve, which admits requests beyond the limit of window.
	reserveLoad limit
	// servedCost counts from the origin of overload.
	servedCost peakRate

	// mutex guards the fields below.
	mutex    sync.Mutex
	window   loadWindow
	shards   map[topology.ShardID]*shardLoad
	prunedAt time.Time
}

// shardLoad covers only the requests that arrived while the node was busy.
type shardLoad struct {
	// windows has one for each access key, so that the keys get equal shares of a slow shard.
	windows map[string]*loadWindow
	// latencyRatio is a moving mean, relative to the node's target. It is 0 without a sample.
	latencyRatio float64
}

// admissionRequest describes a request that needs a permit.
type admissionRequest struct {
	accessKeyID string
	arrival     time.Time
	cost        int64
	target      shardFinder
}

// shardFinder is called only while the node is busy.
type shardFinder interface{ findShard() topology.ShardID }

func (s *shardLoad) openWindow(accessKeyID string) *loadWindow {
	window := s.windows[accessKeyID]
	if window == nil {
		window = &loadWindow{headroom: shardHeadroom, minSlowTime: shardSlowTime}
		s.windows[accessKeyID] = window
	}
	return window
}

// newAdmissionControllers returns two controllers that share one overloadDetector.
func newAdmissionControllers(busyLoad int64) (readAdmission, writeAdmission *admissionController) {
	overload := &overloadDetector{origin: time.Now(), busyLoad: busyLoad}
	readAdmission, writeAdmission = &admissionController{targetLatency: readTargetLatency}, &admissionController{targetLatency: writeTargetLatency}
	overload.controllers = [2]*admissionController{readAdmission, writeAdmission}
	for _, a := range overload.controllers {
		a.overload, a.maxDemand, a.shards = overload, maxActiveRequests, map[topology.ShardID]*shardLoad{}
		a.window.headroom, a.window.minSlowTime = float64(busyLoad)/nodeHeadroomDivisor, nodeSlowTime
		a.reserveLoad.used.Store(busyLoad - busyLoad/reserveDivisor)
	}
	return readAdmission, writeAdmission
}

// acquirePermit never waits. After a refusal by a window it returns both a permit and an error, and the caller must call
// permit.refuse.
func (a *admissionController) acquirePermit(request admissionRequest) (permit, error) {
	demand, isAcquired := a.demand.tryAcquire(request.accessKeyID, 1, a.maxDemand)
	if !isAcquired {
		return permit{}, errSlowDown
	}
	acquired := permit{controller: a, demand: demand, request: request}
	a.servedCost.advance(request.arrival.Sub(a.overload.origin))
	if a.overload.checkBusy(request.arrival) {
		if err := a.checkWindows(&acquired, request.target.findShard()); err != nil {
			a.overload.markShedding(request.arrival)
			return acquired, err
		}
	}
	acquired.resume(request.arrival)
	return acquired, nil
}

// checkWindows sets the shard of an admitted permit, and its part of the reserve.
func (a *admissionController) checkWindows(acquired *permit, shardID topology.ShardID) error {
	request := &acquired.request
	a.mutex.Lock()
	defer a.mutex.Unlock()
	shard := a.openShardLocked(shardID, request.arrival)
	window := shard.openWindow(request.accessKeyID)
	if window.checkFull(request.arrival) {
		return errShardOverloaded
	}
	if shard.latencyRatio >= fastLatencyRatio && a.checkNodeFullLocked(request.arrival) {
		// A request that costs more than a key's share of the reserve takes all of it.
		cost := min(request.cost, max(a.overload.busyLoad/reserveShareDivisor, 1))
		var isAcquired bool
		acquired.reserveLoad, isAcquired = a.reserveLoad.tryAcquire(request.accessKeyID, cost, a.overload.busyLoad)
		if !isAcquired {
			return errSlowDown
		}
	}
	acquired.shard, acquired.shardWindow = shard, window
	return nil
}

// checkNodeFullLocked does not wait for nodeSlowTime if the backlog is long: by then, requests could no longer meet their deadline.
func (a *admissionController) checkNodeFullLocked(now time.Time) bool {
	isServingSlowly := a.window.slowIntervals >= backlogIntervalCount && now.Sub(a.window.interval.start) < maxBacklogTime
	if load := a.window.load.Load(); isServingSlowly && load > a.overload.busyLoad && !a.window.isEnforced(now) {
		if rate := a.servedCost.getRate(now.Sub(a.overload.origin)); float64(load) > rate*maxBacklogTime.Seconds() {
			a.window.startEnforcement(rate*a.targetLatency.Seconds(), now)
		}
	}
	return a.window.checkFull(now)
}

func (a *admissionController) openShardLocked(id topology.ShardID, now time.Time) *shardLoad {
	if now.Sub(a.prunedAt) > sampleLifetime {
		a.prunedAt = now
		maps.DeleteFunc(a.shards, func(_ topology.ShardID, shard *shardLoad) bool {
			maps.DeleteFunc(shard.windows, func(_ string, window *loadWindow) bool { return window.isUnused(now) })
			return len(shard.windows) == 0
		})
	}
	shard := a.shards[id]
	if shard == nil {
		shard = &shardLoad{windows: map[string]*loadWindow{}}
		a.shards[id] = shard
	}
	return shard
}
