//go:build mutation

package mutation

import "testing"

func TestAccessRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "revoke-without-floors", directory: "internal/node", run: "TestRevocationReportsAShardWithoutALeaderAndReachesItLater"},
		{failpoint: "ignore-revocation-floor-of-reads", directory: "internal/node", run: "TestNodeWithAStoppedClockRefusesOnlyTheRevokedKey"},
		{failpoint: "ignore-revocation-floor-of-commits", directory: "internal/metadata/state", run: "TestRevocationFloorRefusesOnlyLowerVersions"},
		{failpoint: "replace-revoked-keys", directory: "internal/node", run: "TestRestoreRevivesNoKeyThatOneSavedMapListsAsRevoked"},
		{failpoint: "keep-revocation-version-below-floor", directory: "internal/node", run: "TestRevocationsThatOnlyAShardHasReturnToTheMap"},
		{failpoint: "expire-keys-by-local-clock", directory: "internal/node", run: "TestNodeWhoseClockIsBehindRefusesExpiredCredentials"},
	})
}
