package repair

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/repair/scrub"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	testShardID  = 2
	passInterval = references.PassInterval
)

type scannedTable struct {
	*extenttest.Table
	// committedOffsets has the offsets of the frames that a record references, or the segments that they have moved to.
	committedOffsets *sync.Map
	// describedExtents has the IDs of the extents that those offsets apply to in a reference scan. Standbys are not among them.
	describedExtents *sync.Map
}

// errFencedFrame is the value in committedOffsets of a frame that can no longer be committed.
var errFencedFrame = errors.New("the frame is fenced")

func (t scannedTable) FenceAndFindLiveFrames(_ context.Context, _ extent.ID, frames []*extent.Frame) ([]bool, error) {
	isLive := make([]bool, len(frames))
	for index, frame := range frames {
		state, _ := t.committedOffsets.LoadOrStore(frame.Offset, errFencedFrame)
		isLive[index] = state == nil
		frame.Relocation, _ = state.(*extent.Segment)
	}
	return isLive, nil
}

func (t scannedTable) ScanExtents(_ context.Context, _ *topology.Shard, visit func(*extent.Row) error) error {
	for _, row := range t.ListRows() {
		if err := visit(row); err != nil {
			return err
		}
	}
	return nil
}

// fixture runs a Service on every node. Node a1 writes, to zones b and c, and node a3 leads the table.
type fixture struct {
	*extenttest.Cluster
	t                *testing.T
	gateway, leader  *extenttest.Node
	services         map[*extenttest.Node]*Service
	stops            map[*extenttest.Node]func()
	downSince        map[*extenttest.Node]time.Time
	committedOffsets sync.Map
	describedExtents sync.Map
}

func runFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{
			Cluster: extenttest.Start(t), t: t, services: make(map[*extenttest.Node]*Service),
			stops: make(map[*extenttest.Node]func()), downSince: make(map[*extenttest.Node]time.Time),
		}
		f.gateway, f.leader = f.Nodes[0], f.Nodes[2]
		f.UpdateMap(func(snapshot *topology.Snapshot) {
			snapshot.Shards = []*topology.Shard{{Id: testShardID, StartKey: keys.GetExtentSpan().Start}}
		})
		for _, node := range f.Nodes {
			f.startService(node, node == f.leader)
		}
		defer func() {
			for _, stop := range f.stops {
				stop()
			}
		}()
		f.publishLiveness()
		test(t, f)
	})
}

func (f *fixture) startService(node *extenttest.Node, isLeader bool) {
	f.startServiceWithTable(node, isLeader, scannedTable{f.Table, &f.committedOffsets, &f.describedExtents})
}

func (f *fixture) startServiceWithTable(node *extenttest.Node, isLeader bool, table Table) {
	view := node.View
	service := NewService(Config{
		Transport: node.Transport, View: view, Clock: node.Clock, Table: table, Store: node.Store,
		Incarnation: view.Self().Incarnation, GracePeriod: time.Minute, RebalanceMinAge: time.Second,
		RotateExtents: func() {
			if node == f.gateway {
				if current := node.Writer; current != nil { // A restarted node has no writer at first.
					current.RotateExtents()
				}
			}
		},
		GetAcknowledgedLengths: node.GetAcknowledgedLengths,
		GetLedShards: func() []*topology.Shard {
			if isLeader {
				return view.Snapshot().Shards
			}
			return nil
		},
		ScrubJournal: func(context.Context) error { return nil },
	})
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	group.Go(func() { service.Run(ctx) })
	f.services[node], f.stops[node] = service, func() { cancel(); group.Wait() }
}

func (f *fixture) publishLiveness() {
	liveness := &topology.Liveness{DownMilliseconds: map[uint32]int64{}, Leaders: map[uint64]uint32{testShardID: f.leader.View.SelfID()}}
	for node, since := range f.downSince {
		liveness.DownMilliseconds[node.View.SelfID()] = time.Since(since).Milliseconds() + 1
	}
	for _, node := range f.Nodes {
		node.View.SetLiveness(liveness)
	}
}

func (f *fixture) kill(nodes ...*extenttest.Node) {
	for _, node := range nodes {
		f.downSince[node] = time.Now()
		f.stops[node]()
		node.Kill()
	}
	f.publishLiveness()
}

