//go:build mutation

package mutation

import "testing"

// I15 and I16
func TestRosterRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "grant-without-majority", directory: "internal/journal", run: "LeaderInAMinorityRenews"},
		{failpoint: "release-without-receipt", directory: "internal/journal", run: "CutOffFollowerDelays"},
		{failpoint: "read-after-read-lease", directory: "internal/journal", run: "CutOffFollowerDelays"},
		{failpoint: "announce-unreleased-commit", directory: "internal/journal", run: "FollowerShowsNoWrite"},
		{failpoint: "accept-old-read-grant", directory: "internal/journal", run: "IdleRosterEnds"},
		{failpoint: "ignore-read-lease-floor", directory: "internal/journal", run: "JoinsTheRoster"},
		{failpoint: "read-before-received-write", directory: "internal/journal", run: "FollowerReadsEach"},
		{failpoint: "hand-over-with-read-leases", directory: "internal/journal", run: "TransferOutwaitsTheReadLease"},
		{failpoint: "lease-over-slow-link", directory: "internal/journal", run: "SlowLinkToTheLeader"},
		{failpoint: "follower-ignores-closed-bucket", directory: "internal/metadata/client", run: "FollowerGivesNoAnswer"},
	})
}
