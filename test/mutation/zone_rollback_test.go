//go:build mutation

package mutation

import "testing"

// I3
func TestZoneRollbackRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "recovery-trusts-five-reports", directory: "internal/journal", run: "VoterHolds/start_later"},
		{failpoint: "recovery-ignores-silent-voters", directory: "internal/journal", run: "VoterHolds/start_later"},
		{failpoint: "recovery-ignores-opening-store", directory: "internal/journal", run: "VoterHolds/open_slowly"},
		{failpoint: "recovery-ignores-polls", directory: "internal/journal", run: "VoterHolds/receive_nothing"},
		{failpoint: "recovery-ignores-relayed-logs", directory: "internal/journal", run: "TestI3FloorIncludes"},
		{failpoint: "recovery-ignores-tombstones", directory: "internal/journal", run: "ForgotVoterReplacements"},
		{failpoint: "floor-outlives-its-holder", directory: "internal/journal", run: "TestI3FloorFalls"},
		{failpoint: "floor-forgets-applied-entries", directory: "internal/journal", run: "TestI3FloorFalls"},
		{failpoint: "floor-ignores-late-voter", directory: "internal/journal", run: "ReturnsAfterTheTimeout"},
	})
}

// I3
func TestMarkerRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "outwait-several-voters", directory: "internal/journal", run: "OnlyHoldersOfAWrite/three_rollbacks_and_reboot"},
		{failpoint: "outwait-voter-after-rollback", directory: "internal/journal", run: "OnlyHoldersOfAWrite/four_rollbacks"},
		{failpoint: "marker-ignores-rollback", directory: "internal/journal", run: "OnlyHoldersOfAWrite/one_rollback"},
		{failpoint: "marker-trusts-unrestored-replica", directory: "internal/journal", run: "OnlyHoldersOfAWrite/one_rollback"},
		{failpoint: "rebuild-trusts-unrestored-survivors", directory: "internal/journal", run: "OnlyHoldersOfAWrite/two_rollbacks_and_reboot"},
		{failpoint: "marker-ignores-later-segment", directory: "internal/journal", run: "BecameOutdatedTogether"},
		{failpoint: "marker-ignores-downgrade", directory: "internal/journal", run: "OutdatedMarkersHidesNoWrite"},
		{failpoint: "keep-marker-links", directory: "internal/journal", run: "UnusedCopyOfAMovedStore"},
		{failpoint: "trust-outdated-marker", directory: "internal/journal", run: "TestOutdatedMarkerIsNoProof"},
		{failpoint: "merge-tombstone-expires", directory: "internal/journal", run: "TestI3MergeTombstonePersistsAfter"},
	})
}

// I3, I14
func TestBootIDRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "accept-response-of-earlier-boot", directory: "internal/journal", run: "OfAnEarlierBoot"},
		{failpoint: "keep-responses-of-earlier-boot", directory: "internal/journal", run: "OfAnEarlierBoot"},
		{failpoint: "use-unannounced-boot-id", directory: "internal/journal", run: "TestI3RaisedBootID"},
		{failpoint: "boot-id-trusts-wall-clock", directory: "internal/journal", run: "TestI3BootIDRises"},
	})
}

func TestDivergenceRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "ignore-divergence", directory: "internal/journal", run: "TestDivergedZoneKeepsItsData/snapshots"},
		{failpoint: "recovery-reuses-terms", directory: "internal/journal", run: "TestDivergedZoneKeepsItsData/snapshots"},
		{failpoint: "ignore-lineage", directory: "internal/journal", run: "TestDivergedShardIsKept"},
		{failpoint: "delete-revived-shard", directory: "internal/journal", run: "LostMergeReturns"},
		{failpoint: "ignore-commit-hints", directory: "internal/journal", run: "TestDivergedZoneKeepsItsData/idle"},
	})
}
