package writer

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// extentLease is the time after allocation for which appends count. It saves a writer that was suspended
	// from appending bytes whose commit the shards would refuse.
	extentLease = 5 * time.Minute
	// releaseTimeout is how long a retired extent waits for its commits before it publishes its length
	// and stays open for them.
	releaseTimeout = 2 * time.Second

	tableRetryInterval = time.Second
	// maxTableAttempts bounds the retries of deleting the row of an unused extent. Repair seals a row that stays open
	// once its epoch is no longer active, and stops it earlier if it has a failed or draining disk.
	maxTableAttempts = 20
	// unlimitedAttempts applies to an extent with bytes, because only its writer knows which copies are missing. Their
	// number is bounded, since no extent can be created while the table is unavailable.
	unlimitedAttempts = 0
)

var errForeignRow = errors.New("the row belongs to another writer")

// openExtent is the writer's state of one extent, from its allocation until it is closed. It belongs
// in turn to the allocator, to one append stream, and to the goroutine that retire starts.
type openExtent struct {
	writer       *Writer
	row          *extent.Row // As created; immutable.
	zones        [2]string
	allocatedAt  clock.Instant
	asyncReplica asyncReplica
	isCreated    bool // The table has acknowledged the row.

	firstAppendAt time.Time
	rotationCount uint64 // The writer's at firstAppendAt.
	length        uint64 // Acknowledged by all write replicas.
	sampler       sampler

	// references counts the frames that are not released, plus one until the extent is retired.
	references atomic.Int64
	released   chan struct{}
	// heldBytes is the size of those frames. length and firstAppendAt are immutable once isRetired is set.
	heldBytes atomic.Int64
	isRetired atomic.Bool
	// acknowledgedLength is length for other goroutines.
	acknowledgedLength atomic.Uint64
}

func newOpenExtent(writer *Writer, row *extent.Row, zones [2]string) *openExtent {
	target := &openExtent{writer: writer, row: row, zones: zones, allocatedAt: writer.config.Clock.Now(), released: make(chan struct{})}
	target.asyncReplica = asyncReplica{writer: writer, id: extent.ID(row.Id), disk: getAsyncDisk(row), signal: make(chan struct{}, 1), drained: make(chan struct{}, 1)}
	target.references.Store(1)
	return target
}

// getAsyncDisk returns the disk of a new row that is not a write disk, or 0.
func getAsyncDisk(row *extent.Row) topology.DiskID {
	if len(row.Disks) > extent.Replicated.WriteCopyCount {
		return row.Disks[extent.Replicated.WriteCopyCount]
	}
	return 0
}

func (e *openExtent) getAge() time.Duration { return e.writer.config.Clock.Now().Sub(e.allocatedAt) }

func (e *openExtent) hasOutlivedLease() bool { return e.getAge() > extentLease }

func (e *openExtent) isExhausted() bool {
	maxLength := min(uint64(e.writer.config.MaxExtentSize), extent.GetMaxLength(e.writer.config.View.Snapshot()))
	return e.length >= maxLength || time.Since(e.firstAppendAt) >= e.writer.config.MaxExtentAge ||
		e.hasOutlivedLease() || e.rotationCount != e.writer.rotationCount.Load()
}

// isObsolete reports whether the extent's epoch has ended, or one of its disks has failed or is draining.
func (e *openExtent) isObsolete(snapshot *topology.Snapshot) bool {
	return extent.ID(e.row.Id).Epoch() < snapshot.OldestActiveEpoch || slices.ContainsFunc(e.row.Disks, func(id topology.DiskID) bool {
		disk, node := snapshot.FindDisk(id)
		return disk.GetState() == topology.DiskState_DISK_STATE_FAILED || node.GetDraining()
	})
}

// needsRepair reports whether repair, which waits for a final length, could add a missing copy now.
func (e *openExtent) needsRepair() bool {
	return e.isObsolete(e.writer.config.View.Snapshot()) || e.hasAvoidableLag()
}

