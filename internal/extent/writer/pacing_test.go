package writer_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var (
	pacingDuration = flag.Duration("pacing-duration", 5*time.Second, "virtual time that each case of TestPacingUnderJitter measures")
	pacingSeed     = flag.Uint64("pacing-seed", 1, "seed of the delays and arrivals of TestPacingUnderJitter")
)

// latencySamples is safe for concurrent use.
type latencySamples struct {
	mutex        sync.Mutex
	milliseconds []float64
}

func (s *latencySamples) addSince(start time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.milliseconds = append(s.milliseconds, time.Since(start).Seconds()*1000)
}

func (s *latencySamples) getPercentile(percent int) float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slices.Sort(s.milliseconds)
	return s.milliseconds[len(s.milliseconds)*percent/100]
}

// varyDelays draws a log-normal delay for each direction of each link of the gateway every 10 ms, until ctx ends.
func varyDelays(ctx context.Context, cluster *extenttest.Cluster, median time.Duration, sigma float64) {
	random, gateway := rand.New(rand.NewPCG(*pacingSeed, 1)), cluster.Nodes[0]
	drawConditions := func() rpc.Conditions {
		return rpc.Conditions{Delay: time.Duration(float64(median) * math.Exp(sigma*random.NormFloat64()))}
	}
	for clock.Sleep(ctx, 10*time.Millisecond) {
		for _, node := range cluster.Nodes[1:] {
			cluster.Network.SetConditions(gateway.Name, node.Name, drawConditions())
			cluster.Network.SetConditions(node.Name, gateway.Name, drawConditions())
		}
	}
}

func gatherCounters(t *testing.T, registry *prometheus.Registry) map[string]float64 {
	families, err := registry.Gather()
	require.NoError(t, err)
	counters := make(map[string]float64)
	for _, family := range families {
		counters[family.GetName()] = family.Metric[0].GetCounter().GetValue()
	}
	return counters
}

// runOpenLoop starts operation at Poisson arrivals of rate per second for duration, and returns the latencies.
func runOpenLoop(rate float64, duration time.Duration, operation func()) *latencySamples {
	random, latencies := rand.New(rand.NewPCG(*pacingSeed, 2)), &latencySamples{}
	var operations sync.WaitGroup
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Duration(random.ExpFloat64() / rate * float64(time.Second))) {
		operations.Go(func() {
			defer latencies.addSince(time.Now())
			operation()
		})
	}
	operations.Wait()
	return latencies
}

// jitterProfile gives the log-normal one-way delay of a network.
type jitterProfile struct {
	name   string
	median time.Duration
	sigma  float64
}

// measurePacing writes 4 KiB objects at rate per second. With protocolVersion 1, one append is in flight.
func measurePacing(t *testing.T, network jitterProfile, rate float64, protocolVersion uint32) (medianLatency, appendRate float64) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		cluster.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Nodes[0].ProtocolVersion = protocolVersion })
		for _, node := range cluster.Nodes {
			for _, device := range node.Disks {
				device.SetDelay(400 * time.Microsecond) // For the write, and again for the sync.
			}
		}
		registry := prometheus.NewRegistry()
		gateway.StartWriter(writer.Config{Registerer: registry})
		go varyDelays(t.Context(), cluster, network.median, network.sigma)
		runOpenLoop(rate, 2*time.Second, func() { gateway.Write(4096) }) // The lane's latency estimate converges.
		var usedExtents sync.Map
		var extentCount, probeCount atomic.Uint32
		before := gatherCounters(t, registry)
		writes := runOpenLoop(rate, *pacingDuration, func() {
			if _, isKnown := usedExtents.LoadOrStore(gateway.Write(4096).GetExtent(), nil); !isKnown {
				extentCount.Add(1)
			}
		})
		after := gatherCounters(t, registry)
		roundTrips := runOpenLoop(100, *pacingDuration, func() {
			_, err := gateway.Client.GetLengths(t.Context(), 7+probeCount.Add(1)%12, nil)
			assert.NoError(t, err)
		})
		getIncrease := func(name string) float64 {
			return after["tyto_extent_"+name+"_total"] - before["tyto_extent_"+name+"_total"]
		}
		medianLatency, appendRate = writes.getPercentile(50), getIncrease("written_batches")/pacingDuration.Seconds()
		t.Logf("%s %.0f/s, version %d: round trip p50 %.1f p99 %.1f ms; write p50 %.1f p99 %.1f ms; %.0f appends/s; %.2f appends/write; %.0f hedges; %d extents",
			network.name, rate, protocolVersion, roundTrips.getPercentile(50), roundTrips.getPercentile(99), medianLatency, writes.getPercentile(99),
			appendRate, getIncrease("written_batches")/getIncrease("written_frames"), getIncrease("write_failovers"), extentCount.Load())
	})
	return medianLatency, appendRate
}

// TestPacingUnderJitter is also the benchmark of journal/append-window.md. All its times are virtual.
func TestPacingUnderJitter(t *testing.T) {
	for _, network := range []jitterProfile{{"quiet", 1300 * time.Microsecond, 0.8}, {"loaded", 2200 * time.Microsecond, 1.03}} {
		for _, rate := range []float64{190, 330} {
			t.Run(fmt.Sprint(network.name, "/", rate), func(t *testing.T) {
				t.Parallel()
				serialLatency, serialRate := measurePacing(t, network, rate, 1)
				latency, appendRate := measurePacing(t, network, rate, 2)
				assert.Less(t, latency, serialLatency, "median latency in milliseconds")
				assert.Less(t, appendRate, 3*serialRate, "appends per second")
			})
		}
	}
}
