//go:build mutation

package mutation

import "testing"

func TestLifecycleRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "expire-without-recheck", directory: "internal/node", run: "TestExpiryRechecksVersionTagsAndRule"},
		{failpoint: "expire-under-removed-rule", directory: "internal/node", run: "TestExpiryRechecksVersionTagsAndRule"},
		{failpoint: "expire-changed-version", directory: "internal/node", run: "TestExpiryRechecksTheOtherVersionsOfAKey"},
		{failpoint: "expire-retained-version", directory: "internal/node", run: "TestExpiryRechecksTheOtherVersionsOfAKey"},
		{failpoint: "expire-marker-over-versions", directory: "internal/node", run: "TestRulesExpireVersionsAndLoneMarkers"},
		{failpoint: "expire-during-deletion-hold", directory: "internal/node", run: "TestRuleThatARecoveryRevivesWaitsForTheOperator"},
		{failpoint: "abort-idle-upload-under-rule", directory: "internal/node", run: "TestIdleUploadIsAbortedOnlyWithoutARule"},
		{failpoint: "date-by-slow-clock", directory: "internal/node", run: "TestWrongClocksOfOneZoneExpireNothing", expected: "a clock that is behind"},
		{failpoint: "expire-by-local-clock", directory: "internal/node", run: "TestWrongClocksOfOneZoneExpireNothing", expected: "were ahead"},
		{failpoint: "expire-by-one-zone", directory: "internal/node", run: "TestWrongClocksOfOneZoneExpireNothing", expected: "one of two zones"},
	})
}

func TestUsageRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "forget-open-writes", directory: "internal/usage"},
		{failpoint: "count-writes-after-cursor", directory: "internal/usage"},
		{failpoint: "replace-uncovered-counts", directory: "internal/usage"},
		{failpoint: "trust-partial-usage", directory: "internal/usage"},
	})
}
