package repair

import (
	"math"
	"sync"
	"time"
)

const (
	// meterMemory is the time constant of the moving average.
	meterMemory = 10 * time.Second
	// minMeterHistory exceeds one step of a restore. Until then only the smallest extents have reported progress.
	minMeterHistory = 3 * time.Second
)

// rateMeter is an exponentially weighted rate of bytes. Its zero value is ready for concurrent use.
type rateMeter struct {
	mutex                sync.Mutex
	weightedBytes        float64
	startedAt, updatedAt time.Time
}

func getDecay(elapsed time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / meterMemory.Seconds())
}

func (m *rateMeter) add(byteCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if now.Sub(m.updatedAt) > meterMemory {
		m.weightedBytes, m.startedAt = 0, now.Add(-time.Second)
	}
	m.weightedBytes, m.updatedAt = m.weightedBytes*getDecay(now.Sub(m.updatedAt))+float64(byteCount), now
}

// reset discards the history, which says nothing about the next repair.
func (m *rateMeter) reset() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.updatedAt = time.Time{}
}

// getRate returns bytes per second, or 0 without sustained progress. It corrects for the short history at the start of a repair.
func (m *rateMeter) getRate() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.updatedAt) > meterMemory || m.updatedAt.Sub(m.startedAt) < minMeterHistory {
		return 0
	}
	return m.weightedBytes * getDecay(time.Since(m.updatedAt)) / (meterMemory.Seconds() * (1 - getDecay(time.Since(m.startedAt))))
}
