package workload

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// parseRates returns the rates of a source whose counters grew from 0 to those in text within a second.
func parseRates(t *testing.T, url, text string) sourceRates {
	values, err := parseMetrics(strings.NewReader(text))
	require.NoError(t, err)
	source, err := computeRates(url, scrape{}, scrape{time.Time{}.Add(time.Second), values})
	require.NoError(t, err)
	return source
}

const metricsWithoutCalls = `# HELP tyto_s3_requests_total S3 requests.
tyto_s3_requests_total{operation="GetObject",status="200"} 60
tyto_s3_requests_total{operation="HeadObject",status="200"} 20
tyto_s3_requests_total{operation="PutObject",status="200"} 20
tyto_s3_received_bytes_total 1000
tyto_s3_sent_bytes_total 3e+03
tyto_coherence_requests_total 60
tyto_extent_memory_reads_total 30
tyto_extent_disk_reads_total 10
tyto_node_known_shards 6
tyto_node_disk_failed{path="/disk 0"} 0
process_cpu_seconds_total 0.02
`

func TestCountsOfServersWithoutCallsMetric(t *testing.T) {
	counts := computeCounts(
		[]sourceRates{parseRates(t, "a", metricsWithoutCalls), parseRates(t, "b", metricsWithoutCalls)},
		[]sourceRates{
			parseRates(t, "a", "node_network_receive_packets_total 500\nnode_disk_written_bytes_total 14000"),
			parseRates(t, "b", "node_network_receive_packets_total 700\nnode_network_transmit_packets_total 800"),
		})
	require.InDeltaSlice(t, []float64{1.25, 0, 10, 200, 7},
		[]float64{counts.CallsPerGet, counts.CallsPerRequest, counts.PacketsPerRequest, counts.CPUMicroseconds, counts.DeviceBytesPerWrittenByte}, 1e-9)
	require.Equal(t, BusiestSource{"b", 1.5}, counts.BusiestByPackets)
	require.Equal(t, 6, counts.ShardCount)
	require.False(t, counts.HasShardChanges)
}

func TestUnknownMethodCountsAsCallOfGet(t *testing.T) {
	counts := computeCounts([]sourceRates{parseRates(t, "a", metricsWithoutCalls+`
tyto_rpc_calls_total{id="0x0101",method="journal.Envelope",origin="remote"} 100
tyto_rpc_calls_total{id="0x0380",method="metadata.Lookup",origin="local"} 20
tyto_rpc_calls_total{id="0x0380",method="metadata.Lookup",origin="remote"} 30
tyto_rpc_calls_total{id="0xfff0",method="future.Probe",origin="remote"} 10
tyto_node_cross_zone_bytes_total 2000
tyto_node_device_written_bytes_total 6000
tyto_journal_applied_splits_total 1
`)}, nil)
	require.InDeltaSlice(t, []float64{0.75, 0.5, 1.4, 0.5, 6}, []float64{
		counts.CallsPerGet, counts.RemoteCallsPerGet, counts.CallsPerRequest, counts.CrossZoneBytesPerClientByte, counts.DeviceBytesPerWrittenByte,
	}, 1e-9)
	require.Equal(t, map[string]float64{"journal.Envelope/0x0101": 1, "metadata.Lookup/0x0380": 0.3, "future.Probe/0xfff0": 0.1}, counts.CallsPerRequestByMethod)
	require.True(t, counts.HasShardChanges)
}

// startCounterServer returns the URL of a counter that changes by increment with each scrape.
func startCounterServer(t *testing.T, increment int64) string {
	var value atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(writer, cpuMetric, 100+value.Add(increment))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestScrapesOmitRestartedAndFailingSources(t *testing.T) {
	failing := httptest.NewServer(http.NotFoundHandler())
	defer failing.Close()
	urls := []string{failing.URL, startCounterServer(t, -1), startCounterServer(t, 1)}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	sources := new(Runner).startScrapes(ctx, urls)()
	require.Len(t, sources, 1)
	require.Equal(t, urls[2], sources[0].URL)
}

func TestClientsScrapeEachSourceOnce(t *testing.T) {
	_, config := startFakeServer(t, "mixed")
	config.MetricsURLs = []string{startCounterServer(t, 1), startCounterServer(t, 1), startCounterServer(t, 1)}
	config.HostMetricsURLs = config.MetricsURLs[:1]
	report, err := runClientSteps(t, config, 2, Step{Duration: time.Millisecond})
	require.NoError(t, err)
	require.Equal(t, []int{3, 1}, []int{report.Steps[0].Counts.NodeCount, report.Steps[0].Counts.HostCount})
}
