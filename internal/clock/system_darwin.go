package clock

import "golang.org/x/sys/unix"

func readSuspendAwareClock() (reading unix.Timespec, err error) {
	err = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading)
	return reading, err
}
