//go:build mutation

package mutation

import "testing"

// I12, I14
func TestReclamationRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "delete-standby-after-timeout", directory: "internal/compaction", run: "TestI14Writer"},
		{failpoint: "date-upload-in-fenced-epoch", directory: "internal/compaction", run: "TestI14Gateway"},
		{failpoint: "trust-seal-time", directory: "internal/compaction", run: "TestI14OldSealTime"},
	})
}
