package writer_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// countDurableNodes returns, for each zone, the nodes that would still have object after a power loss.
func countDurableNodes(cluster *extenttest.Cluster, object *extenttest.Object) []int {
	counts := make([]int, topology.ZoneCount)
	for index, node := range cluster.Nodes {
		for id, device := range node.Disks {
			data, _ := device.CloneAfterPowerLoss(nil).ReadFile(cluster.GetPath(id, object.GetExtent()))
			if bytes.Contains(data, object.Data) {
				counts[index/3]++
				break
			}
		}
	}
	return counts
}

func TestWriteIsDurableInTwoZonesBeforeItReturns(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		// Unequal delays expose a writer that returns before the last replica has synced (I9).
		for index, node := range cluster.Nodes {
			for _, device := range node.Disks {
				device.SetDelay(time.Duration(index) * time.Millisecond)
			}
		}
		var object *extenttest.Object
		for range 3 {
			object = gateway.Write(5000)
			require.Equal(t, []int{2, 2}, countDurableNodes(cluster, object)[1:])
		}
		cluster.WaitUntil(time.Second, func() bool { return slices.Equal([]int{1, 2, 2}, countDurableNodes(cluster, object)) })
	})
}

func TestConcurrentWritesShareAppends(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		cluster.Network.SetDefaultConditions(rpc.Conditions{Delay: time.Millisecond})
		first := gateway.Write(100)
		objects := make([]*extenttest.Object, 200)
		var group sync.WaitGroup
		for index := range objects {
			group.Go(func() { objects[index] = gateway.Write(100) })
		}
		group.Wait()
		cluster.Nodes[4].RequireReadable(objects...)
		// One append for each write would pad each to 4 KiB.
		require.Less(t, len(cluster.ReadReplica(first.Segments[0].Disks[0], first.GetExtent())), 64<<10)
	})
}

func TestWritesContinueThroughFaults(t *testing.T) {
	type fault func(*extenttest.Cluster, []topology.DiskID)
	forZone := func(action func(*extenttest.Cluster, *extenttest.Node)) fault {
		return func(cluster *extenttest.Cluster, _ []topology.DiskID) {
			for _, node := range cluster.GetZone("b") {
				action(cluster, node)
			}
		}
	}
	killZone := forZone(func(_ *extenttest.Cluster, node *extenttest.Node) { node.Kill() })
	faults := map[string]fault{
		"killed node": func(c *extenttest.Cluster, disks []topology.DiskID) { c.GetOwner(disks[0]).Kill() },
		"paused node": func(c *extenttest.Cluster, disks []topology.DiskID) {
			c.Network.SetPaused(c.GetOwner(disks[0]).Name, true)
		},
		"failed disk":  func(c *extenttest.Cluster, disks []topology.DiskID) { c.GetDisk(disks[3]).Fail() },
		"stalled disk": func(c *extenttest.Cluster, disks []topology.DiskID) { c.GetDisk(disks[3]).Stall() },
		"full disk":    func(c *extenttest.Cluster, disks []topology.DiskID) { c.GetDisk(disks[3]).SetFull(true) },
		"killed zone":  killZone,
		"paused zone":  forZone(func(c *extenttest.Cluster, node *extenttest.Node) { c.Network.SetPaused(node.Name, true) }),
		"killed zone and failed disk": func(c *extenttest.Cluster, disks []topology.DiskID) {
			killZone(c, disks)
			c.GetDisk(disks[3]).Fail()
		},
	}
	for name, inject := range faults {
		for _, size := range []int{5000, 300 << 10} {
			t.Run(fmt.Sprint(name, "/", size), func(t *testing.T) {
				extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
					objects := []*extenttest.Object{gateway.Write(size), gateway.Write(size)}
					// Standbys must make the table unnecessary: its leader may be among the failed nodes.
					cluster.Table.IsUnavailable.Store(true)
					inject(cluster, objects[1].Segments[0].Disks)
					for range 6 {
						startedAt := time.Now()
						objects = append(objects, gateway.Write(size))
						require.Less(t, time.Since(startedAt), 500*time.Millisecond)
					}
					gateway.RequireReadable(objects...)
				})
			})
		}
	}
}

