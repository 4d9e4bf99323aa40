//go:build mutation

package mutation

import "testing"

// I12
func TestReplicaDeletionRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "scrub-deletes-without-proof", directory: "internal/repair", run: "TestReferencedBytesSurviveALostOrRevertedRow"},
		{failpoint: "delete-beyond-proven-length", directory: "internal/repair", run: "TestDeletionKeepsReferencedBytes"},
		{failpoint: "drop-without-confirmed-copies", directory: "internal/repair", run: "TestDropKeepsTheFile"},
	})
}
