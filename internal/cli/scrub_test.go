package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
)

func TestScrubFailsUnlessEveryResultIsVerified(t *testing.T) {
	verified := admin.NodeScrub{Replicas: 3, Repaired: 1, Skipped: 1, Orphans: 1}
	require.NoError(t, checkScrubResults([]admin.NodeScrub{verified}))
	for _, result := range []admin.NodeScrub{{Failed: 1}, {Error: "timeout"}, {JournalError: "checksum mismatch"}} {
		require.Error(t, checkScrubResults([]admin.NodeScrub{verified, result}), "%+v", result)
	}
}
