package store_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
)

// appendDisk is a disk of node a2.
const appendDisk, appendExtent = 3, 42

func makeSector(index int) []byte { return bytes.Repeat([]byte{byte(1 + index)}, extent.Alignment) }

// sendSector appends the sector at index, with all sectors from acknowledgedCount on in flight.
func sendSector(gateway *extenttest.Node, index, acknowledgedCount int) chan error {
	result := make(chan error, 1)
	request := &extent.AppendRequest{
		Disk: appendDisk, ExtentId: appendExtent, Data: makeSector(index),
		Offset: uint64(index * extent.Alignment), UnacknowledgedBytes: uint64((index - acknowledgedCount) * extent.Alignment),
	}
	extent.AppendMethod.Go(gateway.Transport, gateway.Client.FindAddress(appendDisk), request, time.Minute, func(response *extent.ReplicaResponse, err error) {
		result <- extent.CheckStatus(appendDisk, response.GetStatus(), err)
	})
	time.Sleep(time.Millisecond)
	return result
}

func TestEarlyAppendsWaitAndAreWrittenInOffsetOrder(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		results := []chan error{sendSector(gateway, 3, 0), sendSector(gateway, 2, 0), sendSector(gateway, 2, 0)}
		require.NoError(t, <-sendSector(gateway, 0, 0))
		require.Equal(t, extent.Alignment, len(cluster.ReadReplica(appendDisk, appendExtent)))
		for _, result := range results {
			require.Empty(t, result)
		}
		for _, result := range append(results, sendSector(gateway, 1, 0)) {
			require.NoError(t, <-result)
		}
		actual, err := cluster.GetDisk(appendDisk).CloneAfterPowerLoss(nil).ReadFile(cluster.GetPath(appendDisk, appendExtent))
		require.NoError(t, err)
		require.True(t, bytes.Equal(slices.Concat(makeSector(0), makeSector(1), makeSector(2), makeSector(3)), actual))
	})
}

func TestEarlyAppendFailsWithoutItsPrefix(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		afterLostAppend, afterRollback := sendSector(gateway, 1, 0), sendSector(gateway, 2, 1)
		require.Len(t, afterRollback, 1, "a replica that lacks acknowledged bytes answers at once")
		require.True(t, extent.HasStatus(<-afterRollback, extent.Status_STATUS_MISSING))
		require.True(t, extent.HasStatus(<-afterLostAppend, extent.Status_STATUS_MISSING))
		require.Empty(t, cluster.ReadReplica(appendDisk, appendExtent))
	})
}

func TestFenceStopsBufferedAppends(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		early := sendSector(gateway, 1, 0)
		_, err := gateway.Client.Fence(t.Context(), appendDisk, appendExtent)
		require.NoError(t, err)
		require.True(t, extent.HasStatus(<-sendSector(gateway, 0, 0), extent.Status_STATUS_FENCED))
		require.Error(t, <-early)
		require.Empty(t, cluster.ReadReplica(appendDisk, appendExtent))
	})
}

func TestAppendsThatArriveDuringASyncShareTheNextOne(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		const operationDelay = 50 * time.Millisecond
		require.NoError(t, <-sendSector(gateway, 0, 0))
		cluster.GetDisk(appendDisk).SetDelay(operationDelay)
		startedAt := time.Now()
		var results []chan error
		for index := range 8 {
			results = append(results, sendSector(gateway, 1+index, 1))
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
		require.EqualValues(t, 4, time.Since(startedAt)/operationDelay, "two writes and two syncs")
	})
}
