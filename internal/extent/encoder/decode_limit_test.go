package encoder_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
)

func setFragmentDiskDelay(cluster *extenttest.Cluster, fragments []*extent.Fragment, delay time.Duration) {
	for _, fragment := range fragments {
		cluster.GetDisk(fragment.Disk).SetDelay(delay)
	}
}

// measureConcurrentCalls returns the time until count concurrent calls of operation have returned.
func measureConcurrentCalls(count int, operation func()) time.Duration {
	startTime := time.Now()
	var calls sync.WaitGroup
	for range count {
		calls.Go(operation)
	}
	calls.Wait()
	return time.Since(startTime)
}

func TestLateReadsOfBusyDisksStartFewDecodes(t *testing.T) {
	const clientCount, roundCount = 12, 3
	runWithClosedExtent(t, 600<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		encoding := encodeAndDropReplicas(t, cluster, object.GetExtent())
		readFirstBlock := func() {
			actual, err := extenttest.ReadStream(gateway.Reader.Open(t.Context(), object.Owner.WriteID, object.Segments, 0, extent.BlockSize))
			assert.NoError(t, err)
			assert.Equal(t, object.Data[:extent.BlockSize], actual)
		}
		readFirstBlock()

		setFragmentDiskDelay(cluster, encoding.Fragments, 1500*time.Millisecond)
		previousCount := cluster.SumCounter("tyto_extent_disk_reads_total")
		for range roundCount {
			measureConcurrentCalls(clientCount, readFirstBlock)
		}
		// Two reads of the first round ask the other fragments.
		require.LessOrEqual(t, cluster.SumCounter("tyto_extent_disk_reads_total")-previousCount, float64(roundCount*clientCount+2*(len(encoding.Fragments)-1)))

		// Every read bypasses a single slow disk.
		setFragmentDiskDelay(cluster, encoding.Fragments[1:], time.Millisecond)
		time.Sleep(30 * time.Second)
		require.Less(t, measureConcurrentCalls(clientCount, readFirstBlock), 1100*time.Millisecond)
		time.Sleep(2 * time.Second)
	})
}

func TestDecodesWaitForTheMemoryOfTheirInputs(t *testing.T) {
	const length, diskDelay = 20_000, 100 * time.Millisecond
	runWithClosedExtent(t, 600<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		encoding := encodeAndDropReplicas(t, cluster, object.GetExtent())
		setFragmentDiskDelay(cluster, encoding.Fragments, diskDelay)
		inputBytes := int64(encoding.Set.DataCount) * length
		for maxInputBytes, expectedRoundCount := range map[int64]int{6 * inputBytes: 1, 2 * inputBytes: 3, 1: 6} {
			fragments := extent.FragmentReader{
				Client: gateway.Client, Set: encoding.Set, Fragments: encoding.Fragments[1:], Class: rpc.ClassData,
				HedgeDelay: time.Second, Limiter: extent.NewDecodeLimiter(flow.NewPool(maxInputBytes)),
			}
			elapsed := measureConcurrentCalls(6, func() {
				actual, err := fragments.ReadRange(t.Context(), uint64(extent.GetBlockOffset(0)), length)
				assert.NoError(t, err)
				assert.Equal(t, object.Data[:length], actual)
			})
			require.Equal(t, expectedRoundCount, int(elapsed/diskDelay), "maxInputBytes=%d", maxInputBytes)
		}
	})
}

func TestStalledDiskIsBypassedWhileTheHedgeSlotsArePenalized(t *testing.T) {
	runWithClosedExtent(t, 600<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		encoding := encodeAndDropReplicas(t, cluster, object.GetExtent())
		readFirstBlock := func() { requireRange(t, gateway, object, 0, extent.BlockSize) }
		readFirstBlock()
		setFragmentDiskDelay(cluster, encoding.Fragments, 1500*time.Millisecond)
		measureConcurrentCalls(2, readFirstBlock)
		setFragmentDiskDelay(cluster, encoding.Fragments, 0)
		time.Sleep(2 * time.Second)

		stalled := cluster.GetDisk(encoding.Fragments[0].Disk)
		stalled.Stall()
		defer stalled.Resume()
		require.Less(t, measureConcurrentCalls(8, readFirstBlock), 2500*time.Millisecond)
	})
}
