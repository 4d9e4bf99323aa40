//go:build mutation

package mutation

import "testing"

func TestLifecycleRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "expire-without-recheck", directory: "internal/node", run: "TestExpiryRechecksVersionTagsAndRule"},
		{failpoint: "expire-under-removed-rule", directory: "internal/node", run: "TestExpiryRechecksVersionTagsAndRule"},
		{failpoint: "date-by-slow-clock", directory: "internal/node", run: "TestWrongClocksOfOneZoneExpireNothing", expected: "a clock that is behind"},
		{failpoint: "expire-by-local-clock", directory: "internal/node", run: "TestWrongClocksOfOneZoneExpireNothing", expected: "were ahead"},
		{failpoint: "expire-by-one-zone", directory: "internal/node", run: "TestWrongClocksOfOneZoneExpireNothing", expected: "one of two zones"},
	})
}
