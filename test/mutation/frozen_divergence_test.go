//go:build mutation

package mutation

import "testing"

func TestLateDivergenceRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "confirm-merge-without-majority", directory: "internal/journal", run: "DivergedHistoryDeletesNoShardThat"},
		{failpoint: "floor-falls-without-term-gap", directory: "internal/journal", run: "FloorThatFallsAfterTheRecovery"},
		{failpoint: "rollback-without-term-gap", directory: "internal/journal", run: "VoterThatJoinedAfterTheBackup"},
		{failpoint: "recovery-ignores-rivals", directory: "internal/journal", run: "LaterVotersOfARestoreWait"},
		{failpoint: "remove-merged-replica-before-apply", directory: "internal/journal", run: "MergeRemovesNoReplicaWhoseLog"},
		{failpoint: "discard-unsaved-entries", directory: "internal/journal", run: "SavesTheEntriesThatItGivesUp/append"},
		{failpoint: "commit-across-term-gap", directory: "internal/node", run: "DelayedWriteIsRefusedAfterARollback"},
	})
}
