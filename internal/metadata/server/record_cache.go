package server

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/failpoint"
)

const (
	// These two bound a recordCache to about 40 MB.
	recordSlotCount   = 1 << 16
	maxCachedRowBytes = 512
	recordStripeCount = 1 << 10
)

// cachedRow is an immutable copy of one row of the main table, or of its absence.
type cachedRow struct {
	hash uint64
	// owner identifies the localShard, so a snapshot, a split or a merge invalidates its rows.
	owner     uint64
	keyLength int
	isFound   bool
	// data is the key, followed by the record.
	data []byte
}

func (r *cachedRow) getRecord() []byte { return r.data[r.keyLength:] }

// rowID names one row of one localShard.
type rowID struct {
	hash, owner uint64
	key         []byte
}

// recordCache is a direct-mapped cache of object rows for all replicas of a node. It has a row only while storage has
// the same value, so it can replace any read from storage, on a leader or a follower. It is safe for concurrent use.
type recordCache struct {
	slots   [recordSlotCount]atomic.Pointer[cachedRow]
	stripes [recordStripeCount]recordStripe
	// lastOwner is the last value of rowID.owner that was assigned.
	lastOwner atomic.Uint64
}

// recordStripe orders the additions to some slots with the writes to their keys.
type recordStripe struct {
	mutex sync.Mutex
	// version rises at the end of each write, and pendingCount writes have begun and not ended.
	version, pendingCount uint64
}

// find takes no lock, and returns nil if storage must be read.
func (c *recordCache) find(id rowID) *cachedRow {
	row := c.slots[id.hash%recordSlotCount].Load()
	if row == nil || row.hash != id.hash || row.owner != id.owner && !failpoint.IsEnabled("keep-records-of-closed-shard") ||
		!bytes.Equal(row.data[:row.keyLength], id.key) {
		return nil
	}
	return row
}

// fill returns the result of readStorage, and keeps a copy unless a write may have overlapped that call.
func (c *recordCache) fill(id rowID, readStorage func() ([]byte, bool, error)) (record []byte, isFound bool, err error) {
	stripe := &c.stripes[id.hash%recordStripeCount]
	stripe.mutex.Lock()
	version := stripe.version
	stripe.mutex.Unlock()
	if record, isFound, err = readStorage(); err != nil {
		return nil, false, err
	}
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if stripe.version == version && stripe.pendingCount == 0 || failpoint.IsEnabled("cache-record-during-write") {
		c.storeLocked(id, record, isFound)
	}
	return record, isFound, nil
}

func (c *recordCache) storeLocked(id rowID, record []byte, isFound bool) {
	if len(id.key)+len(record) <= maxCachedRowBytes {
		c.slots[id.hash%recordSlotCount].Store(&cachedRow{id.hash, id.owner, len(id.key), isFound, slices.Concat(id.key, record)})
	}
}

// beginWrite precedes the moment at which storage shows a write, and reports whether the row was cached.
func (c *recordCache) beginWrite(id rowID) (wasCached bool) {
	stripe := &c.stripes[id.hash%recordStripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	stripe.pendingCount++
	if wasCached = c.find(id) != nil; wasCached && !failpoint.IsEnabled("keep-record-until-committed") {
		c.slots[id.hash%recordSlotCount].Store(nil)
	}
	return wasCached
}

// endWrite follows beginWrite once storage shows the write, or never will. The writes of one batch end in their order.
func (c *recordCache) endWrite(id rowID, record []byte, isFound, isKept bool) {
	stripe := &c.stripes[id.hash%recordStripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if stripe.version, stripe.pendingCount = stripe.version+1, stripe.pendingCount-1; !isKept {
		return
	}
	// A pending write may be a later one to the same row.
	if stripe.pendingCount == 0 || failpoint.IsEnabled("cache-overwritten-record") {
		c.storeLocked(id, record, isFound)
	}
}