func TestZoneWithOneNodeUsesTwoOfItsDisks(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		gateway.Write(100)
		for _, node := range cluster.Nodes[3:8] {
			node.Kill()
		}
		object := gateway.Write(100)
		require.ElementsMatch(t, []topology.DiskID{17, 18}, object.Segments[0].Disks[2:4])

		cluster.Nodes[7].Start()
		cluster.WaitUntil(10*time.Second, func() bool { return countDurableNodes(cluster, gateway.Write(100))[2] == 2 })
	})
}

func TestWriteFailsWithTwoZonesDown(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := gateway.Write(100)
		for _, node := range cluster.Nodes[3:] {
			node.Kill()
		}
		startedAt := time.Now()
		_, err := gateway.Writer.WriteBytes(t.Context(), object.Owner, object.Data)
		require.ErrorIs(t, err, extent.ErrUnavailable)
		require.Less(t, time.Since(startedAt), 4*time.Second)

		for _, node := range cluster.GetZone("c") {
			node.Start()
		}
		gateway.RequireReadable(gateway.Write(100))
	})
}

func TestWriterAvoidsSlowDisk(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		slowDisk := gateway.Write(100).Segments[0].Disks[0]
		cluster.GetDisk(slowDisk).SetDelay(20 * time.Millisecond)
		for range 3 {
			gateway.Write(100)
		}
		require.NotContains(t, gateway.Write(100).Segments[0].Disks, slowDisk)
	})
}

func TestFullClusterRefusesWritesAndRecovers(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := gateway.Write(100)
		setFull := func(isFull bool) {
			for id := range topology.DiskID(18) {
				cluster.GetDisk(id + 1).SetFull(isFull)
			}
		}
		setFull(true)
		_, err := gateway.Writer.WriteBytes(t.Context(), object.Owner, object.Data)
		require.ErrorIs(t, err, extent.ErrClusterFull)
		gateway.RequireReadable(object)

		setFull(false)
		cluster.WaitUntil(5*time.Second, func() bool {
			_, err := gateway.Writer.WriteBytes(t.Context(), object.Owner, object.Data)
			return err == nil
		})
	})
}

func TestRelocateUsesTheReserveOfFullDisks(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := gateway.Write(100 << 10)
		time.Sleep(35 * time.Second)
		var frames []*extent.Frame
		require.NoError(t, gateway.Client.ScanFrames(t.Context(), cluster.GetRow(object.GetExtent()), func(frame *extent.Frame) error {
			frames = append(frames, frame)
			return nil
		}))
		require.Len(t, frames, 1)
		require.Equal(t, object.Owner, frames[0].Owner)
		require.Equal(t, object.Segments[0].Offset, frames[0].Offset)
		for id := range topology.DiskID(18) {
			cluster.SetDiskState(topology.DiskState_DISK_STATE_FULL, id+1)
		}
		_, err := gateway.Writer.WriteBytes(t.Context(), object.Owner, object.Data)
		require.ErrorIs(t, err, extent.ErrClusterFull)

		written, err := gateway.Writer.Relocate(t.Context(), frames)
		require.NoError(t, err)
		object.Segments = written.Segments
		gateway.RequireReadable(object)
	})
}

func TestExtentStaysOpenUntilItsWritesAreReleased(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		writer, object := gateway.StartWriter(writer.Config{}), extenttest.NewObject(100)
		written, err := writer.WriteBytes(t.Context(), object.Owner, object.Data)
		require.NoError(t, err)
		id := extent.ID(written.Segments[0].ExtentId)
		cluster.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Epoch = 9 })
		time.Sleep(10 * time.Minute)
		row := cluster.GetRow(id)
		require.Equal(t, extent.State_STATE_OPEN, row.State)
		require.True(t, row.HasFinalLength())
		require.Equal(t, id.Epoch(), writer.OldestEpoch())

		written.Release()
		synctest.Wait()
		row = cluster.GetRow(id)
		require.Equal(t, extent.State_STATE_CLOSED, row.State)
		require.Equal(t, uint64(4096), row.Length)
		require.Empty(t, row.IncompleteDisks)
		require.Equal(t, uint32(9), writer.OldestEpoch())
	})
}

