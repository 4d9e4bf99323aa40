package writer_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var (
	modelDuration = flag.Duration("model-duration", 0, "virtual time that each case of TestLatencyModel measures; 0 skips it")
	modelZoneSize = flag.Int("model-zone-size", 3, "nodes in each zone of TestLatencyModel")
	modelSeed     = flag.Uint64("model-seed", 1, "seed of the delays and arrivals of TestLatencyModel")

	modelReportsStolenCPU = flag.Bool("model-reports-stolen-cpu", true, "whether the gateway of TestLatencyModel is told which nodes are slow")
)

// commitDuration stands for the time from the end of an append until its record is committed.
const commitDuration = 5 * time.Millisecond

// networkModel gives the log-normal one-way delay of each link of the gateway.
type networkModel struct {
	name   string
	median time.Duration
	sigma  float64
	// hasStalls delays the responses of one write replica for 20 ms of every 100.
	hasStalls bool
	// maxPacing bounds a uniform delay that is added in each direction.
	maxPacing time.Duration
	// slowFactor, unless it is 0, multiplies the log-normal delays of every tenth node.
	slowFactor float64
}

func (m networkModel) isSlow(nodeIndex int) bool { return m.slowFactor > 0 && nodeIndex%10 == 5 }

func (m networkModel) drawDelay(random *rand.Rand, nodeIndex int) time.Duration {
	delay := float64(m.median) * math.Exp(m.sigma*random.NormFloat64())
	if m.isSlow(nodeIndex) {
		delay *= m.slowFactor
	}
	if m.maxPacing > 0 {
		delay += random.Float64() * float64(m.maxPacing)
	}
	return time.Duration(delay)
}

// varyDelays draws a delay for each direction of each link every 10 ms, until ctx ends.
func (m networkModel) varyDelays(ctx context.Context, cluster *extenttest.Cluster, stalled *extenttest.Node) {
	random, gateway := rand.New(rand.NewPCG(*modelSeed, 1)), cluster.Nodes[0]
	for step := 0; clock.Sleep(ctx, 10*time.Millisecond); step++ {
		for index, node := range cluster.Nodes[1:] {
			responseDelay := m.drawDelay(random, index)
			if node == stalled && step%10 < 2 {
				responseDelay += time.Duration(2-step%10) * 10 * time.Millisecond
			}
			cluster.Network.SetConditions(gateway.Name, node.Name, rpc.Conditions{Delay: m.drawDelay(random, index)})
			cluster.Network.SetConditions(node.Name, gateway.Name, rpc.Conditions{Delay: responseDelay})
		}
	}
}

// loadResult has the writes of runOpenLoop, and their latencies in ascending order.
type loadResult struct {
	objects   []*extenttest.Object
	latencies []time.Duration
}

func (r *loadResult) getPercentile(percent int) time.Duration {
	return r.latencies[len(r.latencies)*percent/100]
}

func (r *loadResult) countExtents() int {
	ids := make(map[extent.ID]bool)
	for _, object := range r.objects {
		ids[object.GetExtent()] = true
	}
	return len(ids)
}

func (r *loadResult) countRemoteFifthCopies(gateway *extenttest.Node) (count int) {
	for _, object := range r.objects {
		if gateway.Disks[object.Segments[0].Disks[extent.Replicated.WriteCopyCount]] == nil {
			count++
		}
	}
	return count
}

// writeAndCommit returns after commitDuration, with the latency of the append.
func writeAndCommit(t *testing.T, gateway *extenttest.Node, object *extenttest.Object) time.Duration {
	startedAt := time.Now()
	written, err := gateway.Writer.WriteBytes(t.Context(), object.Owner, object.Data)
	latency := time.Since(startedAt)
	if assert.NoError(t, err) {
		object.Segments = written.Segments
		time.Sleep(commitDuration)
		written.Release()
	}
	return latency
}

// runOpenLoop writes objects of 1,000 bytes at Poisson arrivals of rate per second.
func runOpenLoop(t *testing.T, gateway *extenttest.Node, rate float64, duration time.Duration) *loadResult {
	random, result := rand.New(rand.NewPCG(*modelSeed, 2)), &loadResult{}
	var mutex sync.Mutex
	var writes sync.WaitGroup
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Duration(random.ExpFloat64() / rate * float64(time.Second))) {
		writes.Go(func() {
			object := extenttest.NewObject(1000)
			latency := writeAndCommit(t, gateway, object)
			mutex.Lock()
			defer mutex.Unlock()
			result.objects, result.latencies = append(result.objects, object), append(result.latencies, latency)
		})
	}
	writes.Wait()
	slices.Sort(result.latencies)
	return result
}

