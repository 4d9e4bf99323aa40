package node

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestStoppingLeaderStaysUntilItCanRedirectToItsSuccessor(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.network.SetDefaultConditions(rpc.Conditions{Delay: 5 * time.Millisecond})
		for _, running := range cluster.nodes {
			if replicas := running.GetStore().ListLedReplicas(); len(replicas) > 0 {
				running.services.Load().agent.HandOverLeadership(t.Context())
				require.NotContains(t, []topology.StoreID{0, running.GetStore().ID()}, replicas[0].Status().Leader)
				return
			}
		}
		require.Fail(t, "no node leads a shard")
	})
}

// startWithoutLeaderHints adds a gateway that no probe has found ready, and that knows no shard's leader.
func (c *testCluster) startWithoutLeaderHints() *Node {
	c.runFor(20 * time.Second) // The leaders settle, so no heartbeat replaces the hints.
	c.startS3Node(c.newGatewayConfig("g1"))
	c.runFor(5 * time.Second)
	c.getView("g1").SetLiveness(&topology.Liveness{})
	c.nodes["g1"].services.Load().hasBeenReady.Store(false)
	require.ErrorIs(c.t, c.nodes["g1"].CheckReady(), errNoLeaderYet)
	return c.nodes["g1"]
}

func TestNodeDrainsAlthoughAShardHasNoLeader(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		gateway, start := cluster.startWithoutLeaderHints(), time.Now()
		gateway.Drain(DefaultDrainDelay)
		require.Equal(t, DefaultDrainDelay, time.Since(start))
	})
}

func TestNodeBecomesReadyAlthoughAShardHasNoLeader(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		gateway := cluster.startWithoutLeaderHints()
		cluster.runFor(30 * time.Second)
		cluster.getView("g1").SetLiveness(&topology.Liveness{})
		require.NoError(t, gateway.CheckReady())
	})
}

func TestStopEndsTheRetriesOfADownloadAtItsTimeout(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const objectSize, stopTimeout = 16 << 20, 10 * time.Second
		cluster.addS3Node(cluster.newGatewayConfig("g1"))
		require.NoError(t, cluster.putObject("a1", "bucket", "large", strings.Repeat("x", objectSize)))
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://host/bucket/large", nil)
		require.NoError(t, err)
		connection := cluster.startS3Request("g1", "old", request)
		defer connection.Close()
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.NoError(t, connection.SetDeadline(time.Time{}))

		cluster.network.Partition([]string{"g1"}, nineNodes)
		downloadErr := make(chan error, 1)
		go func(body io.Reader) {
			_, err := io.Copy(io.Discard, body)
			downloadErr <- err
		}(response.Body)
		ctx, cancel := context.WithTimeout(t.Context(), stopTimeout)
		defer cancel()
		start := time.Now()
		cluster.nodes["g1"].Stop(ctx)
		require.GreaterOrEqual(t, time.Since(start), stopTimeout)
		require.Less(t, time.Since(start), stopTimeout+5*time.Second)
		require.ErrorIs(t, <-downloadErr, io.ErrUnexpectedEOF)
	})
}
