package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
)

func TestDecommissionPrintsEachReasonWhenItChanges(t *testing.T) {
	t.Parallel()
	var output strings.Builder
	var previous admin.DrainProgress
	for _, progress := range []admin.DrainProgress{
		{NodeID: 1, Extents: 2, Reasons: []string{"First."}},
		{NodeID: 1, Extents: 2, Reasons: []string{"First."}},
		{NodeID: 1, Extents: 1, Reasons: []string{"First."}},
		{NodeID: 1, Extents: 1, Reasons: []string{"Second."}},
	} {
		printDrainProgress(&output, "a1", previous, progress)
		previous = progress
	}
	require.Equal(t, `Node a1 still holds 0 voters and 2 extents.
First.
Node a1 still holds 0 voters and 1 extents.
Node a1 still holds 0 voters and 1 extents.
Second.
`, output.String())
}
