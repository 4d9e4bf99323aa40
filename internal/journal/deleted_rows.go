package journal

import (
	"bytes"
	"context"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A scan steps over the tombstone of each deleted row until a compaction removes it, and Pebble schedules none because
// of scans. So scans start one when they have wasted about as much time as it takes (journal/bugs/listing-deleted-keys.md).
const (
	// A scan is wasteful if it visits at least minSkippedEntries, and skippedEntriesPerStep for each of its steps.
	minSkippedEntries     = 4096
	skippedEntriesPerStep = 16
	// Skipping one entry takes about as long as compacting compactedBytesPerEntry.
	compactedBytesPerEntry = 16
	// minCompactionBytes stands for the flush, and for the parts of files outside the span.
	minCompactionBytes = 16 << 20
)

// tombstoneCompactor runs at most one compaction at a time. It is safe for concurrent use.
type tombstoneCompactor struct {
	db *database
	// ctx ends when the database admits no more users.
	ctx    context.Context
	cancel context.CancelFunc
	// skippedCount sums the entries of the wasteful scans since the last compaction.
	skippedCount atomic.Uint64
	isRunning    atomic.Bool
}

// observeScan precedes iterator.Close. It never blocks.
func (c *tombstoneCompactor) observeScan(iterator *pebble.Iterator, bounds span) {
	stats := iterator.Stats()
	visitedCount := stats.InternalStats.PointCount
	stepCount := uint64(stats.ForwardSeekCount[pebble.InterfaceCall] + stats.ForwardStepCount[pebble.InterfaceCall])
	if visitedCount < max(minSkippedEntries, skippedEntriesPerStep*stepCount) {
		return
	}
	if c.skippedCount.Add(visitedCount)*compactedBytesPerEntry < minCompactionBytes || !c.db.acquire() {
		return
	}
	if !c.isRunning.CompareAndSwap(false, true) {
		c.db.release()
		return
	}
	if iterator.Valid() {
		bounds.upper = append(bytes.Clone(iterator.Key()), 0)
	}
	go func() {
		defer c.db.release()
		defer c.isRunning.Store(false)
		c.compactIfDue(bounds)
	}()
}

// compactIfDue ignores errors, because Pebble also reports those of the disk to the store.
func (c *tombstoneCompactor) compactIfDue(bounds span) {
	spanBytes, err := c.db.EstimateDiskUsage(bounds.lower, bounds.upper)
	if err == nil && c.skippedCount.Load()*compactedBytesPerEntry >= spanBytes {
		_ = c.db.Compact(c.ctx, bounds.lower, bounds.upper, false)
		c.skippedCount.Store(0)
	}
}
