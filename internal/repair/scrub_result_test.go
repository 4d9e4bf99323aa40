package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/topology"
)

// scrubCluster returns the sums of all reports, in which an error counts as a failure.
func (f *fixture) scrubCluster() (failureCount, orphanCount uint64) {
	if f.gateway.Writer == nil {
		f.gateway.StartWriter(writer.Config{})
	}
	results, err := f.services[f.gateway].Scrub(f.t.Context(), f.gateway.View.Snapshot().Nodes)
	require.NoError(f.t, err)
	for _, result := range results {
		failureCount, orphanCount = failureCount+result.Report.GetFailedCount(), orphanCount+result.Report.GetOrphanCount()
		if result.Err != nil {
			failureCount++
		}
	}
	return failureCount, orphanCount
}

func TestEveryScrubFailsWhileDataIsLost(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"corruption", "deletion"} {
		t.Run(fault, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				object := f.writeClosed(5000)
				for _, disk := range object.Segments[0].Disks {
					if fault == "corruption" {
						extenttest.FlipPayloadBit(t, f.Cluster, object, disk, 0)
					} else {
						require.NoError(t, f.GetDisk(disk).FS().Remove(f.GetPath(disk, object.GetExtent())))
					}
				}
				for attempt := range 3 {
					failureCount, _ := f.scrubCluster()
					require.Positive(t, failureCount, "attempt %d", attempt)
				}
			})
		})
	}
}

func TestScrubWaitsForTheRepairOfAnExtentWithoutAnIntactReplica(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		object := f.writeClosed(5 << 16)
		id, disks, expected := f.describe(object)
		for index, disk := range disks {
			extenttest.FlipPayloadBit(t, f.Cluster, object, disk, index)
			f.GetDisk(disk).SetDelay(time.Second)
			f.services[f.gateway].ReportDamage(id, disk)
		}
		failureCount, _ := f.scrubCluster()
		require.Zero(t, failureCount)
		f.waitUntilRepaired(2*time.Minute, id, expected)
	})
}

func TestScrubFailsWithoutALeaderOfTheExtentTable(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.gateway.View.SetLiveness(&topology.Liveness{})
		failureCount, _ := f.scrubCluster()
		require.EqualValues(t, 1, failureCount)
	})
}

func TestScrubFailsForADiskThatItCannotList(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.GetDisk(1).FS().RemoveAll(f.GetDisk(1).Join("extents")))
		failureCount, _ := f.scrubCluster()
		require.EqualValues(t, 1, failureCount)

		f.failDisks(1)
		failureCount, _ = f.scrubCluster()
		require.Zero(t, failureCount)
	})
}

func TestScrubDoesNotCountAFenceAsAnOrphan(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.gateway.Client.Fence(t.Context(), 1, 77)
		require.NoError(t, err)
		_, orphanCount := f.scrubCluster()
		require.Zero(t, orphanCount)
		ids, err := f.gateway.Store.ListExtents(t.Context(), 1)
		require.NoError(t, err)
		require.Empty(t, ids)
	})
}
