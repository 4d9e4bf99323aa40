//go:build mutation

package mutation

import "testing"

// I3
func TestRecoveryRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "poll-without-waiting", directory: "internal/journal"},
		{failpoint: "answer-during-recovery", directory: "internal/journal"},
		{failpoint: "recover-with-four-reports", directory: "internal/journal"},
		{failpoint: "vote-below-floor", directory: "internal/journal"},
		{failpoint: "campaign-below-floor", directory: "internal/journal"},
		{failpoint: "commit-unverified-entries", directory: "internal/journal"},
		{failpoint: "count-old-vote", directory: "internal/journal"},
		{failpoint: "count-old-acknowledgment", directory: "internal/journal"},
	})
}

// I4
func TestLeaderLeaseRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "serve-during-earlier-lease", directory: "internal/journal"},
		{failpoint: "serve-before-first-entry", directory: "internal/journal"},
		{failpoint: "ignore-voter-contact", directory: "internal/journal"},
		{failpoint: "read-after-leader-lease", directory: "internal/journal"},
	})
}

func TestAbsenceRules(t *testing.T) {
	checkMutants(t, []mutant{{failpoint: "outwait-absent-store-again", directory: "internal/journal", run: "AbsentZoneIsOutwaitedOnce"}})
}
