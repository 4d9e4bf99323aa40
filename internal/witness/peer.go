package witness

import (
	"slices"
	sync "sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
)

const (
	// The samples span more time than a lease lasts, so a busy Peer has one from before any valid lease.
	sampleCount, sampleInterval = 10, 100 * time.Millisecond
	// A healthy server's lease started less than minSampleAge ago.
	minSampleAge = 250 * time.Millisecond
	// The drift margins shorten a lease by about an eighth of the age of the sample.
	maxSampleAge = 3 * time.Second
)

// sample says that the peer's clock read remoteTime after the gateway's Clock read sendTime.
type sample struct{ sendTime, remoteTime clock.Instant }

// Peer relates the clock of one server to the gateway's Clock. The zero value knows nothing. It is safe
// for concurrent use.
type Peer struct {
	mutex  sync.Mutex
	bootID uint64
	// samples has the newest first.
	samples [sampleCount]sample
}

// ConvertTime records the reading in the reply to a request that was sent at sendTime. It returns a time
// on the gateway's Clock that precedes every moment at which the peer's clock read remoteTime, or 0 if it knows none.
func (p *Peer) ConvertTime(remoteTime clock.Instant, reading *Reading, sendTime clock.Instant) clock.Instant {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bootID != reading.BootId {
		p.bootID, p.samples = reading.BootId, [sampleCount]sample{}
	}
	if sendTime.Sub(p.samples[0].sendTime) >= sampleInterval {
		copy(p.samples[1:], p.samples[:])
		p.samples[0] = sample{sendTime, clock.Instant(reading.Time)}
	}
	for _, earlier := range p.samples {
		// An equal reading proves no order, because the clock may have been stopped.
		if earlier.remoteTime < remoteTime && earlier.isUsable(sendTime) {
			return earlier.sendTime.Add(convertDuration(remoteTime.Sub(earlier.remoteTime)))
		}
	}
	return 0
}

func (s sample) isUsable(now clock.Instant) bool {
	return s.sendTime != 0 && now.Sub(s.sendTime) <= maxSampleAge
}

// IsKnown reports whether ConvertTime will probably succeed for the lease in the reply to a request sent at now.
func (p *Peer) IsKnown(now clock.Instant) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.samples[:], func(s sample) bool { return s.isUsable(now) && now.Sub(s.sendTime) >= minSampleAge })
}
