package s3

import (
	"container/list"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
)

// journal/decisions/overload.md has the measurements behind these values.
const (
	// maxActiveRequests bounds the requests of one controller in any state, and with them their memory.
	maxActiveRequests = 16384
	// A low memory limit admits one read and one write for each bytesPerRequestPair. The live heap is measured too late for a burst.
	bytesPerRequestPair = 384 << 10
	// minActiveRequests are admitted by one controller even while memory is exhausted, which something else may have caused.
	minActiveRequests = 16
	// slotsPerThread is several times the concurrency at which a scheduler thread is saturated.
	slotsPerThread = 128
	// A request holds its slot for one or two periods at most. After that it is waiting for a slow
	// client or a failed shard rather than using the node, and must not keep others out. A period must
	// exceed the latency with every slot in use, or the slots limit nothing. So these are the shortest periods,
	// and a period lasts for the mean latency of the served requests, up to maxSlotPeriod.
	readSlotPeriod  = 125 * time.Millisecond
	writeSlotPeriod = time.Second
	maxSlotPeriod   = 4 * time.Second
	// latencySampleCount is the inverse of a request's weight in that mean.
	latencySampleCount = 32
	// queueTimeout and the timeout of package object are together under five seconds.
	queueTimeout = 400 * time.Millisecond
	// Once the oldest waiter has waited for maxFairWait, the newest goes first, so that the requests that
	// do get served are served quickly.
	maxFairWait = 10 * time.Millisecond
)

// admissionController admits requests. Unless overload is sustained, that costs one atomic addition each way.
type admissionController struct {
	slotCount     int
	minSlotPeriod time.Duration
	// servedLatency is sampled only while demand exceeds the slots. It leaves out the requests that fail, so it
	// tells a slow node from a failed shard.
	servedLatency flow.MovingMean
	// demand counts the requests that are admitted, or wait for a slot or for their refusal.
	demand    limit
	maxDemand int64
	overload  *overloadDetector
	// reserveSlots is always full below its reserve, whose slots add to slotCount and do not expire.
	reserveSlots limit

	// mutex guards the fields below.
	mutex sync.Mutex
	// period numbers the period that began at periodStart, from 1.
	period      int64
	periodStart time.Time
	// current and previous count the slots that were taken in this period and in the one before.
	current, previous int
	// waiters holds *waiter, oldest first.
	waiters list.List
}

type waiter struct {
	arrival time.Time
	// granted receives the period of the waiter's slot.
	granted chan int64
}

// permit is an admission. The zero value is none.
type permit struct {
	controller *admissionController
	demand     allocation
	// period is that of the slot, or 0 if the request needed none.
	period      int64
	reserveSlot allocation
	// admittedAt is zero unless the request's latency is a sample of servedLatency.
	admittedAt time.Time
}

// newAdmissionControllers returns two controllers with slotCount slots each, which share one overloadDetector.
func newAdmissionControllers(slotCount int) (readAdmission, writeAdmission *admissionController) {
	overload := &overloadDetector{origin: time.Now(), maxDemand: int64(slotCount), slots: newSlotScaler(slotCount)}
	readAdmission = &admissionController{slotCount: slotCount, minSlotPeriod: readSlotPeriod, overload: overload}
	writeAdmission = &admissionController{slotCount: slotCount, minSlotPeriod: writeSlotPeriod, overload: overload}
	overload.controllers = [2]*admissionController{readAdmission, writeAdmission}
	for _, a := range overload.controllers {
		a.maxDemand, a.period, a.periodStart = maxActiveRequests, 1, overload.origin
		a.reserveSlots.used.Store(int64(slotCount - slotCount/reserveDivisor))
	}
	return readAdmission, writeAdmission
}

// applyMemoryLimit must precede the first request.
func (s *Server) applyMemoryLimit(limitBytes int64) {
	maxDemand := min(limitBytes/bytesPerRequestPair, maxActiveRequests)
	s.readAdmission.maxDemand, s.writeAdmission.maxDemand = maxDemand, maxDemand
	// A flow.Pool has no reserve for other access keys.
	s.config.Memory.RegisterShare(flow.SharePayloads, s.config.Registerer, s.payloadBytes.used.Load)
	s.config.Memory.RegisterShare(flow.ShareDocuments, s.config.Registerer, s.documentBytes.used.Load)
}

