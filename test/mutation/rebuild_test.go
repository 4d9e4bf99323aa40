//go:build mutation

package mutation

import "testing"

func TestRebuildRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "rebuild-without-fence", directory: "internal/journal", run: "TestRebuildChoosesItsOriginAfterTheFence"},
		{failpoint: "ignore-interrupted-rebuild", directory: "internal/journal", run: "TestSecondRebuildNeeds"},
		{failpoint: "remove-for-tentative-rebuild", directory: "internal/journal", run: "TestWriteOutlivesAnOrigin"},
		{failpoint: "serve-after-rebuild", directory: "internal/journal", run: "TestMajorityThatARebuildExcluded"},
		{failpoint: "rebuild-discards-committed-entries", directory: "internal/journal", run: "TestMajorityThatARebuildExcluded"},
		{failpoint: "rollback-forgets-fence", directory: "internal/journal", run: "TestOldMembershipStaysFenced"},
		{failpoint: "stop-for-outdated-rebuild", directory: "internal/journal", run: "RemovedTheFences"},
		{failpoint: "rebuild-without-exclusion", directory: "internal/journal", run: "TestMinorityIsRebuiltOnly"},
		{failpoint: "recovery-omits-member", directory: "internal/journal", run: "TestMinorityIsRebuiltOnly"},
		{failpoint: "recovery-mixes-histories", directory: "internal/journal", run: "TestForcedRecoveryRefusesTwoHistories"},
		{failpoint: "recovery-discards-lost-ranges", directory: "internal/journal", run: "TestRangeThatATruncationUncovers"},
		{failpoint: "recovery-ignores-unapplied-entries", directory: "internal/journal", run: "TestForcedRecoveryAppliesAMerge"},
		{failpoint: "keep-rebuilt-absorbed-shard", directory: "internal/journal", run: "AbsorbedShardWithARaisedGeneration"},
	})
}
