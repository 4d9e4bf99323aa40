package repair

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

const terabyte = 1 << 40

var zoneNames = []string{"a", "b", "c"}

// placementModel is one shard of the extent table, in which a planned move takes effect at once.
type placementModel struct {
	clusterMap topology.Map
	rows       []*extent.Row
}

func (m *placementModel) addNode(zone string, diskSizes ...uint64) *topology.Node {
	m.clusterMap.LastNodeId++
	node := &topology.Node{Id: m.clusterMap.LastNodeId, Zone: zone}
	for _, size := range diskSizes {
		m.clusterMap.LastDiskId++
		node.Disks = append(node.Disks, &topology.Disk{Id: m.clusterMap.LastDiskId, TotalBytes: size, AvailableBytes: size})
	}
	m.clusterMap.Nodes = append(m.clusterMap.Nodes, node)
	return node
}

func (m *placementModel) addNodes(nodeCount, diskCount int) {
	for index := range nodeCount {
		m.addNode(zoneNames[index%len(zoneNames)], slices.Repeat([]uint64{terabyte}, diskCount)...)
	}
}

// addRows places extents at random in the 2+2+1 layout.
func (m *placementModel) addRows(random *rand.Rand, rowCount int, drawLength func() uint64) {
	snapshot := topology.NewSnapshot(&m.clusterMap)
	for range rowCount {
		row := &extent.Row{State: extent.State_STATE_CLOSED, Length: drawLength()}
		for len(row.Disks) < extent.Replicated.CopyCount {
			if disks := append(row.Disks, 1+random.Uint32N(snapshot.LastDiskId)); extent.Replicated.CountPlacedCopies(snapshot, disks) == len(disks) { //nolint:gocritic // It is assigned only if valid.
				row.Disks = disks
			}
		}
		m.rows = append(m.rows, row)
	}
}

func (m *placementModel) scan() *balancer {
	balance := newBalancer(newPlanner(topology.NewSnapshot(&m.clusterMap), func(topology.NodeID) time.Duration { return 0 }, time.Hour), time.Unix(0, 0))
	for _, row := range m.rows {
		balance.addRow(row)
	}
	return balance
}

// rebalance applies plans until one is empty. Like a coordinator, it runs only a subset of each.
func (m *placementModel) rebalance(t require.TestingT, random *rand.Rand) (movedBytes uint64) {
	for {
		balance := m.scan()
		moves, _ := balance.planMoves(testShardID)
		if len(moves) == 0 {
			return movedBytes
		}
		loads := m.scan().loads
		for _, next := range slices.DeleteFunc(moves, func(move) bool { return random.IntN(2) == 0 }) {
			next.row.Disks = append(topology.RemoveDisk(next.row.Disks, next.source), next.destination)
			require.Len(t, next.row.Disks, extent.Replicated.CopyCount)
			require.True(t, balance.plan.isFullyPlaced(next.row, next.row.Disks), "disks %v", next.row.Disks)
			source, destination := loads[next.source], loads[next.destination]
			source.storedBytes -= float64(next.row.Length)
			destination.storedBytes += float64(next.row.Length)
			require.GreaterOrEqual(t, source.getUtilization(0), destination.getUtilization(0), "a move must not overshoot")
			movedBytes += next.row.Length
		}
	}
}

// getUtilizationRatio returns the ratio of the fullest to the emptiest disk of zones.
func (m *placementModel) getUtilizationRatio(zones ...string) float64 {
	lowest, highest := math.Inf(1), 0.0
	for _, load := range m.scan().loads {
		if slices.Contains(zones, load.node.Zone) {
			lowest, highest = min(lowest, load.getUtilization(0)), max(highest, load.getUtilization(0))
		}
	}
	return highest / lowest
}

func getFullLength() uint64 { return 256 << 20 }

func TestMovesKeepTheLayoutAndEnd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, random := &placementModel{}, rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		m.addNodes(9, 1)
		for range 2 {
			m.addRows(random, rapid.IntRange(0, 100).Draw(t, "rows"), func() uint64 { return 4096 << random.IntN(17) })
			for range rapid.IntRange(0, 4).Draw(t, "nodes") {
				m.addNode(rapid.SampledFrom(zoneNames).Draw(t, "zone"), rapid.SliceOfN(rapid.Uint64Range(terabyte, 8*terabyte), 1, 3).Draw(t, "disks")...)
			}
			m.rebalance(t, random)
		}
	})
}

