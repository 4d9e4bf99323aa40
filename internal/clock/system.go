package clock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// System is the operating system's clock.
type System struct{}

// Now implements Clock. Go's own monotonic clock stops during a suspend, which would extend leases.
func (System) Now() Instant {
	var reading unix.Timespec
	if err := unix.ClockGettime(suspendAwareClockID, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", suspendAwareClockID, err))
	}
	return Instant(reading.Nano())
}

// Wall implements Clock.
func (System) Wall() time.Time { return time.Now() }
