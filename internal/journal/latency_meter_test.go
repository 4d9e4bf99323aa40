package journal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestFrequentSchedulingDelaysRaiseTheRoundTrip(t *testing.T) {
	meter := newLatencyMeter()
	for voter := range topology.StoreID(8) {
		meter.recordRoundTrip(voter, latencySample{time.Millisecond, 1})
	}
	for index, expected := range []time.Duration{time.Millisecond, time.Millisecond, 20 * time.Millisecond} {
		meter.wakeDelays[index].latency = 20 * time.Millisecond
		meter.update(1)
		require.Equal(t, int64(expected), meter.latencies.RoundTripNanoseconds)
	}
}
