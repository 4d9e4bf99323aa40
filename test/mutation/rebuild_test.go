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
		{failpoint: "resumption-waits-for-upgrade", directory: "internal/journal", run: "OfTheReleaseHaveReturned"},
		{failpoint: "keep-rebuilt-absorbed-shard", directory: "internal/journal", run: "AbsorbedShardWithARaisedGeneration"},
	})
}
