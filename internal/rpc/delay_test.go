package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInjectedDelayAppliesToEachDirectionAndAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, a, b := startMemoryPair(t)
		startMemoryTransport(t, network, "c")
		measureCall := func(address string) time.Duration {
			start := time.Now()
			require.NoError(t, callEcho(t, a, address))
			return time.Since(start)
		}
		require.Zero(t, measureCall("b"))

		a.SetDelays(map[string]time.Duration{"b": time.Millisecond})
		b.SetDelays(map[string]time.Duration{"a": 2 * time.Millisecond})
		require.Equal(t, 3*time.Millisecond, measureCall("b"))
		require.Zero(t, measureCall("c"))

		a.SetDelays(nil)
		require.Equal(t, 2*time.Millisecond, measureCall("b"))
	})
}