func TestClosedRowNamesAMissingAsyncReplica(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		fifth := gateway.Write(100).Segments[0].Disks[4]
		cluster.GetDisk(fifth).SetFull(true)
		object := gateway.Write(100)
		cluster.WaitUntil(35*time.Second, func() bool { return cluster.GetRow(object.GetExtent()).HasFinalLength() })
		require.Equal(t, []topology.DiskID{fifth}, cluster.GetRow(object.GetExtent()).IncompleteDisks)
	})
}

func TestSuspendedWriterDoesNotUseItsOldExtents(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, _ *extenttest.Cluster, gateway *extenttest.Node) {
		first := gateway.Write(100)
		gateway.Clock.Advance(time.Hour)
		require.NotEqual(t, first.GetExtent(), gateway.Write(100).GetExtent())
	})
}

func TestLargeBodySpansExtentsAndIsHashedInOrder(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		writer, object := gateway.StartWriter(writer.Config{MaxExtentSize: 2 << 20}), extenttest.NewObject(9<<20+17)
		body := iotest.DataErrReader(bytes.NewReader(object.Data))
		written, actualMD5, err := writer.WriteHashed(t.Context(), object.Owner, -1, body, nil)
		require.NoError(t, err)
		require.Equal(t, md5.Sum(object.Data), [md5.Size]byte(actualMD5))
		object.Segments = written.Segments
		require.True(t, slices.ContainsFunc(object.Segments, func(segment *extent.Segment) bool { return extent.ID(segment.ExtentId) != object.GetExtent() }))
		cluster.Nodes[5].RequireReadable(object)
	})
}

var testSecret = encryption.NewSecret(make([]byte, encryption.SecretSize))

// The bodies together exceed the budget, so the test also fails if an upload keeps a part of it.
func TestSealedBodyIsStoredAsCiphertextAndHashedAsPlaintext(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		const blockPlaintextSize = 16 * encryption.ChunkSize
		writer := gateway.StartWriter(writer.Config{Memory: flow.NewMemory(1, 0)})
		for index, size := range []int{1, blockPlaintextSize, blockPlaintextSize + 1, 16 * blockPlaintextSize, 9<<20 + 17, 9 << 20} {
			object := extenttest.NewObject(size)
			writeID, sealer := testSecret.NewSealer()
			object.Owner.WriteID = writeID
			sizeHint := []int64{-1, int64(size)}[index%2]
			written, actualMD5, err := writer.WriteHashed(t.Context(), object.Owner, sizeHint, iotest.HalfReader(bytes.NewReader(object.Data)), sealer)
			require.NoError(t, err)
			require.Equal(t, md5.Sum(object.Data), [md5.Size]byte(actualMD5), "size %d", size)
			object.Data, object.Segments = testSecret.NewOpener(writeID[:]).Seal(object.Data), written.Segments
			cluster.Nodes[5].RequireReadable(object)
		}
	})
}

func TestQueuedBodiesGetTheirOwnDigests(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		writer := gateway.StartWriter(writer.Config{})
		for _, remote := range cluster.Nodes[3:] {
			cluster.Network.SetConditions(remote.Name, gateway.Name, rpc.Conditions{Delay: 2 * time.Millisecond})
		}
		var uploads sync.WaitGroup
		for index := range 12 {
			uploads.Go(func() {
				time.Sleep(time.Duration(index) * 100 * time.Microsecond)
				object := extenttest.NewObject(extent.MaxSmallSize + 1 + index*20_000)
				var sealer *encryption.Cipher
				if index%2 == 1 {
					object.Owner.WriteID, sealer = testSecret.NewSealer()
				}
				_, actualMD5, err := writer.WriteHashed(t.Context(), object.Owner, int64(len(object.Data)), bytes.NewReader(object.Data), sealer)
				assert.NoError(t, err)
				assert.Equal(t, md5.Sum(object.Data), [md5.Size]byte(actualMD5))
			})
		}
		uploads.Wait()
	})
}

type endlessBody struct{ byteCount atomic.Int64 }

func (b *endlessBody) Read(buffer []byte) (int, error) {
	b.byteCount.Add(int64(len(buffer)))
	return len(buffer), nil
}

