package encoder_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/encoder"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

func runWithClosedExtent(t *testing.T, size int, test func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object)) {
	t.Parallel()
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		cluster.EnableFeatures()
		test(t, cluster, gateway, writeClosedExtent(cluster, gateway, size))
	})
}

func writeClosedExtent(cluster *extenttest.Cluster, gateway *extenttest.Node, size int) *extenttest.Object {
	object := extenttest.WriteFiveCopies(gateway, size)
	closeExtent(cluster, gateway, object.GetExtent())
	return object
}

func closeExtent(cluster *extenttest.Cluster, gateway *extenttest.Node, id extent.ID) {
	gateway.Writer.RotateExtents()
	cluster.WaitUntil(2*time.Second, func() bool { return cluster.GetRow(id).State == extent.State_STATE_CLOSED })
}

func updateRow(t *testing.T, cluster *extenttest.Cluster, id extent.ID, update func(*extent.Row)) {
	require.NoError(t, cluster.Table.UpdateExtent(t.Context(), id, func(row *extent.Row) (*extent.Row, error) {
		update(row)
		return row, nil
	}))
}

func encodeAndDropReplicas(t *testing.T, cluster *extenttest.Cluster, id extent.ID) *extent.Encoding {
	require.NoError(t, cluster.Nodes[1].NewEncoder().Encode(t.Context(), id))
	return dropReplicas(t, cluster, id)
}

// dropReplicas does the part of repair.
func dropReplicas(t *testing.T, cluster *extenttest.Cluster, id extent.ID) *extent.Encoding {
	row := cluster.GetRow(id)
	updateRow(t, cluster, id, func(row *extent.Row) { row.Disks = nil })
	for _, disk := range row.Disks {
		require.NoError(t, cluster.Nodes[1].Client.DeleteReplica(t.Context(), disk, id, row.Length))
	}
	return row.Encoding
}

func TestI19FragmentsSurviveAPowerLossAndAZoneAndTwoDisks(t *testing.T) {
	runWithClosedExtent(t, 700<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		require.NoError(t, gateway.NewEncoder().Encode(t.Context(), object.GetExtent()))
		for _, node := range cluster.Nodes {
			node.CutPower()
			node.Start()
		}
		time.Sleep(time.Second)
		encoding := dropReplicas(t, cluster, object.GetExtent())
		require.Less(t, float64(encoding.Set.GetFileLength())*15/float64(len(object.Data)), 2.0)
		gateway.RequireReadable(object)
		for _, node := range cluster.GetZone("b") {
			node.Kill()
		}
		remaining := extent.FilterFragments(encoding.Fragments, func(disk topology.DiskID) bool { return cluster.GetOwner(disk).Name[0] != 'b' })
		for index, fragment := range remaining[:3] {
			gateway.RequireReadable(object)
			actual, err := extenttest.ReadStream(gateway.Reader.Open(t.Context(), object.Owner.WriteID, object.Segments, int64(index)*100_001, 300))
			require.NoError(t, err)
			require.Equal(t, object.Data[index*100_001:][:300], actual)
			cluster.GetDisk(fragment.Disk).Fail()
		}
		_, err := gateway.Read(object)
		require.ErrorIs(t, err, extent.ErrUnavailable)
	})
}

func TestHealthyRangeReadsOneFragmentAndAPausedNodeIsBypassed(t *testing.T) {
	runWithClosedExtent(t, 900<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		encoding := encodeAndDropReplicas(t, cluster, object.GetExtent())
		readFirstBlock := func(node *extenttest.Node) {
			actual, err := extenttest.ReadStream(node.Reader.Open(t.Context(), object.Owner.WriteID, object.Segments, 0, extent.BlockSize))
			require.NoError(t, err)
			require.Equal(t, object.Data[:extent.BlockSize], actual)
		}
		holder := cluster.GetOwner(encoding.Fragments[0].Disk)
		if holder == gateway {
			gateway = cluster.Nodes[1]
		}
		readFirstBlock(gateway)
		cluster.Table.FailsLookups.Store(true)
		readCount := cluster.SumCounter("tyto_extent_disk_reads_total")
		readFirstBlock(gateway)
		require.Equal(t, readCount+1, cluster.SumCounter("tyto_extent_disk_reads_total"))

		fragments := gateway.Client.NewBackgroundReader(encoding.Set, encoding.Fragments)
		slice := &extent.BlockSlice{Seed: extent.GetBlockSeed(object.Owner.WriteID, 0), Start: 5000, Length: 256}
		encoded, err := fragments.ReadBlocks(t.Context(), uint64(extent.GetBlockOffset(0)), extent.BlockSize+extent.ChecksumSize, slice)
		require.NoError(t, err)
		require.True(t, extent.VerifySlice(encoded, slice.Seed, 5000, 256))
		require.Equal(t, object.Data[5000:5256], encoded[:256])

		cluster.Network.SetPaused(holder.Name, true)
		defer cluster.Network.Heal()
		startTime := time.Now()
		readFirstBlock(gateway)
		require.Less(t, time.Since(startTime), 50*time.Millisecond)
	})
}

