package repair

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

func (scannedTable) ListReferencedExtents(context.Context, []byte) ([]uint64, []byte, error) {
	return nil, nil, nil
}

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
				running := f.services[f.gateway]
				service := &Service{config: running.config, client: running.client, recoveredReplicas: running.recoveredReplicas}
				service.config.Table = &pagedTable{running.config.Table, test.pages}
				require.ErrorIs(t, service.restoreMissingRows(t.Context()), test.expectedError)
				_, err := service.getRow(t.Context(), id)
				require.Equal(t, test.isRestored, err == nil)
			})
		})
	}
}
