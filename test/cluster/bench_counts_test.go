package cluster_test

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/workload"
	"github.com/tyto-store/tyto/test/clustertest"
)

// The generator knows the metrics only by name, so a renamed one would silently remove a count.
func TestBenchReportsCountsFromServerMetrics(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	command := exec.CommandContext(t.Context(), clustertest.Binary, "bench", "--cluster", cluster.GetDescriptionPath(), "--json",
		"--objects=300", "--connections=18", "--rate=300", "--warmup=0s", "--duration=3s", "--read-back=false")
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	var report workload.Report
	require.NoError(t, json.Unmarshal(output, &report))
	counts := report.Steps[0].Counts
	require.Len(t, cluster.GetNodes(devcluster.AllNodes), counts.NodeCount)
	for name, value := range map[string]float64{
		"shards": float64(counts.ShardCount), "remote calls per GET": counts.RemoteCallsPerGet, "calls per request": counts.CallsPerRequest,
		"socket writes": counts.SocketWritesPerRequest, "busiest node": counts.BusiestBySocketWrites.RatioToMean, "CPU": counts.CPUMicroseconds,
		"cross-zone bytes": counts.CrossZoneBytesPerClientByte, "bytes within zones": counts.RPCBytesPerClientByte - counts.CrossZoneBytesPerClientByte,
	} {
		require.Positive(t, value, name)
	}
}
