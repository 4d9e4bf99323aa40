package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
)

func TestRecoverWarnsThatAnUnreachableMajorityMayServe(t *testing.T) {
	voters := []string{"a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"}
	for survivorCount, expectsWarning := range map[int]bool{0: true, 1: true, 4: true, 5: false} {
		var output strings.Builder
		printLostShards(&output, []admin.LostShard{{ID: 1, VoterCount: len(voters), Survivors: voters[:survivorCount], AbsentVoters: voters[survivorCount:]}})
		require.Equal(t, expectsWarning, strings.Contains(output.String(), "may still serve it behind a partition"), output.String())
	}
}
