//go:build mutation

package mutation

import "testing"

// I12
func TestReplicaDeletionRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "scrub-deletes-without-proof", directory: "internal/repair", run: "TestReferencedBytesSurviveALostOrRevertedRow"},
		{failpoint: "delete-beyond-proven-length", directory: "internal/repair", run: "TestDeletionKeepsReferencedBytes"},
		{failpoint: "drop-without-confirmed-copies", directory: "internal/repair", run: "TestDropKeepsTheFile"},
		{failpoint: "delete-frame-with-unknown-owner", directory: "internal/repair", run: "UnknownOwner"},
	})
}

func TestUnreadableSectorRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "read-error-fails-disk", directory: "internal/repair", run: "TestUnreadableSectorInEveryReplica"},
		{failpoint: "overwrite-unreadable-sector", directory: "internal/repair", run: "TestUnreadableSectorWithoutAnotherCopy"},
		{failpoint: "ignore-unreadable-disk", directory: "internal/node", run: "TestReadErrorFailsOnlyADisk"},
	})
}

func TestScrubProgressRules(t *testing.T) {
	checkMutants(t, []mutant{{failpoint: "forget-scrub-progress", directory: "internal/repair", run: "TestScrubFinishesAPass"}})
}
