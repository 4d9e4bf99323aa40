package journal

import (
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/xp"
)

// journal/decisions/slow-nodes.md has the measurements behind these values.
const (
	// stallProbesPerTick is the number of timers in one HeartbeatInterval whose delays are measured.
	stallProbesPerTick = 20
	// A store reports the stallRank-th longest delay within stallLifetime, so one or two pauses do not count.
	// The stalls from before a handover must expire within confirmationDelay.
	stallRank     = 3
	stallLifetime = 3 * time.Second
)

// stallMeter finds the periods in which the process does not run, as under a CPU quota. One ping in each
// tick misses most of them, although they delay far more than 1% of a leader's requests. It is safe for
// concurrent use.
type stallMeter struct {
	mutex                sync.Mutex
	isEnabled, isRunning bool
	delays               []latencySample
}

// update returns the stall length in nanoseconds, or 0 unless isEnabled. If shouldStart, the caller must start measureStalls.
func (m *stallMeter) update(now clock.Instant, isEnabled bool) (stall int64, shouldStart bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.delays = slices.DeleteFunc(m.delays, func(sample latencySample) bool { return now.Sub(sample.time) > stallLifetime })
	if m.isEnabled = isEnabled; !isEnabled {
		return 0, false
	}
	shouldStart, m.isRunning = !m.isRunning, true
	if len(m.delays) < stallRank {
		return 1, shouldStart
	}
	return selectLatency(m.delays, len(m.delays)-stallRank), shouldStart
}

// recordDelay reports whether the measurement continues.
func (m *stallMeter) recordDelay(sample latencySample) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if sample.latency > time.Millisecond {
		m.delays = append(m.delays, sample)
	}
	m.isRunning = m.isEnabled
	return m.isRunning
}

// measureStalls runs until the stallMeter is disabled or the store stops.
func (s *Store) measureStalls() error {
	interval := s.config.Timing.HeartbeatInterval / stallProbesPerTick
	for previous := s.config.Clock.Now(); s.ctx.Err() == nil; {
		interval := interval
		if xp.On('m') {
			interval *= 5
		}
		time.Sleep(interval)
		now := s.config.Clock.Now()
		if !s.stallMeter.recordDelay(latencySample{now.Sub(previous) - interval, now}) {
			break
		}
		previous = now
	}
	return nil
}
