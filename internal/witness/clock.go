package witness

import (
	"math"
	"slices"
	sync "sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	witnessCount = topology.ZoneCount - 1
	probeTimeout = 500 * time.Millisecond
	// refreshInterval is how often the second witness is probed, and a failed one is replaced, while reads arrive.
	refreshInterval = 200 * time.Millisecond
	// Concurrent reads share one probe in every two round trips, within these bounds. A single client never
	// waits for the interval. See journal/decisions/stopped-clocks.md.
	minProbeInterval, maxProbeInterval = 500 * time.Microsecond, 8 * time.Millisecond
	// maxLoss keeps Now from overflowing. Beyond it no time is confirmed, so every read needs a quorum.
	maxLoss = math.MaxInt64 / 2
)

// Unconfirmed is the result of a Confirmation that no witness has answered. It is later than the end of any lease.
const Unconfirmed clock.Instant = math.MaxInt64 - 1

// Config configures a Clock. Registerer may be nil.
type Config struct {
	Transport  *rpc.Transport
	View       *topology.View
	Local      clock.Clock
	Registerer prometheus.Registerer
}

// Clock is the local monotonic clock plus the time that it may have lost. Between two readings it advances at
// least as far as the local clock, and as far as each witness had advanced at its last answer. The drift
// margins make it about 8% fast, so it suits the holder of a lease and never a node that waits for one to end.
// It is safe for concurrent use, and sends nothing while no read waits.
type Clock struct {
	config     Config
	loss       atomic.Int64
	probeCount prometheus.Counter

	mutex sync.Mutex // Guards the fields below, and the witnesses.
	// witnesses has first the one that last completed a Confirmation.
	witnesses [witnessCount]*witness
	// open is the Confirmation that new reads join, and sent lists those that a probe covers, oldest first.
	open *Confirmation
	sent []*Confirmation
	// sequence numbers the sending of probes.
	sequence     uint64
	lastSendTime time.Time
	timer        *time.Timer
	// These are moving averages.
	meanRoundTrip time.Duration
	meanReadCount float64
}

type witness struct {
	// zoneIndex selects one of the other zones, and failureCount a node in it.
	zoneIndex, failureCount int
	nodeID                  topology.NodeID
	estimate                estimate
	isInFlight, hasFailed   bool
	lastSendTime            time.Time
}

// Confirmation is shared by the reads that arrive between two probes.
type Confirmation struct {
	done      chan struct{}
	time      clock.Instant
	sequence  uint64
	readCount int
}

// Wait returns a time on the Clock that is not before the call of RequestConfirmation, even if the local clock has
// stopped, or Unconfirmed. It returns within two probe timeouts.
func (c *Confirmation) Wait() clock.Instant {
	<-c.done
	return c.time
}

// NewClock returns a clock without witnesses. It chooses them at the first RequestConfirmation.
func NewClock(config Config) *Clock {
	c := &Clock{config: config, probeCount: promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "tyto_coherence_clock_probes_total", Help: "Requests of this gateway for the time in another zone.",
	})}
	for index := range c.witnesses {
		c.witnesses[index] = &witness{zoneIndex: index}
	}
	c.timer = time.AfterFunc(time.Hour, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.advanceLocked()
	})
	c.timer.Stop()
	return c
}

// Now never decreases.
func (c *Clock) Now() clock.Instant { return c.config.Local.Now().Add(time.Duration(c.loss.Load())) }

// RequestConfirmation starts to confirm the current time, and does not block.
func (c *Clock) RequestConfirmation() *Confirmation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if failpoint.IsEnabled("join-sent-probe") && len(c.sent) > 0 {
		return c.sent[0]
	}
	if c.open != nil {
		c.open.readCount++
		return c.open
	}
	confirmation := &Confirmation{done: make(chan struct{}), readCount: 1}
	c.open = confirmation
	c.advanceLocked()
	return confirmation
}

// advanceLocked sends the probes that are due. A probe that is unanswered after one interval is followed
// by one to the other witness, and any answer completes all earlier Confirmations.
func (c *Clock) advanceLocked() {
	if c.open == nil && len(c.sent) == 0 {
		return
	}
	now, interval := time.Now(), min(max(2*c.meanRoundTrip, minProbeInterval), maxProbeInterval)
	if len(c.sent) == 0 {
		interval = time.Duration(float64(interval) * min(1, c.meanReadCount-1))
	}
	if delay := c.lastSendTime.Add(interval).Sub(now); delay > 0 {
		c.timer.Reset(delay)
		return
	}
	isSent := false
	for _, target := range c.witnesses {
		if !target.isInFlight && (!isSent && !target.hasFailed || now.Sub(target.lastSendTime) >= refreshInterval) {
			c.closeOpenLocked()
			c.sendProbeLocked(target, now)
			isSent = true
		}
	}
	if !slices.ContainsFunc(c.witnesses[:], func(target *witness) bool { return !target.hasFailed }) {
		c.closeOpenLocked()
		c.completeLocked(c.sequence, Unconfirmed)
	} else if isSent {
		c.advanceLocked() // Sets the timer.
	}
}

func (c *Clock) closeOpenLocked() {
	if c.open != nil {
		c.sequence++
		flow.UpdateMean(&c.meanReadCount, float64(c.open.readCount), 4)
		c.open.sequence = c.sequence
		c.open, c.sent = nil, append(c.sent, c.open)
	}
}

// completeLocked reports whether any Confirmation up to sequence was still waiting.
func (c *Clock) completeLocked(sequence uint64, result clock.Instant) bool {
	count := 0
	for ; count < len(c.sent) && c.sent[count].sequence <= sequence; count++ {
		c.sent[count].time = result
		close(c.sent[count].done)
	}
	c.sent = slices.Delete(c.sent, 0, count)
	return count > 0
}

func (c *Clock) sendProbeLocked(target *witness, now time.Time) {
	if target.nodeID == 0 || target.hasFailed {
		target.nodeID = chooseWitness(c.config.View, target.zoneIndex, target.failureCount)
	}
	target.isInFlight, target.lastSendTime, c.lastSendTime = true, now, now
	sequence, sendTime := c.sequence, c.config.Local.Now()
	c.probeCount.Inc()
	probeMethod.Go(c.config.Transport, c.config.View.GetAddress(target.nodeID), &rpc.Empty{}, probeTimeout, func(reading *Reading, err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		defer c.advanceLocked()
		// An old address can belong to another node, which may be in this zone.
		target.isInFlight, target.hasFailed = false, err != nil || reading.NodeId != target.nodeID || c.loss.Load() > maxLoss
		if target.hasFailed {
			target.failureCount++
			return
		}
		c.loss.Add(int64(target.estimate.update(reading, sendTime, c.config.Local.Now())))
		if c.completeLocked(sequence, c.Now()) {
			flow.UpdateMean(&c.meanRoundTrip, min(time.Since(now), maxProbeInterval), 8)
			index := slices.Index(c.witnesses[:], target)
			c.witnesses[0], c.witnesses[index] = target, c.witnesses[0]
		}
	})
}
