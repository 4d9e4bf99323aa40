package object

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
)

const (
	// stepTimeout bounds each wait for the cluster. It exceeds a leader failover several times over, and
	// leaves the front end time to answer within five seconds.
	stepTimeout = 4500 * time.Millisecond
	// deadlineGranularity is how long requests keep joining one shared deadline.
	deadlineGranularity = 100 * time.Millisecond
	// minRetryTime is the time that must remain for another attempt after a lost race, so that the
	// request ends with a definite error and not with a commit whose outcome is unknown.
	minRetryTime = 1500 * time.Millisecond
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
	if failpoint.IsEnabled("double-step-timeout") {
		return context.WithTimeout(parent, 2*stepTimeout)
	}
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

// Caller is the client of a write.
type Caller = metadataclient.Caller

// WithCaller makes an operation send no commit after caller has disconnected.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return metadataclient.WithCaller(ctx, caller)
}

// getRemainingTime expects a context from deadlines.limit.
func getRemainingTime(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return time.Until(deadline)
}

func hasTimeForRetry(ctx context.Context) bool { return getRemainingTime(ctx) > minRetryTime }

// stallTimer cancels a transfer that waits for the cluster for stepTimeout at a stretch. It is paused
// while the transfer waits for the client.
type stallTimer struct {
	cancel context.CancelFunc
	// getQueueProgress, if not nil, returns when the queue that the transfer waits in last advanced. With
	// many uploads, each waits longer than stepTimeout for its turn, and canceling them would waste the
	// bytes that they have already written.
	getQueueProgress func() time.Time

	mutex    sync.Mutex // Guards the fields below.
	timer    *time.Timer
	isPaused bool
}

// startStallTimer waits for firstTimeout until the first restart.
func startStallTimer(parent context.Context, firstTimeout time.Duration, getQueueProgress func() time.Time) (context.Context, *stallTimer) {
	ctx, cancel := context.WithCancel(parent)
	s := &stallTimer{cancel: cancel, getQueueProgress: getQueueProgress}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timer = time.AfterFunc(firstTimeout, s.expire)
	return ctx, s
}

func (s *stallTimer) expire() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	idleTime := stepTimeout
	if s.getQueueProgress != nil {
		idleTime = time.Since(s.getQueueProgress())
	}
	switch {
	case s.isPaused:
	case idleTime < stepTimeout:
		s.timer.Reset(stepTimeout - idleTime)
	default:
		s.cancel()
	}
}

func (s *stallTimer) pause() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isPaused = true
	s.timer.Stop()
}

func (s *stallTimer) restart() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isPaused = false
	s.timer.Reset(stepTimeout)
}

// stop also cancels the transfer's context.
func (s *stallTimer) stop() {
	s.pause()
	s.cancel()
}
