package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// failingRetryDelay is the retry delay of an extent from which a failure of its destination is not transient.
	failingRetryDelay = 4 * minRetryDelay
	// exclusionPeriod exceeds maxRetryDelay, so that the extent's next task finds the destination excluded.
	exclusionPeriod = 2 * maxRetryDelay
)

// isDestinationError reports whether a restore failed with err at its own disk or node, and not at its sources.
func isDestinationError(err error) bool {
	statusError, hasAnswered := errors.AsType[*extent.StatusError](err)
	return !hasAnswered || slices.Contains(
		[]extent.Status{extent.Status_STATUS_DISK_FULL, extent.Status_STATUS_DISK_FAILED, extent.Status_STATUS_MISSING}, statusError.Status)
}

// recordDestinationResult makes later plans avoid disk if the restore of id keeps failing there.
func (c *coordinator) recordDestinationResult(ctx context.Context, id extent.ID, disk topology.DiskID, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil && ctx.Err() == nil && isDestinationError(err) && c.failures[id].delay >= failingRetryDelay {
		c.failingDestinations[disk] = time.Now().Add(exclusionPeriod)
	}
}

func (c *coordinator) listFailingDestinations() []topology.DiskID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.failingDestinations, func(_ topology.DiskID, expiry time.Time) bool { return time.Now().After(expiry) })
	return slices.Collect(maps.Keys(c.failingDestinations))
}

// checkFullLength returns an error unless the replica on disk can be restored without further space.
func (c *coordinator) checkFullLength(ctx context.Context, row *extent.Row, disk topology.DiskID) error {
	lengths, err := c.client.GetLengths(ctx, disk, []uint64{row.Id})
	if expected := row.GetLayout().GetFileLength(disk, row.Length); err == nil && lengths[0] < expected {
		return fmt.Errorf("full disk %d has %d of %d bytes: %w", disk, lengths[0], expected, extent.ErrClusterFull)
	}
	return err
}
