package lookup

import (
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
)

// A follower has stalled if it answers nothing for stallFactor times the mean latency of followers, plus stallMargin.
const (
	stallFactor = 4
	stallMargin = 5 * time.Millisecond
)

// stallDetector lets the reads that wait for a silent follower go to the leader long before their calls time out.
// It has one timer, however many calls are in flight. It is safe for concurrent use.
type stallDetector struct {
	// latency is shared by all followers, so that a new route starts with an estimate.
	latency *flow.MovingMean

	mutex         sync.Mutex
	inFlightCount int
	// silenceStart is the last reply, or the first call after it if none was in flight then.
	silenceStart time.Time
	isTimerSet   bool
	// stalled is closed at a stall, and replaced at the next reply. It is nil before its first use.
	stalled   chan struct{}
	isStalled bool
}

// getSignal returns a channel that is closed once the follower has stalled.
func (d *stallDetector) getSignal() <-chan struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.getSignalLocked()
}

func (d *stallDetector) getSignalLocked() chan struct{} {
	if d.stalled == nil {
		d.stalled = make(chan struct{})
	}
	return d.stalled
}

func (d *stallDetector) beginCall() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.inFlightCount++; d.inFlightCount == 1 {
		d.silenceStart = time.Now()
	}
	if !d.isTimerSet {
		d.checkLocked()
	}
}

func (d *stallDetector) endCall(latency time.Duration) {
	d.latency.AddSample(min(latency, stallFactor*d.latency.Get()+stallMargin), 16)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.inFlightCount, d.silenceStart = d.inFlightCount-1, time.Now(); d.isStalled {
		d.stalled, d.isStalled = nil, false
		d.checkLocked() // No timer is set during a stall.
	}
}

func (d *stallDetector) checkLocked() {
	remaining := time.Until(d.silenceStart.Add(stallFactor*d.latency.Get() + stallMargin))
	switch {
	case d.inFlightCount == 0 || d.isStalled:
	case remaining <= 0:
		d.isStalled = true
		close(d.getSignalLocked())
	default:
		d.isTimerSet = true
		time.AfterFunc(remaining, func() {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.isTimerSet = false
			d.checkLocked()
		})
	}
}
