package clock

import (
	"sync/atomic"
	"time"
)

// OffsetSystem is the operating system's clock with an injected error in the calendar time.
type OffsetSystem struct {
	System
	offset atomic.Int64
}

// Wall implements Clock.
func (c *OffsetSystem) Wall() time.Time { return c.System.Wall().Add(time.Duration(c.offset.Load())) }

// SetOffset steps the calendar time to the true time plus offset.
func (c *OffsetSystem) SetOffset(offset time.Duration) { c.offset.Store(int64(offset)) }
