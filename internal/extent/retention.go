package extent

import (
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// minAvailableShare is the free part of a disk below which its files are not retained, so that retention refuses no write.
	minAvailableShare = 0.05
	// minAvailableShareWhenRecent replaces it for Retention.IsRecent. Sustained overwrites of a small cluster hold the disks at that
	// level, so it is above the 15% of the alert.
	minAvailableShareWhenRecent = 0.2
	// maxExtraEpochs ends a retention that only a stopped clock prolongs. It exceeds the epochs that a forced recovery skips.
	maxExtraEpochs = 144
)

// RetentionPolicy keeps the former files of encoded or moved bytes after the new ones have become durable. Disk snapshots that are
// at most Window apart then contain all the former files or all the new ones (I19). The zero value retains nothing.
type RetentionPolicy struct {
	Window time.Duration
	// EpochInterval is the least duration of an epoch. It must be positive if Window is.
	EpochInterval time.Duration
}

// NewRetention returns the Row.Retention for new files that are durable now, or nil.
func (p RetentionPolicy) NewRetention(snapshot *topology.Snapshot, now time.Time) *Retention {
	if p.Window <= 0 {
		return nil
	}
	// The current epoch may be about to end, so it does not count.
	epochCount := 1 + (p.Window+p.EpochInterval-1)/p.EpochInterval
	return &Retention{EndEpoch: snapshot.Epoch + uint32(epochCount), StartTime: now.Unix(), EndTime: now.Add(p.Window).Unix()}
}

// IsRetained reports whether the row and its replicas must stay. Both the epoch and the wall time must have passed the
// end of the retention: a clock can be ahead (I14), and a forced recovery skips epochs.
func (r *Row) IsRetained(snapshot *topology.Snapshot, now time.Time) bool {
	retention := r.Retention
	if retention == nil {
		return false
	}
	awaitsEpoch := snapshot.Epoch < retention.EndEpoch && !failpoint.IsEnabled("end-retention-by-clock")
	if !awaitsEpoch && (now.Unix() < retention.StartTime || now.Unix() > retention.EndTime || snapshot.Epoch > retention.EndEpoch+maxExtraEpochs) {
		return false
	}
	disks := r.Disks
	if len(disks) == 0 {
		disks = r.ListDataDisks()
	}
	minShare := minAvailableShare
	if retention.IsRecent {
		minShare = minAvailableShareWhenRecent
	}
	return !slices.ContainsFunc(disks, func(id topology.DiskID) bool {
		disk, _ := snapshot.FindDisk(id)
		return disk.GetState() == topology.DiskState_DISK_STATE_FULL ||
			disk.GetState() != topology.DiskState_DISK_STATE_FAILED && float64(disk.GetAvailableBytes()) < minShare*float64(disk.GetTotalBytes())
	})
}
