package journal

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/topology"
)

// The log shrinks with the space of its disk, so that a store can run within its ballast. See journal/decisions/ballast.md.
const (
	// A segment, and the log that is retained for followers, may each take this fraction of the space.
	segmentSpaceDivisor, retainedSpaceDivisor = 16, 4
	// lowSpaceMaintenanceInterval replaces maintenanceInterval while the space limits the segments.
	lowSpaceMaintenanceInterval = 200 * time.Millisecond
	// compactionRetryDelay is the backoff that Pebble lacks after errCompactionDeferred.
	compactionRetryDelay = time.Second
	// A store lacks space for deferralLifetime after errCompactionDeferred, so that it stops growing until a compaction fits.
	deferralLifetime = 10 * time.Second

	compactionWriteCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// errCompactionDeferred aborts a compaction of the database, whose output would take the space that the log and the flushes need.
var errCompactionDeferred = errors.New("journal: too little space for a compaction")

// compactionOutput is a table that a compaction writes. After an error Pebble deletes the outputs and starts again.
type compactionOutput struct {
	vfs.File
	guard *guardedFS
}

func (f *compactionOutput) Write(data []byte) (int, error) {
	if f.guard.getSpace().IsExhausted() {
		f.guard.lastDeferral.Store(new(time.Now()))
		return 0, errCompactionDeferred
	}
	return f.File.Write(data)
}

func (g *guardedFS) hasDeferredCompaction(maxAge time.Duration) bool {
	last := g.lastDeferral.Load()
	return last != nil && time.Since(*last) < maxAge
}

// LacksSpace reports whether the store has used half of its ballast, or cannot compact its database.
func (s *Store) LacksSpace() bool {
	return s.config.Disk.GetJournalSpace().IsCritical() || s.db.fs.hasDeferredCompaction(deferralLifetime)
}

// getSegmentLimit returns the present limit of a segment's size, which is at most maxBytes.
func getSegmentLimit(device *disk.Disk, maxBytes int64) int64 {
	limit := int64(device.GetJournalSpace().AvailableBytes) / segmentSpaceDivisor / firstSegmentBytes * firstSegmentBytes
	return min(max(limit, firstSegmentBytes), maxBytes)
}

// getRetainedLimit returns the present value of Config.RetainedLogBytes.
func (s *Store) getRetainedLimit() int64 {
	return min(s.config.RetainedLogBytes, int64(s.config.Disk.GetJournalSpace().AvailableBytes)/retainedSpaceDivisor)
}

// LacksSpace reports whether this replica leads, and the voters without Store.LacksSpace are no majority.
// The application must then propose only the commands that lead to free space.
func (r *Replica) LacksSpace() bool { return r.lacksSpace.Load() }

// updateLacksSpace counts a follower with its last report. One that has sent none counts as having space.
func (g *group) updateLacksSpace() {
	if g.replica == nil {
		return
	}
	g.replica.lacksSpace.Store(g.leadership != nil && !g.state.hasMajority(func(voter topology.StoreID) bool {
		if voter == g.store.ID() {
			return !g.store.latencyMeter.latencies.GetLacksSpace()
		}
		follower := g.leadership.followers[voter]
		return follower == nil || !follower.latencies.GetLacksSpace()
	}))
}
