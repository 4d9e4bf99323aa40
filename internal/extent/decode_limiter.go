package extent

import (
	"context"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
)

// On busy disks every read is late, and each decode adds up to twelve reads to their queues. See journal/reviews/erasure-coding.md.
const (
	maxHedgedDecodes = 2
	// A hedge whose inputs take longer than maxIdleLatency has found the other disks busy too. It keeps its slot for
	// hedgePenaltyFactor times that latency.
	maxIdleLatency     = 150 * time.Millisecond
	hedgePenaltyFactor = 16
	maxHedgePenalty    = 30 * time.Second
	// From this age a hedge needs only memory, so that a stalled disk fails no request while the slots are taken.
	// Its queue timeout still keeps it off busy disks.
	overdueHedgeDelay = 2 * time.Second
	// overdueRetryInterval applies while it lacks that memory.
	overdueRetryInterval = 100 * time.Millisecond
)

// DecodeLimiter bounds the decodes of a node's FragmentReaders, each of which reads DataCount times its range.
// It is safe for concurrent use.
type DecodeLimiter struct {
	// hedgeSlots has an element for each decode of a range whose own disk may still answer.
	hedgeSlots chan struct{}
	// inputBytes has the inputs of the other decodes.
	inputBytes *flow.Pool
}

// NewDecodeLimiter returns a limiter under which the inputs of the decodes without a hedge slot take their memory from inputBytes.
func NewDecodeLimiter(inputBytes *flow.Pool) *DecodeLimiter {
	return &DecodeLimiter{hedgeSlots: make(chan struct{}, maxHedgedDecodes), inputBytes: inputBytes}
}

// reserveInputs waits until byteCount fits, or until no other decode runs. A nil l has no limit.
func (l *DecodeLimiter) reserveInputs(ctx context.Context, byteCount int64) (release func(), err error) {
	if l == nil {
		return func() {}, nil
	}
	byteCount = min(byteCount, l.inputBytes.GetCapacity())
	if err := l.inputBytes.Acquire(ctx, byteCount); err != nil {
		return nil, err
	}
	return func() { l.inputBytes.Release(byteCount) }, nil
}

// tryReserveInputs is reserveInputs, but returns nil instead of waiting.
func (l *DecodeLimiter) tryReserveInputs(byteCount int64) (release func()) {
	if byteCount = min(byteCount, l.inputBytes.GetCapacity()); !l.inputBytes.TryAcquire(byteCount) {
		return nil
	}
	return func() { l.inputBytes.Release(byteCount) }
}

// releaseHedgeSlot takes the latency of the slowest input that the hedge has used, or has awaited if it did not finish.
func (l *DecodeLimiter) releaseHedgeSlot(inputLatency time.Duration, isFinished bool) {
	if isFinished && inputLatency <= maxIdleLatency {
		<-l.hedgeSlots
	} else {
		time.AfterFunc(min(hedgePenaltyFactor*inputLatency, maxHedgePenalty), func() { <-l.hedgeSlots })
	}
}