func TestFirstReadOfAnotherEncodedExtentAsksNoFormerReplica(t *testing.T) {
	runWithClosedExtent(t, 100, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, first *extenttest.Object) {
		second := writeClosedExtent(cluster, gateway, 100)
		encodeAndDropReplicas(t, cluster, first.GetExtent())
		encodeAndDropReplicas(t, cluster, second.GetExtent())
		replicated := writeClosedExtent(cluster, gateway, 100)
		gateway.RequireReadable(first)
		readCount := cluster.SumCounter("tyto_extent_disk_reads_total")
		gateway.RequireReadable(second)
		require.Equal(t, readCount+1, cluster.SumCounter("tyto_extent_disk_reads_total"))
		cluster.Table.IsUnavailable.Store(true)
		defer cluster.Table.IsUnavailable.Store(false)
		gateway.RequireReadable(replicated, first)
	})
}

func TestI19CorruptSectorsOfEveryFragmentAreErasures(t *testing.T) {
	runWithClosedExtent(t, 600<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		encoding := encodeAndDropReplicas(t, cluster, object.GetExtent())
		// Seven fragments lose each of the first 15 sectors.
		for index, fragment := range encoding.Fragments {
			for sector := range 7 {
				require.NoError(t, cluster.GetDisk(fragment.Disk).FlipBits(cluster.GetFragmentPath(encoding.Set, fragment), int64((index+sector)%15)*extent.Alignment+100))
			}
		}
		gateway.RequireReadable(object)
		fragment := encoding.Fragments[1]
		require.NoError(t, cluster.GetDisk(fragment.Disk).MakeUnreadable(cluster.GetFragmentPath(encoding.Set, fragment), 0))
		_, err := gateway.Read(object)
		require.ErrorIs(t, err, extent.ErrCorrupt)
	})
}

func TestI19DamageDuringAnAttemptKeepsTheReplicas(t *testing.T) {
	t.Parallel()
	t.Run("a written fragment", func(t *testing.T) {
		runWithClosedExtent(t, 100<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
			attempt := gateway.NewEncoder()
			attempt.AfterStep = func(step encoder.Step, encoding *extent.Encoding) {
				if fragment := encoding.Fragments[14]; step == encoder.StepWritten {
					require.NoError(t, cluster.GetDisk(fragment.Disk).FlipBits(cluster.GetFragmentPath(encoding.Set, fragment)+".partial", 5000))
				}
			}
			require.True(t, extent.HasStatus(attempt.Encode(t.Context(), object.GetExtent()), extent.Status_STATUS_CORRUPT))
			require.Nil(t, cluster.GetRow(object.GetExtent()).Encoding)
		})
	})
	t.Run("content that changes on its way", func(t *testing.T) {
		runWithClosedExtent(t, 100<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
			attempt := gateway.NewEncoder()
			attempt.AfterStep = func(step encoder.Step, encoding *extent.Encoding) {
				if step == encoder.StepWritten {
					require.NoError(t, gateway.Client.WriteFragment(t.Context(), encoding.Set, encoding.Fragments[14], 0, make([]byte, extent.SectorContentSize), false))
				}
			}
			require.Error(t, attempt.Encode(t.Context(), object.GetExtent()))
			require.False(t, cluster.GetRow(object.GetExtent()).IsEncoded())
		})
	})
	t.Run("a replica after its scan", func(t *testing.T) {
		runWithClosedExtent(t, 100<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
			attempt := gateway.NewEncoder()
			attempt.AfterStep = func(step encoder.Step, _ *extent.Encoding) {
				for _, disk := range object.Segments[0].Disks {
					if step == encoder.StepVerified {
						extenttest.FlipPayloadBit(t, cluster, object, disk, 0)
					}
				}
			}
			require.ErrorIs(t, attempt.Encode(t.Context(), object.GetExtent()), extent.ErrCorrupt)
			require.False(t, cluster.GetRow(object.GetExtent()).IsEncoded())
		})
	})
}

