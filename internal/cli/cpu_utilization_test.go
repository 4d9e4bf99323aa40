package cli

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestUtilizationCountsStolenTimeAndNeitherDiskWaitsNorTheTimeBeforeTheStart(t *testing.T) {
	var meter cpuUtilizationMeter
	meter.recordTotals(procfs.CPUStat{User: 1000})
	require.Zero(t, meter.utilization)
	for seconds := 1.0; seconds <= 40; seconds++ {
		meter.recordTotals(procfs.CPUStat{User: 1000 + seconds, SoftIRQ: seconds, Steal: seconds, Idle: seconds / 2, Iowait: seconds / 2})
	}
	require.InDelta(t, 0.75, meter.utilization, 0.001)
}