// hasWriteDisk reports whether any of disks acknowledges the extent's appends.
func (e *openExtent) hasWriteDisk(disks []topology.DiskID) bool {
	return slices.ContainsFunc(e.row.WriteDisks, func(disk topology.DiskID) bool { return slices.Contains(disks, disk) })
}

func (e *openExtent) release() {
	if e.references.Add(-1) == 0 {
		close(e.released)
	}
}

func (e *openExtent) releaseFrame(size int) {
	e.heldBytes.Add(-int64(size))
	e.release()
}

// retire ends the appends, and closes the extent in the background. It does not block.
func (e *openExtent) retire() {
	e.isRetired.Store(true)
	e.writer.currentExtents.Delete(e)
	e.release()
	e.writer.finishers.Go(func() {
		defer e.writer.allocator.forget(extent.ID(e.row.Id))
		if err := e.finish(e.writer.finishContext); err != nil && e.writer.ctx.Err() == nil && e.length > 0 {
			e.writer.config.Logger.Warn("cannot close an extent, so repair will seal it", "extent", extent.ID(e.row.Id), "error", err)
		}
	})
}

func (e *openExtent) finish(ctx context.Context) error {
	if e.firstAppendAt.IsZero() {
		maxAttempts := maxTableAttempts
		if !e.isCreated {
			maxAttempts = 1 // Creations fail without bound during an outage, and most leave no row.
		}
		return e.updateRow(ctx, maxAttempts, func(*extent.Row) *extent.Row { return nil })
	}
	hasAsyncReplica := e.asyncReplica.finish()
	stop := func(row *extent.Row) *extent.Row {
		if row.HasFinalLength() {
			// If repair fixed the length, it covers every acknowledged byte unless the replicas have lost some.
			row.IsLengthFromReplicas = row.Length < e.length
			return row
		}
		row.Stopped, row.Length, row.ExaminedDisks = true, e.length, nil
		reported := row.IncompleteDisks
		row.IncompleteDisks = slices.DeleteFunc(slices.Clone(row.Disks), func(disk topology.DiskID) bool {
			hasAcknowledged := slices.Contains(row.WriteDisks, disk) || hasAsyncReplica && disk == e.asyncReplica.disk
			return e.length == 0 || hasAcknowledged && !slices.Contains(reported, disk)
		})
		return row
	}
	timer := time.NewTimer(releaseTimeout)
	defer timer.Stop()
	for {
		select {
		case <-e.released:
			return e.updateRow(ctx, unlimitedAttempts, func(row *extent.Row) *extent.Row {
				row = stop(row)
				row.State, row.ClosedTime = extent.State_STATE_CLOSED, e.writer.config.Clock.Wall().Unix()
				row.Sample = e.sampler.getSample()
				return row
			})
		case <-timer.C:
			if err := e.updateRow(ctx, unlimitedAttempts, stop); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// updateRow treats a row that is absent as updated.
func (e *openExtent) updateRow(ctx context.Context, maxAttempts int, update func(*extent.Row) *extent.Row) error {
	for attempt := 1; ; attempt++ {
		attemptContext, cancel := context.WithTimeout(ctx, extent.TableTimeout)
		err := e.writer.config.Table.UpdateExtent(attemptContext, extent.ID(e.row.Id), func(row *extent.Row) (*extent.Row, error) {
			if row.WriterNode != e.row.WriterNode || row.CreatedTime != e.row.CreatedTime || !slices.Equal(row.WriteDisks, e.row.WriteDisks) {
				return nil, errForeignRow // CreateExtent failed on a collision of IDs.
			}
			return update(row), nil
		})
		cancel()
		if err == nil || errors.Is(err, extent.ErrNotFound) || errors.Is(err, errForeignRow) {
			return nil
		}
		if attempt == maxAttempts || !clock.Sleep(ctx, tableRetryInterval) {
			return err
		}
	}
}
