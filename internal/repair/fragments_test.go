package repair

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/encoder"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/repair/scrub"
	"github.com/tyto-store/tyto/internal/topology"
)

// encodedExtent is a referenced object, with the rows and files that its extent has had.
type encodedExtent struct {
	*extenttest.Object
	id                           extent.ID
	replicated, pending, encoded *extent.Row
	replica                      []byte
	// files has the expected file of each index.
	files map[uint32][]byte
}

func (f *fixture) writeReferenced(size int) *encodedExtent {
	f.EnableFeatures()
	e := &encodedExtent{Object: f.writeClosed(size), files: make(map[uint32][]byte)}
	f.committedOffsets.Store(e.Segments[0].Offset, nil)
	e.id, _, e.replica = f.describe(e.Object)
	e.replicated = f.GetRow(e.id)
	return e
}

// encode calls onSwitch before repair can act.
func (f *fixture) encode(e *encodedExtent, onSwitch func()) {
	attempt := f.gateway.NewEncoder()
	attempt.AfterStep = func(step encoder.Step, encoding *extent.Encoding) {
		switch step {
		case encoder.StepListed:
			e.pending = f.GetRow(e.id)
		case encoder.StepFinished:
			for _, fragment := range encoding.Fragments {
				e.files[fragment.Index] = f.ReadFragment(encoding.Set, fragment)
			}
			e.encoded = &extent.Row{Encoding: encoding}
			onSwitch()
		}
	}
	require.NoError(f.t, attempt.Encode(f.t.Context(), e.id))
}

func (f *fixture) writeEncoded(size int) *encodedExtent {
	e := f.writeReferenced(size)
	f.encode(e, func() {})
	f.waitUntilFullyEncoded(5*time.Second, e)
	e.encoded = f.GetRow(e.id)
	return e
}

// waitUntilFullyEncoded waits for a full placement of the right files, and for no replica.
func (f *fixture) waitUntilFullyEncoded(timeout time.Duration, e *encodedExtent) {
	f.t.Helper()
	f.WaitUntil(timeout, func() bool {
		f.publishLiveness()
		row, _ := f.Table.GetExtent(f.t.Context(), e.id)
		return row.IsEncoded() && len(row.Disks) == 0 && len(row.Encoding.Fragments) == len(e.files) &&
			row.Encoding.Set.IsFullyPlaced(f.leader.View.Snapshot(), row.Encoding.ListCompleteFragments()) &&
			!slices.ContainsFunc(row.Encoding.Fragments, func(fragment *extent.Fragment) bool {
				return !bytes.Equal(e.files[fragment.Index], f.ReadFragment(row.Encoding.Set, fragment))
			}) && len(f.listDisksWithFile(e.id)) == 0
	})
	f.leader.RequireReadable(e.Object)
}

// checkOrphans makes one pass over the files of every running node.
func (f *fixture) checkOrphans() {
	for node, service := range f.services {
		if _, isDown := f.downSince[node]; !isDown {
			limiter := rate.NewLimiter(rate.Inf, 0)
			service.scrubber.NewOrphanChecker().CheckReplicas(f.t.Context(), limiter, &scrub.Report{}, func(*extent.Row, extent.Replica) {})
			service.scrubber.CheckFragments(f.t.Context(), limiter, &scrub.Report{}, func(*extent.Row, topology.DiskID) {})
		}
	}
}

func (f *fixture) listFragmentsInZone(e *encodedExtent, zone byte) []*extent.Fragment {
	return extent.FilterFragments(e.encoded.Encoding.Fragments, func(disk topology.DiskID) bool { return f.GetOwner(disk).Name[0] == zone })
}

func runParallelFixture(t *testing.T, name string, test func(t *testing.T, f *fixture)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		runFixture(t, test)
	})
}

