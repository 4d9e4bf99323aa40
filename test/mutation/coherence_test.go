//go:build mutation

package mutation

import "testing"

// I5 to I8
func TestCoherenceRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "join-sent-validation", directory: "internal/coherence"},
		{failpoint: "outlast-leader-lease", directory: "internal/coherence"},
		{failpoint: "omit-drift-margin", directory: "internal/coherence"},
		{failpoint: "write-without-waiting-for-holders", directory: "internal/coherence"},
		{failpoint: "lease-during-write", directory: "internal/coherence"},
		{failpoint: "renew-after-gap", directory: "internal/coherence"},
		{failpoint: "accept-overtaken-grant", directory: "internal/coherence"},
		{failpoint: "count-lease-from-reply", directory: "internal/metadata"},
	})
}
