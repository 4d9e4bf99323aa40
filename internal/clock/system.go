package clock

import (
	"fmt"
	"time"
)

// System is the operating system's clock.
type System struct{}

// Now implements Clock. Go's own monotonic clock stops during a suspend, which would extend leases.
func (System) Now() Instant {
	reading, err := readSuspendAwareClock()
	if err != nil {
		panic(fmt.Sprintf("clock_gettime: %v", err))
	}
	return Instant(reading.Nano())
}

// Wall implements Clock.
func (System) Wall() time.Time { return time.Now() }