func TestLostFragmentIsRebuiltWithOneFragmentAcrossZones(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		e := f.writeEncoded(900 << 10)
		summary := f.getSummary()
		require.Equal(t, []uint64{e.encoded.Length, e.encoded.Length, 15 * uint64(len(e.files[0])), e.encoded.Length},
			[]uint64{summary.LogicalBytes, summary.EncodedBytes, summary.RawBytes, summary.BytesByCopyCount[5]})
		f.failDisks(f.listFragmentsInZone(e, 'b')[0].Disk)
		// The other zones each have a source that fails.
		f.RemoveFragments(e.encoded.Encoding.Set, f.listFragmentsInZone(e, 'a')[0], f.listFragmentsInZone(e, 'c')[0])
		f.waitUntilFullyEncoded(30*time.Second, e)
		rebuiltBytes := f.SumCounter("tyto_extent_rebuilt_fragment_bytes_total")
		require.Equal(t, float64(3*len(e.files[0])), rebuiltBytes)
		require.InDelta(t, 1.05, f.SumCounter("tyto_extent_rebuild_cross_zone_bytes_total")/rebuiltBytes, 0.15)
		require.True(t, f.isHealthy())
	})
}

func TestFragmentsAreRebuiltOnSpareDisksWhileAZoneAndTwoDisksAreLost(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		e := f.writeEncoded(100 << 10)
		f.kill(f.GetZone("b")...)
		f.failDisks(f.listFragmentsInZone(e, 'c')[0].Disk, f.listFragmentsInZone(e, 'c')[1].Disk)
		f.leader.RequireReadable(e.Object)
		f.WaitUntil(10*time.Second, func() bool { return f.getSummary().BytesByCopyCount[3] > 0 })
		require.Zero(t, f.getSummary().UnrecoverableCount)
		f.restart(f.GetZone("b")...)
		f.WaitUntil(10*time.Second, func() bool { return f.getSummary().BytesByCopyCount[5] > 0 })
		require.False(t, f.isHealthy(), "zone c has only four disks")
		f.leader.RequireReadable(e.Object)
	})
}

func TestI19DamagedFragmentsAreRebuilt(t *testing.T) {
	t.Parallel()
	damageEverySector := func(f *fixture, e *encodedExtent) {
		for index, fragment := range e.encoded.Encoding.Fragments {
			require.NoError(f.t, f.GetDisk(fragment.Disk).FlipBits(f.GetFragmentPath(e.encoded.Encoding.Set, fragment), int64(index%3)*extent.Alignment+9))
		}
	}
	runParallelFixture(t, "found by scrub", func(t *testing.T, f *fixture) {
		e := f.writeEncoded(100 << 10)
		damageEverySector(f, e)
		failureCount, _ := f.scrubCluster()
		require.Zero(t, failureCount)
		f.waitUntilFullyEncoded(time.Second, e)
	})
	runParallelFixture(t, "found by the continuous scrub", func(_ *testing.T, f *fixture) {
		e := f.writeEncoded(100 << 10)
		fragment := e.encoded.Encoding.Fragments[14]
		require.NoError(f.t, f.GetDisk(fragment.Disk).MakeUnreadable(f.GetFragmentPath(e.encoded.Encoding.Set, fragment), 0))
		f.waitUntilFullyEncoded(passInterval+time.Second, e)
	})
	runParallelFixture(t, "the file of another index, found by a read", func(t *testing.T, f *fixture) {
		e := f.writeEncoded(100 << 10)
		fragment := e.encoded.Encoding.Fragments[0]
		require.NoError(t, f.GetDisk(fragment.Disk).WriteFileAtomic(f.GetFragmentPath(e.encoded.Encoding.Set, fragment), e.files[1]))
		f.gateway.RequireReadable(e.Object)
		f.waitUntilFullyEncoded(3*time.Second, e)
	})
}