func TestDamagedReplicaIsNoSource(t *testing.T) {
	runWithClosedExtent(t, 100<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		for _, disk := range cluster.Nodes[1].Client.SortByDistance(2, object.Segments[0].Disks)[:4] {
			extenttest.FlipPayloadBit(t, cluster, object, disk, 1)
		}
		encodeAndDropReplicas(t, cluster, object.GetExtent())
		gateway.RequireReadable(object)
	})
}

func TestI19SupersededAttemptDoesNotSwitchTheLayout(t *testing.T) {
	runWithClosedExtent(t, 100<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		var expected *extent.Encoding
		attempt := gateway.NewEncoder()
		attempt.AfterStep = func(step encoder.Step, encoding *extent.Encoding) {
			if step == encoder.StepFinished {
				err := gateway.Client.DeleteFragments(t.Context(), encoding.Set, encoding.Fragments)
				require.True(t, extent.HasStatus(err, extent.Status_STATUS_REFERENCED), "%v", err)
				expected = encodeAndDropReplicas(t, cluster, object.GetExtent())
				require.NoError(t, gateway.Client.DeleteFragments(t.Context(), encoding.Set, encoding.Fragments))
			}
		}
		require.Error(t, attempt.Encode(t.Context(), object.GetExtent()))
		require.True(t, expected.EqualVT(cluster.GetRow(object.GetExtent()).Encoding))
		gateway.RequireReadable(object)
	})
}

func TestI19ExtentThatCanGrowOrClusterThatCannotHoldItIsNotEncoded(t *testing.T) {
	runWithClosedExtent(t, 5000, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		id, closed := object.GetExtent(), cluster.GetRow(object.GetExtent())
		requireRefusal := func(name string) {
			require.ErrorIs(t, gateway.NewEncoder().Encode(t.Context(), id), encoder.ErrNotEncodable, name)
		}
		for name, change := range map[string]func(*extent.Row){
			"open":       func(row *extent.Row) { row.State, row.Stopped = extent.State_STATE_OPEN, true },
			"sealed":     func(row *extent.Row) { row.State, row.IsLengthFromReplicas = extent.State_STATE_SEALED, true },
			"unexamined": func(row *extent.Row) { row.UnexaminedDisks = row.Disks[:1] },
		} {
			changed := closed.CloneVT()
			change(changed)
			require.NoError(t, cluster.Table.UpdateExtent(t.Context(), id, func(*extent.Row) (*extent.Row, error) { return changed, nil }))
			requireRefusal(name)
		}
		require.NoError(t, cluster.Table.UpdateExtent(t.Context(), id, func(*extent.Row) (*extent.Row, error) { return closed, nil }))
		cluster.UpdateMap(func(snapshot *topology.Snapshot) {
			snapshot.Nodes[8].ProtocolVersion = topology.FeatureErasureCoding.GetVersion() - 1
		})
		requireRefusal("a node of the last release")
		cluster.EnableFeatures()
		cluster.SetDiskState(topology.DiskState_DISK_STATE_FULL, 17, 18)
		requireRefusal("full disks")
		require.Zero(t, cluster.CountFragmentFiles())
	})
}

