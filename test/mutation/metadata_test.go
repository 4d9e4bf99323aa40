//go:build mutation

package mutation

import "testing"

// I2
func TestExactlyOnceRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "apply-retried-command", directory: "internal/metadata"},
		{failpoint: "forget-refusal", directory: "internal/metadata"},
	})
}

// I13
func TestBucketMarkerRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "never-prune-markers", directory: "internal/metadata"},
		{failpoint: "always-prune-markers", directory: "internal/metadata"},
		{failpoint: "lower-bucket-floor", directory: "internal/metadata"},
		{failpoint: "ignore-bucket-floor", directory: "internal/metadata"},
		{failpoint: "forget-bucket-floor", directory: "internal/metadata"},
		{failpoint: "merge-without-bucket-floor", directory: "internal/metadata"},
	})
}