func TestI19ReplicasStayUntilTheDisksConfirmTheFragments(t *testing.T) {
	t.Parallel()
	runParallelFixture(t, "rolled back before the drop", func(_ *testing.T, f *fixture) {
		e := f.writeReferenced(100 << 10)
		f.advance(2 * time.Second) // The first comparison of lengths has passed.
		f.encode(e, func() { f.RemoveFragments(e.encoded.Encoding.Set, e.encoded.Encoding.Fragments[:8]...) })
		f.advance(3 * time.Second)
		f.waitUntilRepaired(10*time.Second, e.id, e.replica)
		require.False(f.t, f.GetRow(e.id).IsEncoded())
		f.gateway.RequireReadable(e.Object)
	})
	runParallelFixture(t, "all disks are older than the row", func(t *testing.T, f *fixture) {
		e := f.writeEncoded(100 << 10)
		f.RemoveFragments(e.encoded.Encoding.Set, e.encoded.Encoding.Fragments...)
		for _, disk := range e.replicated.Disks {
			require.NoError(t, f.GetDisk(disk).WriteFileAtomic(f.GetPath(disk, e.id), e.replica))
		}
		f.checkOrphans()
		f.gateway.RequireReadable(e.Object)
		f.waitUntilRepaired(30*time.Second, e.id, e.replica)
	})
	runParallelFixture(t, "a node with a replica is down", func(t *testing.T, f *fixture) {
		e := f.writeReferenced(100 << 10)
		down := f.GetOwner(e.replicated.Disks[0])
		f.encode(e, func() { f.kill(down) })
		f.advance(3 * time.Second)
		require.Len(t, f.listDisksWithFile(e.id), 5)
		f.restart(down)
		f.waitUntilFullyEncoded(10*time.Second, e)
	})
}

func TestI19FragmentsRestoreALostOrRevertedRow(t *testing.T) {
	t.Parallel()
	for name, revert := range map[string]func(*encodedExtent) *extent.Row{
		"missing":    func(*encodedExtent) *extent.Row { return nil },
		"replicated": func(e *encodedExtent) *extent.Row { return e.replicated },
		"pending":    func(e *encodedExtent) *extent.Row { return e.pending },
		"open": func(e *encodedExtent) *extent.Row {
			e.replicated.State, e.replicated.Length = extent.State_STATE_OPEN, 0
			return e.replicated
		},
		"another attempt": func(e *encodedExtent) *extent.Row {
			e.encoded.Encoding.Set.Attempt++
			return e.encoded
		},
		"older disks": func(e *encodedExtent) *extent.Row {
			for _, fragment := range e.encoded.Encoding.Fragments {
				fragment.Disk = getSiblingDisk(fragment.Disk)
			}
			return e.encoded
		},
	} {
		runParallelFixture(t, name, func(t *testing.T, f *fixture) {
			e := f.writeEncoded(100 << 10)
			f.replaceRow(e.id, revert(e))
			f.checkOrphans()
			require.GreaterOrEqual(t, f.CountFragmentFiles(), 15)
			f.waitUntilFullyEncoded(20*time.Second, e)
			f.WaitUntil(10*time.Second, func() bool { return f.isHealthy() && f.getSummary().UnrecoverableCount == 0 })
		})
	}
	runParallelFixture(t, "found by the leader while a zone and two disks are lost", func(t *testing.T, f *fixture) {
		e := f.writeEncoded(100 << 10)
		f.kill(f.GetZone("b")...)
		f.failDisks(f.listFragmentsInZone(e, 'c')[0].Disk, f.listFragmentsInZone(e, 'a')[0].Disk)
		f.replaceRow(e.id, nil)
		require.NoError(t, f.services[f.leader].editor.RestoreRow(t.Context(), e.id, nil, 0))
		f.WaitUntil(5*time.Second, func() bool { return f.GetRow(e.id).IsEncoded() })
		f.gateway.RequireReadable(e.Object)
	})
}

