package repair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
