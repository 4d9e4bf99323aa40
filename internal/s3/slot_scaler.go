package s3

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
)

// journal/bugs/overload-with-too-little-cpu.md has the measurements behind these values.
const (
	// The slots shrink while the mean latency and the mean scheduling delay both exceed these.
	maxServedLatency   = 750 * time.Millisecond
	maxSchedulingDelay = 2 * time.Millisecond
	// delaySampleCount is the inverse of a probe's weight in the mean scheduling delay.
	delaySampleCount = 16
	// The slots change once in slotAdjustInterval, by these factors. The latency follows a second or more later.
	slotAdjustInterval = 200 * time.Millisecond
	slotShrinkFactor   = 0.85
	slotGrowthFactor   = 1.03
	minSlotCount       = 16
)

// slotScaler lowers the number of slots of a node that gets a fraction of the time of its GOMAXPROCS threads. There the
// requests are slow, and goroutines wait for a thread. Requests that wait for a slow disk or a failed shard use no CPU, and
// fewer slots would not speed them up. It is safe for concurrent use.
type slotScaler struct {
	maxSlotCount    int
	slotCount       atomic.Int64
	schedulingDelay flow.MovingMean
	// yield returns after the goroutines that are runnable have run.
	yield func()

	// probeMutex is held by the running probe, and guards adjustedAt.
	probeMutex sync.Mutex
	adjustedAt time.Time
}

func newSlotScaler(maxSlotCount int) *slotScaler {
	s := &slotScaler{maxSlotCount: maxSlotCount, yield: runtime.Gosched}
	s.resetSlotCount()
	return s
}

func (s *slotScaler) getSlotCount() int { return int(s.slotCount.Load()) }

func (s *slotScaler) resetSlotCount() {
	s.slotCount.Store(int64(s.maxSlotCount))
	s.schedulingDelay.AddSample(0, 1)
}

func (s *slotScaler) isCPUSaturated() bool { return s.schedulingDelay.Get() > maxSchedulingDelay }

// startProbe measures the scheduling delay once on another goroutine, unless a probe is running, and adjusts the slots.
func (s *slotScaler) startProbe(servedLatency time.Duration) {
	if !s.probeMutex.TryLock() {
		return
	}
	go func(startedAt time.Time) {
		defer s.probeMutex.Unlock()
		s.yield()
		now := time.Now()
		s.schedulingDelay.AddSample(now.Sub(startedAt), delaySampleCount)
		if now.Sub(s.adjustedAt) < slotAdjustInterval {
			return
		}
		factor := slotGrowthFactor
		if servedLatency > maxServedLatency && s.isCPUSaturated() {
			factor = slotShrinkFactor
		}
		s.slotCount.Store(int64(min(max(int(float64(s.getSlotCount())*factor)+1, minSlotCount), s.maxSlotCount)))
		s.adjustedAt = now
	}(time.Now())
}
