package flow

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tyto-store/tyto/internal/clock"
)

// LatencySignal names one kind of foreground operation that background traffic can delay.
type LatencySignal int

const (
	SignalDiskWrite LatencySignal = iota // A synced append to a local disk.
	SignalAppend                         // A batch of small objects, until four disks acknowledge it.
	SignalFetch                          // A small read from a replica.
	signalCount
)

// Direction names one of the two streams of background bytes that a node limits separately.
type Direction int

const (
	DirectionOut Direction = iota // From the node's disks, or to other nodes.
	DirectionIn                   // From other nodes.
	directionCount
)

// journal/decisions/repair-rate.md has the measurements behind these values.
const (
	// Rates are in bytes per second. The floor guarantees that repair ends.
	minBackgroundRate     = 2 << 20
	initialBackgroundRate = 8 << 20
	maxBackgroundRate     = 4 << 30

	// A transfer has the bytes of transferDuration, so a foreground message waits about that long
	// behind it on a link of any speed.
	transferDuration = 3 * time.Millisecond
	minTransferSize  = 32 << 10
	maxTransferSize  = 512 << 10
	// encodingTransferDuration replaces transferDuration during an encoding, which waits for the slowest of its disks after each window.
	encodingTransferDuration = 8 * time.Millisecond
	// transferAlignment suits direct I/O.
	transferAlignment = 4096
	// timerSlack is the unused time that later transfers may make up for.
	timerSlack = 2 * time.Millisecond

	// Evacuating extents that are 60% dead moves 0.87 bytes out of a node for each byte of client
	// writes that it stores. The rest of reclaimRateFactor works off a backlog; see journal/measurements/disk-limit.md.
	reclaimRateFactor = 1.5
	// A node stores five bytes for each that clients write. Encoding that byte takes 5.5 from the disks and links: two
	// reads of a replica, the fragments, and their read-back. A merge adds about three, and the work is uneven.
	encodeRateFactor = 2.5
	// writeRateWindow is the time constant of the moving average of client writes.
	writeRateWindow = 5 * time.Second

	adjustInterval = 250 * time.Millisecond
	// Every node suspends background traffic for probeDuration at the same wall times. Operations that
	// start at least probeMargin inside that time give the baseline. Skewed clocks only blur it.
	probePeriod   = 5 * time.Second
	probeDuration = 350 * time.Millisecond
	probeMargin   = 40 * time.Millisecond

	// fastGrowthDelay is the time without excess latency after which the rate grows quickly.
	fastGrowthDelay = 2 * time.Second

	allowedLatencyRatio  = 1.3
	allowedLatencyExcess = time.Millisecond
	minSampleCount       = 5
)

// Throttle limits one node's background traffic to the rate at which its foreground latency stays
// near the latency without that traffic. It is safe for concurrent use. A nil Throttle does not
// limit anything.
type Throttle struct {
	clock   clock.Clock
	signals [signalCount]struct{ probe, loaded latencyMean }
	// clientBytes counts the client writes that the node has stored since adjustedAt.
	clientBytes atomic.Int64
	// reclamationCount is the number of calls of BeginReclamation without EndReclamation.
	reclamationCount atomic.Int64
	// encodingCount is the same for BeginEncoding.
	encodingCount atomic.Int64

	mutex     sync.Mutex // Guards the fields below.
	rate      float64    // What foreground latency allows.
	writeRate float64    // Of clientBytes.
	schedule  schedule
	repair    repairLimiter
	baselines [signalCount]time.Duration
	// probeMinimums are the least latencies of the last probe.
	probeMinimums [signalCount]time.Duration
	adjustedAt    time.Time
	// foregroundAt is the last adjustment that had foreground samples, and loadedRate the rate then.
	foregroundAt time.Time
	loadedRate   float64
	// delayedAt is the last adjustment that found a latency above its limit.
	delayedAt time.Time
}

// schedule has the turns of one Limiter, and the bytes that it has reserved since the last adjustment.
type schedule struct {
	nextStarts [directionCount]time.Time
	usedBytes  [directionCount]int
}

// latencyMean also keeps the minimum, which is 0 without a sample. Racing samples may leave that a little too high.
type latencyMean struct{ sum, count, minimum atomic.Int64 }

