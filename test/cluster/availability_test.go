package cluster_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/internal/workload"
	"github.com/tyto-store/tyto/test/clustertest"
)

func runInDefaultAndLeaseMode(t *testing.T, test func(*testing.T, *clustertest.Cluster)) {
	for name, arguments := range map[string][]string{"default": nil, "lease": {"--coherence", "lease"}} {
		t.Run(name, func(t *testing.T) { test(t, clustertest.Start(t, devcluster.Config{ServerArguments: arguments})) })
	}
}

func TestHistoryIsLinearizableThroughFailovers(t *testing.T) {
	runInDefaultAndLeaseMode(t, testFailovers)
}

func testFailovers(t *testing.T, cluster *clustertest.Cluster) {
	load := cluster.StartLoad(workload.Config{})
	allNodes := cluster.GetNodes(devcluster.AllNodes)

	t.Log("kill the leaders")
	leaders := cluster.GetObjectLeaders()
	cluster.Apply(cluster.Kill, leaders...)
	load.WaitForProgress(cluster.GetOtherNodes(leaders...))
	cluster.Apply(cluster.Restart, leaders...)
	load.WaitForProgress(allNodes)
	cluster.WaitUntilHealthy()

	t.Log("pause the leaders; they resume with requests in their sockets and old leases in their caches")
	leaders = cluster.GetObjectLeaders()
	cluster.Apply(cluster.Pause, leaders...)
	load.WaitForProgress(cluster.GetOtherNodes(leaders...))
	cluster.Apply(cluster.Resume, leaders...)
	load.WaitForProgress(allNodes)

	t.Log("isolate the leaders; clients still reach them")
	leaders = cluster.GetObjectLeaders()
	cluster.InjectFault(admin.Fault{Action: admin.FaultIsolate}, leaders...)
	load.WaitForProgress(cluster.GetOtherNodes(leaders...))
	cluster.InjectFault(admin.Fault{Action: admin.FaultHeal}, leaders...)
	load.WaitForProgress(allNodes)

	t.Log("kill the zone of a leader")
	zone := cluster.GetNodes(cluster.GetObjectLeaders()...)[0].Zone
	cluster.Apply(cluster.Kill, zone)
	load.WaitForProgress(cluster.GetOtherNodes(zone))
	load.Verify()
}

func TestRequestsFailWithoutMajority(t *testing.T) { runInDefaultAndLeaseMode(t, testMajorityLoss) }

func testMajorityLoss(t *testing.T, cluster *clustertest.Cluster) {
	const (
		errorDeadline = 5 * time.Second
		// leaseLimit exceeds every lease. Until its lease ends, a node may still answer reads.
		leaseLimit = 2 * time.Second
	)
	load := cluster.StartLoad(workload.Config{Mix: "4:2:2", Connections: 180})
	survivors := cluster.GetNodes(cluster.GetNodes(cluster.GetObjectLeaders()...)[0].Zone)
	var lostNodes []string
	for _, node := range cluster.GetOtherNodes(survivors[0].Zone) {
		lostNodes = append(lostNodes, node.Name)
	}

	cluster.Apply(cluster.Kill, lostNodes...)
	lossTime := time.Now()
	clustertest.WaitUntil(t, func() error {
		kinds := map[history.Kind]bool{}
		for _, result := range load.GetResults(lossTime.Add(leaseLimit)) {
			kinds[result.Kind] = kinds[result.Kind] || result.Status != 0
		}
		if !kinds[history.Get] || !kinds[history.Put] || !kinds[history.List] {
			return fmt.Errorf("expected a response to GET, PUT and LIST, actual %v", kinds)
		}
		return nil
	})
	for _, result := range load.GetResults(lossTime) {
		if result.Node.Zone != survivors[0].Zone {
			continue
		}
		require.Less(t, result.Finished.Sub(result.Sent), errorDeadline, result)
		if result.Kind == history.Put || result.Sent.After(lossTime.Add(leaseLimit)) {
			require.Equal(t, http.StatusServiceUnavailable, result.Status, result)
		}
	}

	cluster.Apply(cluster.Restart, lostNodes...)
	load.WaitForProgress(cluster.GetNodes(devcluster.AllNodes))
	load.Verify()
}
