package workload

import (
	"sync"
	"time"
)

const (
	// probeInterval is the resolution of an availability gap.
	probeInterval   = 100 * time.Millisecond
	maxProbeWorkers = 9
	probeSize       = 4 * kibibyte
)

// probe measures the availability of one key. Ordinary traffic cannot: a long pause between two
// successes on a key usually means that nobody asked for it. A probe writes and reads its key at a
// fixed interval through whichever of its connections is free, so one dead endpoint is no gap.
type probe struct {
	key     key
	workers []*worker

	mutex         sync.Mutex
	writes, reads gapTracker
}

// gapTracker holds the longest time between two successes.
type gapTracker struct {
	lastSuccess instant
	longest     time.Duration
}

func (t *gapTracker) addSuccess(now instant) {
	t.longest, t.lastSuccess = max(t.longest, now-t.lastSuccess), max(t.lastSuccess, now)
}

// KeyGap is the longest time without a successful write, and without a successful read, of one key.
type KeyGap struct {
	Key               string  `json:"key"`
	WriteMilliseconds float64 `json:"write_ms"`
	ReadMilliseconds  float64 `json:"read_ms"`
}

func (p *probe) start(l *load) {
	p.writes = gapTracker{lastSuccess: l.run.getTime()}
	p.reads = p.writes
	// Each value selects a write or a read. A receiver that is blocked on a request takes none.
	requests := make(chan bool)
	for _, w := range p.workers {
		l.goroutines.Go(func() {
			for l.waitForConnection(w) {
				isWrite, isOpen := <-requests
				if !isOpen {
					return
				}
				p.sendRequest(w, isWrite)
			}
		})
	}
	l.goroutines.Go(func() {
		defer close(requests)
		for isWrite := true; sleep(l.ctx, probeInterval/2); isWrite = !isWrite {
			select {
			case requests <- isWrite:
			case <-l.ctx.Done():
			}
		}
	})
}

func (p *probe) sendRequest(w *worker, isWrite bool) {
	var succeeded bool
	tracker := &p.reads
	if isWrite {
		tracker, succeeded = &p.writes, w.putObject(p.key, probeSize, condition{})
	} else {
		succeeded = w.readObject(p.key, readOptions{})
	}
	if succeeded {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		tracker.addSuccess(w.run.getTime())
	}
}

// getGap counts a gap that is still open at end.
func (p *probe) getGap(end instant) KeyGap {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writes.addSuccess(end)
	p.reads.addSuccess(end)
	return KeyGap{p.key.String(), toMilliseconds(p.writes.longest), toMilliseconds(p.reads.longest)}
}
