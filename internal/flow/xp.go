package flow

import (
	"context"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
)

func getSetting(name string) float64 {
	value, _ := strconv.ParseFloat(os.Getenv(name), 64)
	return value
}

// Switches of an experiment.
var (
	XPFixedRate   = getSetting("XP_FIXED") * 1e6
	XPTarget      = time.Duration(getSetting("XP_TARGET") * 1e6)
	XPWindow      = int(getSetting("XP_WINDOW"))
	XPSegmentSize = int(getSetting("XP_SEGMENT")) << 10
	XPLinkOnly    = getSetting("XP_LINK_ONLY") > 0
	XPLocal       = getSetting("XP_LOCAL") > 0
	XPFetchSlots  = make(chan struct{}, XPWindow)
)

var pacer = struct {
	mutex                   sync.Mutex
	cost, usedCost          float64
	next, observedAt, cutAt time.Time
	rate                    float64
	meter                   RateMeter
	waiting                 chan struct{}
}{rate: 4e9, waiting: make(chan struct{}, 1)}

// XPObserveSmallRead lowers the rate of large bytes after a late read, and raises it otherwise.
func XPObserveSmallRead(latency time.Duration) {
	if XPTarget == 0 {
		return
	}
	p, now := &pacer, time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	elapsed := min(now.Sub(p.observedAt), 100*time.Millisecond)
	p.observedAt = now
	used := p.meter.AddEvents(0, now)
	if latency > XPTarget {
		if now.Sub(p.cutAt) > 30*time.Millisecond && used > 1e6 {
			p.rate, p.cutAt = max(min(p.rate, 1.5*used)*0.85, 2e6), now
		}
	} else if used > p.rate/2 {
		p.rate *= 1 + 0.15*elapsed.Seconds()
	}
}

// XPPaceLarge returns when byteCount large bytes may move.
func XPPaceLarge(ctx context.Context, byteCount int) {
	if XPTarget == 0 && XPFixedRate == 0 {
		return
	}
	p := &pacer
	select {
	case p.waiting <- struct{}{}:
	case <-ctx.Done():
		return
	}
	defer func() { <-p.waiting }()
	clock.Sleep(ctx, time.Until(p.next))
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.meter.AddEvents(byteCount, now)
	if XPFixedRate > 0 {
		p.rate = XPFixedRate
	} else if now.Sub(p.observedAt) > 2*time.Second {
		p.rate = 4e9
	}
	if earliest := now.Add(-timerSlack); p.next.Before(earliest) {
		p.next = earliest
	}
	p.next = p.next.Add(time.Duration(float64(byteCount) / p.rate * 1e9))
}
