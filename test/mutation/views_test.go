//go:build mutation

package mutation

import "testing"

// V1 to V5
func TestViewRules(t *testing.T) {
	const client = "internal/metadata/client"
	checkMutants(t, []mutant{
		{failpoint: "join-sent-view-probe", directory: "internal/views", run: "V1ReadJoinsNoProbe"},
		{failpoint: "confirm-by-later-view", directory: "internal/views", run: "V1ViewEnds"},
		{failpoint: "view-ignores-witness-restart", directory: "internal/views", run: "V1ViewEnds"},
		{failpoint: "confirm-view-by-timeout", directory: "internal/views", run: "V1SilentWitness"},
		{failpoint: "accept-other-witness", directory: "internal/views", run: "ClosureIgnoresAnotherNode"},
		{failpoint: "close-view-by-timeout", directory: "internal/views", run: "ClosureNeedsExactlyOne"},
		{failpoint: "join-sent-closure", directory: "internal/views", run: "ClosureJoinsNoCall"},
		{failpoint: "trust-unconfirmed-view", directory: client, run: "V1DeposedLeader", expected: "stale read"},
		{failpoint: "lease-view-without-quorum", directory: client, run: "V1DeposedLeader", expected: "stale read"},
		{failpoint: "keep-lease-id-across-views", directory: client, run: "V1DeposedLeader", expected: "stale (read|listing)"},
		{failpoint: "lease-to-unlogged-group", directory: client, run: "V3RemovedGroup", expected: "stale read"},
		{failpoint: "remove-group-without-closure", directory: client, run: "V3RemovedGroup", expected: "stale read"},
		{failpoint: "serve-during-view-closure", directory: client, run: "V4NewLeaderWaits", expected: "stale read"},
		{failpoint: "resignation-ends-views", directory: client, run: "V4Resignation", expected: "stale read"},
		{failpoint: "end-view-session-by-time", directory: client, run: "V5UnreachableHolder", expected: "stale read"},
		{failpoint: "view-outlasts-revocation", directory: client, run: "V5RevocationFloor"},
		{failpoint: "keep-sessions-of-obsolete-group", directory: client, run: "FailOneAfterAnother"},
		{failpoint: "close-group-of-delayed-request", directory: "internal/coherence", run: "V5"},
		{failpoint: "closure-ends-later-renewal", directory: "internal/coherence", run: "V5"},
	})
}
