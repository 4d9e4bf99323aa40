package flow

import (
	"math"
	"time"
)

const (
	// peerSampleBytes is the time constant of Link.peerByteTime, and peerSampleLifetime the time for which it is valid.
	peerSampleBytes    = 1 << 20
	peerSampleLifetime = time.Minute
	// uploadRateFactor keeps an upload ahead of the appends that store it.
	uploadRateFactor = 1.5
	// receiveLimitInterval is the time after which the limit is set again, because the kernel's tuning overwrites it.
	receiveLimitInterval   = 5 * time.Millisecond
	unlimitedReceiveWindow = 1 << 30
)

func (l *Link) addPeerSample(byteCount int, window *pathWindow) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, sampleCount := time.Now(), max(peerSampleBytes/float64(max(byteCount, 1)), 1)
	if now.Sub(l.peerSampledAt) > peerSampleLifetime {
		sampleCount = 1
	}
	UpdateMean(&l.peerByteTime, max(window.sampled.smoothedRTT, time.Microsecond).Seconds()/window.bytes, sampleCount)
	// The measured delay would not do: it includes the queue of the uploads.
	UpdateMean(&l.peerTarget, window.getTarget(linkAllowance).Seconds(), sampleCount)
	l.peerSampledAt = now
}

// getFairWindow returns the window at which a connection with the round trip minRTT is as fast as those to other nodes.
func (l *Link) getFairWindow(minRTT time.Duration, now time.Time) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.peerSampledAt) > peerSampleLifetime {
		return math.Inf(1)
	}
	return (minRTT.Seconds() + l.peerTarget) / l.peerByteTime
}

// LimitUpload must precede each read of a large body. The client's TCP would otherwise fill the queue in front of the node
// whenever the node has room for another segment, although the body can be stored no faster than it is replicated.
func (c *Conn) LimitUpload() {
	if now := time.Now(); now.Sub(c.receiveLimitedAt) >= receiveLimitInterval {
		path := c.socket.readPathState()
		windowBytes := min(uploadRateFactor*c.link.getFairWindow(path.minRTT, now), unlimitedReceiveWindow)
		c.socket.setReceiveWindow(max(int(windowBytes), 2*minPieceSegments*path.segmentBytes))
		c.receiveLimitedAt = now
	}
}

// EndUpload undoes LimitUpload, if that was called.
func (c *Conn) EndUpload() {
	if !c.receiveLimitedAt.IsZero() {
		c.socket.setReceiveWindow(unlimitedReceiveWindow)
		c.receiveLimitedAt = time.Time{}
	}
}
