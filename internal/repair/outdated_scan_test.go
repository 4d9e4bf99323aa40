package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/repair/scrub"
)

func TestRebuildRestartsAReferenceScan(t *testing.T) {
	t.Parallel()
	for _, progress := range []string{"partial", "saved", "finished"} {
		t.Run(progress, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				id, disks, _ := f.describe(f.writeClosed(5000))
				config, replica := f.services[f.GetOwner(disks[0])].config, extent.Replica{Extent: id, Disk: disks[0]}
				if progress != "finished" {
					config.Table = &interruptedScanTable{Table: slowScanTable{config.Table}}
				}
				scanner := newReferenceScanner(config)
				scanner.EnqueueReplica(replica)
				scanner.ScanQueuedReplicas(t.Context())

				f.committedOffsets.Store(uint64(0), nil)
				f.raiseGeneration(journal.RebuildGenerationStep)
				if progress == "saved" {
					scanner = newReferenceScanner(config)
					scanner.EnqueueReplica(replica)
				}
				_, state := scanner.TakeResult(replica)
				require.Equal(t, references.ScanQueued, state)
				scanner.ScanQueuedReplicas(t.Context())
				referenceEnd, state := scanner.TakeResult(replica)
				require.Equal(t, references.ScanFinished, state)
				require.NotZero(t, referenceEnd, "the first page has the restored reference")
			})
		})
	}
}

func TestRestoredReferenceIntoAnEmptyRowIsReported(t *testing.T) {
	t.Parallel()
	// A seal of protocol version 2 is followed by no scan.
	for _, referenceEnd := range []*uint64{new(uint64), nil} {
		runFixture(t, func(t *testing.T, f *fixture) {
			id, disks, _ := f.describe(f.writeClosed(5000))
			f.deleteRowAndFiles(id, disks)
			require.NoError(t, f.Table.CreateExtent(t.Context(), &extent.Row{Id: uint64(id), State: extent.State_STATE_SEALED, ReferenceEnd: referenceEnd}))
			service := f.newIdleLeader(f.leader, extentPage{ids: []uint64{uint64(id)}})
			f.committedOffsets.Store(uint64(0), nil)
			f.raiseGeneration(journal.RebuildGenerationStep)
			service.records.AdvanceCheck(t.Context())
			require.True(t, f.reportsUncheckedRebuild(service))

			f.startService(f.leader, true)
			f.advance(10 * time.Second)
			require.False(t, f.getSummary().HasUncheckedRebuild)
			require.EqualValues(t, 1, f.getSummary().UnrecoverableCount)
		})
	}
}

func TestRowRestoredFromATruncatedReplicaIsComparedWithTheRecords(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.writeReferencedSecondBatch())
		f.deleteRowAndFiles(id, disks[1:])
		f.TruncateReplica(disks[0], id, 8192)
		require.NoError(t, f.services[f.leader].editor.RestoreRow(t.Context(), id, nil, 0))
		f.advance(10 * time.Second)
		require.EqualValues(t, 1, f.getSummary().UnrecoverableCount)
	})
}

func TestRebuildRepeatsTheCheckOfAReplicaTail(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.writeReferencedSecondBatch())
		f.stops[f.leader]()
		row := f.GetRow(id)
		row.State, row.Length, row.ReferenceEnd = extent.State_STATE_SEALED, 8192, new(uint64)
		f.replaceRow(id, row)
		// With an intact header, the check would find the reference without a scan.
		require.NoError(t, f.GetDisk(disks[0]).FlipBits(f.GetPath(disks[0], id), 8192+20))
		checker := f.services[f.GetOwner(disks[0])].scrubber.NewOrphanChecker()
		for rebuildCount := range 2 {
			checker.CheckReplicas(t.Context(), rate.NewLimiter(rate.Inf, 0), &scrub.Report{}, func(*extent.Row, extent.Replica) {})
			require.Len(t, f.GetRow(id).UnexaminedDisks, rebuildCount)
			f.raiseGeneration(journal.RebuildGenerationStep)
		}
	})
}

func TestFailedDeletionBeforeARebuildProvesNoPrefixUnreferenced(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.gateway.Write(5000)
		id, disks, _ := f.describe(f.writeClosed(5000))
		f.deleteRowAndFiles(id, disks[1:])
		checker := f.services[f.GetOwner(disks[0])].scrubber.NewOrphanChecker()
		require.Error(t, f.leader.Client.DeleteReplica(t.Context(), disks[0], id, 8192))
		f.committedOffsets.Store(uint64(0), nil)
		f.raiseGeneration(journal.RebuildGenerationStep)
		require.NoError(t, checker.CheckReplica(t.Context(), nil, extent.Replica{Extent: id, Disk: disks[0]}, &scrub.Report{}))
		require.Contains(t, f.listDisksWithFile(id), disks[0])
	})
}

func TestOneScanRenewsAllResultsThatPrecedeARebuild(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		scanner, replicas := newReferenceScanner(f.services[f.leader].config), []extent.Replica{{Extent: 1}, {Extent: 2}}
		for _, replica := range replicas {
			scanner.EnqueueReplica(replica)
		}
		scanner.ScanQueuedReplicas(t.Context())
		f.raiseGeneration(journal.RebuildGenerationStep)
		scanner.ScanQueuedReplicas(t.Context())
		for _, replica := range replicas {
			_, state := scanner.TakeResult(replica)
			require.Equal(t, references.ScanFinished, state)
		}
	})
}
