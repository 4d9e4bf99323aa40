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
	})
}
