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

func TestRecoverDescribesTheExclusion(t *testing.T) {
	t.Parallel()
	exclusion := &admin.Exclusion{MemberNodes: []string{"a1"}, ExcludedNodes: []string{"b1", "c1"}, OutdatedNodes: []string{"c1"}, Refusal: "a reason"}
	var output strings.Builder
	printExclusion(&output, exclusion)
	for _, expected := range []string{"continues on a1, and excludes b1, c1.", "can acknowledge writes", "until they are upgraded: c1.", "refused: a reason."} {
		require.Contains(t, output.String(), expected)
	}
}

func TestRecoverFailsOnAnExcludedNodeUnlessItStartsAnIncarnation(t *testing.T) {
	t.Parallel()
	recovery := admin.Recovery{Exclusion: &admin.Exclusion{IsSuperseded: true}}
	require.ErrorContains(t, checkRecovered(recovery, true), "this node is excluded")
	recovery.Exclusion.Incarnation = "2-01"
	require.NoError(t, checkRecovered(recovery, true))
}
