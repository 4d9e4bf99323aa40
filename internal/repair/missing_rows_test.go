package repair

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

func (scannedTable) ListReferencedExtents(context.Context, []byte) ([]uint64, []byte, error) {
	return nil, nil, nil
}

func (scannedTable) ListExtentsOfKey(context.Context, uint64, string) ([]uint64, error) {
	return nil, nil
}

func (scannedTable) RestoreBucketRows(context.Context) ([]string, error) { return nil, nil }

type extentPage struct {
	startKey, resumeKey string
	ids                 []uint64
	err                 error
}

// pagedTable returns its pages in order, and fails any other request.
type pagedTable struct {
	Table
	pages []extentPage
}

func (t *pagedTable) ListReferencedExtents(_ context.Context, startKey []byte) ([]uint64, []byte, error) {
	if len(t.pages) == 0 || t.pages[0].startKey != string(startKey) {
		return nil, nil, extent.ErrUnavailable
	}
	page := t.pages[0]
	t.pages = t.pages[1:]
	return page.ids, []byte(page.resumeKey), page.err
}

func TestMissingRowIsRestoredOnlyIfItsExtentIsStillReferenced(t *testing.T) {
	t.Parallel()
	const id = 77
	for name, test := range map[string]struct {
		pages         []extentPage
		isRestored    bool
		expectedError error
	}{
		"reclaimed after the first read": {pages: []extentPage{{ids: []uint64{id}}, {}}},
		"page grows after the first read": {
			pages: []extentPage{{ids: []uint64{id}}, {resumeKey: "k"}, {startKey: "k", ids: []uint64{id}}}, isRestored: true,
		},
		"second page fails once": {isRestored: true, pages: []extentPage{
			{resumeKey: "k"}, {startKey: "k", err: extent.ErrUnavailable}, {startKey: "k", ids: []uint64{id}}, {startKey: "k", ids: []uint64{id}},
		}},
		"second page keeps failing": {pages: []extentPage{{resumeKey: "k"}}, expectedError: extent.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				service := f.newIdleLeader(f.gateway, test.pages...)
				require.ErrorIs(t, service.records.RestoreMissingRows(t.Context()), test.expectedError)
				_, err := service.editor.GetRow(t.Context(), id)
				require.Equal(t, test.isRestored, err == nil)
			})
		})
	}
}

// restoreRowWhileReplicasAreDown returns an object whose row was restored without a disk, and the stopped nodes of its replicas.
func (f *fixture) restoreRowWhileReplicasAreDown() (object *extenttest.Object, stopped []*extenttest.Node) {
	object = f.writeReferencedSecondBatch()
	id, disks, _ := f.describe(object)
	var removed []topology.DiskID
	for _, disk := range disks {
		if owner := f.GetOwner(disk); owner == f.leader || owner == f.gateway {
			removed = append(removed, disk)
		} else if !slices.Contains(stopped, owner) {
			stopped = append(stopped, owner)
		}
	}
	f.kill(stopped...)
	f.deleteRowAndFiles(id, removed)
	require.NoError(f.t, f.services[f.leader].editor.RestoreRow(f.t.Context(), id, nil, 0))
	f.advance(10 * time.Second)
	require.Empty(f.t, f.GetRow(id).Disks)
	require.NotZero(f.t, f.getSummary().BytesByCopyCount[0])
	return object, stopped
}

func TestRestoredRowIsUnrecoverableOnlyIfNoNodeIsExpectedToReturn(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		_, stopped := f.restoreRowWhileReplicasAreDown()
		require.Zero(t, f.getSummary().UnrecoverableCount)
		for _, node := range stopped {
			f.SetDiskState(topology.DiskState_DISK_STATE_FAILED, slices.Collect(maps.Keys(node.Disks))...)
		}
		require.EqualValues(t, 1, f.getSummary().UnrecoverableCount)
	})
}

func TestRestoredRowGetsTheReplicasOfReturnedNodesAtOnce(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		object, stopped := f.restoreRowWhileReplicasAreDown()
		f.restart(stopped...)
		require.Zero(t, f.getSummary().UnrecoverableCount)
		f.leader.RequireReadable(object)
	})
}
