package writer

import (
	"time"

	"github.com/tyto-store/tyto/internal/flow"
)

// Most of the cost of a small append does not depend on its size. So a batch of small bodies waits for up to maxLinger
// after its first write, until it has lingerBytes or concurrencyMeter.getBatchTarget writes (journal/decisions/small-writes.md).
const (
	maxLinger   = 10 * time.Millisecond
	lingerBytes = 256 << 10
	// With a longer mean time between writes, a batch would mostly wait in vain.
	maxMeanInterval = 2 * maxLinger
)

// concurrencyMeter counts the small writes from their submission until their commits end.
type concurrencyMeter struct {
	count int
	// typicalCount is a moving average of count that rises four times as fast as it falls.
	typicalCount float64
	meanInterval time.Duration
	lastWriteAt  time.Time
}

func (m *concurrencyMeter) beginWrite(now time.Time) {
	flow.UpdateMean(&m.meanInterval, min(now.Sub(m.lastWriteAt), time.Second), 32)
	m.lastWriteAt = now
	m.count++
	sampleCount := 32.0
	if float64(m.count) > m.typicalCount {
		sampleCount /= 4
	}
	flow.UpdateMean(&m.typicalCount, float64(m.count), sampleCount)
}

func (m *concurrencyMeter) endWrite() { m.count-- }

// getBatchTarget estimates the number of clients that each wait for a response before their next write. Once that
// many are queued, no further write can arrive. It is at most 1 for a lone client, for rare writes, and for a meter that counts none.
func (m *concurrencyMeter) getBatchTarget() int {
	if m.meanInterval > maxMeanInterval {
		return 1
	}
	return int(m.typicalCount + 0.3)
}
