package node

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/sigv4"
	"github.com/tyto-store/tyto/internal/topology"
)

const revocationBound = 5 * time.Second

// pipeListener accepts ends of net.Pipe, which have deadlines, unlike the streams of rpc.MemoryNetwork.
type pipeListener struct {
	accepted chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.cancel()
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (c *testCluster) startS3Node(config Config) {
	listener := &pipeListener{accepted: make(chan net.Conn, 1)}
	listener.ctx, listener.cancel = context.WithCancel(c.t.Context())
	config.S3Listener = listener
	c.startNode(config)
}

// getS3Status returns the HTTP status of a GET of bucket/key with keyID, from a node of startS3Node.
func (c *testCluster) getS3Status(name, keyID string) int {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, "http://host/bucket/key", nil)
	require.NoError(c.t, err)
	return c.sendS3Request(name, keyID, request)
}

// sendS3Request signs request with keyID, and returns the HTTP status from a node of startS3Node.
func (c *testCluster) sendS3Request(name, keyID string, request *http.Request) int {
	connection := c.startS3Request(name, keyID, request)
	defer connection.Close()
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

// startS3Request signs and sends request. The connection has a deadline of 5 s.
func (c *testCluster) startS3Request(name, keyID string, request *http.Request) net.Conn {
	request.Header.Set("x-amz-content-sha256", sigv4.UnsignedPayload)
	credentials := aws.Credentials{AccessKeyID: keyID, SecretAccessKey: "secret"}
	require.NoError(c.t, v4.NewSigner().SignHTTP(c.t.Context(), credentials, request, sigv4.UnsignedPayload, "s3", DefaultRegion, c.getClock(name).Wall()))
	return c.writeS3Request(name, request)
}

// writeS3Request is startS3Request for a request that is already signed.
func (c *testCluster) writeS3Request(name string, request *http.Request) net.Conn {
	connection, serverEnd := net.Pipe()
	c.configs[name].S3Listener.(*pipeListener).accepted <- serverEnd
	require.NoError(c.t, connection.SetDeadline(time.Now().Add(5*time.Second)))
	require.NoError(c.t, request.Write(connection))
	return connection
}

// findAccessKey returns nil and no error if the node knows that the key does not exist.
func (n *Node) findAccessKey(id string) (*topology.AccessKey, error) {
	principal, err := s3Access{n}.Resolve(id, "")
	if errors.Is(err, access.ErrUnknownKey) {
		return nil, nil
	}
	return principal.Key, err
}

func (c *testCluster) changeMap(name string, change *control.ChangeRequest) {
	client, err := c.nodes[name].GetControlClient()
	require.NoError(c.t, err)
	require.NoError(c.t, client.ChangeMap(c.t.Context(), change))
}

func (c *testCluster) createKey(id string) {
	c.changeMap("a1", &control.ChangeRequest{Change: &control.ChangeRequest_AddAccessKey{AddAccessKey: &topology.AccessKey{Id: id, Secret: "secret"}}})
}

func (c *testCluster) revokeKey(id string) {
	c.changeMap("a1", &control.ChangeRequest{Change: &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: id}})
}

// addS3Node starts a node that serves bucket/key to the access key "old".
func (c *testCluster) addS3Node(config Config) {
	c.createKey("old")
	require.NoError(c.t, c.getObjects("a1").CreateBucket(c.t.Context(), "bucket"))
	require.NoError(c.t, c.putObject("a1", "bucket", "key", "content"))
	c.startS3Node(config)
	c.waitUntil(c.nodes[config.Name].CheckReady)
	require.Equal(c.t, http.StatusOK, c.getS3Status(config.Name, "old"))
}

func (c *testCluster) newGatewayConfig(name string) Config {
	config := c.newConfig(name)
	config.Disks, config.JournalDisk = nil, nil
	return config
}

// getControllerName waits for the leader hint, which a new controller lacks at first.
func (c *testCluster) getControllerName() (name string) {
	c.waitUntil(func() error {
		view := c.getView("c3")
		if name = view.Snapshot().FindNode(view.GetLeaderHint(topology.RootShardID)).GetName(); name == "" {
			return errors.New("c3 knows no leader of the root shard")
		}
		return nil
	})
	return name
}

