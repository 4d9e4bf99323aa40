package metadatatest

import (
	"testing"
	"testing/synctest"

	"github.com/tyto-store/tyto/internal/coherence"
)

// RunInModes runs test in virtual time, as one subtest for the default coherence mode and one for key leases.
func RunInModes(t *testing.T, test func(t *testing.T, mode coherence.Mode)) {
	for _, mode := range []coherence.Mode{coherence.ModeQuorum, coherence.ModeLease} {
		t.Run(mode.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, mode) })
		})
	}
}
