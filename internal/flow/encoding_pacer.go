package flow

import (
	"context"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
)

// journal/decisions/cold-reads.md has the measurements behind these values.
const (
	// encodedBytesPerThread is in bytes of extents per second. It costs the cluster about a twentieth of a core.
	encodedBytesPerThread = 3 << 20
	// A node stores five bytes for each that clients write, so encoding keeps up at a fifth of that rate. The work is uneven.
	encodedShareOfWrites = 0.5
)

// EncodingPacer bounds the rate at which a node encodes while it serves clients. A Throttle alone follows mean
// latencies, and lets a backlog use so much CPU that the slowest requests take four times as long. Unlike repair, a
// backlog is not urgent. It is safe for concurrent use. A nil EncodingPacer does not limit anything.
type EncodingPacer struct {
	throttle    *Throttle
	threadCount int

	mutex     sync.Mutex // Guards nextStart.
	nextStart time.Time
}

// NewEncodingPacer returns a pacer for a node with threadCount threads, which learns of clients from throttle. It returns nil for a nil throttle.
func NewEncodingPacer(throttle *Throttle, threadCount int) *EncodingPacer {
	if throttle == nil {
		return nil
	}
	return &EncodingPacer{throttle: throttle, threadCount: threadCount}
}

// Wait returns when byteCount bytes of an extent may be encoded.
func (p *EncodingPacer) Wait(ctx context.Context, byteCount int) error {
	if p == nil {
		return nil
	}
	now := time.Now()
	p.throttle.mutex.Lock()
	hasClients, writeRate := now.Sub(p.throttle.foregroundAt) < probePeriod, p.throttle.writeRate
	p.throttle.mutex.Unlock()
	if !hasClients {
		return nil
	}
	rate := float64(p.threadCount)*encodedBytesPerThread + encodedShareOfWrites*writeRate
	p.mutex.Lock()
	delay := max(p.nextStart.Sub(now), -timerSlack)
	p.nextStart = now.Add(delay + time.Duration(float64(byteCount)/rate*float64(time.Second)))
	p.mutex.Unlock()
	// Short delays add up, so that a caller with small units does not sleep for each.
	if delay > timerSlack && !clock.Sleep(ctx, delay) {
		return ctx.Err()
	}
	return nil
}