func TestGrowthLevelsTheDisksWithLittleExcessTraffic(t *testing.T) {
	for _, growth := range []struct{ before, added, rowCount int }{{9, 9, 1000}, {30, 3, 10_000}} {
		m, random := &placementModel{}, rand.New(rand.NewPCG(1, 0))
		m.addNodes(growth.before, 2)
		m.addRows(random, growth.rowCount, getFullLength)
		m.addNodes(growth.added, 2)
		exactBytes := float64(getFullLength()) * float64(extent.Replicated.CopyCount*growth.rowCount*growth.added) / float64(growth.before+growth.added)
		_, estimatedBytes := m.scan().planMoves(testShardID)
		require.InEpsilon(t, exactBytes, estimatedBytes, 0.15, "%+v", growth)
		require.InEpsilon(t, exactBytes, m.rebalance(t, random), 0.15, "%+v", growth)
		require.LessOrEqual(t, m.getUtilizationRatio(zoneNames...), maxUtilizationRatio, "%+v", growth)
	}
}

func TestDisksFillInProportionToTheirSizesAsFarAsTheLayoutAllows(t *testing.T) {
	m, random := &placementModel{}, rand.New(rand.NewPCG(1, 0))
	m.addNodes(9, 2)
	m.addRows(random, 2000, getFullLength)
	for range 3 {
		m.addNode("a", terabyte, 4*terabyte)
	}
	m.rebalance(t, random)
	require.LessOrEqual(t, m.getUtilizationRatio("a"), maxUtilizationRatio)
	require.LessOrEqual(t, m.getUtilizationRatio("b", "c"), maxUtilizationRatio)
	require.Greater(t, m.getUtilizationRatio(zoneNames...), 2.0, "zone a cannot take more than two copies in five")
}

func TestNoMoveIsPlannedDuringADeletionHold(t *testing.T) {
	m := &placementModel{}
	m.addNodes(9, 1)
	m.addRows(rand.New(rand.NewPCG(1, 0)), 100, getFullLength)
	m.addNode("a", terabyte)
	moves, _ := m.scan().planMoves(testShardID)
	require.NotEmpty(t, moves)
	m.clusterMap.DeletionHold = &topology.DeletionHold{Epoch: 1}
	moves, _ = m.scan().planMoves(testShardID)
	require.Empty(t, moves)
}

func TestNoMoveIsPlanned(t *testing.T) {
	for name, change := range map[string]func(added *topology.Node, row *extent.Row){
		"to a full disk":             func(added *topology.Node, _ *extent.Row) { added.Disks[0].State = topology.DiskState_DISK_STATE_FULL },
		"to a disk with other files": func(added *topology.Node, _ *extent.Row) { added.Disks[0].AvailableBytes /= 3 },
		"to a disk of unknown size":  func(added *topology.Node, _ *extent.Row) { added.Disks[0].TotalBytes = 0 },
		"to a draining node":         func(added *topology.Node, _ *extent.Row) { added.Draining = true },
		"of an open extent":          func(_ *topology.Node, row *extent.Row) { row.State, row.Stopped = extent.State_STATE_OPEN, true },
		"of a young extent":          func(_ *topology.Node, row *extent.Row) { row.ClosedTime = 1 },
		"of a damaged extent":        func(_ *topology.Node, row *extent.Row) { row.IncompleteDisks = row.Disks[:1] },
	} {
		m, random := &placementModel{}, rand.New(rand.NewPCG(1, 0))
		m.addNodes(9, 1)
		m.addRows(random, 100, getFullLength)
		m.rebalance(t, random)
		added := m.addNode("a", terabyte)
		moves, _ := m.scan().planMoves(testShardID)
		require.NotEmpty(t, moves)
		for _, row := range m.rows {
			change(added, row)
		}
		moves, _ = m.scan().planMoves(testShardID)
		require.False(t, slices.ContainsFunc(moves, func(planned move) bool { return planned.destination == added.Disks[0].Id }), name)
	}
}

