package cli

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestStolenShareIgnoresIdleTimeAndTheTimeBeforeTheStart(t *testing.T) {
	meter := stolenCPUMeter{lastReading: time.Now().Add(time.Hour)}
	meter.recordTotals(procfs.CPUStat{User: 100, Steal: 900})
	require.Zero(t, meter.getShare())
	meter.recordTotals(procfs.CPUStat{User: 103, Steal: 901, Idle: 50})
	require.InDelta(t, 0.25, meter.getShare(), 0.001)
}
