package witness

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockStopsConfirmingBeforeItOverflows(t *testing.T) {
	runWithNodes(t, func(t *testing.T, f *fixture) {
		f.gateway.loss.Store(math.MaxInt64 - int64(time.Hour))
		f.gateway.loss.Add(-int64(f.gateway.config.Local.Now()))
		// Each pause outdates the estimate, which adds unknownLoss.
		for range 100 {
			require.Equal(t, Unconfirmed, f.gateway.RequestConfirmation().Wait())
			require.Positive(t, f.gateway.Now())
			time.Sleep(2 * maxSampleAge)
		}
	})
}
