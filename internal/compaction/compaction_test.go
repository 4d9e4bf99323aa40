package compaction

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// fillExtent returns a closed extent of 20 equal objects, of which the first deadCount are deleted.
func (f *fixture) fillExtent(deadCount int) (id extent.ID) {
	for index := range 20 {
		id = f.putObject(fmt.Sprintf("key%02d", index), 5000)
	}
	f.waitUntilClosed(id)
	for index := range deadCount {
		f.deleteObject(fmt.Sprintf("key%02d", index))
	}
	return id
}

func (f *fixture) uploadParts(key string, partCount int) (parts []*metadata.Part, data []byte) {
	ctx := f.t.Context()
	require.NoError(f.t, f.gateway.CreateUpload(ctx, bucketName, key, &metadata.Upload{Id: []byte("id"), CreatedTime: time.Now().UnixMilli()}))
	for index := range partCount {
		write := f.writeBytes(key, 100)
		write.part.Number = uint32(index + 1)
		require.NoError(f.t, f.gateway.PutPart(ctx, f.bucket, key, []byte("id"), write.part))
		write.written.Release()
		parts, data = append(parts, write.part), append(data, write.data...)
	}
	return parts, data
}

func (f *fixture) completeUpload(key string, parts []*metadata.Part, data []byte) {
	object := &metadata.Object{WriteId: parts[0].WriteId, Size: uint64(len(data))}
	_, completionErr := f.gateway.CompleteUpload(f.t.Context(), bucketName, key, []byte("id"), object, parts, nil)
	require.NoError(f.t, completionErr)
	f.expected[key] = data
}

func TestI12MostlyDeadExtentIsReclaimedAndEveryKindOfReferenceMoves(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putObject("overwritten", 30000)
		f.putObject("overwritten", 10)
		f.writeBytes("orphaned", 30000).written.Release()
		longLayout, longData := f.uploadParts("long layout", 40)
		f.completeUpload("long layout", longLayout, longData)
		inProgress, inProgressData := f.uploadParts("in progress", 2)
		id := f.fillExtent(18)
		require.EqualValues(t, id, longLayout[0].Segments[0].ExtentId)

		f.startCompaction()
		f.waitUntilReclaimed(id)
		f.completeUpload("in progress", inProgress, inProgressData)
		f.requireContent()
	})
}

func TestExtentIsNotCopiedDuringADeletionHold(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		id := f.fillExtent(18)
		f.extents.UpdateMap(func(snapshot *topology.Snapshot) {
			snapshot.DeletionHold = &topology.DeletionHold{Epoch: id.Epoch() + 1}
		})
		f.startCompaction()
		time.Sleep(10 * testInterval)
		require.True(t, f.hasRow(id))

		f.extents.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.DeletionHold = nil })
		f.waitUntilReclaimed(id)
		f.requireContent()
	})
}

func TestThresholdIsLowerWhileADiskIsFull(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		id := f.fillExtent(8)
		f.startCompaction()
		time.Sleep(5 * testInterval)
		require.Equal(t, 5, f.countReplicas(id))

		f.extents.SetDiskState(topology.DiskState_DISK_STATE_FULL, 1)
		f.waitUntilReclaimed(id)
		f.requireContent()
	})
}

func TestDeletingEverythingFreesEveryExtent(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.startCompaction()
		f.waitUntilReclaimed(f.fillExtent(15))
		for key := range f.expected {
			f.deleteObject(key)
		}
		f.extents.WaitUntil(waitTimeout, func() bool {
			replicaCount := 0
			for _, row := range f.extents.Table.ListRows() {
				replicaCount += f.countReplicas(extent.ID(row.Id))
			}
			return replicaCount == 0
		})
	})
}

func TestExtentDeletedDuringAPassIsNotEvacuatedAgain(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		row, service := f.extents.GetRow(f.fillExtent(20)), NewService(f.getConfig(0))
		require.NoError(t, service.deleteExtent(row, 0))
		require.Equal(t, map[extent.ID]float64{extent.ID(row.Id): 0}, service.estimateDeadShares([]*extent.Row{row}))
	})
}

