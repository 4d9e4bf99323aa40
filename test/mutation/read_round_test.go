//go:build mutation

package mutation

import "testing"

// Q1 to Q5
func TestQuorumReadRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "join-sent-read-round", directory: "internal/journal", run: "Q1ReadRoundNeeds"},
		{failpoint: "read-round-without-majority", directory: "internal/journal", run: "Q1ReadRoundNeeds"},
		{failpoint: "confirm-former-leader", directory: "internal/journal", run: "Q1FollowerConfirmsOnly"},
		{failpoint: "read-round-hides-boot-ids", directory: "internal/journal", run: "I3FollowerConfirmsNoReadRound"},
		{failpoint: "keep-responses-of-earlier-boot", directory: "internal/journal", run: "I3ReadRoundIsNotConfirmed"},
		{failpoint: "reuse-read-index", directory: "internal/journal", run: "Q2FollowerReadsEach"},
		{failpoint: "read-before-index-is-received", directory: "internal/journal", run: "Q2FollowerThatLacks"},
		{failpoint: "read-index-omits-batch", directory: "internal/journal", run: "Q2IndexCovers"},
		{failpoint: "read-index-without-round", directory: "internal/journal", run: "Q2LeaderInAMinority"},
		{failpoint: "read-at-index-of-former-term", directory: "internal/journal", run: "Q3IndexEnds"},
		{failpoint: "keep-records-of-closed-shard", directory: "internal/metadata/server"},
		{failpoint: "cache-record-during-write", directory: "internal/metadata/server"},
		{failpoint: "keep-record-until-committed", directory: "internal/metadata/server"},
		{failpoint: "cache-overwritten-record", directory: "internal/metadata/server"},
		{failpoint: "join-sent-relay-request", directory: "internal/metadata/client/lookup", run: "Q5ReadSharesOnly"},
		{failpoint: "relay-answers-later-batches", directory: "internal/metadata/client/lookup", run: "Q5RelayAnswersEarlier"},
		{failpoint: "relay-accepts-lease", directory: "internal/metadata/client", run: "Q5RelayInLeaseMode", expected: "stale read"},
		{failpoint: "relay-asks-other-leader", directory: "internal/metadata/client", run: "Q5RelayAnswersOnlyFrom"},
		{failpoint: "relay-omits-shard-state", directory: "internal/metadata/client", run: "Q5RelayPassesOn"},
	})
}
