package flow

import (
	"sync/atomic"
	"time"
)

// UpdateMean adds sample to an exponentially weighted mean, with the weight 1/sampleCount.
func UpdateMean[T ~int64 | ~float64](mean *T, sample, sampleCount T) {
	*mean += (sample - *mean) / sampleCount
}

// MovingMean is an exponentially weighted mean of latencies, which starts at 0. It is safe for concurrent use.
type MovingMean struct{ nanoseconds atomic.Int64 }

// Get returns the estimate.
func (m *MovingMean) Get() time.Duration { return time.Duration(m.nanoseconds.Load()) }

// AddSample gives sample the weight 1/sampleCount.
func (m *MovingMean) AddSample(sample time.Duration, sampleCount int) {
	m.nanoseconds.Add(int64(sample-m.Get()) / int64(sampleCount))
}

// minMedian keeps the steps of a MovingMedian above 0.
const minMedian = 50 * time.Microsecond

// MovingMedian estimates the median of latencies by a small step towards each sample. It starts at 0. It is safe
// for concurrent use; racing updates may lose a sample.
type MovingMedian struct{ nanoseconds atomic.Int64 }

// Get returns the estimate.
func (m *MovingMedian) Get() time.Duration { return time.Duration(m.nanoseconds.Load()) }

// AddSample multiplies or divides the estimate by 17/16.
func (m *MovingMedian) AddSample(sample time.Duration) {
	if median := max(m.Get(), minMedian); sample > median {
		m.nanoseconds.Store(int64(median + median/16))
	} else {
		m.nanoseconds.Store(int64(median - median/17))
	}
}