func TestUploadsReadNoFurtherThanTheBudget(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		writer := gateway.StartWriter(writer.Config{})
		for _, node := range cluster.Nodes[1:] {
			cluster.Network.SetPaused(node.Name, true)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		var body endlessBody
		var group sync.WaitGroup
		for range 50 {
			group.Go(func() {
				_, err := writer.Write(ctx, extenttest.NewObject(0).Owner, -1, &body)
				require.ErrorIs(t, err, context.DeadlineExceeded)
			})
		}
		time.Sleep(200 * time.Millisecond)
		require.Less(t, body.byteCount.Load(), int64(52<<20))
		group.Wait()
	})
}

func TestStalledBodiesDoNotBlockOtherUploads(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, _ *extenttest.Cluster, gateway *extenttest.Node) {
		writer := gateway.StartWriter(writer.Config{})
		stalled, client := io.Pipe()
		var group sync.WaitGroup
		for range 1024 {
			group.Go(func() {
				object := extenttest.NewObject(extent.BlockSize)
				_, err := writer.Write(t.Context(), object.Owner, 1<<30, io.MultiReader(bytes.NewReader(object.Data), stalled))
				require.ErrorIs(t, err, io.ErrUnexpectedEOF)
			})
		}
		synctest.Wait()
		startedAt := time.Now()
		object := extenttest.NewObject(2 << 20)
		_, err := writer.Write(t.Context(), object.Owner, 2<<20, bytes.NewReader(object.Data))
		actual := time.Since(startedAt)
		require.NoError(t, client.CloseWithError(io.ErrUnexpectedEOF))
		group.Wait()
		require.NoError(t, err)
		require.Less(t, actual, time.Second)
	})
}

func TestFailedBodyReleasesItsExtents(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		writer, object := gateway.StartWriter(writer.Config{}), extenttest.NewObject(8<<20)
		expected := fmt.Errorf("connection closed: %w", io.EOF)
		_, err := writer.Write(t.Context(), object.Owner, -1, io.MultiReader(bytes.NewReader(object.Data), iotest.ErrReader(expected)))
		require.ErrorIs(t, err, expected)
		writer.Close()
		for _, row := range cluster.Table.ListRows() {
			require.Equal(t, extent.State_STATE_CLOSED, row.State)
		}
	})
}

func TestReplicasStayPrefixesUnderLossAndDuplication(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		cluster.Network.SetDefaultConditions(rpc.Conditions{Delay: time.Millisecond, Jitter: 5 * time.Millisecond, Loss: 0.01, Duplication: 0.2})
		var objects []*extenttest.Object
		for range 200 {
			objects = append(objects, gateway.Write(3000))
		}
		gateway.RequireReadable(objects...)
		for _, row := range cluster.Table.ListRows() {
			var replicas [][]byte
			for _, id := range row.Disks {
				replicas = append(replicas, cluster.ReadReplica(id, extent.ID(row.Id)))
			}
			longest := slices.MaxFunc(replicas, func(a, b []byte) int { return len(a) - len(b) })
			for _, replica := range replicas {
				require.True(t, bytes.HasPrefix(longest, replica), "replicas of extent %v differ (I10)", extent.ID(row.Id))
			}
		}
	})
}

func TestAsyncReplicaIsIntactWhenTheFirstExtentWinsAHedge(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		first := gateway.Write(100)
		disks := first.Segments[0].Disks
		// One replica is late enough to cause a hedge, and every standby has a disk that is later still.
		for id := range topology.DiskID(18) {
			if !slices.Contains(disks, id+1) {
				cluster.GetDisk(id + 1).SetDelay(time.Second)
			}
		}
		cluster.GetDisk(disks[0]).SetDelay(100 * time.Millisecond)
		require.Equal(t, first.GetExtent(), gateway.Write(100).GetExtent())
		time.Sleep(5 * time.Second)
		require.True(t, bytes.Equal(cluster.ReadReplica(disks[0], first.GetExtent()), cluster.ReadReplica(disks[4], first.GetExtent())))
	})
}

