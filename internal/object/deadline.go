package object

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// stepTimeout bounds each wait for the cluster. It exceeds a leader failover several times over, and
	// leaves the front end time to answer within five seconds.
	stepTimeout = 4500 * time.Millisecond
	// deadlineGranularity is how long requests keep joining one shared deadline.
	deadlineGranularity = 100 * time.Millisecond
)

// deadlines hands out contexts that expire after about stepTimeout. Requests that cannot be canceled
// and start at nearly the same time share one context, so a request costs no timer and no allocation.
type deadlines struct {
	current atomic.Pointer[sharedDeadline]
}

type sharedDeadline struct {
	ctx context.Context
	// cancel releases a context that lost the race to be published; the others expire by themselves.
	cancel  context.CancelFunc
	created time.Time
}

// limit returns a context that ends with parent or after about stepTimeout.
func (d *deadlines) limit(parent context.Context) (context.Context, context.CancelFunc) {
	if parent.Done() != nil {
		return context.WithTimeout(parent, stepTimeout)
	}
	current := d.current.Load()
	if current != nil && time.Since(current.created) < deadlineGranularity {
		return current.ctx, func() {}
	}
	next := &sharedDeadline{created: time.Now()}
	next.ctx, next.cancel = context.WithTimeout(context.Background(), stepTimeout)
	if d.current.CompareAndSwap(current, next) {
		return next.ctx, func() {}
	}
	return next.ctx, next.cancel
}

// stallTimer cancels a transfer that waits for the cluster for stepTimeout at a stretch. It is paused
// while the transfer waits for the client.
type stallTimer struct {
	timer  *time.Timer
	cancel context.CancelFunc
}

func startStallTimer(parent context.Context) (context.Context, stallTimer) {
	ctx, cancel := context.WithCancel(parent)
	return ctx, stallTimer{timer: time.AfterFunc(stepTimeout, cancel), cancel: cancel}
}

func (s stallTimer) pause()   { s.timer.Stop() }
func (s stallTimer) restart() { s.timer.Reset(stepTimeout) }

// stop also cancels the transfer's context.
func (s stallTimer) stop() {
	s.timer.Stop()
	s.cancel()
}
