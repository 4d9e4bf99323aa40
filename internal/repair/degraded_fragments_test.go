package repair

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

// Release 0.4 added no fragment to a row that had twice as many entries as indexes.
func TestRowWithManyEntriesOfFailedDisksIsRepaired(t *testing.T) {
	t.Parallel()
	runFixture(t, func(_ *testing.T, f *fixture) {
		e := f.writeEncoded(100 << 10)
		row := f.GetRow(e.id)
		failed := f.listFragmentsInZone(e, 'b')[0]
		for index := range uint32(len(e.files)) {
			row.Encoding.Fragments = append(row.Encoding.Fragments, &extent.Fragment{Index: index, Disk: failed.Disk, IsIncomplete: true})
		}
		f.failDisks(failed.Disk)
		f.replaceRow(e.id, row)
		f.waitUntilFullyEncoded(10*time.Second, e)
	})
}

func TestRowReturnsToItsReplicasOnceTooManyFragmentsAreLost(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		e := f.writeReferenced(100 << 10)
		// One node remains in each zone. Together they have two replicas, and at most six of the eight fragments that a decode needs.
		down := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *extenttest.Node) bool {
			return node == f.leader || node == f.GetOwner(e.replicated.Disks[0]) || node == f.GetOwner(e.replicated.Disks[2])
		})
		f.encode(e, func() { f.kill(down...) })
		row := f.GetRow(e.id)
		plan := newPlanner(f.leader.View.Snapshot(), f.leader.View.GetDowntime, time.Minute)
		require.Equal(t, fragmentStepNone, plan.planFragmentStep(row, getZeroCost, nil).kind)
		f.advance(65 * time.Second)
		require.False(t, f.GetRow(e.id).IsEncoded())
		f.leader.RequireReadable(e.Object)
	})
}

func TestDamagedSectorsAreOverwrittenOnAFullDisk(t *testing.T) {
	t.Parallel()
	for name, isFoundByScrub := range map[string]bool{"found by scrub": true, "found by a read": false} {
		runParallelFixture(t, name, func(t *testing.T, f *fixture) {
			e := f.writeEncoded(300 << 10)
			for _, node := range f.Nodes {
				for id, device := range node.Disks {
					device.SetUsage(terabyte, 0)
					f.SetDiskState(topology.DiskState_DISK_STATE_FULL, id)
				}
			}
			set, fragment := e.encoded.Encoding.Set, e.encoded.Encoding.Fragments[0]
			device, path := f.GetDisk(fragment.Disk), f.GetFragmentPath(set, fragment)
			require.NoError(t, device.FlipBits(path, extent.Alignment+9))
			require.NoError(t, device.FlipBits(path, int64(set.GetFileLength())-1))
			require.NoError(t, device.MakeUnreadable(path, 4*extent.Alignment))
			if isFoundByScrub {
				failureCount, _ := f.scrubCluster()
				require.Zero(t, failureCount)
			} else {
				f.gateway.RequireReadable(e.Object)
				f.advance(3 * time.Second)
			}
			require.True(t, bytes.Equal(e.files[fragment.Index], f.ReadFragment(set, fragment)))
			require.Equal(t, float64(3*extent.Alignment), f.SumCounter("tyto_extent_rebuilt_fragment_bytes_total"))
			require.True(t, f.isHealthy())
		})
	}
}

func TestExtentNeedsARewriteOnceTheDisksOfEachNodeShareADevice(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		e := f.writeEncoded(100 << 10)
		needsRewrite := func() bool {
			f.advance(2 * time.Second)
			return f.services[f.leader].NeedsRewrite(f.GetRow(e.id))
		}
		f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, 17, 18)
		require.False(t, needsRewrite(), "failed disks await their replacement")
		f.SetDiskState(topology.DiskState_DISK_STATE_ACTIVE, 17, 18)
		f.UpdateMap(func(snapshot *topology.Snapshot) {
			for _, node := range snapshot.Nodes {
				for _, disk := range node.Disks {
					disk.DeviceIds = []string{"sda"}
				}
			}
		})
		require.True(t, needsRewrite())
		f.kill(f.GetZone("b")...)
		f.advance(2 * time.Second)
		require.Equal(t, e.encoded.Length, f.getSummary().BytesByCopyCount[1], "ten fragments on six devices can be decoded")
	})
}

func TestDecommissionWaitsForADiskWithRoomAndSaysSo(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, disks, _ := f.describe(f.writeClosed(5000))
		drained := f.GetOwner(disks[0])
		setAllStates := func(state topology.DiskState) {
			for id := range topology.DiskID(18) {
				f.SetDiskState(state, id+1)
			}
			f.advance(3 * time.Second)
		}
		setAllStates(topology.DiskState_DISK_STATE_FULL)
		f.drainNodes(drained)
		require.True(t, f.getSummary().HasDrainWait(drained.View.SelfID(), DrainWait_DRAIN_WAIT_DESTINATION))
		setAllStates(topology.DiskState_DISK_STATE_ACTIVE)
		require.False(t, f.getSummary().HasDrainWait(drained.View.SelfID(), DrainWait_DRAIN_WAIT_DESTINATION))
	})
}

func TestBytesThatAwaitAnUnexaminedNodeAreCounted(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.gateway.Write(5000))
		down := f.GetOwner(disks[0])
		f.kill(f.gateway, down)
		f.advance(5 * time.Second)
		require.Contains(t, f.GetRow(id).UnexaminedDisks, disks[0])
		require.Equal(t, uint64(len(content)), f.getSummary().UnexaminedBytes)
		f.restart(f.gateway, down)
		f.advance(5 * time.Second)
		require.Zero(t, f.getSummary().UnexaminedBytes)
	})
}