func (f *fixture) restart(nodes ...*extenttest.Node) {
	for _, node := range nodes {
		delete(f.downSince, node)
		node.Start()
		f.startService(node, node == f.leader)
	}
	f.publishLiveness()
}

func (f *fixture) failDisks(disks ...topology.DiskID) {
	for _, disk := range disks {
		f.GetDisk(disk).Fail()
	}
	f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, disks...)
}

// advance lets time pass, and the downtimes with it.
func (f *fixture) advance(duration time.Duration) {
	for ; duration > 0; duration -= time.Second {
		time.Sleep(time.Second)
		f.publishLiveness()
	}
}

// writeClosed returns an object in a closed extent with five copies.
func (f *fixture) writeClosed(size int) *extenttest.Object {
	object := f.gateway.Write(size)
	f.gateway.Writer.RotateExtents()
	f.WaitUntil(2*time.Second, func() bool { return f.GetRow(object.GetExtent()).State == extent.State_STATE_CLOSED })
	return object
}

func (f *fixture) getSummary() *Summary {
	summary, err := f.services[f.leader].GetSummary(f.t.Context(), f.leader.View.GetLeaderHint)
	require.NoError(f.t, err)
	return summary
}

// countCopies returns the listed replicas on running nodes whose files equal expected.
func (f *fixture) countCopies(id extent.ID, expected []byte) int {
	count := 0
	for _, disk := range f.GetRow(id).Disks {
		if _, isDown := f.downSince[f.GetOwner(disk)]; !isDown && bytes.Equal(expected, f.ReadReplica(disk, id)) {
			count++
		} else if !slices.Contains(f.GetRow(id).Disks, disk) {
			// Repair dropped the replica after the row was read, so that row may lack its replacement.
			return f.countCopies(id, expected)
		}
	}
	return count
}

// waitUntilRepaired waits for exactly five copies in the 2+2+1 layout, in the table and on the disks.
func (f *fixture) waitUntilRepaired(timeout time.Duration, id extent.ID, expected []byte) {
	f.t.Helper()
	f.WaitUntil(timeout, func() bool {
		row := f.GetRow(id)
		return row.HasFinalLength() && len(row.Disks) == 5 && len(row.IncompleteDisks) == 0 && f.countCopies(id, expected) == 5 &&
			extent.Replicated.CountPlacedCopies(f.leader.View.Snapshot(), row.Disks) == 5
	})
	require.Equal(f.t, uint64(len(expected)), f.GetRow(id).Length)
}

func (f *fixture) describe(object *extenttest.Object) (id extent.ID, disks []topology.DiskID, content []byte) {
	id, disks = object.GetExtent(), object.Segments[0].Disks
	f.describedExtents.Store(id, nil)
	return id, disks, f.ReadReplica(disks[0], id)
}

func TestFailedDisksAreReplacedAtOnce(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		object := f.writeClosed(900 << 10)
		id, disks, expected := f.describe(object)
		f.failDisks(disks[0], disks[1], disks[4])
		f.waitUntilRepaired(3*time.Second, id, expected)
		f.gateway.RequireReadable(object)
		summary := f.getSummary()
		require.Equal(t, []uint64{0, 0, 0, 0, 0, uint64(len(expected))}, summary.BytesByCopyCount)
		require.Zero(t, summary.UnderReplicatedBytes)
	})
}

func TestZoneOutageCausesNoRebuildAndTheZoneCatchesUp(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		oldID, oldDisks, oldContent := f.describe(f.writeClosed(5000))
		f.kill(f.GetZone("b")...)
		newID, _, newContent := f.describe(f.writeClosed(5000))
		f.advance(3 * time.Minute)
		require.Equal(t, oldDisks, f.GetRow(oldID).Disks)
		summary := f.getSummary()
		require.Equal(t, []uint64{0, 0, 0, 8192, 8192, 0}, summary.BytesByCopyCount)
		require.Equal(t, uint64(16384), summary.UnderReplicatedBytes)
		require.Zero(t, summary.PendingBytes)

		f.restart(f.GetZone("b")...)
		f.waitUntilRepaired(5*time.Second, newID, newContent)
		f.waitUntilRepaired(0, oldID, oldContent)
		require.Equal(t, oldDisks, f.GetRow(oldID).Disks)
	})
}

