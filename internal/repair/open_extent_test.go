package repair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/knownissue"
)

func (f *fixture) isHealthy() bool {
	summary := f.getSummary()
	return summary.UnderReplicatedBytes+summary.UnsealedCount == 0 && summary.UncheckedDiskCount == 0
}

func TestRolledBackReplicaOfAnOpenExtentIsRepairedBeforeTheClusterIsHealthy(t *testing.T) {
	for _, index := range []int{0, 3} {
		t.Run(fmt.Sprint("replica=", index), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				_, id, disks, content := f.writeTwoBatches()
				f.WaitUntil(time.Second, func() bool { return f.countCopies(id, content) == 5 })
				node := f.GetOwner(disks[index])
				node.Kill()
				f.stops[node]()
				f.TruncateReplica(disks[index], id, 8192)
				f.restart(node)
				f.WaitUntil(10*time.Second, f.isHealthy)
				require.Equal(t, 5, f.countCopies(id, content))
			})
		})
	}
}

func TestRestartWithIntactReplicasLeavesAnOpenExtentOpen(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, _ := f.writeTwoBatches()
		node := f.GetOwner(disks[0])
		f.kill(node)
		f.restart(node)
		f.WaitUntil(5*time.Second, f.isHealthy)
		require.False(t, f.GetRow(id).HasFinalLength())
	})
}

func TestExtentIsClosedAndRepairedAfterALongOutageOfTheTable(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, content := f.writeTwoBatches()
		f.WaitUntil(time.Second, func() bool { return f.countCopies(id, content) == 5 })
		f.Table.IsUnavailable.Store(true)
		f.advance(3 * time.Minute)
		f.TruncateReplica(disks[4], id, 0)
		f.Table.IsUnavailable.Store(false)
		f.waitUntilRepaired(time.Minute, id, content)
	})
}

// Under load, some open extent always has a lagging replica.
func TestExtentsOpenedAfterARestartDoNotKeepItsDisksUnchecked(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeClosed(5000))
		row := f.GetRow(id)
		row.State, row.Stopped, row.Length = extent.State_STATE_OPEN, false, 0
		openLaggingExtent := func() extent.ID {
			row.Id++
			require.NoError(t, f.GetDisk(disks[0]).WriteFileAtomic(f.GetPath(disks[0], extent.ID(row.Id)), content))
			require.NoError(t, f.Table.CreateExtent(t.Context(), row.CloneVT()))
			return extent.ID(row.Id)
		}
		node := f.GetOwner(disks[1])
		f.kill(node)
		first := openLaggingExtent()
		f.restart(node)
		f.advance(5 * time.Second)
		require.NotZero(t, f.getSummary().UncheckedDiskCount)
		openLaggingExtent()
		f.replaceRow(first, nil)
		f.WaitUntil(5*time.Second, func() bool { return f.getSummary().UncheckedDiskCount == 0 })
	})
}

func TestKnownIssueReplicaLostUnderARunningNodeIsNotReportedWhileItsExtentIsOpen(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		_, id, disks, content := f.writeTwoBatches()
		f.advance(3 * time.Second)
		f.TruncateReplica(disks[0], id, 0)
		f.advance(lengthCheckInterval + 3*time.Second)
		var violation error
		if copyCount := f.countCopies(id, content); copyCount < 5 && f.isHealthy() {
			violation = fmt.Errorf("the cluster is healthy with %d copies", copyCount)
		}
		knownissue.ExpectFailure(t, violation)
		f.waitUntilRepaired(time.Minute, id, content)
	})
}
