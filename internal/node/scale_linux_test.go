package node

import (
	"flag"
	"fmt"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/object"
)

var scaleNodeCount = flag.Int("nodes", 24, "nodes of TestLargeClusterFormsAndServes, which logs their idle cost")

// idleCost is a reading of cumulative counters.
type idleCost struct {
	cpu time.Duration
	// messages and bytes are socket writes and their size, by node name.
	messages, bytes map[string]float64
}

func readIdleCost(t *testing.T, registries map[string]*prometheus.Registry) idleCost {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	cost := idleCost{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), map[string]float64{}, map[string]float64{}}
	totals := map[string]map[string]float64{"tyto_rpc_socket_writes_total": cost.messages, "tyto_rpc_sent_bytes_total": cost.bytes}
	for name, registry := range registries {
		families, err := registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			for _, metric := range family.Metric {
				if total := totals[family.GetName()]; total != nil {
					total[name] += metric.Counter.GetValue()
					total["all"] += metric.Counter.GetValue()
				}
			}
		}
	}
	return cost
}

func TestLargeClusterFormsAndServes(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		registries := map[string]*prometheus.Registry{}
		for index := range *scaleNodeCount {
			name := fmt.Sprintf("%c%d", 'a'+index%3, 1+index/3)
			config := cluster.newConfig(name)
			registries[name] = prometheus.NewRegistry()
			config.Registerer = registries[name]
			config.Tune = func(componentConfig any) {
				if store, isStore := componentConfig.(*store.Config); isStore {
					store.RecentBytes = 64 << 10 // The default would allocate 64 GiB for 1,000 nodes.
				}
			}
			cluster.startNode(config)
		}
		for _, running := range cluster.nodes {
			cluster.waitUntil(running.CheckReady)
		}
		require.Len(t, cluster.waitUntilHealthy().Nodes, *scaleNodeCount)

		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		reader := "a1"
		for writer := range cluster.nodes {
			body := []byte(strings.Repeat(writer, 100))
			_, err := cluster.getObjects(writer).PutObject(t.Context(), object.PutInput{Bucket: "bucket", Key: "key", Payload: object.Payload{Data: body, Size: int64(len(body))}})
			require.NoError(t, err)
			_, actual := cluster.readObject(reader, "bucket", "key")
			require.Equal(t, body, actual)
			reader = writer
		}

		const settleTime, idleSeconds = 70 * time.Second, 20
		time.Sleep(settleTime)
		before := readIdleCost(t, registries)
		time.Sleep(idleSeconds * time.Second)
		after := readIdleCost(t, registries)
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		nodeSeconds, root := float64(*scaleNodeCount*idleSeconds), cluster.waitUntilHealthy().Shards[0].Leader
		t.Logf("%d idle nodes, each: %.2f ms CPU/s, %.1f messages/s, %.0f bytes/s, %d KiB (with in-memory disks), %d goroutines; root leader: %.0f messages/s, %.0f bytes/s",
			*scaleNodeCount, 1000*(after.cpu-before.cpu).Seconds()/nodeSeconds,
			(after.messages["all"]-before.messages["all"])/nodeSeconds, (after.bytes["all"]-before.bytes["all"])/nodeSeconds,
			int(memory.HeapAlloc+memory.StackInuse)>>10 / *scaleNodeCount, runtime.NumGoroutine() / *scaleNodeCount,
			(after.messages[root]-before.messages[root])/idleSeconds, (after.bytes[root]-before.bytes[root])/idleSeconds)
	})
}
