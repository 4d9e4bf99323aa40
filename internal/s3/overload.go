package s3

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
)

// journal/decisions/overload.md has the measurements behind these values.
const (
	// A refusal costs a quarter to half as much as a served request, and a client may repeat its request at
	// once. So refusals are delayed while there is more than one for requestsPerRefusal served requests, by up to usualRefusalDelay.
	requestsPerRefusal = 4
	usualRefusalDelay  = time.Second
	// A node that serves almost nothing delays them further, down to maxRefusalsPerRequest, or they would take all of its CPU.
	maxRefusalsPerRequest = 2
	maxRefusalDelay       = 4 * time.Second
)

// overloadDetector is the state that the admission controllers of a server share. It is safe for concurrent use.
type overloadDetector struct {
	origin      time.Time
	controllers [2]*admissionController
	// busyLoad is the load of both controllers up to which nothing is measured or refused, however slow the requests are.
	busyLoad int64
	// busyUntil and sheddingUntil count from origin.
	busyUntil, sheddingUntil atomic.Int64

	// servedRate counts only while the node is busy.
	servedRate flow.RateMeter

	// mutex guards nextRefusalAt.
	mutex         sync.Mutex
	nextRefusalAt time.Time
}

func (d *overloadDetector) isAboveBusyLoad() bool {
	return d.controllers[0].window.load.Load()+d.controllers[1].window.load.Load() > d.busyLoad
}

// checkBusy reports whether the load has exceeded busyLoad, or a request was refused, within the last enforcementTime.
func (d *overloadDetector) checkBusy(now time.Time) bool {
	if d.isAboveBusyLoad() {
		d.markBusy(now)
	}
	return int64(now.Sub(d.origin)) < d.busyUntil.Load()
}

func (d *overloadDetector) markBusy(now time.Time) {
	d.busyUntil.Store(int64(now.Sub(d.origin) + enforcementTime))
}

func (d *overloadDetector) markShedding(now time.Time) {
	d.sheddingUntil.Store(int64(now.Sub(d.origin) + enforcementTime))
}

// isShedding reports whether a window has refused a request within the last enforcementTime.
func (d *overloadDetector) isShedding() bool {
	return int64(time.Since(d.origin)) < d.sheddingUntil.Load()
}

// delayRefusal waits before a 503 for a request that arrived at arrival, if the node is busy.
func (d *overloadDetector) delayRefusal(arrival time.Time) {
	now := time.Now()
	if d.checkBusy(now) {
		d.markBusy(now)
		time.Sleep(d.scheduleRefusal(now) - now.Sub(arrival))
	}
}

// scheduleRefusal returns the delay of a refusal.
func (d *overloadDetector) scheduleRefusal(now time.Time) time.Duration {
	serviceTime := time.Duration(float64(time.Second) / max(d.servedRate.AddEvents(0, now), 1))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delay := max(d.nextRefusalAt.Sub(now), 0)
	nextDelay := max(min(delay+serviceTime*requestsPerRefusal, usualRefusalDelay), delay+serviceTime/maxRefusalsPerRequest)
	d.nextRefusalAt = now.Add(min(nextDelay, maxRefusalDelay))
	return delay
}
