package repair

import (
	"math"
	"sync"
	"time"
)

// meterMemory is the time constant of the moving average.
const meterMemory = 10 * time.Second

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
	if now.Sub(m.updatedAt) > 3*meterMemory {
		m.weightedBytes, m.startedAt = 0, now.Add(-time.Second)
	}
	m.weightedBytes, m.updatedAt = m.weightedBytes*getDecay(now.Sub(m.updatedAt))+float64(byteCount), now
}

// getRate returns bytes per second. It corrects for the short history at the start of a repair.
func (m *rateMeter) getRate() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.weightedBytes * getDecay(time.Since(m.updatedAt)) / (meterMemory.Seconds() * (1 - getDecay(time.Since(m.startedAt))))
}