// A former and a new leader can reclaim one extent at once. The later scan then finds no replica.
func TestExtentDeletedDuringItsEvacuationIsNoFailure(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		row := f.extents.GetRow(f.fillExtent(15))
		f.startCompaction()
		f.waitUntilReclaimed(extent.ID(row.Id))
		f.stopCompaction()
		services := f.newServices()
		require.NoError(t, services[0].reclaimExtent(candidate{row: row}, func() {}))
		f.requireContent()

		// Without the row, nothing tells a deleted extent from a damaged one.
		f.extents.Table.IsUnavailable.Store(true)
		err := services[0].reclaimExtent(candidate{row: row}, func() {})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotContains(t, err.Error(), extent.ErrCorrupt.Error())
	})
}

func TestLostReplicasOfAnExistingExtentAreAFailure(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		id := f.fillExtent(15)
		row := f.extents.GetRow(id)
		for _, disk := range row.Disks {
			f.extents.TruncateReplica(disk, id, 0)
		}
		reclaimer := f.newServices()[0]
		require.ErrorContains(t, reclaimer.reclaimExtent(candidate{row: row}, func() {}), "no verified copy")
		require.True(t, f.hasRow(id))

		// The same scan proves nothing once the replicas have moved.
		require.NoError(t, f.extents.Table.UpdateExtent(t.Context(), id, func(moved *extent.Row) (*extent.Row, error) {
			moved.Disks = []topology.DiskID{0}
			return moved, nil
		}))
		require.ErrorIs(t, reclaimer.reclaimExtent(candidate{row: row}, func() {}), errRowChanged)
	})
}

func TestLeasedRecordsFollowTheMove(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		id := f.fillExtent(19)
		f.startCompaction()
		for deadline := time.Now().Add(waitTimeout); f.countReplicas(id) > 0; time.Sleep(20 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline))
			f.requireContent()
		}
		f.requireContent()
	})
}

var steps = []string{"before fence", "after fence", "before move", "after move", "before deletion", "after deletion"}

func TestI12PowerLossAtAnyStepLosesNothing(t *testing.T) {
	t.Parallel()
	for _, step := range steps {
		t.Run(step, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				id := f.fillExtent(15)
				waitForPause, _ := f.pauseAt(step)
				f.startCompaction()
				waitForPause()
				for _, node := range f.extents.Nodes {
					node.CutPower()
				}
				f.stopCompaction()
				for index, node := range f.extents.Nodes {
					node.Start()
					f.shards.Restart(f.shards.Nodes[index])
				}
				f.requireContent()

				f.startWriters()
				f.startCompaction()
				f.extents.WaitUntil(waitTimeout, func() bool { return !f.hasRow(id) })
				f.requireContent()
			})
		})
	}
}

func TestI12WritesAtAnyStepAreNotUndone(t *testing.T) {
	t.Parallel()
	for _, step := range steps {
		t.Run(step, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				id := f.fillExtent(15)
				waitForPause, resume := f.pauseAt(step)
				f.startCompaction()
				waitForPause()
				f.putObject("key15", 100)
				f.deleteObject("key16")
				resume()
				f.waitUntilReclaimed(id)
				f.requireContent()
				_, err := f.gateway.GetObject(t.Context(), bucketName, "key16")
				require.ErrorIs(t, err, metadata.ErrNoSuchKey)
			})
		})
	}
}

// sealExtent does what repair does to the extent of a writer that it presumes dead.
func (f *fixture) sealExtent(id extent.ID) {
	f.extents.WaitUntil(waitTimeout, func() bool { return f.extents.GetRow(id).HasFinalLength() })
	require.NoError(f.t, f.extents.Table.UpdateExtent(f.t.Context(), id, func(row *extent.Row) (*extent.Row, error) {
		row.State = extent.State_STATE_SEALED
		return row, nil
	}))
}

