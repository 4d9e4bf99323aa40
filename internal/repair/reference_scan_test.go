package repair

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/repair/rows"
	"github.com/tyto-store/tyto/internal/repair/scrub"
)

// FenceAndFindReferences returns two pages, of which the first has all references.
func (t scannedTable) FenceAndFindReferences(_ context.Context, ids []extent.ID, startKey []byte) ([]uint64, []byte, error) {
	referenceEnds := make([]uint64, len(ids))
	if len(startKey) > 0 {
		return referenceEnds, nil, nil
	}
	for offset, state := range t.committedOffsets.Range {
		for index, id := range ids {
			if _, isDescribed := t.describedExtents.Load(id); isDescribed && state == nil {
				referenceEnds[index] = max(referenceEnds[index], offset.(uint64)+1)
			}
		}
	}
	return referenceEnds, []byte("second"), nil
}

func newReferenceScanner(config Config) *references.Scanner {
	editor := &rows.Editor{View: config.View, Clock: config.Clock, Logger: config.Logger}
	return references.NewScanner(references.Config{Editor: editor, Table: config.Table, Store: config.Store}, references.FileScanProgressName)
}

// interruptedScanTable fails the second request for a page.
type interruptedScanTable struct {
	Table
	startKeys []string
}

func (t *interruptedScanTable) FenceAndFindReferences(ctx context.Context, ids []extent.ID, startKey []byte) ([]uint64, []byte, error) {
	if t.startKeys = append(t.startKeys, string(startKey)); len(t.startKeys) == 2 {
		return nil, nil, extent.ErrUnavailable
	}
	return t.Table.FenceAndFindReferences(ctx, ids, startKey)
}

func TestReferenceScanFreesGarbageWithADamagedHeader(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.writeClosed(5000))
		f.deleteRowAndFiles(id, disks[2:])
		for _, disk := range disks[:2] {
			require.NoError(t, f.GetDisk(disk).FlipBits(f.GetPath(disk, id), 5))
		}
		f.advance(3*passInterval + 5*time.Second)
		require.Empty(t, f.listDisksWithFile(id))
	})
}

func TestReferenceScanOfAScrubIsBatchedAndResumesAfterAFailure(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.writeClosed(5000))
		owner := f.GetOwner(disks[0])
		table := &interruptedScanTable{Table: f.services[owner].config.Table}
		f.stops[owner]()
		f.startServiceWithTable(owner, false, table)
		f.advance(5 * time.Second) // Nothing is deleted until the records have been checked.
		for _, orphan := range []extent.ID{id + 1, id + 2} {
			require.NoError(t, f.GetDisk(disks[0]).WriteFileAtomic(f.GetPath(disks[0], orphan), make([]byte, 4096)))
		}
		for _, expected := range []*scrub.Report{{FailedCount: 2}, {OrphanCount: 2}, {}} {
			actual, err := f.services[owner].scrubber.ScrubNode(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected.FailedCount, actual.FailedCount)
			require.Equal(t, expected.OrphanCount, actual.OrphanCount)
		}
		require.Equal(t, []string{"", "second", "second"}, table.startKeys)
		require.Empty(t, f.listDisksWithFile(id+1))
	})
}

func TestReferenceScanRestoresTheRowOfAReferencedFrame(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		object := f.writeReferencedSecondBatch()
		id, disks, content := f.describe(object)
		f.deleteRowAndFiles(id, disks[1:])
		content[8192+5] ^= 1
		require.NoError(t, f.GetDisk(disks[0]).FlipBits(f.GetPath(disks[0], id), 8192+5))
		f.advance(4 * passInterval)
		require.Equal(t, uint64(len(content)), f.GetRow(id).Length)
		require.Equal(t, extent.Replicated.CopyCount, f.countCopies(id, content))
		f.failDisks(disks[0])
		f.leader.RequireReadable(object)
	})
}

func TestReferenceScanKeepsAReplicaWithATransientReadError(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeReferencedSecondBatch())
		f.deleteRowAndFiles(id, disks[1:])
		replica, device, path := extent.Replica{Extent: id, Disk: disks[0]}, f.GetDisk(disks[0]), f.GetPath(disks[0], id)
		checker := f.services[f.GetOwner(disks[0])].scrubber.NewOrphanChecker()
		require.NoError(t, device.MakeUnreadable(path, 8192))
		require.ErrorIs(t, checker.CheckReplica(t.Context(), nil, replica, &scrub.Report{}), references.ErrUnknownOwner)

		require.NoError(t, device.WriteFileAtomic(path, content))
		require.ErrorIs(t, checker.CheckReplica(t.Context(), nil, replica, &scrub.Report{}), references.ErrUnknownOwner, "the file is not read in every pass")
		f.services[f.GetOwner(disks[0])].prover.Scanner.ScanQueuedReplicas(t.Context())
		require.NoError(t, checker.CheckReplica(t.Context(), nil, replica, &scrub.Report{}))
		f.waitUntilRepaired(5*time.Second, id, content)
	})
}

// slowScanTable takes the interval between two saves of a scan for each page.
type slowScanTable struct{ Table }

func (t slowScanTable) FenceAndFindReferences(ctx context.Context, ids []extent.ID, startKey []byte) ([]uint64, []byte, error) {
	time.Sleep(5 * time.Second)
	return t.Table.FenceAndFindReferences(ctx, ids, startKey)
}

func TestReferenceScanResumesAfterARestart(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.writeReferencedSecondBatch())
		config, replica := f.services[f.GetOwner(disks[0])].config, extent.Replica{Extent: id, Disk: disks[0]}
		table := &interruptedScanTable{Table: slowScanTable{config.Table}}
		config.Table = table
		for _, expected := range []references.ScanState{references.ScanQueued, references.ScanFinished, references.ScanFinished} {
			scanner := newReferenceScanner(config)
			scanner.EnqueueReplica(replica)
			scanner.ScanQueuedReplicas(t.Context())
			referenceEnd, state := scanner.TakeResult(replica)
			require.Equal(t, expected, state)
			require.Equal(t, expected == references.ScanFinished, referenceEnd > 8192, "the first page has the reference")
		}
		require.Equal(t, []string{"", "second", "second", "", "second"}, table.startKeys, "a finished scan is not resumed")
	})
}

func TestUnreadableProgressFileOnlyRestartsTheScanAndIsReplacedByTheNextSave(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, _ := f.describe(f.writeReferencedSecondBatch())
		config, replica := f.services[f.GetOwner(disks[0])].config, extent.Replica{Extent: id}
		table := &interruptedScanTable{Table: slowScanTable{config.Table}}
		config.Table = table
		device := f.GetDisk(min(disks[0], getSiblingDisk(disks[0])))
		path := device.Join(references.FileScanProgressName)
		runScan := func() (uint64, references.ScanState) {
			scanner := newReferenceScanner(config)
			scanner.EnqueueReplica(replica)
			scanner.ScanQueuedReplicas(t.Context())
			return scanner.TakeResult(replica)
		}
		runScan()
		require.NoError(t, device.MakeUnreadable(path, 0))
		referenceEnd, state := runScan()
		require.Equal(t, references.ScanFinished, state)
		require.Greater(t, referenceEnd, uint64(8192))
		require.Equal(t, []string{"", "second", "", "second"}, table.startKeys)
		_, err := device.ReadChecksummedFile(path)
		require.NoError(t, err)
	})
}
