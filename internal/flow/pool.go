package flow

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Pool enforces one share of a node's memory. Callers that wait are served in order. It is safe for concurrent use.
type Pool struct {
	capacity  int64
	usedBytes atomic.Int64
	semaphore *semaphore.Weighted
}

// NewPool returns a pool of capacity bytes. A node's shares come from Memory.OpenPool.
func NewPool(capacity int64) *Pool {
	return &Pool{capacity: capacity, semaphore: semaphore.NewWeighted(capacity)}
}

// GetCapacity returns the most bytes that can be acquired at a time.
func (p *Pool) GetCapacity() int64 { return p.capacity }

// TryAcquire takes byteCount bytes if they are free and no caller waits.
func (p *Pool) TryAcquire(byteCount int64) bool {
	if !p.semaphore.TryAcquire(byteCount) {
		return false
	}
	p.usedBytes.Add(byteCount)
	return true
}

// Acquire waits for byteCount bytes, or returns the error of ctx.
func (p *Pool) Acquire(ctx context.Context, byteCount int64) error {
	if err := p.semaphore.Acquire(ctx, byteCount); err != nil {
		return err
	}
	p.usedBytes.Add(byteCount)
	return nil
}

// AcquireWithin is Acquire, but returns context.DeadlineExceeded after timeout. It starts a timer only if it has to wait.
func (p *Pool) AcquireWithin(ctx context.Context, byteCount int64, timeout time.Duration) error {
	if p.TryAcquire(byteCount) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return p.Acquire(ctx, byteCount)
}

// Release returns bytes that have been acquired.
func (p *Pool) Release(byteCount int64) {
	p.usedBytes.Add(-byteCount)
	p.semaphore.Release(byteCount)
}
