package writer_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/writer"
)

// countSyncedCopies returns the number of disks that would have the end of object after a power loss.
func countSyncedCopies(cluster *extenttest.Cluster, object *extenttest.Object) (count int) {
	last := object.Segments[len(object.Segments)-1]
	for _, disk := range last.Disks {
		content, _ := cluster.GetDisk(disk).CloneAfterPowerLoss(nil).ReadFile(cluster.GetPath(disk, object.GetExtent()))
		if bytes.Contains(content, object.Data[len(object.Data)-100:]) {
			count++
		}
	}
	return count
}

func runWithEachSize(t *testing.T, test func(t *testing.T, cluster *extenttest.Cluster, write func() *extenttest.Object, getFourCopyCount func() float64)) {
	t.Parallel()
	for _, size := range []int{5000, 300 << 10} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
				registry := prometheus.NewRegistry()
				gateway.StartWriter(writer.Config{Registerer: registry})
				test(t, cluster, func() *extenttest.Object { return gateway.Write(size) }, func() float64 { return getCounter(t, registry, "four_copy_writes") })
			})
		})
	}
}

func TestWriteReturnsWithFiveCopiesAlthoughTheThirdZoneIsSlower(t *testing.T) {
	runWithEachSize(t, func(t *testing.T, cluster *extenttest.Cluster, write func() *extenttest.Object, getFourCopyCount func() float64) {
		for _, node := range cluster.GetZone("a") {
			for _, device := range node.Disks {
				device.SetDelay(2 * time.Millisecond)
			}
		}
		for range 30 {
			require.Equal(t, 5, countSyncedCopies(cluster, write()))
		}
		require.Zero(t, getFourCopyCount())
	})
}

func TestStalledFifthDiskDelaysOneWrite(t *testing.T) {
	runWithEachSize(t, func(t *testing.T, cluster *extenttest.Cluster, write func() *extenttest.Object, getFourCopyCount func() float64) {
		stalled := cluster.GetDisk(write().Segments[0].Disks[4])
		stalled.Stall()
		defer stalled.ClearFaults()
		startedAt, fourCopyCount := time.Now(), 0
		for range 20 {
			if countSyncedCopies(cluster, write()) < 5 {
				fourCopyCount++
			}
		}
		require.Equal(t, 1, fourCopyCount)
		require.EqualValues(t, fourCopyCount, getFourCopyCount())
		require.Less(t, time.Since(startedAt), 500*time.Millisecond)
	})
}

func TestWritesWaitForTheFifthCopyAgainOnceASlowZoneHasRecovered(t *testing.T) {
	runWithEachSize(t, func(t *testing.T, cluster *extenttest.Cluster, write func() *extenttest.Object, getFourCopyCount func() float64) {
		writeWithDelay := func(delay, duration time.Duration) {
			for _, node := range cluster.GetZone("a") {
				for _, device := range node.Disks {
					device.SetDelay(delay)
				}
			}
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				write()
			}
		}
		writeWithDelay(600*time.Millisecond, 8*time.Second)
		require.Positive(t, getFourCopyCount())
		writeWithDelay(2*time.Millisecond, 2*time.Second)
		for range 10 {
			require.Equal(t, 5, countSyncedCopies(cluster, write()))
		}
	})
}

func TestWritesHaveFourCopiesOnlyWhileTheThirdZoneIsDown(t *testing.T) {
	runWithEachSize(t, func(t *testing.T, cluster *extenttest.Cluster, write func() *extenttest.Object, getFourCopyCount func() float64) {
		for _, node := range cluster.GetZone("b") {
			node.Kill()
		}
		startedAt := time.Now()
		for range 10 {
			require.Equal(t, 4, countSyncedCopies(cluster, write()))
		}
		require.EqualValues(t, 10, getFourCopyCount())
		require.Less(t, time.Since(startedAt), 100*time.Millisecond)

		for _, node := range cluster.GetZone("b") {
			node.Start()
		}
		for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			write()
		}
		for range 10 {
			require.Equal(t, 5, countSyncedCopies(cluster, write()))
		}
	})
}
