//go:build mutation

package mutation

import "testing"

// I2
func TestExactlyOnceRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "apply-retried-command", directory: "internal/metadata/state"},
		{failpoint: "start-session-at-learned-floor", directory: "internal/metadata/client", run: "TestFirstWriteOutlastsAFailoverAfterManySessions"},
		{failpoint: "propose-ungated-command", directory: "internal/metadata/client", run: "TestLeaderProposesNoCommand"},
		{failpoint: "deduplicate-first-attempt", directory: "internal/metadata/state", run: "TestCallsMatchAModel"},
		{failpoint: "forget-refusal", directory: "internal/metadata/state"},
		{failpoint: "renumber-forwarded-write", directory: "internal/object", run: "TestI2ForwardedWrite"},
		{failpoint: "propose-late-body", directory: "internal/object", run: "TestI9LeaderProposesNoRecord"},
	})
}

// I13
func TestBucketMarkerRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "configure-open-bucket", directory: "internal/metadata/client", run: "TestI13ConfigurationOfACrashedGateway"},
		{failpoint: "confirm-only-bucket-id", directory: "internal/metadata/client", run: "TestI13WriteToARebuiltShard"},
		{failpoint: "reuse-lost-bucket-generation", directory: "internal/metadata/client", run: "ThatTheRootShardHasLost"},
		{failpoint: "never-prune-markers", directory: "internal/metadata/client", run: "AfterMarkersArePruned"},
		{failpoint: "always-prune-markers", directory: "internal/metadata/state"},
		{failpoint: "lower-bucket-floor", directory: "internal/metadata/state"},
		{failpoint: "ignore-bucket-floor", directory: "internal/metadata/state"},
		{failpoint: "forget-bucket-floor", directory: "internal/metadata/state"},
		{failpoint: "merge-without-bucket-floor", directory: "internal/metadata/state"},
	})
}
