package reader

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	maxCachedLocations = 64 << 10
	// A node looks up at most maxStaleLocations moved extents in each locationRefreshInterval.
	maxStaleLocations       = 32
	locationRefreshInterval = time.Second
)

// locationCache has the disks of the extents whose placement hints turned out to be stale. It is safe
// for concurrent use.
type locationCache struct {
	signal chan struct{}
	disks  *otter.Cache[extent.ID, []topology.DiskID]
	// encodings has the extents that were encoded at their last lookup.
	encodings *otter.Cache[extent.ID, *extent.Encoding]
	// firstReplicatedEpoch is a guess from the last lookups: the extents of earlier epochs are probably encoded.
	firstReplicatedEpoch atomic.Uint32

	mutex sync.Mutex // Guards stale.
	// stale has the extents that await a lookup.
	stale map[extent.ID]bool
}

func newLocationCache() *locationCache {
	// Eviction runs on the caller, so the cache owns no goroutine.
	disks := otter.Must(&otter.Options[extent.ID, []topology.DiskID]{MaximumSize: maxCachedLocations, Executor: func(task func()) { task() }})
	encodings := otter.Must(&otter.Options[extent.ID, *extent.Encoding]{MaximumSize: maxCachedEncodings, Executor: func(task func()) { task() }})
	return &locationCache{signal: make(chan struct{}, 1), disks: disks, encodings: encodings, stale: make(map[extent.ID]bool)}
}

// findDisks returns a slice that must not be modified.
func (l *locationCache) findDisks(id extent.ID) (disks []topology.DiskID, found bool) {
	return l.disks.GetIfPresent(id)
}

func (l *locationCache) setDisks(id extent.ID, disks []topology.DiskID) { l.disks.Set(id, disks) }

// markStale does not block. A request beyond maxStaleLocations is dropped; the next read repeats it.
func (l *locationCache) markStale(id extent.ID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.stale) < maxStaleLocations {
		l.stale[id] = true
		flow.Notify(l.signal)
	}
}

func (l *locationCache) takeStale() map[extent.ID]bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer clear(l.stale)
	return maps.Clone(l.stale)
}

// locateSegment returns the disks to read segment from, and whether they come from the extent's row. If a disk has
// failed or was removed, the row is looked up: in the background, or at once if no second disk is left for a hedged read.
func (r *Reader) locateSegment(ctx context.Context, segment *extent.Segment) (disks []topology.DiskID, isFromRow bool) {
	id, snapshot := extent.ID(segment.ExtentId), r.config.View.Snapshot()
	if disks, isFromRow = r.locations.findDisks(id); !isFromRow {
		disks = segment.Disks
	}
	workingCount := 0
	for _, diskID := range disks {
		if disk, _ := snapshot.FindDisk(diskID); disk != nil && disk.State != topology.DiskState_DISK_STATE_FAILED {
			workingCount++
		}
	}
	if workingCount == len(disks) {
		return disks, isFromRow
	}
	if workingCount <= 1 {
		ctx, cancel := context.WithTimeout(ctx, maxHedgeDelay)
		defer cancel()
		if current, err := r.lookUpReplicas(ctx, id); err == nil {
			r.locations.setDisks(id, current)
			return current, true
		}
	}
	r.locations.markStale(id)
	return disks, isFromRow
}

// lookUpReplicas returns the disks on which a segment of the extent is at the segment's own offset.
// It also caches the extent's fragments.
func (r *Reader) lookUpReplicas(ctx context.Context, id extent.ID) ([]topology.DiskID, error) {
	row, err := r.config.Table.GetExtent(ctx, id)
	if err != nil {
		return nil, err
	}
	r.locations.recordEncoding(row)
	return row.GetLayout().ListReplicas(row.Disks), nil
}

// RefreshLocations looks up the extents of which reads have missed a replica, until ctx ends. Reads
// succeed without it, but each would keep asking the disk that the replica has left.
func (r *Reader) RefreshLocations(ctx context.Context) {
	for clock.Sleep(ctx, locationRefreshInterval) {
		select {
		case <-r.locations.signal:
		case <-ctx.Done():
			return
		}
		lookupContext, cancel := context.WithTimeout(ctx, extent.TableTimeout)
		for id := range r.locations.takeStale() {
			if disks, err := r.lookUpReplicas(lookupContext, id); err == nil {
				r.locations.setDisks(id, disks)
			}
		}
		cancel()
	}
}