// Its row is the only record that bytes may have been lost.
func TestSealedExtentIsKeptUntilItsLengthIsConfirmed(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		id := f.putObject("key", 100)
		f.sealExtent(id)
		require.NoError(t, f.extents.Table.UpdateExtent(t.Context(), id, func(row *extent.Row) (*extent.Row, error) {
			row.IsLengthFromReplicas, row.NeedsReferenceScan, row.Sample = true, true, nil
			return row, nil
		}))
		f.startCompaction()
		time.Sleep(10 * testInterval)
		require.True(t, f.hasRow(id))
		f.runRequestedReferenceScan(id)
		f.waitUntilReclaimed(id)
		f.requireContent()
	})
}

func TestI12PausedGatewayCommitsBeforeTheFenceOrNotAtAll(t *testing.T) {
	t.Parallel()
	for _, step := range steps {
		t.Run(step, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				f.putObject("key", 100)
				write := f.writeBytes("key", 100)
				f.sealExtent(write.getExtent())
				waitForPause, resume := f.pauseAt(step)
				f.startCompaction()
				waitForPause()
				if err := f.commitWrite(write); step == steps[0] {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, metadata.ErrExtentFenced)
				}
				resume()
				f.waitUntilReclaimed(write.getExtent())
				f.requireContent()
			})
		})
	}
}

// sealStandbys does what repair does to the empty extents of the first node, whose clock it stops.
func (f *fixture) sealStandbys() (sealed []extent.ID) {
	time.Sleep(time.Second)
	gateway := f.extents.Nodes[0]
	gateway.Clock.SetDrift(-1)
	for _, row := range f.extents.Table.ListRows() {
		if row.WriterNode != gateway.View.SelfID() {
			continue
		}
		sealed = append(sealed, extent.ID(row.Id))
		for _, disk := range row.Disks {
			_, err := gateway.Client.Fence(f.t.Context(), disk, extent.ID(row.Id))
			require.NoError(f.t, err)
		}
		require.NoError(f.t, f.extents.Table.UpdateExtent(f.t.Context(), extent.ID(row.Id), func(row *extent.Row) (*extent.Row, error) {
			row.State, row.Stopped = extent.State_STATE_SEALED, true
			return row, nil
		}))
	}
	return sealed
}

// Until the epoch of an empty extent ends, only the fences on its disks stop its writer.
func TestI12ReturningGatewayDoesNotWriteIntoAReclaimedStandby(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		sealed := f.sealStandbys()
		f.startCompaction()
		time.Sleep(10 * testInterval)
		id := f.putObject("key", 100)
		require.True(t, f.hasRow(id), "scrub removes the replicas of an extent without a row")
		require.NotContains(t, sealed, id)
		f.requireContent()
	})
}

func TestI10ExtentIsKeptWhileAnUnexaminedReplicaCanReturn(t *testing.T) {
	t.Parallel()
	const unexamined topology.DiskID = 1
	endings := map[string]func(*fixture, extent.ID){
		"examined": func(f *fixture, id extent.ID) { f.setUnexaminedDisks(id) },
		"removed": func(f *fixture, _ extent.ID) {
			f.extents.UpdateMap(func(snapshot *topology.Snapshot) {
				_, node := snapshot.FindDisk(unexamined)
				node.Disks = slices.DeleteFunc(node.Disks, func(disk *topology.Disk) bool { return disk.Id == unexamined })
				snapshot.LastDiskId = max(snapshot.LastDiskId, unexamined)
			})
		},
		"failed": func(*fixture, extent.ID) {},
	}
	for name, endWait := range endings {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				id := f.fillExtent(20)
				f.setUnexaminedDisks(id, unexamined)
				require.ErrorIs(t, NewService(f.getConfig(1)).deleteExtent(f.extents.GetRow(id), 0), errRowChanged)
				f.startCompaction()
				time.Sleep(10 * testInterval)
				f.extents.SetDiskState(topology.DiskState_DISK_STATE_FAILED, unexamined)
				time.Sleep(10 * testInterval)
				require.True(t, f.hasRow(id))
				endWait(f, id)
				if name != "examined" {
					time.Sleep(10 * testInterval)
					require.True(t, f.hasRow(id), "no reference scan has covered the bytes beyond the length")
					require.NoError(t, f.extents.Table.UpdateExtent(t.Context(), id, func(row *extent.Row) (*extent.Row, error) {
						row.ReferenceEnd = &row.Length
						return row, nil
					}))
				}
				f.extents.WaitUntil(waitTimeout, func() bool { return !f.hasRow(id) }) // The failed disk may keep a file.
			})
		})
	}
}

