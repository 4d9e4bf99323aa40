package scrub

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// minScrubRate, in bytes per second, lets a node with little data finish long before Period.
	minScrubRate = 2 << 20
	// diskPollInterval is the delay until an added disk gets its diskScrubber.
	diskPollInterval = time.Second
	// maxFailedReplicas bounds the replicas that a pass tries again at its end.
	maxFailedReplicas = 1024
)

// diskScrubber verifies the replicas of one disk continuously, in the order of their IDs.
type diskScrubber struct {
	*Scrubber
	disk     topology.DiskID
	progress *disk.ScrubProgress
}

// scrubContinuously runs a diskScrubber for each disk that the store has or gets.
func (s *Scrubber) scrubContinuously(ctx context.Context) {
	var scrubbers sync.WaitGroup
	defer scrubbers.Wait()
	isStarted := make(map[topology.DiskID]bool)
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, diskPollInterval) {
		for id, device := range s.config.Store.ListDisks() {
			if isStarted[id] {
				continue
			}
			isStarted[id] = true
			scrubbers.Go(func() {
				scrubber := &diskScrubber{Scrubber: s, disk: id, progress: device.OpenScrubProgress(device.Path(), s.config.Clock.Wall)}
				s.scrubProgress.Store(id, scrubber.progress)
				defer s.scrubProgress.Delete(id)
				for clock.Sleep(ctx, references.PassInterval) && device.Err() == nil {
					scrubber.runPass(ctx)
				}
			})
		}
	}
}

// GetUnverifiedAge returns the largest disk.ScrubProgress.GetAge of the working data disks.
func (s *Scrubber) GetUnverifiedAge() (age time.Duration) {
	for _, progress := range s.scrubProgress.Range {
		age = max(age, progress.(*disk.ScrubProgress).GetAge())
	}
	return age
}

// runPass continues the stored pass, or makes a new one.
func (d *diskScrubber) runPass(ctx context.Context) {
	pass, now := &d.progress.Pass, d.config.Clock.Wall()
	ids, err := d.listExtents(ctx, d.disk)
	switch {
	case err != nil:
		return
	case d.progress.IsInPass():
		ids = slices.DeleteFunc(ids, func(id extent.ID) bool { return uint64(id) < pass.Next || uint64(id) > pass.Last })
	case len(ids) == 0:
		d.progress.MarkVerified(now)
		return
	default:
		*pass = disk.ScrubPass{StartTime: now, Last: uint64(slices.Max(ids))}
	}
	var dueAt time.Time
	for index, id := range ids {
		clock.Sleep(ctx, time.Until(dueAt))
		startedAt := time.Now()
		intactBytes, hasFailed := d.verifyReplica(ctx, id)
		if ctx.Err() != nil {
			return
		}
		if hasFailed && len(pass.Failed) < maxFailedReplicas {
			pass.Failed = append(pass.Failed, uint64(id))
		}
		d.progress.AdvancePast(uint64(id))
		dueAt = startedAt.Add(d.getDelay(intactBytes, len(ids)-index))
	}
	// A full list may lack some replicas, so that pass stays incomplete.
	if len(pass.Failed) < maxFailedReplicas {
		pass.Failed = slices.DeleteFunc(pass.Failed, func(id uint64) bool {
			_, hasFailed := d.verifyReplica(ctx, extent.ID(id))
			return !hasFailed
		})
	}
	if ctx.Err() == nil {
		d.progress.FinishPass()
	}
}

// getDelay returns the time that a replica may take. A pass that is late, as after a downtime, speeds up.
// Damage is rarely alone, so a replica without intactBytes causes no delay.
func (d *diskScrubber) getDelay(intactBytes uint64, remainingCount int) time.Duration {
	remainingTime := d.config.Period - max(0, d.config.Clock.Wall().Sub(d.progress.Pass.StartTime))
	seconds := float64(intactBytes) * float64(len(d.config.Store.ListDisks())) / minScrubRate
	return min(remainingTime/time.Duration(remainingCount), time.Duration(seconds*float64(time.Second)))
}

// verifyReplica leaves a replica that the table does not list to OrphanChecker.
func (d *diskScrubber) verifyReplica(ctx context.Context, id extent.ID) (intactBytes uint64, hasFailed bool) {
	row, err := d.config.GetRow(ctx, id)
	if err != nil {
		return 0, !errors.Is(err, extent.ErrNotFound)
	}
	report := &Report{}
	intactBytes = d.scrubFragments(ctx, row, d.disk, report)
	if slices.Contains(row.Disks, d.disk) && d.ScrubReplica(ctx, row, extent.Replica{Extent: id, Disk: d.disk}, report) {
		intactBytes += row.Length
	}
	return intactBytes, report.FailedCount > 0
}
