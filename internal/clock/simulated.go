package clock

import (
	"sync"
	"time"
)

// Simulated follows package time, and so the virtual time of testing/synctest, with injected faults.
type Simulated struct {
	mutex      sync.Mutex
	anchorTime time.Time // When the clock read anchor.
	anchor     Instant
	drift      float64
	wallOffset time.Duration
	isStopped  bool
}

// NewSimulated returns a clock without drift.
func NewSimulated() *Simulated {
	return &Simulated{anchorTime: time.Now(), anchor: Instant(time.Hour)}
}

// Now implements Clock.
func (s *Simulated) Now() Instant {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.readLocked(time.Now())
}

func (s *Simulated) readLocked(now time.Time) Instant {
	if s.isStopped {
		return s.anchor
	}
	return s.anchor.Add(time.Duration(float64(now.Sub(s.anchorTime)) * (1 + s.drift)))
}

// Wall implements Clock.
func (s *Simulated) Wall() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Now().Add(s.wallOffset)
}

// SetDrift sets the relative rate error of the monotonic clock: 0.01 runs it 1% fast.
func (s *Simulated) SetDrift(drift float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.anchor, s.anchorTime, s.drift = s.readLocked(now), now, drift
}

// SetStopped stops the monotonic clock, or lets it continue from the reading at which it stopped.
func (s *Simulated) SetStopped(isStopped bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.anchor, s.anchorTime, s.isStopped = s.readLocked(now), now, isStopped
}

// Advance moves the monotonic clock forward without firing timers, as a suspend does. A stopped clock does not move.
func (s *Simulated) Advance(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped {
		s.anchor = s.anchor.Add(duration)
	}
}

// StepWall moves the calendar time by offset.
func (s *Simulated) StepWall(offset time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.wallOffset += offset
}
