package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/rpc"
)

// The gateway sends no probe between the two stops, but a leader in zone c can grant it a lease at start.
func TestEarlierStopOfTheWitnessDoesNotHideAStopOfTheGateway(t *testing.T) {
	for _, gap := range []time.Duration{3 * time.Second, time.Minute} {
		runWithNodes(t, func(t *testing.T, f *fixture) {
			const lostTime = 10 * time.Second
			for _, name := range []string{"c1", "c2"} {
				f.network.SetConditions(name, "a1", rpc.Conditions{Delay: 2 * oneWayDelay})
			}
			f.stopZone("b", lostTime)
			time.Sleep(gap)
			start := f.gateway.Now()
			f.stopZone("a", lostTime)
			confirmed := f.gateway.RequestConfirmation().Wait()
			require.NotEqual(t, Unconfirmed, confirmed)
			require.GreaterOrEqual(t, confirmed.Sub(start), lostTime, "gap %v", gap)
		})
	}
}
