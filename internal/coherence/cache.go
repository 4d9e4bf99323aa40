package coherence

import (
	"bytes"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/fifocache"
)

const (
	// A lease saves one validation per read and costs a round trip in the next write. A key that has
	// never been seen to change is leased at its second read. Any other must show that one of its
	// versions is read often enough to repay that cost.
	unchangedKeyReadCount = 2
	changedKeyReadCount   = 8

	// A key is hot after hotChangeCount consecutive versions that were each cached for less than
	// hotVersionLifetime.
	hotChangeCount     = 8
	hotVersionLifetime = 50 * time.Millisecond

	// entryOverheadBytes estimates the memory of an entry and its decoded record beyond the encoding.
	entryOverheadBytes = 700
)

// Entry is one version of a cached record. Its exported fields are immutable.
type Entry[Record any] struct {
	Lease  Lease
	Key    Key
	Record Record
	Stamp  Stamp

	encoded   []byte
	firstSeen clock.Instant
	// readCount stops at changedKeyReadCount, so the hits of a popular entry write no shared memory.
	readCount         atomic.Uint32
	requiredReadCount uint32
	rapidChangeCount  uint32
	// isEncodedOnly marks an entry without Record, which the cache never returns.
	isEncodedOnly bool
}

// GetEncoding returns the stored form of Record, which must not be modified.
func (e *Entry[Record]) GetEncoding() []byte { return e.encoded }

// CountRead records one read of the entry.
func (e *Entry[Record]) CountRead() {
	if e.readCount.Load() < changedKeyReadCount {
		e.readCount.Add(1)
	}
}

// NeedsLease reports whether the key is read often enough, relative to its writes, to ask for a lease.
func (e *Entry[Record]) NeedsLease() bool {
	return e != nil && e.readCount.Load() >= e.requiredReadCount
}

// IsHot reports whether the key changes so often that nearly every validation returns a new version.
func (e *Entry[Record]) IsHot(now clock.Instant) bool {
	return e != nil && e.rapidChangeCount >= hotChangeCount && now.Sub(e.firstSeen) < hotVersionLifetime
}

// Cache holds a gateway's records. An entry proves nothing by being here, so entries may be stored in
// any order and evicted at any time. It is safe for concurrent use.
//
// Most keys are read once, and decoded records would be most of the garbage collector's work. So the cache keeps
// only the encoding until a key's second read (journal/measurements/cost-per-request.md).
type Cache[Record any] struct {
	entries *fifocache.Cache[uint64, *Entry[Record]]
	decode  func(encoded []byte) (Record, error)
}

// NewCache returns a cache of about capacityBytes. The records that decode returns may alias encoded.
func NewCache[Record any](capacityBytes uint64, decode func(encoded []byte) (Record, error)) *Cache[Record] {
	return &Cache[Record]{decode: decode, entries: fifocache.New[uint64](fifocache.Options[*Entry[Record]]{
		CapacityBytes: int64(capacityBytes),
		GetSize:       func(entry *Entry[Record]) int { return entryOverheadBytes + len(entry.Key.Name) + 2*len(entry.encoded) },
		OnRemoval:     func(entry *Entry[Record]) { entry.Lease.release() },
	})}
}

// Find returns the entry of key, whose HashKey is hash, or nil.
func (c *Cache[Record]) Find(hash uint64, key Key) *Entry[Record] {
	entry, isFound := c.entries.Get(hash)
	if !isFound || entry.Key != key {
		return nil
	}
	if entry.isEncodedOnly {
		var err error
		entry = entry.copyFirstVersion()
		if entry.Record, err = c.decode(entry.encoded); err != nil {
			return nil // Store has decoded the same bytes.
		}
		c.entries.Set(hash, entry)
	}
	return entry
}

// copyFirstVersion copies an entry that has been read once, without its record and its lease.
func (e *Entry[Record]) copyFirstVersion() *Entry[Record] {
	copied := &Entry[Record]{Key: e.Key, Stamp: e.Stamp, encoded: e.encoded, firstSeen: e.firstSeen, requiredReadCount: e.requiredReadCount}
	copied.Lease.hash = e.Lease.hash
	copied.readCount.Store(1)
	return copied
}

// Store caches the record that the leader returned for a validation. It retains neither encoded nor
// the memory of the key's name.
func (c *Cache[Record]) Store(validation *Validation[Record], encoded []byte, stamp Stamp, now clock.Instant) (*Entry[Record], error) {
	if cached := validation.Cached; cached != nil && stamp == (Stamp{}) && bytes.Equal(cached.encoded, encoded) {
		return cached, nil // A follower has no stamp to add.
	}
	entry := &Entry[Record]{Stamp: stamp, firstSeen: now, requiredReadCount: unchangedKeyReadCount}
	entry.Lease.hash = validation.Hash
	previous := validation.Cached
	if previous != nil && bytes.Equal(previous.encoded, encoded) {
		entry.Key, entry.Record, entry.encoded, entry.firstSeen = previous.Key, previous.Record, previous.encoded, previous.firstSeen
		entry.requiredReadCount, entry.rapidChangeCount = previous.requiredReadCount, previous.rapidChangeCount
		entry.readCount.Store(previous.readCount.Load())
	} else {
		entry.Key = validation.Key
		entry.Key.Name, entry.encoded = cloneTogether(validation.Key.Name, encoded)
		var err error
		if entry.Record, err = c.decode(entry.encoded); err != nil {
			return nil, err
		}
		entry.readCount.Store(1)
		entry.inheritRates(previous)
	}
	stored := entry
	if previous == nil {
		stored = entry.copyFirstVersion()
		stored.isEncodedOnly = true
		entry.Lease.release() // A first read requests no lease, and no eviction would end one.
	}
	c.entries.Set(validation.Hash, stored)
	return entry, nil
}

// cloneTogether copies name and encoded into one allocation, because a collection costs time for each.
func cloneTogether(name string, encoded []byte) (string, []byte) {
	buffer := append(append(make([]byte, 0, len(name)+len(encoded)), name...), encoded...)
	return unsafe.String(unsafe.SliceData(buffer), len(name)), buffer[len(name):]
}

// inheritRates derives the read and write rates of the key from the version that e replaces.
func (e *Entry[Record]) inheritRates(previous *Entry[Record]) {
	if previous == nil {
		return
	}
	if previous.readCount.Load() < changedKeyReadCount {
		e.requiredReadCount = changedKeyReadCount
	}
	if e.firstSeen.Sub(previous.firstSeen) < hotVersionLifetime {
		e.rapidChangeCount = min(previous.rapidChangeCount+1, hotChangeCount)
	}
}

// Remove drops the entry with the given hash, if any.
func (c *Cache[Record]) Remove(hash uint64) { c.entries.Remove(hash) }
