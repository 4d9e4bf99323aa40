package rpc

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/xp"
)

const fullPacketBytes = 48 << 10

type writePacer struct {
	writeCount atomic.Int64
	gap        atomic.Int64
	wake       chan struct{}

	mutex sync.Mutex
	held  []*connection
}

func (t *Transport) adjustGap() {
	p := &t.pacer
	rate, gap, limit := p.writeCount.Swap(0)*10, p.gap.Load(), xp.Gap.Load()*1000
	if budget := xp.Budget.Load(); budget > 0 {
		gap = min(limit, max(0, gap+int64(float64(gap+2e6)*min(0.3, 0.5*(float64(rate)/float64(budget)-1)))))
	} else {
		gap = limit
	}
	p.gap.Store(gap)
}

func (c *connection) isWriteDue(now, gap int64) bool {
	total, hasControl := 0, false
	for _, sender := range c.channels {
		count := sender.getQueuedBytes()
		total += count
		hasControl = hasControl || count > 0 && sender.class == ClassControl
	}
	if hasControl {
		gap = gap * xp.ControlGap.Load() / max(1, xp.Gap.Load())
	}
	return total >= fullPacketBytes || now-c.lastWriteTime.Load() >= gap
}

func (c *connection) holdWrite() bool {
	p := &c.transport.pacer
	gap := p.gap.Load()
	if gap == 0 || !c.isShared || c.loopback != nil || xp.Align.Load() == 0 && c.isWriteDue(int64(time.Since(c.transport.startTime)), gap) {
		return false
	}
	p.mutex.Lock()
	p.held = append(p.held, c)
	isFirst := len(p.held) == 1
	p.mutex.Unlock()
	if isFirst {
		select {
		case p.wake <- struct{}{}:
		default:
		}
	}
	return true
}

func (t *Transport) runPacer() {
	p := &t.pacer
	var due []*connection
	for {
		select {
		case <-p.wake:
		case <-t.closed:
			return
		}
		for remaining := 1; remaining > 0; {
			tick := time.Duration(max(xp.Tick.Load(), 1000)) * time.Microsecond
			time.Sleep(tick - time.Since(t.startTime)%tick)
			now, gap := int64(time.Since(t.startTime)+tick/2), p.gap.Load()
			p.mutex.Lock()
			kept := p.held[:0]
			for _, c := range p.held {
				if c.isWriteDue(now, gap) {
					due = append(due, c)
				} else {
					kept = append(kept, c)
				}
			}
			p.held, remaining = kept, len(kept)
			p.mutex.Unlock()
			for _, c := range due {
				c.writeDirectly()
			}
			due = due[:0]
		}
	}
}
