package node

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var mapShardCountFlag = flag.Int("map-shards", 7400, "number of shards in the test of a large cluster map")

// reportLongKeyedShards sends the heartbeats of nodes that lead shardCount shards with 1,024-byte keys.
// These replace the object shards in the directory, and have no replicas.
func (c *testCluster) reportLongKeyedShards(shardCount int) {
	encodeKey := func(index int) []byte {
		return keys.EncodeObject(1, fmt.Sprintf("%08d", index)+strings.Repeat("k", 1016))
	}
	view := c.getView("a1")
	// A leader hint arrives with a heartbeat, so a1 may still lack it when the cluster is healthy.
	reports, err := c.nodes["a1"].services.Load().controlClient.GetReports(c.t.Context())
	require.NoError(c.t, err)
	// The heartbeats are concurrent, because the controller reports only those of the last 2.5 s.
	var calls errgroup.Group
	for start := 0; start < shardCount; start += 2000 {
		request := &control.HeartbeatRequest{AcceptsPages: true, Registration: &control.Registration{
			Name: fmt.Sprint("reporter", start), Zone: "a", Address: "absent", ProtocolVersion: topology.ProtocolVersion,
		}}
		for index := start; index < min(start+2000, shardCount); index++ {
			request.Shards = append(request.Shards, &control.ShardReport{Term: 1, IsBusy: true, Shard: &topology.Shard{
				Id: 1<<52 + uint64(index), Generation: 1000, StartKey: encodeKey(index), EndKey: encodeKey(index + 1),
				Voters: view.Snapshot().Shards[0].Voters,
			}})
		}
		sender := c.nodes[nineNodes[start%len(nineNodes)]].transport
		calls.Go(func() error {
			_, err := rpc.NewMethod[control.HeartbeatRequest, control.HeartbeatResponse](0x0401, rpc.ClassBulk).
				Call(c.t.Context(), sender, view.GetAddress(reports.ControllerNode), request)
			return err
		})
	}
	require.NoError(c.t, calls.Wait())
}

func (c *testCluster) waitForDirectory(expected []*topology.Shard) {
	c.waitUntil(func() error {
		for name := range c.nodes {
			if started := c.nodes[name].services.Load(); started == nil || !slices.EqualFunc(expected, started.view.Snapshot().Shards, (*topology.Shard).EqualVT) {
				return fmt.Errorf("node %s has another shard directory", name)
			}
		}
		return nil
	})
}

func TestLargeMapIsCommittedDistributedAndReloaded(t *testing.T) {
	t.Parallel()
	defer debug.SetGCPercent(debug.SetGCPercent(25)) // All disks are in memory, and each has copies of the map.
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		for _, name := range nineNodes {
			config := cluster.newConfig(name)
			config.Disks, config.JournalDisk = config.Disks[:1], nil
			cluster.startNode(config)
		}
		cluster.waitUntilHealthy()
		smallMap := cluster.getView("a1").Snapshot().Map
		cluster.reportLongKeyedShards(*mapShardCountFlag)
		time.Sleep(time.Second)
		reports, err := cluster.nodes["b2"].services.Load().controlClient.GetReports(t.Context())
		require.NoError(t, err)
		require.Greater(t, len(control.FindLedShards(reports.Heartbeats)), *mapShardCountFlag)
		require.Greater(t, len(reports.Map.Shards), *mapShardCountFlag)
		require.Greater(t, reports.Map.SizeVT(), journal.MaxCommandBytes)
		expected := reports.Map.Shards
		cluster.addGateway("g1")
		cluster.waitForDirectory(expected)
		time.Sleep(time.Second)

		savedMap, err := cluster.nodes["b2"].loadMap()
		require.NoError(t, err)
		require.NotNil(t, savedMap.FindNodeByName("g1"))
		require.True(t, slices.EqualFunc(expected, savedMap.Shards, (*topology.Shard).EqualVT))

		// After this restart, only the root shard has the large map.
		for _, running := range cluster.nodes {
			running.Close()
		}
		delete(cluster.nodes, "g1")
		for _, name := range nineNodes {
			stopped := cluster.nodes[name]
			stopped.saveMap(stopped.disks[0], smallMap)
			require.NoError(t, stopped.disks[0].FS().Remove(stopped.disks[0].Join(mapDeltaFileName)))
			cluster.startNode(cluster.configs[name])
		}
		cluster.waitForDirectory(expected)
	})
}

func TestDiskCopyOfTheMapIsRarelyRewritten(t *testing.T) {
	target := &nodeDisk{Disk: disk.NewMemory()}
	n := &Node{disks: []*nodeDisk{target}}
	expected := &topology.Map{FormatVersion: topology.MapFormatVersion, Shards: []*topology.Shard{{Id: 1, EndKey: make([]byte, 100*disk.Alignment)}}}
	var saved mapCopy
	baseVersions := map[uint64]bool{}
	for range 150 {
		expected = expected.CloneSharingShards()
		expected.Version++
		saved = n.updateMapCopy(target, saved, expected)
		actual, err := n.loadMap()
		require.NoError(t, err)
		require.True(t, expected.EqualVT(actual))
		base := &topology.Map{}
		require.NoError(t, readMessageFile(target, mapFileName, base))
		baseVersions[base.Version] = true
	}
	require.Len(t, baseVersions, 2)
}