func TestRestartedNodeDoesNotUseItsSavedKeys(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addS3Node(cluster.stopNode("b2"))
		time.Sleep(2 * minMapSaveInterval)
		config := cluster.stopNode("b2")
		cluster.revokeKey("old")
		cluster.createKey("new")
		cluster.network.Partition([]string{"b2"}, nineNodes)
		cluster.startS3Node(config)
		for range 10 {
			require.Equal(t, http.StatusServiceUnavailable, cluster.getS3Status("b2", "new"))
			require.Equal(t, http.StatusServiceUnavailable, cluster.getS3Status("b2", "old"))
			time.Sleep(time.Second)
		}
		cluster.network.Heal()
		cluster.waitUntil(cluster.nodes["b2"].CheckReady)
		require.Equal(t, http.StatusForbidden, cluster.getS3Status("b2", "old"))
		require.Equal(t, http.StatusOK, cluster.getS3Status("b2", "new"))
	})
}

func TestKeyChangesReachANodeWithoutControllerAndSeeds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addS3Node(cluster.newGatewayConfig("g1"))
		cluster.network.Partition([]string{"g1"}, []string{"a1", "b1", "c1", cluster.getControllerName()})
		cluster.revokeKey("old")
		time.Sleep(revocationBound)
		require.Equal(t, http.StatusForbidden, cluster.getS3Status("g1", "old"))
		// The voters renew the lease without the controller.
		for range 30 {
			require.NoError(t, cluster.nodes["g1"].CheckReady())
			time.Sleep(time.Second)
		}
	})
}

func TestNodeThatReachesAMinorityAnswers503AndIsNotReady(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addS3Node(cluster.newGatewayConfig("g1"))
		others := slices.DeleteFunc(slices.Clone(nineNodes), func(name string) bool { return name == "a1" || name == cluster.getControllerName() })
		minority := append(others[:4:4], "g1")
		majority := slices.DeleteFunc(slices.Clone(nineNodes), func(name string) bool { return slices.Contains(minority, name) })
		cluster.network.Partition(minority, majority)
		cluster.createKey("new")
		require.Equal(t, http.StatusServiceUnavailable, cluster.getS3Status("g1", "new"))
		cluster.revokeKey("old")
		time.Sleep(revocationBound)
		_, err := cluster.nodes["g1"].findAccessKey("old")
		require.ErrorIs(t, err, access.ErrKeysUnconfirmed)
		for _, name := range minority {
			require.ErrorIs(t, cluster.nodes[name].CheckReady(), access.ErrKeysUnconfirmed)
		}
		for _, name := range majority {
			require.NoError(t, cluster.nodes[name].CheckReady())
		}
		cluster.network.Heal()
		time.Sleep(revocationBound)
		require.NoError(t, cluster.nodes["g1"].CheckReady())
	})
}

func TestKeysStayUsableWithoutAMajorityOfTheRootShard(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addS3Node(cluster.newGatewayConfig("g1"))
		for _, name := range []string{"a4", "b4", "c4"} {
			cluster.waitUntil(cluster.startNode(cluster.newConfig(name)).CheckReady)
		}
		snapshot := cluster.getView("g1").Snapshot()
		for _, voter := range snapshot.Shards[0].Voters[:5] {
			cluster.network.SetPaused(snapshot.FindNode(topology.GetStoreNode(voter)).Name, true)
		}
		for range 100 {
			time.Sleep(200 * time.Millisecond)
			key, err := cluster.nodes["g1"].findAccessKey("old")
			require.NoError(t, err)
			require.NotNil(t, key)
		}
		require.Equal(t, http.StatusForbidden, cluster.getS3Status("g1", "unknown"))
		cluster.network.Heal()
	})
}

func TestKeyChangesWithoutAMajorityOfTheStorageNodes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.stopNodes([]string{"b2", "b3", "c1", "c2", "c3"})
		cluster.forceRecovery("a1")
		cluster.waitUntil(cluster.nodes["b1"].CheckReady)
		cluster.createKey("key")
		key, err := cluster.nodes["b1"].findAccessKey("key")
		require.NoError(t, err)
		require.NotNil(t, key)

		client, err := cluster.nodes["a1"].GetControlClient()
		require.NoError(t, err)
		err = client.ChangeMap(t.Context(), &control.ChangeRequest{Change: &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: "key"}})
		require.ErrorContains(t, err, "the revocation is stored")
		err = client.ChangeMap(t.Context(), &control.ChangeRequest{Change: &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: "unknown"}})
		require.ErrorContains(t, err, `access key "unknown" does not exist`)
		require.NotContains(t, err.Error(), "the revocation is stored")
		key, err = cluster.nodes["b1"].findAccessKey("key")
		require.NoError(t, err)
		require.Nil(t, key)
	})
}

