//go:build mutation

package mutation

import "testing"

func TestClusterIncarnationRules(t *testing.T) {
	const scenario = "TestForcedRecoveriesEndWithOneHistory/"
	checkMutants(t, []mutant{
		{failpoint: "connect-to-other-incarnation", directory: "internal/rpc", run: "TestOnlyMembersOfOneClusterExchangeMessages"},
		{failpoint: "adopt-unlisted-store", directory: "internal/node", run: scenario + "WinnerIsDownAndReturns"},
		{failpoint: "ignore-higher-incarnation", directory: "internal/node", run: scenario + "WinnerIsDownAndReturns"},
		{failpoint: "delete-despite-hold", directory: "internal/node", run: scenario + "MembersHoldTheBytesOfALostWrite"},
		{failpoint: "resolve-unread-store", directory: "internal/node", run: "TestHoldLastsUntilEveryExcludedStoreIsResolved"},
		{failpoint: "resolve-discarded-store", directory: "internal/node", run: "TestExcludedStoreWithADiscardedRangeCountsAsDiverged"},
		{failpoint: "time-out-voter-without-hold", directory: "internal/node", run: "TestHoldKeepsTheReplicasOfATimedOutVoter"},
		{failpoint: "accept-incarnation-of-any-peer", directory: "internal/node", run: "TestForcedRecoveryOfARestoredCopyDoesNotSupersedeTheOriginal"},
		{failpoint: "rejoin-without-revocations", directory: "internal/node", run: "TestKeyThatTheExcludedSideHasRevokedStaysRevoked"},
		{failpoint: "keep-store-without-revocations", directory: "internal/node", run: "TestKeyThatWasRevokedAfterTheRejoinStaysRevokedWithTheKeptStores"},
	})
}