func (f *fixture) setUnexaminedDisks(id extent.ID, disks ...topology.DiskID) {
	require.NoError(f.t, f.extents.Table.UpdateExtent(f.t.Context(), id, func(row *extent.Row) (*extent.Row, error) {
		row.UnexaminedDisks = disks
		return row, nil
	}))
}

func TestI12SlowUploadKeepsItsExtent(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.startCompaction()
		write := f.writeBytes("slow", 100)
		f.extents.WaitUntil(waitTimeout, func() bool { return f.extents.GetRow(write.getExtent()).HasFinalLength() })
		f.waitUntilReclaimed(f.fillExtent(20))
		require.NoError(t, f.commitWrite(write))
		f.requireContent()
	})
}

func TestI12PausedCompactorCannotMoveRecordsIntoItsReclaimedCopy(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		source, paused := f.extents.GetRow(f.fillExtent(15)), NewService(f.getConfig(1))
		waitForPause, resume := f.pauseAt("before move")
		result := make(chan error, 1)
		go func() { result <- paused.evacuateExtent(t.Context(), source) }()
		waitForPause()

		var copyID extent.ID
		for _, row := range f.extents.Table.ListRows() {
			if row.Id != source.Id && f.countReplicas(extent.ID(row.Id)) > 0 {
				copyID = extent.ID(row.Id)
			}
		}
		f.sealExtent(copyID)
		require.NoError(t, paused.evacuateExtent(t.Context(), f.extents.GetRow(copyID)))
		require.NoError(t, paused.deleteExtent(f.extents.GetRow(copyID), 0))
		resume()
		require.ErrorIs(t, <-result, metadata.ErrExtentFenced)
		f.requireContent()
	})
}

func TestI12UnreadableExtentIsNotDeleted(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		id := f.fillExtent(15)
		row := f.extents.GetRow(id)
		for _, disk := range row.Disks {
			require.NoError(t, f.extents.GetDisk(disk).FlipBits(f.extents.GetPath(disk, id), 0))
		}
		f.startCompaction()
		time.Sleep(10 * testInterval)
		require.Equal(t, 5, f.countReplicas(id))
		f.requireContent()
	})
}

// Only the shards have the fence, as after an orphan check, so the disks still accept appends.
func TestEvacuationLeavesADestinationThatTheShardsHaveFenced(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		source, worker := f.extents.GetRow(f.fillExtent(15)), NewService(f.getConfig(1))
		waitForPause, resume := f.pauseAt("before move")
		result := make(chan error, 1)
		go func() { result <- worker.evacuateExtent(t.Context(), source) }()
		waitForPause()
		replicas := worker.config.Writer.GetAcknowledgedLengths()
		require.NotEmpty(t, replicas)
		for replica := range replicas {
			_, _, err := f.gateway.FenceAndFindReferences(t.Context(), []extent.ID{replica.Extent}, keys.EncodeObject(f.bucket.Id, ""))
			require.NoError(t, err)
		}
		resume()
		require.ErrorIs(t, <-result, metadata.ErrExtentFenced)
		f.requireContent()

		require.NoError(t, worker.evacuateExtent(t.Context(), source))
		require.NoError(t, worker.deleteExtent(source, 0))
		f.requireContent()
	})
}