func TestNodeIsReplacedAfterTheGracePeriod(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, expected := f.describe(f.writeClosed(5000))
		lost := f.GetOwner(disks[0])
		f.kill(lost)
		f.advance(55 * time.Second)
		require.Equal(t, disks, f.GetRow(id).Disks)
		f.advance(10 * time.Second)
		f.waitUntilRepaired(0, id, expected)

		f.restart(lost)
		f.WaitUntil(time.Minute, func() bool { return f.ReadReplica(disks[0], id) == nil })
		f.waitUntilRepaired(0, id, expected)
	})
}

func TestTwoReachableCopiesGetNoGracePeriod(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, expected := f.describe(f.writeClosed(5000))
		away := append(slices.Clone(f.GetZone("b")), f.GetOwner(disks[2]))
		f.kill(away...)
		f.WaitUntil(3*time.Second, func() bool { return f.countCopies(id, expected) == 3 })
		require.Subset(t, f.GetRow(id).Disks, disks, "no copy is dropped before five others exist (I12)")

		f.restart(away...)
		f.waitUntilRepaired(5*time.Second, id, expected)
		require.Equal(t, disks, f.GetRow(id).Disks)
	})
}

func TestDrainingNodeIsEmptied(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, expected := f.describe(f.writeClosed(5000))
		// Compaction keeps this row for minutes, and it has nothing to move.
		require.NoError(t, f.Table.CreateExtent(t.Context(), &extent.Row{Id: 1, State: extent.State_STATE_SEALED, Disks: disks}))
		f.UpdateMap(func(snapshot *topology.Snapshot) {
			_, node := snapshot.FindDisk(disks[0])
			node.Draining = true
		})
		f.WaitUntil(5*time.Second, func() bool { return len(f.getSummary().DrainingReplicaCounts) == 0 })
		f.waitUntilRepaired(0, id, expected)
		require.Nil(t, f.ReadReplica(disks[0], id))
	})
}

// A creation that times out can take effect after the writer has tried to delete the row.
func TestDrainingNodeIsEmptiedOfAnExtentThatItsLiveWriterHasAbandoned(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		row := f.GetRow(f.gateway.Write(5000).GetExtent())
		row.Id = uint64(extent.NewID(1))
		require.NoError(t, f.Table.CreateExtent(t.Context(), row))
		f.UpdateMap(func(snapshot *topology.Snapshot) {
			_, node := snapshot.FindDisk(row.Disks[0])
			node.Draining = true
		})
		f.advance(closeTimeout - 5*time.Second)
		require.False(t, f.GetRow(extent.ID(row.Id)).HasFinalLength(), "the writer has closeTimeout to close the extent")
		f.WaitUntil(10*time.Second, func() bool { return len(f.getSummary().DrainingReplicaCounts) == 0 })
	})
}

func TestDamageIsRepairedWithoutARead(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, expected := f.describe(f.writeClosed(200 << 10))
		require.NoError(t, f.GetDisk(disks[0]).FlipBits(f.GetPath(disks[0], id), 5, 100_000))
		f.TruncateReplica(disks[1], id, 70_000)
		require.NoError(t, f.GetDisk(disks[2]).FS().Remove(f.GetPath(disks[2], id)))
		require.NoError(t, f.GetDisk(disks[3]).FlipBits(f.GetPath(disks[3], id), 150_000))
		f.waitUntilRepaired(35*time.Second, id, expected)
	})
}

func TestReportedDamageIsRepairedAtOnce(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		// The extent is still open, so the writer must keep the report when it closes it.
		id, disks, expected := f.describe(f.gateway.Write(5000))
		require.NoError(t, f.GetDisk(disks[1]).FlipBits(f.GetPath(disks[1], id), 1000))
		f.services[f.Nodes[7]].ReportDamage(id, disks[1])
		f.gateway.Writer.RotateExtents()
		f.waitUntilRepaired(3*time.Second, id, expected)
	})
}

