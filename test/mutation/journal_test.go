//go:build mutation

package mutation

import "testing"

// I3
func TestRecoveryRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "poll-without-waiting", directory: "internal/journal", run: "TestI3ReplicaWaitsBeforePolling"},
		{failpoint: "answer-during-recovery", directory: "internal/journal", run: "TestI3ReplicaIsPassiveUntilFiveVotersReport"},
		{failpoint: "recover-with-four-reports", directory: "internal/journal", run: "TestI3ReplicaIsPassiveUntilFiveVotersReport"},
		{failpoint: "lead-with-range-change-backlog", directory: "internal/journal", run: "TestSlowFollowerDoesNotLeadWhileItAppliesARangeChange"},
		{failpoint: "keep-margin-after-overload", directory: "internal/journal", run: "TestFailoverAfterALinkDelayHasEnded"},
		{failpoint: "keep-slow-leader-quiescent", directory: "internal/journal", run: "TestSlowQuiescentLeaderHandsOverOnceItIsRead"},
		{failpoint: "vote-below-floor", directory: "internal/journal", run: "TestI3ReplicaVotesOnlyFromTheFifthLowestReportUpwards"},
		{failpoint: "campaign-below-floor", directory: "internal/journal", run: "TestI3ReplicaVotesOnlyFromTheFifthLowestReportUpwards"},
		{failpoint: "commit-unverified-entries", directory: "internal/journal", run: "TestI3HeartbeatDoesNotCommitAnUnverifiedSuffix"},
		{failpoint: "early-report-omits-log", directory: "internal/journal", run: "TestI3EarlyReportsGiveTheFloorOfAMissedSplit"},
		{failpoint: "count-old-vote", directory: "internal/journal", run: "TestI3CandidateCountsNoOldVote"},
		{failpoint: "count-old-acknowledgment", directory: "internal/journal", run: "TestI3LeaderCountsNoOldAcknowledgment"},
	})
}

// I4
func TestLeaderLeaseRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "serve-during-earlier-lease", directory: "internal/journal", run: "TestI4LeaderWaitsForEarlierLeases"},
		{failpoint: "serve-before-first-entry", directory: "internal/journal", run: "TestI4LeaderFirstAppliesAnEntryOfItsTerm"},
		{failpoint: "ignore-voter-contact", directory: "internal/journal", run: "TestI4LeaderWaitsForEarlierLeases"},
		{failpoint: "every-leader-is-leaseless", directory: "internal/journal", run: "TestFailoverTimes/killed_with_a_lease"},
		{failpoint: "read-after-leader-lease", directory: "internal/journal", run: "TestLeaseCountsFromTheSendingOfTheHeartbeat"},
	})
}

func TestQuiescenceRules(t *testing.T) {
	checkMutants(t, []mutant{{failpoint: "quiescent-leader-ignores-majority", directory: "internal/journal", run: "TestIsolatedQuiescentLeaderResigns"}})
}

func TestAbsenceRules(t *testing.T) {
	checkMutants(t, []mutant{{failpoint: "outwait-absent-store-again", directory: "internal/journal", run: "AbsentVoterIsOutwaitedOnce"}})
}