func TestNodeThatHasNotJoinedAnswers503(t *testing.T) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		cluster.startS3Node(cluster.newGatewayConfig("g1"))
		require.Equal(t, http.StatusServiceUnavailable, cluster.getS3Status("g1", "key"))
	})
}

// isolateRootMajority grows the cluster to 12 nodes, and cuts five voters of the root shard off from the other seven
// nodes. connected starts with the controller. spares are the three nodes that hold no voter of the root shard.
func (c *testCluster) isolateRootMajority() (connected, spares []string) {
	for _, name := range []string{"a4", "b4", "c4"} {
		id := c.addNode(c.newConfig(name)).Id
		c.changeMap("a1", &control.ChangeRequest{Change: &control.ChangeRequest_DrainNode{DrainNode: id}})
		spares = append(spares, name)
	}
	time.Sleep(30 * time.Second)
	connected, cutOff := []string{c.getControllerName()}, slices.Clone(spares)
	missingCounts := map[byte]int{'a': 2, 'b': 2, 'c': 1}
	missingCounts[connected[0][0]]--
	for _, name := range nineNodes {
		switch {
		case name == connected[0]:
		case missingCounts[name[0]] > 0:
			missingCounts[name[0]]--
			connected = append(connected, name)
		default:
			cutOff = append(cutOff, name)
		}
	}
	c.network.Partition(connected, cutOff)
	time.Sleep(10 * time.Second)
	return connected, spares
}

func (c *testCluster) buildRemoval(name string) *control.ChangeRequest {
	return &control.ChangeRequest{Change: &control.ChangeRequest_RemoveNode{RemoveNode: c.getView(name).SelfID()}}
}

// After a forced recovery, removed nodes may serve the replaced shards, which get no revocation floor.
func TestRevocationCountsNodesThatWereRemovedBehindAPartition(t *testing.T) {
	t.Parallel()
	for _, assumesStopped := range []bool{false, true} {
		t.Run(fmt.Sprint("assumesStopped=", assumesStopped), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				cluster.createKey("first")
				cluster.createKey("second")
				cluster.adoptChildIncarnation(nineNodes)
				cluster.waitUntilHealthy()
				connected, spares := cluster.isolateRootMajority()
				for _, name := range spares {
					cluster.changeMap(connected[0], cluster.buildRemoval(name))
				}
				client, err := cluster.nodes[connected[0]].GetControlClient()
				require.NoError(t, err)
				revocationErr := client.ChangeMap(t.Context(), &control.ChangeRequest{Change: &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: "first"}})
				time.Sleep(revocationBound)
				key, err := cluster.nodes[spares[0]].findAccessKey("first")
				require.NoError(t, err)
				require.NotNil(t, key, "the seven nodes cannot tell the partition from an outage of the root shard")
				require.ErrorContains(t, revocationErr, "the revocation is stored")

				if assumesStopped {
					cluster.stopNodes(spares)
				} else {
					cluster.network.Heal()
					time.Sleep(10 * time.Second)
				}
				cluster.changeMap(connected[0], &control.ChangeRequest{
					Change: &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: "second"}, AssumesRemovedNodesStopped: assumesStopped,
				})
				time.Sleep(revocationBound)
				for name, running := range cluster.nodes {
					key, _ := running.findAccessKey("second")
					require.Nil(t, key, name)
				}
			})
		})
	}
}

func TestConcurrentRemovalOfMostNodesKeepsRevocationsConfirmed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createKey("key")
		var removals []*control.ChangeRequest
		for index := range 12 {
			name := fmt.Sprintf("%c%d", 'a'+index%3, 4+index/3)
			cluster.changeMap("a1", &control.ChangeRequest{Change: &control.ChangeRequest_DrainNode{DrainNode: cluster.addNode(cluster.newConfig(name)).Id}})
			removals = append(removals, cluster.buildRemoval(name))
		}
		client, err := cluster.nodes["a1"].GetControlClient()
		require.NoError(t, err)
		var calls errgroup.Group
		for _, removal := range removals {
			calls.Go(func() error { return client.ChangeMap(t.Context(), removal) })
		}
		require.NoError(t, calls.Wait())
		cluster.revokeKey("key")
		time.Sleep(revocationBound)
		require.Empty(t, cluster.getView("a1").Snapshot().EarlierMemberships)
	})
}
