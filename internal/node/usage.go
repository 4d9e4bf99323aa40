package node

import (
	"context"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/disk"
)

const (
	// usageTimeout bounds the delay of heartbeats and metrics by one blocked statfs call.
	usageTimeout = 50 * time.Millisecond
	// firstUsageTimeout replaces it for a disk's first call, which has no previous result.
	firstUsageTimeout = time.Second
)

// usageCache has the last result of a disk's Usage.
type usageCache struct {
	mutex sync.Mutex
	// pending is nil unless a call is running. It is closed when that call ends or times out.
	pending   <-chan struct{}
	hasResult bool
	usage     disk.Usage
	err       error
}

// getRecentUsage returns the result of Usage, or the previous one if the call times out. TotalBytes is 0 until
// the first result. It returns an error for a failed disk, so watchDisk bounds the age of the result.
func (d *nodeDisk) getRecentUsage() (disk.Usage, error) {
	cache := &d.usageCache
	<-cache.startRefresh(d.Disk)
	if err := d.Err(); err != nil {
		return disk.Usage{}, err
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.usage, cache.err
}

// startRefresh calls device.Usage unless a call is running, and returns c.pending.
func (c *usageCache) startRefresh(device *disk.Disk) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending != nil {
		return c.pending
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.pending = ctx.Done()
	timeout := firstUsageTimeout
	if c.hasResult {
		timeout = usageTimeout
	}
	go func() {
		defer cancel()
		defer time.AfterFunc(timeout, cancel).Stop()
		usage, err := device.Usage()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.pending, c.hasResult, c.usage, c.err = nil, true, usage, err
	}()
	return c.pending
}