// acquirePermit admits a request that arrived at now within queueTimeout, or refuses it within maxRefusalDelay.
func (a *admissionController) acquirePermit(accessKeyID string, now time.Time) (_ permit, isAdmitted bool) {
	demand, isAdmitted := a.demand.tryAcquire(accessKeyID, 1, a.maxDemand)
	if !isAdmitted {
		return permit{}, false
	}
	if !a.overload.checkOverload(now) {
		admitted := permit{controller: a, demand: demand}
		if a.overload.excessTime.Load() > 0 {
			admitted.admittedAt = now
		}
		return admitted, true
	}
	if slot, isAcquired := a.reserveSlots.tryAcquire(accessKeyID, 1, int64(a.slotCount)); isAcquired {
		a.overload.countAdmission()
		return permit{controller: a, demand: demand, reserveSlot: slot, admittedAt: now}, true
	}
	if period := a.waitForSlot(now); period != 0 {
		a.overload.countAdmission()
		return permit{controller: a, demand: demand, period: period, admittedAt: time.Now()}, true
	}
	time.Sleep(time.Until(now.Add(a.overload.getRefusalDelay())))
	demand.release()
	return permit{}, false
}

// waitForSlot returns the period of the slot, or 0 after queueTimeout.
func (a *admissionController) waitForSlot(now time.Time) (period int64) {
	a.mutex.Lock()
	if a.grantSlotsLocked(); a.hasFreeSlotLocked() {
		defer a.mutex.Unlock()
		a.current++
		return a.period
	}
	self := &waiter{arrival: now, granted: make(chan int64, 1)}
	element := a.waiters.PushBack(self)
	a.mutex.Unlock()
	select {
	case period = <-self.granted:
		return period
	case <-time.After(queueTimeout):
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.grantSlotsLocked()
	if len(self.granted) > 0 {
		return <-self.granted
	}
	a.waiters.Remove(element)
	return 0
}

func (a *admissionController) hasFreeSlotLocked() bool {
	return a.current+a.previous < a.overload.slots.getSlotCount()
}

func (a *admissionController) grantSlotsLocked() {
	now := time.Now()
	length := max(a.minSlotPeriod, a.servedLatency.Get())
	endedCount := now.Sub(a.periodStart) / length
	for range min(endedCount, 2) {
		a.current, a.previous = 0, a.current
	}
	a.period, a.periodStart = a.period+int64(endedCount), a.periodStart.Add(endedCount*length)
	for a.waiters.Len() > 0 && a.hasFreeSlotLocked() {
		next := a.waiters.Front()
		if now.Sub(next.Value.(*waiter).arrival) > maxFairWait {
			next = a.waiters.Back()
		}
		a.current++
		a.waiters.Remove(next).(*waiter).granted <- a.period
	}
}

// releaseServed is release for a request that has its result, which may be a client's error.
func (t *permit) releaseServed() {
	if !t.admittedAt.IsZero() {
		t.controller.servedLatency.AddSample(min(time.Since(t.admittedAt), maxSlotPeriod), latencySampleCount)
		t.controller.overload.hasServed.Store(true)
	}
	t.release()
}

// release ends the admission. It may be called again.
func (t *permit) release() {
	if t.controller != nil {
		t.releaseSlot()
		t.demand.release()
		t.controller = nil
	}
}

// releaseSlot is for a request that becomes a long transfer, which the storage layer's memory budgets pace.
func (t *permit) releaseSlot() {
	t.reserveSlot.release()
	t.admittedAt = time.Time{}
	a, period := t.controller, t.period
	if t.period = 0; period == 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch period {
	case a.period:
		a.current--
	case a.period - 1:
		a.previous--
	}
	a.grantSlotsLocked()
}

// admit queues reads and writes apart, so that saturated disks do not stop reads.
func (c *call) admit() error {
	if !c.admitConnection() {
		return errSlowDown
	}
	selected := c.server.readAdmission
	if c.operation.isWrite() {
		selected = c.server.writeAdmission
	}
	if c.server.config.Memory.IsExhausted() && selected.demand.used.Load() >= minActiveRequests {
		return errSlowDown
	}
	var isAdmitted bool
	if c.permit, isAdmitted = selected.acquirePermit(c.principal.Key.Id, c.started); !isAdmitted {
		return errSlowDown
	}
	return nil
}

// admitConnection counts the connection against the access key of its first authenticated request. A refused
// connection stays open, but a new one can evict it.
func (c *call) admitConnection() bool {
	if c.exchange.HasCloseHook() {
		return true
	}
	connection, isAcquired := c.server.connections.tryAcquire(c.principal.Key.Id, 1, int64(c.server.http.GetMaxConnections()))
	if !isAcquired || !c.exchange.MarkAuthenticated() {
		connection.release()
		return false
	}
	c.exchange.SetCloseHook(connection.release)
	return true
}
