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
		{failpoint: "count-lease-from-reply", directory: "internal/metadata/client", run: "I6DelayedRenewal", expected: "stale read"},
	})
}

// I14
func TestStoppedClockRules(t *testing.T) {
	checkMutants(t, []mutant{
		{failpoint: "trust-local-clock", directory: "internal/metadata/client", run: "StoppedClock"},
		{failpoint: "accept-lease-in-quorum-mode", directory: "internal/metadata/client", run: "ClocksStopInTwoZones"},
		{failpoint: "trust-leader-clock", directory: "internal/metadata/client", run: "StoppedClock"},
		{failpoint: "session-outlasts-verified-lease", directory: "internal/metadata/client", run: "StoppedClock"},
		{failpoint: "witness-in-own-zone", directory: "internal/witness"},
		{failpoint: "join-sent-probe", directory: "internal/witness"},
		{failpoint: "trust-new-witness", directory: "internal/witness"},
		{failpoint: "trust-outdated-estimate", directory: "internal/witness"},
		{failpoint: "flush-delay-includes-clock-step", directory: "internal/coherence"},
	})
}
