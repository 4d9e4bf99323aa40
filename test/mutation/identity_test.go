//go:build mutation

package mutation

import "testing"

func TestPeerIdentityRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "connect-to-other-cluster", directory: "internal/node", run: "TestNodeOfAnotherClusterAnswersNoRequest"},
		{failpoint: "join-through-any-seed", directory: "internal/node", run: "TestNewNodeIgnoresASeedOfAnotherCluster"},
		{failpoint: "accept-response-of-other-node", directory: "internal/rpc", run: "TestCallForOneNodeIsNotAnsweredByAnother"},
	})
}
