// Package clock is the source of time for leases and timestamps. Timers that only schedule work use
// package time; every decision that safety depends on reads a Clock, so tests can drift and step it.
package clock

import "time"

// Instant is a reading of one node's monotonic clock, in nanoseconds. It is always positive, and
// is meaningless on another node or after a restart.
type Instant int64

// Add returns the instant that is duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Clock is safe for concurrent use.
type Clock interface {
	// Now never decreases, and keeps counting while the process is paused or the machine suspended.
	Now() Instant
	// Wall returns the calendar time, which can step in either direction.
	Wall() time.Time
}

// MaxDrift is the largest relative rate error of any node's monotonic clock that leases tolerate.
const MaxDrift = 0.02

// SubtractDriftMargin returns how long the holder of a lease may use it, given its nominal duration.
func SubtractDriftMargin(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * (1 - MaxDrift))
}

// AddDriftMargin returns how long another node must wait for a lease of the nominal duration to expire.
func AddDriftMargin(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * (1 + MaxDrift))
}
