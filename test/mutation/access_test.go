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

func TestPolicyRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "ignore-session-policy", directory: "internal/access", run: "TestGrantsBucketPolicyAndSessionPoliciesCombine"},
		{failpoint: "keep-earlier-policy", directory: "internal/node", run: "TestPolicyChangeHoldsOnEveryNode/quorum"},
		{failpoint: "refuse-under-cached-policy", directory: "internal/node", run: "TestPolicyChangeHoldsOnEveryNode/quorum"},
		{failpoint: "look-up-under-earlier-policy", directory: "internal/node", run: "TestPolicyChangeHoldsOnEveryNode/quorum"},
		{failpoint: "key-lease-outlasts-policy", directory: "internal/node", run: "TestPolicyChangeHoldsOnEveryNode/lease"},
		{failpoint: "close-bucket-under-earlier-policy", directory: "internal/node", run: "TestChangedPermissionsEndAWriteThatWasAllowedAtItsStart"},
		{failpoint: "keep-earlier-grants", directory: "internal/node", run: "TestChangedPermissionsEndAWriteThatWasAllowedAtItsStart"},
	})
}
