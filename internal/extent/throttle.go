package extent

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/clock"
)

// latencySignal names one kind of foreground operation that background traffic can delay.
type latencySignal int

const (
	signalDiskWrite latencySignal = iota // A synced append to a local disk.
	signalAppend                         // A batch of small objects, until four disks acknowledge it.
	signalFetch                          // A small read from a replica.
	signalCount
)

// direction names one of the two streams of background bytes that a node limits separately.
type direction int

const (
	directionRead  direction = iota // From the node's disks.
	directionWrite                  // From other nodes.
	directionCount
)

const (
	// Rates are in bytes per second. The floor guarantees that repair ends.
	minBackgroundRate     = 8 << 20
	initialBackgroundRate = 32 << 20
	maxBackgroundRate     = 2 << 30
	backgroundBurst       = 1 << 20

	adjustInterval = 200 * time.Millisecond
	// Every node suspends background traffic for probeDuration at the same wall times, and measures
	// the baseline once queues have drained. Skewed clocks only make the baseline less accurate.
	probePeriod   = 3 * time.Second
	probeDuration = 250 * time.Millisecond
	probeDrain    = 50 * time.Millisecond

	allowedLatencyRatio  = 1.25
	allowedLatencyExcess = time.Millisecond
	minSampleCount       = 4
)

// Throttle limits one node's background traffic to the rate at which its foreground latency stays
// near the latency without that traffic. It is safe for concurrent use. A nil Throttle does not
// limit anything.
type Throttle struct {
	clock    clock.Clock
	limiters [directionCount]*rate.Limiter
	signals  [signalCount]struct{ probe, loaded latencyMean }

	mutex         sync.Mutex // Guards the fields below.
	rate          float64
	baselines     [signalCount]time.Duration
	adjustedAt    time.Time
	usedBytes     [directionCount]int
	hasForeground bool
}

type latencyMean struct{ sum, count atomic.Int64 }

// take returns the mean and starts a new one, if there are enough samples.
func (m *latencyMean) take() (time.Duration, bool) {
	if m.count.Load() < minSampleCount {
		return 0, false
	}
	return time.Duration(m.sum.Swap(0) / m.count.Swap(0)), true
}

// NewThrottle returns the throttle that one node's Store, Writer and Reader share.
func NewThrottle(source clock.Clock, registerer prometheus.Registerer) *Throttle {
	throttle := &Throttle{clock: source, rate: initialBackgroundRate}
	for index := range throttle.limiters {
		throttle.limiters[index] = rate.NewLimiter(initialBackgroundRate, backgroundBurst)
	}
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tyto_extent_background_limit_bytes_per_second", Help: "The present limit on repair, scrub and compaction, in each direction.",
	}, func() float64 { return float64(throttle.limiters[directionRead].Limit()) })
	return throttle
}

func (t *Throttle) getProbePhase() time.Duration {
	return time.Duration(uint64(t.clock.Wall().UnixNano()) % uint64(probePeriod))
}

func (t *Throttle) observe(signal latencySignal, latency time.Duration) {
	if t == nil {
		return
	}
	mean := &t.signals[signal].loaded
	if phase := t.getProbePhase(); phase < probeDrain {
		return
	} else if phase < probeDuration {
		mean = &t.signals[signal].probe
	}
	mean.sum.Add(int64(latency))
	mean.count.Add(1)
}

// wait returns when byteCount background bytes may move.
func (t *Throttle) wait(ctx context.Context, stream direction, byteCount int) error {
	if t == nil {
		return nil
	}
	for ; byteCount > 0; byteCount -= backgroundBurst {
		size := min(byteCount, backgroundBurst)
		hasForeground := t.recordUse(stream, size)
		if err := t.limiters[stream].WaitN(ctx, size); err != nil {
			return err
		}
		if phase := t.getProbePhase(); hasForeground && phase < probeDuration {
			if !clock.Sleep(ctx, probeDuration-phase) {
				return ctx.Err()
			}
		}
	}
	return nil
}

// recordUse adjusts the rate when that is due, and reports whether the node has foreground load.
func (t *Throttle) recordUse(stream direction, byteCount int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.usedBytes[stream] += byteCount
	if elapsed := time.Since(t.adjustedAt); elapsed >= adjustInterval {
		t.adjustLocked(elapsed)
	}
	return t.hasForeground
}

func (t *Throttle) adjustLocked(elapsed time.Duration) {
	isDelayed := false
	t.hasForeground = false
	for signal := range t.signals {
		baseline := &t.baselines[signal]
		if probed, found := t.signals[signal].probe.take(); found && *baseline == 0 {
			*baseline = probed
		} else if found {
			*baseline = (*baseline + probed) / 2
		}
		if loaded, found := t.signals[signal].loaded.take(); found {
			t.hasForeground = true
			limit := time.Duration(float64(*baseline)*allowedLatencyRatio) + allowedLatencyExcess
			isDelayed = isDelayed || *baseline > 0 && loaded > limit
		}
	}
	usedRate := float64(max(t.usedBytes[directionRead], t.usedBytes[directionWrite])) / elapsed.Seconds()
	switch {
	case isDelayed:
		t.rate = 0.85 * min(t.rate, 2*usedRate+initialBackgroundRate)
	case usedRate < t.rate/2:
		// A limit that is not reached must not grow, or it would take long to come back down.
	case t.hasForeground:
		t.rate = 1.05*t.rate + 1<<20
	default:
		t.rate *= 1.5
	}
	t.rate = min(max(t.rate, minBackgroundRate), maxBackgroundRate)
	for _, limiter := range t.limiters {
		limiter.SetLimit(rate.Limit(t.rate))
	}
	t.adjustedAt, t.usedBytes = time.Now(), [directionCount]int{}
}
