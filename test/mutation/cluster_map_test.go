//go:build mutation

package mutation

import "testing"

func TestClusterMapRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "store-map-in-one-row", directory: "internal/node", run: "TestLargeMapIsCommittedDistributedAndReloaded"},
		{failpoint: "send-map-in-one-message", directory: "internal/control", run: "TestMapLargerThanAFrame"},
		{failpoint: "reuse-unlisted-map-page", directory: "internal/control", run: "TestDeposedControllerCannotDamageTheStoredMap"},
	})
}
