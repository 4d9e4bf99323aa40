//go:build mutation

package mutation

import "testing"

func TestVersioningRules(t *testing.T) {
	const state, model = "internal/metadata/state", "TestVersionsMatchAModel"
	checkMutants(t, []mutant{
		{failpoint: "overwrite-version", directory: state, run: model},
		{failpoint: "liveness-skips-versions", directory: state, run: model},
		{failpoint: "reference-scan-skips-versions", directory: state, run: model},
		{failpoint: "move-misses-replaced-version", directory: "internal/metadata/client", run: "TestI12MoveFollowsAFrameIntoANoncurrent"},
		{failpoint: "move-skips-promoted-version", directory: state, run: model},
		{failpoint: "share-without-count", directory: state, run: model},
		{failpoint: "forget-versioned-bucket", directory: state, run: model},
		{failpoint: "merge-without-versioned-buckets", directory: state, run: model},
		{failpoint: "drain-ignores-versions", directory: state, run: "TestI13BucketWithOnlyADeleteMarker"},
		{failpoint: "promote-without-time", directory: "internal/object", run: "TestDateConditionsSeeAPromotion"},
	})
}
