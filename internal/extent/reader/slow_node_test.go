package reader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const healthyLatency = 20 * time.Millisecond

// runWithMeasuredReplicas passes a node that has read an object many times in healthyLatency. Only nearby has a replica in its zone.
// readWithLatency reads that object while nearby answers after latency, and returns the duration.
func runWithMeasuredReplicas(t *testing.T, test func(t *testing.T, nearby *extenttest.Node, readWithLatency func(time.Duration) time.Duration)) {
	t.Parallel()
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, nearby *extenttest.Node) {
		object, node := extenttest.WriteFiveCopies(nearby, 5000), cluster.Nodes[1]
		for _, other := range cluster.Nodes {
			cluster.Network.SetConditions(other.Name, node.Name, rpc.Conditions{Delay: healthyLatency})
		}
		readWithLatency := func(latency time.Duration) time.Duration {
			defer time.Sleep(5 * healthyLatency)
			cluster.Network.SetConditions(nearby.Name, node.Name, rpc.Conditions{Delay: latency})
			startedAt := time.Now()
			node.RequireReadable(object)
			return time.Since(startedAt)
		}
		for range 200 {
			readWithLatency(healthyLatency)
		}
		test(t, nearby, readWithLatency)
	})
}

func TestSmallReadIsHedgedAtThe90thPercentile(t *testing.T) {
	runWithMeasuredReplicas(t, func(t *testing.T, _ *extenttest.Node, readWithLatency func(time.Duration) time.Duration) {
		require.Less(t, readWithLatency(4*healthyLatency), 3*healthyLatency)
	})
}

func TestSlowNodeGetsFewOfTheReadsOfItsZone(t *testing.T) {
	runWithMeasuredReplicas(t, func(t *testing.T, nearby *extenttest.Node, readWithLatency func(time.Duration) time.Duration) {
		const readCount = 100
		previousCount := nearby.GetCounter("tyto_extent_disk_reads_total")
		for range readCount {
			readWithLatency(4 * healthyLatency)
		}
		require.Less(t, nearby.GetCounter("tyto_extent_disk_reads_total")-previousCount, readCount/3.0)
	})
}

func TestNodeWithStolenCPUGetsNoReadOfItsZone(t *testing.T) {
	t.Parallel()
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, nearby *extenttest.Node) {
		object, node := extenttest.WriteFiveCopies(nearby, 5000), cluster.Nodes[1]
		node.View.SetLiveness(&topology.Liveness{StolenCpuPercents: map[uint32]uint32{nearby.View.SelfID(): 50}})
		for range 20 {
			node.RequireReadable(object)
		}
		require.Zero(t, nearby.GetCounter("tyto_extent_disk_reads_total"))
	})
}