func TestFullClusterEncodesWithinHalfOfItsReserve(t *testing.T) {
	const diskSize, reserve = 50 << 20, 1 << 20
	runWithClosedExtent(t, 100<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		cluster.UpdateMap(func(snapshot *topology.Snapshot) {
			for _, node := range snapshot.Nodes {
				for _, disk := range node.Disks {
					disk.State, disk.TotalBytes, disk.AvailableBytes = topology.DiskState_DISK_STATE_FULL, diskSize, reserve-1
					cluster.GetDisk(disk.Id).SetUsage(diskSize, reserve-1)
				}
			}
		})
		// The map is outdated for two disks of a zone that have no replica.
		disks := topology.SubtractDisks([]topology.DiskID{1, 2, 3, 4, 5, 6}, cluster.GetRow(object.GetExtent()).Disks)
		cluster.GetDisk(disks[0]).SetUsage(diskSize, reserve/2)
		cluster.GetDisk(disks[1]).SetUsage(diskSize, reserve/2)
		require.True(t, extent.HasStatus(gateway.NewEncoder().Encode(t.Context(), object.GetExtent()), extent.Status_STATUS_DISK_FULL))
		require.Zero(t, cluster.CountFragmentFiles())

		cluster.UpdateMap(func(snapshot *topology.Snapshot) {
			entry, _ := snapshot.FindDisk(disks[0])
			entry.AvailableBytes = reserve / 2
		})
		cluster.GetDisk(disks[1]).SetUsage(diskSize, reserve-1)
		encodeAndDropReplicas(t, cluster, object.GetExtent())
		gateway.RequireReadable(object)
	})
}

// Otherwise two such disks of one zone would stop all encodings, although those would free them.
func TestEncodingUsesMoreOfTheReserveOfADiskWithAReplica(t *testing.T) {
	const diskSize, availableBytes = 50 << 20, 400 << 10
	runWithClosedExtent(t, 100<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		cluster.UpdateMap(func(snapshot *topology.Snapshot) {
			for _, id := range cluster.GetRow(object.GetExtent()).Disks {
				entry, _ := snapshot.FindDisk(id)
				entry.State, entry.TotalBytes, entry.AvailableBytes = topology.DiskState_DISK_STATE_FULL, diskSize, availableBytes
				cluster.GetDisk(id).SetUsage(diskSize, availableBytes)
			}
		})
		encodeAndDropReplicas(t, cluster, object.GetExtent())
		gateway.RequireReadable(object)
	})
}

func TestOnlyAnExpandedExtentIsEncodedInTheSecondHalfOfTheReserve(t *testing.T) {
	const diskSize, availableBytes = 50 << 20, 400 << 10
	runWithClosedExtent(t, 100<<10, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		cluster.UpdateMap(func(snapshot *topology.Snapshot) {
			for _, node := range snapshot.Nodes {
				for _, disk := range node.Disks {
					disk.State, disk.TotalBytes, disk.AvailableBytes = topology.DiskState_DISK_STATE_FULL, diskSize, availableBytes
					cluster.GetDisk(disk.Id).SetUsage(diskSize, availableBytes)
				}
			}
		})
		id := object.GetExtent()
		require.ErrorIs(t, gateway.NewEncoder().Encode(t.Context(), id), encoder.ErrNotEncodable)
		updateRow(t, cluster, id, func(row *extent.Row) { row.IsMerged = true })
		require.ErrorIs(t, gateway.NewEncoder().Encode(t.Context(), id), encoder.ErrNotEncodable, "a merge of new data")

		// Repair cannot complete the replica that a full disk has refused.
		shortDisk := cluster.GetRow(id).Disks[4]
		cluster.TruncateReplica(shortDisk, id, extent.Alignment)
		updateRow(t, cluster, id, func(row *extent.Row) { row.IsExpanded, row.IncompleteDisks = true, []topology.DiskID{shortDisk} })
		encodeAndDropReplicas(t, cluster, id)
		gateway.RequireReadable(object)
	})
}

func TestI12MoveIntoAnEncodedExtentNeedsItsFragments(t *testing.T) {
	runWithClosedExtent(t, 5000, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, object *extenttest.Object) {
		encoding := encodeAndDropReplicas(t, cluster, object.GetExtent())
		isMoveLost := func(ctx context.Context) bool {
			isLive, frames := []bool{false}, []*extent.Frame{{Owner: object.Owner, Length: 5000, Relocation: object.Segments[0]}}
			require.NoError(t, gateway.Client.MarkLostRelocations(ctx, cluster.Table.GetExtent, frames, isLive))
			return isLive[0]
		}
		cluster.RemoveFragments(encoding.Set, encoding.Fragments[:6]...)
		require.False(t, isMoveLost(t.Context()))
		cluster.RemoveFragments(encoding.Set, encoding.Fragments[6])
		require.True(t, isMoveLost(t.Context()))
	})
}
