package s3

import (
	"time"

	"github.com/tyto-store/tyto/internal/flow"
)

// permit is an admission. The zero value is none.
type permit struct {
	controller          *admissionController
	demand, reserveLoad allocation
	request             admissionRequest
	// shard and shardWindow are nil unless the node was busy at the admission.
	shard       *shardLoad
	shardWindow *loadWindow
	// startedAt is zero while the permit is suspended. nodeLoad and shardLoad are the windows' loads at that time.
	startedAt           time.Time
	nodeLoad, shardLoad int64
}

// resume counts a suspended permit as load, and starts the measurement of its latency.
func (p *permit) resume(now time.Time) {
	if p.controller == nil {
		return
	}
	p.startedAt, p.nodeLoad = now, p.controller.window.load.Add(p.request.cost)
	if p.shard != nil {
		p.shardLoad = p.shardWindow.load.Add(p.request.cost)
	}
}

// beginTransfer is for a request that becomes a long transfer, which the storage layer's memory budgets pace.
func (p *permit) beginTransfer() {
	p.suspend()
	p.reserveLoad.release()
}

// suspend is for a request that waits for its client. It keeps its part of the reserve, or every PUT could pass through that.
func (p *permit) suspend() {
	if p.startedAt.IsZero() {
		return
	}
	p.startedAt = time.Time{}
	p.controller.window.load.Add(-p.request.cost)
	if p.shard != nil {
		p.shardWindow.load.Add(-p.request.cost)
	}
}

// release ends the admission. It may be called again. isServed is false after a failure of the cluster.
func (p *permit) release(isServed bool) {
	p.endLoad(isServed)
	p.demand.release()
	*p = permit{}
}

// refuse is release for a request that gets a 503, and waits for its turn among the refusals.
func (p *permit) refuse() {
	p.endLoad(false)
	p.controller.overload.delayRefusal(p.request.arrival)
	p.release(false)
}

func (p *permit) endLoad(isServed bool) {
	if isServed && !p.startedAt.IsZero() {
		p.controller.servedCost.count.Add(p.request.cost)
	}
	// The requests that began an overload were admitted before the node was busy.
	if !p.startedAt.IsZero() && (p.shard != nil || p.controller.overload.isAboveBusyLoad()) {
		p.recordLatency(isServed, time.Now())
	}
	p.suspend()
	p.reserveLoad.release()
}

func (p *permit) recordLatency(isServed bool, now time.Time) {
	a, cost, latency := p.controller, p.request.cost, now.Sub(p.startedAt)
	if isServed {
		a.overload.servedRate.AddEvents(1, now)
	}
	ratio := float64(latency) / float64(a.targetLatency+time.Duration(cost-1)*latencyPerCost)
	// A quick failure does not show that a queue is short.
	if latency < minSampledLatency || !isServed && ratio < slowLatencyRatio {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	sample := latencySample{startedAt: p.startedAt, endedAt: now, latencyRatio: ratio, cost: cost, startLoad: p.nodeLoad, hasFailed: !isServed}
	a.window.addSample(sample)
	shard := p.shard
	if shard == nil {
		shard = a.openShardLocked(p.request.target.findShard(), now)
	} else {
		sample.latencyRatio, sample.startLoad = ratio/shardTargetFactor, p.shardLoad
		p.shardWindow.addSample(sample)
	}
	if shard.latencyRatio == 0 {
		shard.latencyRatio = ratio
	}
	flow.UpdateMean(&shard.latencyRatio, ratio, ratioSampleCount)
}
