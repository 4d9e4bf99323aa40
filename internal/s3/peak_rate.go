package s3

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// peakRate is the highest rate of any of the last few seconds, so a stall does not lower it. It is safe for concurrent use.
type peakRate struct {
	// count covers the time since start, which is a time since any fixed origin.
	count, start atomic.Int64

	// mutex guards perSecond, and serializes the changes of start.
	mutex     sync.Mutex
	perSecond [5]float64
}

// advance must be called regularly while count rises.
func (r *peakRate) advance(now time.Duration) {
	if now-time.Duration(r.start.Load()) < time.Second {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	elapsed := now - time.Duration(r.start.Load())
	if elapsed < time.Second {
		return
	}
	r.start.Store(int64(now))
	rate := float64(r.count.Swap(0)) / elapsed.Seconds()
	for range min(int(elapsed/time.Second), len(r.perSecond)) {
		copy(r.perSecond[1:], r.perSecond[:])
		r.perSecond[0] = rate
	}
}

// getRate includes the current second, in which the load may have begun.
func (r *peakRate) getRate(now time.Duration) float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	elapsed := max(now-time.Duration(r.start.Load()), time.Second/2)
	return max(slices.Max(r.perSecond[:]), float64(r.count.Load())/elapsed.Seconds())
}