func (m *latencyMean) add(latency time.Duration) {
	m.sum.Add(int64(latency))
	m.count.Add(1)
	if minimum := m.minimum.Load(); minimum == 0 || int64(latency) < minimum {
		m.minimum.Store(max(int64(latency), 1))
	}
}

// take returns the mean and the minimum and starts new ones, if there are enough samples.
func (m *latencyMean) take() (mean, minimum time.Duration, found bool) {
	if m.count.Load() < minSampleCount {
		return 0, 0, false
	}
	return time.Duration(m.sum.Swap(0) / m.count.Swap(0)), time.Duration(m.minimum.Swap(0)), true
}

// NewThrottle returns the throttle that one node's Store, Writer and Reader share.
func NewThrottle(source clock.Clock, registerer prometheus.Registerer) *Throttle {
	throttle := &Throttle{clock: source, rate: initialBackgroundRate, loadedRate: initialBackgroundRate}
	throttle.repair = repairLimiter{throttle: throttle, guarantee: initialBackgroundRate}
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tyto_extent_background_limit_bytes_per_second", Help: "The present limit on moves, scrub and compaction, in each direction.",
	}, throttle.getRate)
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tyto_extent_repair_limit_bytes_per_second", Help: "The present limit on the bytes received for extents that lack copies.",
	}, throttle.repair.getRate)
	return throttle
}

func (t *Throttle) getRate() float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getRateLocked()
}

func (t *Throttle) getRateLocked() float64 {
	switch {
	case t.encodingCount.Load() > 0:
		return max(t.rate, minBackgroundRate+encodeRateFactor*t.writeRate)
	case t.reclamationCount.Load() > 0:
		return max(t.rate, minBackgroundRate+reclaimRateFactor*t.writeRate)
	default:
		return t.rate
	}
}

// BeginReclamation keeps the limit in proportion to the rate of client writes until EndReclamation,
// whatever that does to their latency. Otherwise sustained overwrites would fill the disks with garbage.
func (t *Throttle) BeginReclamation() {
	if t != nil {
		t.reclamationCount.Add(1)
	}
}

// EndReclamation undoes one call of BeginReclamation.
func (t *Throttle) EndReclamation() {
	if t != nil {
		t.reclamationCount.Add(-1)
	}
}

// BeginEncoding is BeginReclamation for a step of erasure coding, without which the disks fill three times as fast.
func (t *Throttle) BeginEncoding() {
	if t != nil {
		t.encodingCount.Add(1)
	}
}

// EndEncoding undoes one call of BeginEncoding.
func (t *Throttle) EndEncoding() {
	if t != nil {
		t.encodingCount.Add(-1)
	}
}

// IsReclaiming reports whether the limit follows the rate of client writes.
func (t *Throttle) IsReclaiming() bool {
	return t != nil && t.reclamationCount.Load()+t.encodingCount.Load() > 0
}

// AddClientBytes records a foreground append to a local disk.
func (t *Throttle) AddClientBytes(byteCount int) {
	if t != nil {
		t.clientBytes.Add(int64(byteCount))
	}
}

// GetTransferSize returns the bytes that one background message should carry; a multiple of 4 KiB.
func (t *Throttle) GetTransferSize() int {
	if t == nil {
		return maxTransferSize
	}
	duration := transferDuration
	if t.encodingCount.Load() > 0 {
		duration = encodingTransferDuration
	}
	return computeTransferSize(t.getRate(), duration)
}

func computeTransferSize(rate float64, duration time.Duration) int {
	return min(max((int(rate*duration.Seconds())+transferAlignment-1)&^(transferAlignment-1), minTransferSize), maxTransferSize)
}

// getProbePhase returns the time from the start of a probe to the instant that is offset from now.
func (t *Throttle) getProbePhase(offset time.Duration) time.Duration {
	return time.Duration(uint64(t.clock.Wall().Add(offset).UnixNano()) % uint64(probePeriod))
}

// Observe records a foreground operation that has just ended.
func (t *Throttle) Observe(signal LatencySignal, latency time.Duration) {
	if t == nil {
		return
	}
	mean := &t.signals[signal].loaded
	if phase := t.getProbePhase(-latency); phase < probeDuration {
		if phase < probeMargin || phase > probeDuration-probeMargin {
			return
		}
		mean = &t.signals[signal].probe
	}
	mean.add(latency)
}

