package s3

import (
	"sync/atomic"
	"time"
)

// journal/decisions/overload.md has the measurements behind these values.
const (
	// overloadDelay is how long demand may exceed the slots before they are enforced. It is longer than
	// a failover, so the requests that pile up behind one are delayed but not refused.
	overloadDelay  = 2 * time.Second
	sampleInterval = 20 * time.Millisecond
	// A refusal costs up to half as much CPU as a served request, and a client may repeat its request at
	// once. So refusals are delayed until there is one for admissionsPerRefusal admitted requests.
	admissionsPerRefusal = 8
	maxRefusalDelay      = 4 * time.Second
	// rateWindow is the time over which the rate of admissions is averaged.
	rateWindow = 500 * time.Millisecond
)

// overloadDetector decides when a server's admission controllers enforce their slots. Arriving requests take its samples,
// one at a time, so it has no permanent goroutine. It is safe for concurrent use.
type overloadDetector struct {
	origin      time.Time
	controllers [2]*admissionController
	maxDemand   int64
	slots       *slotScaler

	// sampledAt counts from origin.
	sampledAt atomic.Int64
	// excessTime rises while demand exceeds maxDemand and falls otherwise. Overload begins when it reaches
	// overloadDelay, and ends at 0. On a saturated node demand dips often, while requests wait in sockets.
	excessTime   atomic.Int64
	isOverloaded atomic.Bool
	// servedAt is the last sample that found hasServed set, or no excess. It counts from origin.
	servedAt  atomic.Int64
	hasServed atomic.Bool
	// admissionCount is about the number of slots that were granted in the last rateWindow.
	admissionCount atomic.Int64
}

func (d *overloadDetector) getDemand() int64 {
	return d.controllers[0].demand.used.Load() + d.controllers[1].demand.used.Load()
}

// checkOverload reports whether a request that arrived at now needs a slot.
func (d *overloadDetector) checkOverload(now time.Time) bool {
	elapsed, previous := int64(now.Sub(d.origin)), d.sampledAt.Load()
	if step := elapsed - previous; step >= int64(sampleInterval) && d.sampledAt.CompareAndSwap(previous, elapsed) {
		d.admissionCount.Add(-d.admissionCount.Load() * min(step, int64(rateWindow)) / int64(rateWindow))
		if d.getDemand() <= d.maxDemand {
			step = -step
		}
		excessTime := min(max(d.excessTime.Load()+step, 0), int64(overloadDelay))
		d.excessTime.Store(excessTime)
		d.isOverloaded.Store(excessTime == int64(overloadDelay) || excessTime > 0 && d.isOverloaded.Load())
		d.scaleSlots(excessTime > 0, time.Duration(elapsed))
	}
	return d.isOverloaded.Load()
}

// scaleSlots is called for each sample. elapsed counts from origin.
func (d *overloadDetector) scaleSlots(hasExcess bool, elapsed time.Duration) {
	if d.hasServed.Swap(false) || !hasExcess {
		d.servedAt.Store(int64(elapsed))
	}
	// Requests that share too little CPU can all be late together, which leaves the means without samples.
	minLatency := min(elapsed-time.Duration(d.servedAt.Load()), maxSlotPeriod)
	var servedLatency time.Duration
	for _, a := range d.controllers {
		if !hasExcess || a.demand.used.Load() == 0 {
			a.servedLatency.AddSample(0, 1) // No further sample would correct the mean.
		} else if minLatency > a.servedLatency.Get() && d.slots.isCPUSaturated() {
			a.servedLatency.AddSample(minLatency, 1)
		}
		servedLatency = max(servedLatency, a.servedLatency.Get())
	}
	if hasExcess {
		d.slots.startProbe(servedLatency)
	} else {
		d.slots.resetSlotCount()
	}
}

func (d *overloadDetector) countAdmission() { d.admissionCount.Add(1) }

// getRefusalDelay returns the time from a request's arrival until its refusal. By Little's law, the rate
// of refusals is the excess demand divided by that time.
func (d *overloadDetector) getRefusalDelay() time.Duration {
	excessDemand := time.Duration(d.getDemand() - d.maxDemand)
	return min(excessDemand*admissionsPerRefusal*rateWindow/time.Duration(max(1, d.admissionCount.Load())), maxRefusalDelay)
}
