package reader_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/reader"
	"github.com/tyto-store/tyto/internal/flow"
)

// limitDiskRates returns the time in which the disks of object can supply it readCount times.
func limitDiskRates(cluster *extenttest.Cluster, object *extenttest.Object, bytesPerSecond, readCount int) time.Duration {
	disks := object.Segments[0].Disks
	for _, disk := range disks {
		cluster.GetDisk(disk).SetRate(int64(bytesPerSecond))
	}
	return time.Duration(readCount*len(object.Data)) * time.Second / time.Duration(len(disks)*bytesPerSecond)
}

// With unbounded hedges, these loads take four to six times as long as the disks need.
func TestOverloadedDisksServeEachReadAboutOnce(t *testing.T) {
	for name, load := range map[string]struct{ size, bytesPerSecond, clientCount int }{
		"large": {size: 1 << 20, bytesPerSecond: 2e6, clientCount: 27},
		"small": {size: 16 << 10, bytesPerSecond: 200e3, clientCount: 216},
	} {
		t.Run(name, func(t *testing.T) {
			extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
				const readsPerClient = 3
				object := extenttest.WriteFiveCopies(gateway, load.size)
				require.Len(t, object.Segments, 1)
				minDuration := limitDiskRates(cluster, object, load.bytesPerSecond, load.clientCount*readsPerClient)
				startedAt := time.Now()
				var clients sync.WaitGroup
				for index := range load.clientCount {
					clients.Go(func() {
						for range readsPerClient {
							actual, err := cluster.Nodes[index%len(cluster.Nodes)].Read(object)
							assert.NoError(t, err)
							assert.True(t, bytes.Equal(object.Data, actual))
						}
					})
				}
				clients.Wait()
				require.Less(t, time.Since(startedAt), minDuration*5/2)
				time.Sleep(time.Minute) // The disks finish the reads that lost a race.
			})
		})
	}
}

func TestLargeReadLeavesAStalledDiskWhileTheOthersAreBusy(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := extenttest.WriteFiveCopies(gateway, 1<<20)
		limitDiskRates(cluster, object, 5e6, 0)
		stalled := cluster.GetDisk(object.Segments[0].Disks[0])
		stalled.Stall()
		startedAt := time.Now()
		var clients sync.WaitGroup
		for _, node := range cluster.Nodes {
			clients.Go(func() {
				_, err := node.Read(object)
				assert.NoError(t, err)
			})
		}
		clients.Wait()
		require.Less(t, time.Since(startedAt), 4*time.Second)
		stalled.Resume()
		time.Sleep(time.Minute)
	})
}

func TestDownloadsHoldAtMostTheirSharesOfALowMemoryLimit(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object, memory := extenttest.WriteFiveCopies(gateway, 1<<20), flow.NewMemory(flow.MinMemoryLimit, flow.DefaultCacheBytes)
		shares := &memory.GetBudget().Shares
		shares[flow.ShareLargeReads], shares[flow.ShareSlowReads] = 3<<20, 1<<20
		limited := reader.New(reader.Config{Transport: gateway.Transport, View: gateway.View, Table: cluster.Table, Memory: memory})
		streams := make(chan *reader.Stream, 30)
		var heldBytes atomic.Int64
		for range cap(streams) {
			go func() {
				stream := limited.Open(t.Context(), object.Owner.WriteID, object.Segments, 0, 1<<20)
				chunk, err := stream.Next()
				assert.NoError(t, err)
				heldBytes.Add(int64(len(chunk)))
				streams <- stream
			}()
		}
		time.Sleep(time.Second)
		require.LessOrEqual(t, heldBytes.Load(), shares[flow.ShareLargeReads]+shares[flow.ShareSlowReads])
		for range cap(streams) {
			(<-streams).Close()
		}
	})
}