// getCounter returns tyto_extent_NAME_total, or 0 if registry lacks it.
func getCounter(t *testing.T, registry *prometheus.Registry, name string) float64 {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "tyto_extent_"+name+"_total" {
			return family.Metric[0].GetCounter().GetValue()
		}
	}
	return 0
}

// TestLatencyModel prints the figures of journal/decisions/small-writes.md. All its times are virtual.
func TestLatencyModel(t *testing.T) {
	if *modelDuration == 0 {
		t.Skip("needs -model-duration")
	}
	for _, network := range []networkModel{
		{name: "local", median: 200 * time.Microsecond, sigma: 0.5},
		{name: "stalls", median: 200 * time.Microsecond, sigma: 0.5, hasStalls: true},
		{name: "quiet", median: 1300 * time.Microsecond, sigma: 0.8},
		{name: "loaded", median: 2200 * time.Microsecond, sigma: 1.03},
		{name: "stolen", median: 2200 * time.Microsecond, sigma: 0.8, slowFactor: 4},
		{name: "paced", median: 6 * time.Millisecond, sigma: 0.7, slowFactor: 4, maxPacing: 25 * time.Millisecond},
	} {
		for _, rate := range []float64{83, 190, 330} {
			t.Run(fmt.Sprint(network.name, "/", rate), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					cluster := extenttest.StartWithZoneSize(t, *modelZoneSize)
					measureLatency(t, cluster, cluster.Nodes[0], network, rate)
				})
			})
		}
	}
}

func measureLatency(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node, network networkModel, rate float64) {
	for _, node := range cluster.Nodes {
		for _, device := range node.Disks {
			device.SetDelay(400 * time.Microsecond) // For the write, and again for the sync.
		}
	}
	if *modelReportsStolenCPU {
		percents := make(map[uint32]uint32)
		for index, node := range cluster.Nodes[1:] {
			if network.isSlow(index) {
				percents[node.View.SelfID()] = 50
			}
		}
		gateway.View.SetLiveness(&topology.Liveness{StolenCpuPercents: percents})
	}
	registry := prometheus.NewRegistry()
	gateway.StartWriter(writer.Config{Registerer: registry})
	warmUpContext, endWarmUp := context.WithCancel(t.Context())
	go network.varyDelays(warmUpContext, cluster, nil)
	warmUp := runOpenLoop(t, gateway, rate, 5*time.Second)
	endWarmUp()
	var stalled *extenttest.Node
	duration := *modelDuration
	if network.hasStalls {
		stalled, duration = cluster.GetOwner(warmUp.objects[len(warmUp.objects)-1].Segments[0].Disks[0]), time.Second
	}
	go network.varyDelays(t.Context(), cluster, stalled)
	countAppends := func() float64 {
		return getCounter(t, registry, "written_batches") + getCounter(t, registry, "write_failovers")
	}
	earlierAppends, earlierDuplicates := countAppends(), getCounter(t, registry, "duplicate_frames")
	earlierCreatedCount := cluster.Table.CreatedCount.Load()
	result := runOpenLoop(t, gateway, rate, duration)
	writeCount := float64(len(result.objects))
	t.Logf("%s %.0f/s: p50 %.1f ms, p99 %.1f ms, %.2f appends and %.3f duplicates per write, %d extents of %d created, "+
		"%.0f%% remote fifth copies, %.0f four-copy writes", network.name, rate,
		result.getPercentile(50).Seconds()*1000, result.getPercentile(99).Seconds()*1000,
		(countAppends()-earlierAppends)/writeCount, (getCounter(t, registry, "duplicate_frames")-earlierDuplicates)/writeCount, result.countExtents(),
		cluster.Table.CreatedCount.Load()-earlierCreatedCount, 100*float64(result.countRemoteFifthCopies(gateway))/writeCount,
		getCounter(t, registry, "four_copy_writes"))
}
