package s3

import "sync/atomic"

const (
	maxActiveReads  = 16384
	maxActiveWrites = 8192
	// maxBufferedBytes bounds the request bodies that are held in memory whole.
	maxBufferedBytes = 256 << 20
)

// limit counts a resource that requests hold.
type limit struct{ used atomic.Int64 }

func (l *limit) tryAcquire(amount, capacity int64) bool {
	if l.used.Add(amount) > capacity {
		l.release(amount)
		return false
	}
	return true
}

func (l *limit) release(amount int64) { l.used.Add(-amount) }

// admission refuses work beyond what the node can hold. Reads and writes have separate limits, so
// stalled writes do not stop reads.
type admission struct{ reads, writes, bufferedBytes limit }

func (c *call) admit() error {
	active, capacity := &c.server.admission.reads, int64(maxActiveReads)
	if c.operation.isWrite() {
		active, capacity = &c.server.admission.writes, maxActiveWrites
	}
	if !active.tryAcquire(1, capacity) {
		return errSlowDown
	}
	c.admitted = active
	return nil
}

func (c *call) leaveAdmission() {
	if c.admitted != nil {
		c.admitted.release(1)
		c.admitted = nil
	}
}