func TestI12FragmentsWithoutARowAreDeletedOnlyWithAProof(t *testing.T) {
	t.Parallel()
	for _, remainingCount := range []int{15, 2} {
		for _, isReferenced := range []bool{true, false} {
			runParallelFixture(t, fmt.Sprintf("fragments=%d,referenced=%t", remainingCount, isReferenced), func(t *testing.T, f *fixture) {
				e := f.writeEncoded(100 << 10)
				f.RemoveFragments(e.encoded.Encoding.Set, e.encoded.Encoding.Fragments[remainingCount:]...)
				if f.replaceRow(e.id, nil); !isReferenced {
					f.committedOffsets.Clear()
				}
				for range 2 {
					for _, service := range f.services {
						_, err := service.scrubber.ScrubNode(t.Context())
						require.NoError(t, err)
					}
				}
				_, err := f.Table.GetExtent(t.Context(), e.id)
				require.Equal(t, isReferenced, err == nil)
				require.Equal(t, map[bool]int{true: remainingCount}[isReferenced], f.CountFragmentFiles())
			})
		}
	}
}

func TestAttemptThatEndsAtAnyStepLeavesNoFile(t *testing.T) {
	t.Parallel()
	for lastStep := range encoder.StepSwitched {
		runParallelFixture(t, fmt.Sprint("step=", lastStep), func(t *testing.T, f *fixture) {
			e := f.writeReferenced(100 << 10)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			attempt := f.gateway.NewEncoder()
			attempt.AfterStep = func(step encoder.Step, _ *extent.Encoding) {
				if step == lastStep {
					cancel()
					f.Table.IsUnavailable.Store(true)
				}
			}
			require.Error(t, attempt.Encode(ctx, e.id))
			f.Table.IsUnavailable.Store(false)
			f.checkOrphans()
			f.waitUntilRepaired(time.Second, e.id, e.replica)
			f.encode(e, func() {})
			f.waitUntilFullyEncoded(5*time.Second, e)
			f.checkOrphans()
			require.Equal(t, 15, f.CountFragmentFiles())
		})
	}
}

func TestFragmentsLeaveADrainingDiskAndMoveToAnEmptyOne(t *testing.T) {
	t.Parallel()
	runParallelFixture(t, "decommission", func(t *testing.T, f *fixture) {
		// With disks 17 and 18 absent, the code is 4+5, and zone b has room without one of its nodes.
		f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, 17, 18)
		e, drained := f.writeEncoded(100<<10), f.GetZone("b")[0]
		f.drainNodes(drained)
		f.WaitUntil(10*time.Second, func() bool {
			summary := f.getSummary()
			return summary.MapVersion == f.leader.View.Snapshot().Version && summary.DrainingReplicaCounts[drained.View.SelfID()] == 0
		})
		f.kill(drained)
		f.waitUntilFullyEncoded(time.Second, e)
		require.True(t, f.isHealthy())
		require.Zero(t, f.SumCounter("tyto_extent_rebuild_cross_zone_bytes_total"))
	})
	runParallelFixture(t, "rebalancing", func(t *testing.T, f *fixture) {
		f.SetDiskState(topology.DiskState_DISK_STATE_FULL, 18)
		var extents []*encodedExtent
		for range 4 {
			extents = append(extents, f.writeEncoded(5000))
		}
		f.UpdateMap(func(snapshot *topology.Snapshot) {
			for _, node := range snapshot.Nodes {
				for _, disk := range node.Disks {
					disk.TotalBytes, disk.AvailableBytes, disk.State = terabyte, terabyte, topology.DiskState_DISK_STATE_ACTIVE
				}
			}
		})
		f.WaitUntil(20*time.Second, func() bool {
			require.Zero(t, f.getSummary().UnderReplicatedBytes)
			return f.CountFragmentsOnDisk(18) == 3 && f.CountFragmentFiles() == 4*15
		})
		for _, e := range extents {
			f.waitUntilFullyEncoded(time.Second, e)
		}
	})
}

func TestFirstReadAfterTheDropOfTheReplicasAsksOnlyTheFragment(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		e := f.writeEncoded(5000)
		time.Sleep(time.Second)
		f.Table.FailsLookups.Store(true)
		for _, node := range f.Nodes {
			node.RequireReadable(e.Object)
		}
	})
}
