//go:build mutation

package mutation

import "testing"

func TestStoreReplacementRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "abandon-needed-store", directory: "internal/node", run: "TestShardRecoversAfterItsJournalDisksWereFull/5_of_18"},
	})
}