// BenchmarkRebalancing reports the figures of journal/decisions/rebalancing.md. Each case is one shard.
func BenchmarkRebalancing(b *testing.B) {
	for _, size := range []struct{ nodeCount, addedCount, diskCount, replicasPerDisk int }{
		{9, 0, 2, 10}, {9, 0, 2, 100}, {9, 0, 2, 1000}, {120, 0, 12, 100}, {120, 0, 12, 1000}, {120, 12, 12, 1000}, {999, 0, 12, 250}, {999, 30, 12, 250},
	} {
		b.Run(fmt.Sprintf("%+v", size), func(b *testing.B) {
			m, random := &placementModel{}, rand.New(rand.NewPCG(1, 0))
			m.addNodes(size.nodeCount, size.diskCount)
			replicaCount := size.nodeCount * size.diskCount * size.replicasPerDisk
			m.addRows(random, replicaCount/extent.Replicated.CopyCount, getFullLength)
			m.addNodes(size.addedCount, size.diskCount)
			for b.Loop() {
				m.scan().planMoves(testShardID)
			}
			b.ReportMetric(100*float64(m.rebalance(b, random)/getFullLength())/float64(replicaCount), "%moved")
			b.ReportMetric(m.getUtilizationRatio(zoneNames...), "max/min")
		})
	}
}

// startImbalance returns objects of which none has a replica on node c3, until its disks get space.
func (f *fixture) startImbalance() (objects []*extenttest.Object, contents [][]byte) {
	f.SetDiskState(topology.DiskState_DISK_STATE_FULL, 17, 18)
	for range 16 {
		objects = append(objects, f.writeClosed(5000))
		_, _, content := f.describe(objects[len(objects)-1])
		contents = append(contents, content)
	}
	f.advance(2 * time.Second)
	synctest.Wait() // A scan that is due at this instant must not start moves before the caller's next step.
	f.UpdateMap(func(snapshot *topology.Snapshot) {
		for _, node := range snapshot.Nodes {
			for _, disk := range node.Disks {
				disk.TotalBytes, disk.AvailableBytes, disk.State = terabyte, terabyte, topology.DiskState_DISK_STATE_ACTIVE
			}
		}
	})
	return objects, contents
}

func (f *fixture) listRowsWithDisk(disk topology.DiskID) []*extent.Row {
	return slices.DeleteFunc(f.Table.ListRows(), func(row *extent.Row) bool { return row.Length == 0 || !slices.Contains(row.Disks, disk) })
}

func TestReplicasMoveWithoutFallingBelowFiveCopies(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(f *fixture){
		"no fault": func(*fixture) {},
		"the leader restarts": func(f *fixture) {
			f.stops[f.leader]()
			f.startService(f.leader, true)
		},
		"the destination fails": func(f *fixture) { f.failDisks(17) },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				objects, contents := f.startImbalance()
				f.GetDisk(17).SetDelay(time.Second)
				f.WaitUntil(5*time.Second, func() bool { return len(f.listRowsWithDisk(17)) > 0 })
				summary := f.getSummary()
				require.Positive(t, summary.RebalanceBytes)
				require.Zero(t, summary.PendingBytes+summary.UnderReplicatedBytes)
				interrupt(f)
				f.GetDisk(17).SetDelay(0)
				f.WaitUntil(time.Minute, func() bool {
					for index, object := range objects {
						require.GreaterOrEqual(t, f.countCopies(object.GetExtent(), contents[index]), 5)
					}
					return f.getSummary().RebalanceBytes == 0
				})
				for index, object := range objects {
					f.waitUntilRepaired(5*time.Second, object.GetExtent(), contents[index])
					f.gateway.RequireReadable(object)
				}
				require.GreaterOrEqual(t, len(f.listRowsWithDisk(18)), 3)

				f.advance(5 * time.Second)
				completedCount := testutil.ToFloat64(f.services[f.leader].completedReplicas)
				f.advance(20 * time.Second)
				require.Equal(t, completedCount, testutil.ToFloat64(f.services[f.leader].completedReplicas), "the moves must end")
			})
		})
	}
}

func TestNoMoveStartsDuringARepair(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		objects, _ := f.startImbalance()
		id, disks, _ := f.describe(objects[0])
		f.GetDisk(disks[0]).Stall()
		_, err := f.services[f.leader].editor.MarkIncomplete(t.Context(), extent.Replica{Extent: id, Disk: disks[0]})
		require.NoError(t, err)
		f.advance(3 * time.Second)
		require.Empty(t, slices.Concat(f.listRowsWithDisk(17), f.listRowsWithDisk(18)))
		f.GetDisk(disks[0]).Resume()
		f.WaitUntil(5*time.Second, func() bool { return len(f.listRowsWithDisk(17)) > 0 })
	})
}
