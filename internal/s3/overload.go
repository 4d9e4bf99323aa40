package s3

import (
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
)

// journal/decisions/overload.md has the measurements behind these values.
const (
	// A refusal costs a quarter to half as much as a served request, and a client may repeat its request at
	// once. So refusals are delayed while there is more than one for requestsPerRefusal served requests.
	requestsPerRefusal = 4
	maxRefusalDelay    = time.Second
)

// overloadDetector is the state that the admission controllers of a server share. It is safe for concurrent use.
type overloadDetector struct {
	origin      time.Time
	controllers [2]*admissionController
	// busyLoad is the load of both controllers up to which nothing is measured or refused, however slow the requests are.
	busyLoad int64
	// busyUntil counts from origin.
	busyUntil atomic.Int64

	// servedRate counts only while the node is busy.
	servedRate          flow.RateMeter
	delayedRefusalCount atomic.Int64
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

// delayRefusal waits before the refusal of a request that arrived at arrival. By Little's law, the rate of refusals is the
// number that wait divided by that time.
func (d *overloadDetector) delayRefusal(arrival time.Time) {
	d.markBusy(arrival)
	waitingCount := d.delayedRefusalCount.Add(1) - 1
	defer d.delayedRefusalCount.Add(-1)
	seconds := float64(waitingCount*requestsPerRefusal) / max(d.servedRate.AddEvents(0, arrival), 1)
	time.Sleep(time.Until(arrival.Add(min(time.Duration(seconds*float64(time.Second)), maxRefusalDelay))))
}
