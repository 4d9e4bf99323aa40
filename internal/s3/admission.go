package s3

import (
	"container/list"
	"sync"
	"time"
)

// journal/decisions/overload.md has the measurements behind these values.
const (
	// maxActiveRequests bounds the requests of one gate in any state, and with them their memory.
	maxActiveRequests = 16384
	// slotsPerThread is several times the concurrency at which a scheduler thread is saturated.
	slotsPerThread = 128
	// A request holds its slot for one or two periods at most. After that it is waiting for a slow
	// client or a failed shard rather than using the node, and must not keep others out. A period must
	// exceed the latency with every slot in use, or the slots limit nothing.
	readSlotPeriod  = 125 * time.Millisecond
	writeSlotPeriod = time.Second
	// queueTimeout and the timeout of package object are together under five seconds.
	queueTimeout = 400 * time.Millisecond
	// Once the oldest waiter has waited for maxFairWait, the newest goes first, so that the requests that
	// do get served are served quickly.
	maxFairWait = 10 * time.Millisecond
)

// gate admits requests. Unless overload is sustained, that costs one atomic addition each way.
type gate struct {
	slotCount  int
	slotPeriod time.Duration
	// demand counts the requests that are admitted, or wait for a slot or for their refusal.
	demand   limit
	overload *overloadDetector
	// reserveSlots is always full below its reserve, whose slots add to slotCount and do not expire.
	reserveSlots limit

	// mutex guards the fields below.
	mutex sync.Mutex
	// period numbers the current slotPeriod, from 1.
	period int64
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
	gate   *gate
	demand allocation
	// period is that of the slot, or 0 if the request needed none.
	period      int64
	reserveSlot allocation
}

// newGates returns two gates with slotCount slots each, which share one overloadDetector.
func newGates(slotCount int) (readGate, writeGate *gate) {
	overload := &overloadDetector{origin: time.Now(), maxDemand: int64(slotCount)}
	readGate = &gate{slotCount: slotCount, slotPeriod: readSlotPeriod, overload: overload}
	writeGate = &gate{slotCount: slotCount, slotPeriod: writeSlotPeriod, overload: overload}
	overload.demands = [2]*limit{&readGate.demand, &writeGate.demand}
	for _, g := range []*gate{readGate, writeGate} {
		g.reserveSlots.used.Store(int64(slotCount - slotCount/reserveDivisor))
	}
	return readGate, writeGate
}

// acquirePermit admits a request that arrived at now within queueTimeout, or refuses it within maxRefusalDelay.
func (g *gate) acquirePermit(accessKeyID string, now time.Time) (_ permit, isAdmitted bool) {
	demand, isAdmitted := g.demand.tryAcquire(accessKeyID, 1, maxActiveRequests)
	if !isAdmitted {
		return permit{}, false
	}
	if !g.overload.checkOverload(now) {
		return permit{gate: g, demand: demand}, true
	}
	if slot, isAcquired := g.reserveSlots.tryAcquire(accessKeyID, 1, int64(g.slotCount)); isAcquired {
		g.overload.countAdmission()
		return permit{gate: g, demand: demand, reserveSlot: slot}, true
	}
	if period := g.waitForSlot(now); period != 0 {
		g.overload.countAdmission()
		return permit{gate: g, demand: demand, period: period}, true
	}
	time.Sleep(time.Until(now.Add(g.overload.getRefusalDelay())))
	demand.release()
	return permit{}, false
}

// waitForSlot returns the period of the slot, or 0 after queueTimeout.
func (g *gate) waitForSlot(now time.Time) (period int64) {
	g.mutex.Lock()
	if g.grantSlotsLocked(); g.current+g.previous < g.slotCount {
		defer g.mutex.Unlock()
		g.current++
		return g.period
	}
	self := &waiter{arrival: now, granted: make(chan int64, 1)}
	element := g.waiters.PushBack(self)
	g.mutex.Unlock()
	select {
	case period = <-self.granted:
		return period
	case <-time.After(queueTimeout):
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.grantSlotsLocked()
	if len(self.granted) > 0 {
		return <-self.granted
	}
	g.waiters.Remove(element)
	return 0
}

func (g *gate) grantSlotsLocked() {
	now := time.Now()
	period := int64(now.Sub(g.overload.origin)/g.slotPeriod) + 1
	for range min(period-g.period, 2) {
		g.current, g.previous = 0, g.current
	}
	g.period = period
	for g.waiters.Len() > 0 && g.current+g.previous < g.slotCount {
		next := g.waiters.Front()
		if now.Sub(next.Value.(*waiter).arrival) > maxFairWait {
			next = g.waiters.Back()
		}
		g.current++
		g.waiters.Remove(next).(*waiter).granted <- period
	}
}

// release ends the admission. It may be called again.
func (t *permit) release() {
	if t.gate != nil {
		t.releaseSlot()
		t.demand.release()
		t.gate = nil
	}
}

// releaseSlot is for a request that becomes a long transfer, which the storage layer's memory budgets pace.
func (t *permit) releaseSlot() {
	t.reserveSlot.release()
	g, period := t.gate, t.period
	if t.period = 0; period == 0 {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch period {
	case g.period:
		g.current--
	case g.period - 1:
		g.previous--
	}
	g.grantSlotsLocked()
}

// admit queues reads and writes apart, so that saturated disks do not stop reads.
func (c *call) admit() error {
	if !c.admitConnection() {
		return errSlowDown
	}
	selected := c.server.readGate
	if c.operation.isWrite() {
		selected = c.server.writeGate
	}
	var isAdmitted bool
	if c.permit, isAdmitted = selected.acquirePermit(c.accessKey.Id, c.started); !isAdmitted {
		return errSlowDown
	}
	return nil
}

// admitConnection counts the connection against the access key of its first authorized request. A refused
// connection stays open, but a new one can evict it.
func (c *call) admitConnection() bool {
	if c.exchange.HasCloseHook() {
		return true
	}
	connection, isAcquired := c.server.connections.tryAcquire(c.accessKey.Id, 1, int64(c.server.http.GetMaxConnections()))
	if !isAcquired || !c.exchange.MarkAuthenticated() {
		connection.release()
		return false
	}
	c.exchange.SetCloseHook(connection.release)
	return true
}
