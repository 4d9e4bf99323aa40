package extent

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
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

	mutex sync.Mutex // Guards the maps.
	disks map[ID][]topology.DiskID
	// stale has the extents that await a lookup.
	stale map[ID]bool
}

func newLocationCache() *locationCache {
	return &locationCache{signal: make(chan struct{}, 1), disks: make(map[ID][]topology.DiskID), stale: make(map[ID]bool)}
}

// findDisks returns a slice that must not be modified.
func (l *locationCache) findDisks(id ID) (disks []topology.DiskID, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	disks, found = l.disks[id]
	return disks, found
}

func (l *locationCache) setDisks(id ID, disks []topology.DiskID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for victim := range l.disks {
		if len(l.disks) < maxCachedLocations {
			break
		}
		delete(l.disks, victim)
	}
	l.disks[id] = disks
}

// markStale does not block. A request beyond maxStaleLocations is dropped; the next read repeats it.
func (l *locationCache) markStale(id ID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.stale) < maxStaleLocations {
		l.stale[id] = true
		notify(l.signal)
	}
}

func (l *locationCache) takeStale() map[ID]bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer clear(l.stale)
	return maps.Clone(l.stale)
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
		lookupContext, cancel := context.WithTimeout(ctx, tableTimeout)
		for id := range r.locations.takeStale() {
			if row, err := r.config.Table.GetExtent(lookupContext, id); err == nil {
				r.locations.setDisks(id, row.Disks)
			}
		}
		cancel()
	}
}