// Wait returns when byteCount background bytes may move.
func (t *Throttle) Wait(ctx context.Context, stream Direction, byteCount int) error {
	if t == nil {
		return nil
	}
	return waitForTurn(ctx, t.reserve(stream, byteCount))
}

func waitForTurn(ctx context.Context, delay time.Duration) error {
	if delay > 0 && !clock.Sleep(ctx, delay) {
		return ctx.Err()
	}
	return nil
}

func (t *Throttle) reserve(stream Direction, byteCount int) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.adjustIfDueLocked()
	return t.reserveLocked(&t.schedule, stream, byteCount, t.getRateLocked())
}

// reserveLocked returns the time until the bytes' turn. Turns are evenly spaced, so nothing is saved up
// for a burst.
func (t *Throttle) reserveLocked(turns *schedule, stream Direction, byteCount int, rate float64) time.Duration {
	now := time.Now()
	turns.usedBytes[stream] += byteCount
	delay := max(turns.nextStarts[stream].Sub(now), -timerSlack)
	if phase := t.getProbePhase(max(delay, 0)); phase < probeDuration && now.Sub(t.foregroundAt) < probePeriod {
		delay = max(delay, 0) + probeDuration - phase
	}
	turns.nextStarts[stream] = now.Add(delay + time.Duration(float64(byteCount)/rate*float64(time.Second)))
	return delay
}

func (t *Throttle) adjustIfDueLocked() {
	if now := time.Now(); now.Sub(t.adjustedAt) >= adjustInterval {
		t.adjustLocked(now)
	}
}

func (t *Throttle) adjustLocked(now time.Time) {
	// excess is the worst ratio of a mean latency to its limit. With hasStandingQueue, even a minimum exceeds its limit.
	excess, hasStandingQueue := 0.0, false
	for signal := range t.signals {
		baseline := &t.baselines[signal]
		if probed, minimum, found := t.signals[signal].probe.take(); found {
			*baseline, t.probeMinimums[signal] = cmp.Or(*baseline, probed), minimum
			UpdateMean(baseline, probed, 3)
		}
		if loaded, minimum, found := t.signals[signal].loaded.take(); found {
			t.foregroundAt = now
			if *baseline > 0 {
				limit := float64(*baseline)*allowedLatencyRatio + float64(allowedLatencyExcess)
				excess = max(excess, float64(loaded)/limit)
				hasStandingQueue = hasStandingQueue || minimum > min(time.Duration(limit), t.probeMinimums[signal]+maxStandingDelay)
			}
		}
	}
	elapsedSeconds := now.Sub(t.adjustedAt).Seconds()
	UpdateMean(&t.writeRate, float64(t.clientBytes.Swap(0))/elapsedSeconds, max(writeRateWindow.Seconds()/elapsedSeconds, 1))
	t.repair.adjustLocked(elapsedSeconds, hasStandingQueue)
	usedRate := 0.0
	for stream := range directionCount {
		usedRate = max(usedRate, float64(t.schedule.usedBytes[stream]+t.repair.schedule.usedBytes[stream])/elapsedSeconds)
	}
	hasForeground := now.Sub(t.foregroundAt) < probePeriod
	if hasForeground {
		// A rate that was reached without foreground load can be far above what the link carries.
		t.rate = t.loadedRate
	}
	switch {
	case excess > 1:
		t.rate, t.delayedAt = min(t.rate, 2*usedRate+initialBackgroundRate)*max(0.95/excess, 0.7), now
	case usedRate < t.rate/2:
		// A limit that is not reached must not grow, or it would take long to come back down.
	case !hasForeground:
		t.rate *= 2
	case now.Sub(t.delayedAt) > fastGrowthDelay:
		t.rate *= 1.2
	default:
		// Lower rates grow faster, so nodes that see the same delays converge on the same rate.
		t.rate *= 1 + max(0.02, 0.07*math.Sqrt(initialBackgroundRate/t.rate))
	}
	t.rate = min(max(t.rate, minBackgroundRate), maxBackgroundRate)
	if hasForeground {
		t.loadedRate = t.rate
	}
	t.adjustedAt, t.schedule.usedBytes, t.repair.schedule.usedBytes = now, [directionCount]int{}, [directionCount]int{}
}
