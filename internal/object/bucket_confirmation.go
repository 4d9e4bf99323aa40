package object

import (
	"context"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/metadata"
)

const (
	// maxConfirmationDelay is how long a shared read waits for the previous one, while further writes join it.
	maxConfirmationDelay = 2 * time.Millisecond
	// sharedConfirmationTimeout ends a write's wait for the read of another, whose shard may be unavailable.
	sharedConfirmationTimeout = 50 * time.Millisecond
)

// bucketConfirmer lets concurrent writes to a bucket share the read that confirms its cached configuration. Any shard of the
// bucket can answer that (I13), but only for the writes that arrived before the read began. Its zero value is ready for use.
type bucketConfirmer struct {
	mutex sync.Mutex
	// newest has the last confirmation of each bucket name, until that ends.
	newest map[string]*confirmation
}

type confirmation struct {
	// isStarted is guarded by bucketConfirmer.mutex. No write joins once it is set.
	isStarted bool
	done      chan struct{}
	// bucket and err are valid after done is closed.
	bucket *metadata.Bucket
	err    error
}

// confirmBucket returns the result of read, or that of another write's successful read for name that began during this call.
func (c *bucketConfirmer) confirmBucket(ctx context.Context, name string, read func() (*metadata.Bucket, error)) (*metadata.Bucket, error) {
	c.mutex.Lock()
	previous := c.newest[name]
	if previous != nil && !previous.isStarted {
		c.mutex.Unlock()
		if previous.waitUntilDone(ctx, sharedConfirmationTimeout) && previous.err == nil {
			return previous.bucket, nil
		}
		return read()
	}
	if c.newest == nil {
		c.newest = make(map[string]*confirmation)
	}
	own := &confirmation{isStarted: previous == nil, done: make(chan struct{})}
	c.newest[name] = own
	c.mutex.Unlock()

	if previous != nil {
		previous.waitUntilDone(ctx, maxConfirmationDelay)
		c.mutex.Lock()
		own.isStarted = true
		c.mutex.Unlock()
	}
	own.bucket, own.err = read()
	c.mutex.Lock()
	if c.newest[name] == own {
		delete(c.newest, name)
	}
	c.mutex.Unlock()
	close(own.done)
	return own.bucket, own.err
}

func (c *confirmation) waitUntilDone(ctx context.Context, timeout time.Duration) (isDone bool) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-c.done:
		return true
	case <-timer.C:
	case <-ctx.Done():
	}
	return false
}