func TestWriterAvoidsMildlySlowAndIntermittentlySlowDisks(t *testing.T) {
	patterns := map[string][]time.Duration{"mild": {2 * time.Millisecond}, "intermittent": {20 * time.Millisecond, 20 * time.Millisecond, 0}}
	for name, delays := range patterns {
		t.Run(name, func(t *testing.T) {
			extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
				slowDisk := gateway.Write(100).Segments[0].Disks[0]
				for index := range 12 {
					cluster.GetDisk(slowDisk).SetDelay(delays[index%len(delays)])
					gateway.Write(100)
				}
				require.NotContains(t, gateway.Write(100).Segments[0].Disks, slowDisk)
			})
		})
	}
}

// writeWithStalls makes one append of each period wait 20 ms for a disk of stalledDisks in turn, which is
// too short for a hedge, and returns the segment of the last append.
func writeWithStalls(cluster *extenttest.Cluster, gateway *extenttest.Node, stalledDisks []topology.DiskID, stallCount, period int) (last *extent.Segment) {
	for index := range stallCount {
		stalled := cluster.GetOwner(stalledDisks[index%len(stalledDisks)])
		cluster.Network.SetConditions(stalled.Name, gateway.Name, rpc.Conditions{Delay: 20 * time.Millisecond})
		gateway.Write(100)
		cluster.Network.SetConditions(stalled.Name, gateway.Name, rpc.Conditions{Delay: time.Millisecond})
		for range period - 1 {
			last = gateway.Write(100).Segments[0]
		}
	}
	return last
}

func TestWriterAvoidsANodeThatStallsBetweenTimelyAppends(t *testing.T) {
	cases := map[string]struct {
		diskCount, stallCount, period int
		isAvoided                     bool
	}{
		"every third append":  {diskCount: 1, stallCount: 3, period: 3, isAvoided: true},
		"every 30th append":   {diskCount: 1, stallCount: 4, period: 30, isAvoided: true},
		"two stalls":          {diskCount: 1, stallCount: 2, period: 3},
		"every 300th append":  {diskCount: 1, stallCount: 8, period: 300},
		"every disk in turns": {diskCount: 4, stallCount: 40, period: 3},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
				cluster.Network.SetDefaultConditions(rpc.Conditions{Delay: time.Millisecond})
				first := gateway.Write(100).Segments[0]
				last := writeWithStalls(cluster, gateway, first.Disks[:test.diskCount], test.stallCount, test.period)
				require.Equal(t, test.isAvoided, last.ExtentId != first.ExtentId)
				require.Equal(t, test.isAvoided, !slices.Contains(last.Disks[:4], first.Disks[0]))
			})
		})
	}
}

func TestWriterHedgesEarlyAndRarelyRetriesASlowNode(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		// Short extents give the writer many occasions to choose the node again.
		gateway.StartWriter(writer.Config{MaxExtentAge: time.Second})
		for range 100 {
			gateway.Write(100)
		}
		slow := cluster.GetOwner(gateway.Write(100).Segments[0].Disks[0])
		cluster.Network.SetConditions(slow.Name, gateway.Name, rpc.Conditions{Delay: 200 * time.Millisecond})
		delayedCount := 0
		for end := time.Now().Add(90 * time.Second); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
			startedAt := time.Now()
			gateway.Write(100)
			require.Less(t, time.Since(startedAt), 50*time.Millisecond)
			if time.Since(startedAt) > 10*time.Millisecond {
				delayedCount++
			}
		}
		// The penalties last 5, 20 and 80 s. With 5 s each, about 13 writes are delayed.
		require.LessOrEqual(t, delayedCount, 3)
	})
}

func TestRowsOfRetiredStandbysAreDeletedAfterAnOutageOfTheTable(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		gateway.StartWriter(writer.Config{})
		drainingDisk := cluster.Table.ListRows()[0].Disks[0]
		cluster.Table.IsUnavailable.Store(true)
		cluster.UpdateMap(func(snapshot *topology.Snapshot) {
			_, node := snapshot.FindDisk(drainingDisk)
			node.Draining = true
		})
		time.Sleep(10 * time.Second)
		cluster.Table.IsUnavailable.Store(false)
		cluster.WaitUntil(5*time.Second, func() bool {
			return !slices.ContainsFunc(cluster.Table.ListRows(), func(row *extent.Row) bool { return slices.Contains(row.Disks, drainingDisk) })
		})
	})
}
