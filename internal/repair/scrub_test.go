package repair

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/repair/scrub"
	"github.com/tyto-store/tyto/internal/topology"
)

// scrubWithReadTimeout scrubs a replica while so many reads wait for its disk that its own read times out.
func (f *fixture) scrubWithReadTimeout(id extent.ID, disk topology.DiskID) (report *scrub.Report, isIntact bool) {
	const readerCount, readDuration = 20, 4 * time.Second
	service, row := f.services[f.GetOwner(disk)], f.GetRow(id)
	f.GetDisk(disk).SetDelay(readDuration)
	defer f.GetDisk(disk).ClearFaults()
	var readers sync.WaitGroup
	defer readers.Wait()
	for range readerCount {
		readers.Go(func() {
			_, _ = service.client.ScanOwners(f.t.Context(), row.GetLayout(), id, []topology.DiskID{disk}, 0, row.Length, func(*extent.Frame) error { return nil })
		})
	}
	time.Sleep(10 * time.Millisecond)
	report = &scrub.Report{}
	return report, service.scrubber.ScrubReplica(f.t.Context(), row, extent.Replica{Extent: id, Disk: disk}, report)
}

func TestScrubDoesNotReportAReadTimeoutAsDamage(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.writeClosed(5000))
		report, isIntact := f.scrubWithReadTimeout(id, disks[0])
		require.True(t, (&scrub.Report{ReplicaCount: 1, VerifiedBytes: 8192}).EqualVT(report), "%v", report)
		require.True(t, isIntact)
	})
}

func TestScrubThatCannotFinishReportsDamageOnlyIfItHasReadAny(t *testing.T) {
	t.Parallel()
	for _, isCorrupt := range []bool{false, true} {
		runFixture(t, func(t *testing.T, f *fixture) {
			id, disks, _ := f.describe(f.writeClosed(5000))
			f.stops[f.leader]()
			f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, disks[1:]...)
			report, expected := &scrub.Report{}, []topology.DiskID(nil)
			if isCorrupt {
				require.NoError(t, f.GetDisk(disks[0]).FlipBits(f.GetPath(disks[0], id), 10))
				f.services[f.GetOwner(disks[0])].scrubber.ScrubReplica(t.Context(), f.GetRow(id), extent.Replica{Extent: id, Disk: disks[0]}, report)
				expected = disks[:1]
			} else {
				report, _ = f.scrubWithReadTimeout(id, disks[0])
			}
			time.Sleep(time.Second)
			require.EqualValues(t, 1, report.FailedCount)
			require.ElementsMatch(t, expected, f.GetRow(id).IncompleteDisks)
		})
	}
}

func TestScrubReportsCorruptionWhileTheSourcesAreSlow(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"delay", "partition"} {
		t.Run(fault, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				id, disks, _ := f.describe(f.writeClosed(5000))
				f.stops[f.leader]()
				require.NoError(t, f.GetDisk(disks[0]).FlipBits(f.GetPath(disks[0], id), 1000))
				for _, disk := range disks[1:] {
					if fault == "delay" {
						f.GetDisk(disk).SetDelay(25 * time.Second)
					} else {
						f.Network.SetBlocked(f.GetOwner(disks[0]).Name, f.GetOwner(disk).Name, true)
					}
				}
				report, startedAt := &scrub.Report{}, time.Now()
				f.services[f.GetOwner(disks[0])].scrubber.ScrubReplica(t.Context(), f.GetRow(id), extent.Replica{Extent: id, Disk: disks[0]}, report)
				time.Sleep(time.Second)
				require.Contains(t, f.GetRow(id).IncompleteDisks, disks[0], "%v after %v", report, time.Since(startedAt))
			})
		})
	}
}

func TestCancelledScrubCountsTheReplicaThatItRepairs(t *testing.T) {
	t.Parallel()
	const diskDelay = 100 * time.Millisecond
	for delayCount := range 12 {
		runFixture(t, func(t *testing.T, f *fixture) {
			id, disks, content := f.describe(f.writeClosed(5000))
			service, device := f.services[f.GetOwner(disks[0])], f.GetDisk(disks[0])
			require.NoError(t, device.FlipBits(f.GetPath(disks[0], id), 1000))
			device.SetDelay(diskDelay)
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(time.Duration(delayCount)*diskDelay+diskDelay/2, cancel)
			_, _ = service.scrubber.ScrubNode(ctx)
			time.Sleep(2 * time.Second)
			device.ClearFaults()
			isRepaired := bytes.Equal(content, f.ReadReplica(disks[0], id))
			require.Equal(t, isRepaired, testutil.ToFloat64(service.editor.DamagedReplicas) == 1, "cancelled after %d disk delays", delayCount)
		})
	}
}
