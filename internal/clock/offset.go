package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

// OffsetSystem is the operating system's clock with injected errors: a wrong calendar time, and periods
// that the monotonic clock does not count.
type OffsetSystem struct {
	System
	offset atomic.Int64
	// hasEverStopped spares Now the mutex until the first SetStopped(true).
	hasEverStopped atomic.Bool

	// mutex guards the fields below.
	mutex sync.Mutex
	// stoppedAt is the reading of a stopped clock, and 0 while the clock runs.
	stoppedAt Instant
	// lag is the total duration of the stops that have ended.
	lag time.Duration
}

// Now implements Clock.
func (c *OffsetSystem) Now() Instant {
	// The reading precedes the check, so it is no later than the instant at which the clock first stops.
	if now := c.System.Now(); !c.hasEverStopped.Load() {
		return now
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stoppedAt != 0 {
		return c.stoppedAt
	}
	return c.System.Now().Add(-c.lag)
}

// Wall implements Clock.
func (c *OffsetSystem) Wall() time.Time { return c.System.Wall().Add(time.Duration(c.offset.Load())) }

// SetOffset steps the calendar time to the true time plus offset.
func (c *OffsetSystem) SetOffset(offset time.Duration) { c.offset.Store(int64(offset)) }

// SetStopped stops the monotonic clock, or lets it continue from the reading at which it stopped.
func (c *OffsetSystem) SetStopped(isStopped bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isStopped && c.stoppedAt == 0 {
		c.hasEverStopped.Store(true)
		c.stoppedAt = c.System.Now().Add(-c.lag)
	} else if !isStopped && c.stoppedAt != 0 {
		c.lag, c.stoppedAt = c.System.Now().Sub(c.stoppedAt), 0
	}
}