func TestRequestedScrubCoversOpenExtentsAndOrphans(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, expected := f.describe(f.gateway.Write(5000))
		device := f.GetDisk(disks[1])
		require.NoError(t, device.FlipBits(f.GetPath(disks[1], id), 1000))
		require.NoError(t, device.WriteFileAtomic(f.GetPath(disks[1], id+1), expected[:20])) // A truncated header.
		results, err := f.services[f.gateway].Scrub(t.Context(), []*topology.Node{f.GetOwner(disks[1]).View.Self()})
		require.NoError(t, err)
		require.True(t, (&scrub.Report{ReplicaCount: 1, VerifiedBytes: 8192, RepairedCount: 1, OrphanCount: 1}).EqualVT(results[0].Report), "%v", results)
		f.waitUntilRepaired(0, id, expected)
	})
}

func TestRolledBackDiskIsNoticedBeforeTheClusterReportsFullRedundancy(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.gateway.Write(5000))
		oldDisk, node := f.GetDisk(disks[0]).Clone(), f.GetOwner(disks[0])
		_, _, expected := f.describe(f.writeClosed(5000))
		f.kill(node)
		node.Disks[disks[0]] = oldDisk
		f.restart(node)
		f.WaitUntil(5*time.Second, func() bool {
			summary := f.getSummary()
			return summary.UnderReplicatedBytes == 0 && summary.UncheckedDiskCount == 0
		})
		f.waitUntilRepaired(0, id, expected)
	})
}

func TestBlockLostEverywhereIsReported(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.writeClosed(5000))
		for _, disk := range disks {
			require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 1000))
		}
		f.WaitUntil(time.Minute, func() bool { return f.getSummary().UnrecoverableCount == 1 })
		require.Equal(t, uint64(8192), f.GetRow(id).Length)
	})
}

func TestRepairContinuesBeyondAUnitLostEverywhere(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]int64{"header": 8192 + 5, "block": 8192 + 1000} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.gateway.Write(5000)
				f.gateway.Write(200 << 10)
				last := f.writeClosed(5000)
				id, disks, expected := f.describe(last)
				expected[offset] ^= 1
				for _, disk := range disks {
					require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), offset))
				}
				require.NoError(t, f.GetDisk(disks[4]).FlipBits(f.GetPath(disks[4], id), int64(last.Segments[0].Offset)+1000))
				f.services[f.leader].ReportDamage(id, disks[4])
				f.failDisks(disks[0], disks[2])
				f.WaitUntil(10*time.Second, func() bool { return f.countCopies(id, expected) == 5 })
				f.WaitUntil(10*time.Second, func() bool { return f.getSummary().UnrecoverableCount == 1 })

				f.failDisks(disks[1], disks[3], disks[4])
				f.leader.RequireReadable(last)
				require.Subset(t, f.GetRow(id).Disks, disks, "a copy with a lost unit does not justify a drop (I12)")
			})
		})
	}
}

func TestTwoLeadersConverge(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.stops[f.Nodes[1]]()
		f.startService(f.Nodes[1], true)
		var objects []*extenttest.Object
		var contents [][]byte
		for range 8 {
			objects = append(objects, f.writeClosed(5000))
			_, _, content := f.describe(objects[len(objects)-1])
			contents = append(contents, content)
		}
		f.failDisks(1, 7, 9, 13)
		for index, object := range objects {
			f.waitUntilRepaired(5*time.Second, object.GetExtent(), contents[index])
		}
	})
}

func TestScanQueuesFewestCopiesFirst(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.advance(time.Second) // The first scan checks the lengths, so the next does not look for these files.
		f.stops[f.leader]()
		disks := []topology.DiskID{1, 7, 9, 13, 15}
		for _, copyCount := range []int{4, 1, 5, 3, 2} {
			row := &extent.Row{Id: uint64(copyCount), State: extent.State_STATE_CLOSED, Length: 4096, Disks: disks, IncompleteDisks: disks[copyCount:]}
			require.NoError(t, f.Table.CreateExtent(t.Context(), row))
		}
		var actual []extent.ID
		result := f.services[f.leader].coordinator.scanShards(t.Context())
		for _, queued := range result.candidates {
			actual = append(actual, queued.id)
		}
		require.Equal(t, []extent.ID{1, 2, 3, 4}, actual)
		require.Equal(t, uint64(10*4096), result.summaries[testShardID].PendingBytes)
	})
}
