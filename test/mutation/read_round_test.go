//go:build mutation

package mutation

import "testing"

// Q1 to Q3
func TestQuorumReadRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "join-sent-read-round", directory: "internal/journal", run: "Q1ReadRoundNeeds"},
		{failpoint: "read-round-without-majority", directory: "internal/journal", run: "Q1ReadRoundNeeds"},
		{failpoint: "confirm-former-leader", directory: "internal/journal", run: "Q1FollowerConfirmsOnly"},
		{failpoint: "read-round-hides-boot-ids", directory: "internal/journal", run: "I3FollowerConfirmsNoReadRound"},
		{failpoint: "keep-responses-of-earlier-boot", directory: "internal/journal", run: "I3ReadRoundIsNotConfirmed"},
		{failpoint: "use-roster-in-quorum-mode", directory: "internal/metadata/client", run: "QuorumModeAsksNoFollower"},
		{failpoint: "keep-stamps-across-split", directory: "internal/metadata/client", run: "RecordReadDuringASplit", expected: "stale read"},
		{failpoint: "keep-records-of-closed-shard", directory: "internal/metadata/server"},
		{failpoint: "cache-record-during-write", directory: "internal/metadata/server"},
		{failpoint: "keep-record-until-committed", directory: "internal/metadata/server"},
		{failpoint: "cache-overwritten-record", directory: "internal/metadata/server"},
		{failpoint: "join-sent-relay-request", directory: "internal/metadata/client/lookup", run: "Q3ReadSharesOnly"},
		{failpoint: "relay-answers-later-batches", directory: "internal/metadata/client/lookup", run: "Q3RelayAnswersEarlier"},
		{failpoint: "relay-accepts-lease", directory: "internal/metadata/client", run: "Q3RelayInLeaseMode", expected: "stale read"},
		{failpoint: "relay-asks-other-leader", directory: "internal/metadata/client", run: "Q3RelayAnswersOnlyFrom"},
		{failpoint: "relay-omits-shard-state", directory: "internal/metadata/client", run: "Q3RelayPassesOn"},
	})
}
