//go:build mutation

package mutation

import "testing"

func TestDowngradeRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "keep-map-format-after-upgrade", directory: "internal/node", run: "TestSavedMapChangesItsFormatWhenTheUpgradeCompletes"},
		{failpoint: "keep-format-of-unsupported-release", directory: "internal/node", run: "TestDisksOfAnUnsupportedReleaseAreMarkedAtTheStart"},
		{failpoint: "call-relay-to-unsupported-release", directory: "internal/node", run: "TestPreviousReleaseIsCalledOnlyDuringARollingUpgradeFromIt"},
		{failpoint: "register-older-protocol", directory: "internal/control", run: "TestOlderProtocolIsRefusedOnlyAfterACompleteUpgrade"},
		{failpoint: "call-retired-protocol", directory: "internal/rpc", run: "TestRetiredPeerCanCallButIsNotCalled"},
		{failpoint: "serve-retired-caller", directory: "internal/node", run: "TestRemovedGatewayCommitsAndServesNothing"},
	})
}
