package node

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
	"github.com/tyto-store/tyto/internal/topology"
)

// createBuckets creates enough buckets for several shards, each with the object "key".
func (c *testCluster) createBuckets() (names []string) {
	for index := range 12 {
		names = append(names, fmt.Sprint("bucket", index))
		require.NoError(c.t, c.getObjects("a1").CreateBucket(c.t.Context(), names[index]))
		require.NoError(c.t, c.putObject("a1", names[index], "key", "content"))
	}
	return names
}

// findBucketOfOtherLeader returns one of buckets whose shard controller does not lead.
func (c *testCluster) findBucketOfOtherLeader(buckets []string, controller string) (name string) {
	view, client := c.getView(controller), c.nodes[controller].services.Load().metadataClient
	c.waitUntil(func() error {
		for _, name = range buckets {
			bucket, err := client.ResolveBucket(c.t.Context(), name)
			require.NoError(c.t, err)
			if leader := view.GetLeaderHint(view.Snapshot().FindShard(keys.EncodeObject(bucket.Id, "")).Id); leader != 0 && leader != view.SelfID() {
				return nil
			}
		}
		return fmt.Errorf("%s leads the shards of all buckets", controller)
	})
	return name
}

func (c *testCluster) newS3Request(method, target string, body io.Reader) *http.Request {
	request, err := http.NewRequestWithContext(c.t.Context(), method, "http://host/"+target, body)
	require.NoError(c.t, err)
	return request
}

// Each gateway reaches the shard but not the controller, and learns of the revocation from its one request.
func TestNodeWithAStoppedClockRefusesOnlyTheRevokedKey(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createKey("revoked")
		cluster.createKey("kept")
		buckets := cluster.createBuckets()
		time.Sleep(20 * time.Second) // The controller balances the leaders.
		controller := cluster.getControllerName()
		bucket := cluster.findBucketOfOtherLeader(buckets, controller)
		requests := []struct {
			keyID, method, path string
			expectedStatus      int
		}{
			{"revoked", http.MethodGet, "/key", http.StatusForbidden},
			{"revoked", http.MethodGet, "/absent", http.StatusForbidden},
			{"revoked", http.MethodGet, "?list-type=2", http.StatusForbidden},
			{"revoked", http.MethodHead, "", http.StatusForbidden},
			{"revoked", http.MethodDelete, "/key", http.StatusForbidden},
			{"kept", http.MethodGet, "/key", http.StatusOK},
			{"kept", http.MethodDelete, "/absent", http.StatusNoContent},
		}
		for index := range requests {
			config := cluster.newGatewayConfig(fmt.Sprint("g", index))
			config.Join = []string{controller}
			cluster.startS3Node(config)
		}
		for index := range requests {
			name := fmt.Sprint("g", index)
			cluster.waitUntil(cluster.nodes[name].CheckReady)
			require.Equal(t, http.StatusOK, cluster.sendS3Request(name, "revoked", cluster.newS3Request(http.MethodGet, bucket+"/key", nil)))
			cluster.getClock(name).SetStopped(true)
			cluster.network.Partition([]string{name}, []string{controller})
		}
		cluster.revokeKey("revoked")
		for index, request := range requests {
			actual := cluster.sendS3Request(fmt.Sprint("g", index), request.keyID, cluster.newS3Request(request.method, bucket+request.path, nil))
			assert.Equal(t, request.expectedStatus, actual, request)
		}
		require.Equal(t, "content", cluster.getContentOrError("a1", bucket, "key"))
	})
}

func TestDecommissionedNodesBehindAPartitionCannotUseARevokedKey(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createKey("key")
		connected, spares := cluster.isolateRootMajority()
		for _, name := range spares {
			cluster.changeMap(connected[0], cluster.buildRemoval(name))
		}
		cluster.changeMap(connected[0], &control.ChangeRequest{Change: &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: "key"}})
		time.Sleep(revocationBound)
		_, err := s3Access{cluster.nodes[spares[0]]}.Resolve("key", "")
		require.NoError(t, err, "the seven nodes cannot tell the partition from an outage of the root shard")

		// The node now reaches every shard but the root shard.
		cluster.network.Heal()
		cluster.network.Partition(spares, connected[:1])
		view, client := cluster.getView(connected[0]), cluster.nodes[spares[0]].services.Load().metadataClient
		index := slices.IndexFunc(view.Snapshot().Shards, func(shard *topology.Shard) bool { return view.GetLeaderHint(shard.Id) != view.SelfID() })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = client.Read(ctx, &metadata.ReadRequest{Query: metadata.Query_QUERY_ROW, Key: view.Snapshot().Shards[index].StartKey})
		require.ErrorContains(t, err, "the caller was removed from the cluster")
	})
}

func (c *testCluster) listShardsWithoutRevocations(name string) [][]byte {
	return c.nodes[name].services.Load().metadataServer.ListShardsBelowFloor(c.getView(name).Snapshot().RevocationVersion)
}

func TestRevocationEndsOnlyTheUploadsOfItsKey(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addS3Node(cluster.newGatewayConfig("g1"))
		cluster.createKey("kept")
		var finishUploads []func()
		for keyID, expected := range map[string]int{"old": http.StatusForbidden, "kept": http.StatusOK} {
			reader, writer := io.Pipe()
			request, status := cluster.newS3Request(http.MethodPut, "bucket/"+keyID, reader), make(chan int)
			request.ContentLength = 1 << 20
			go func() { status <- cluster.sendS3Request("g1", keyID, request) }()
			_, err := writer.Write(make([]byte, request.ContentLength-1))
			require.NoError(t, err)
			finishUploads = append(finishUploads, func() {
				_, err := writer.Write([]byte{0})
				require.NoError(t, errors.Join(err, writer.Close()))
				assert.Equal(t, expected, <-status, keyID)
			})
		}
		cluster.revokeKey("old")
		for _, finishUpload := range finishUploads {
			finishUpload()
		}
		_, err := cluster.getObjects("a1").HeadObject(t.Context(), object.GetInput{Bucket: "bucket", Key: "old"})
		require.ErrorIs(t, err, object.ErrNoSuchKey)
	})
}

func TestRevocationReportsAShardWithoutALeaderAndReachesItLater(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createKey("key")
		for _, name := range strings.Fields("a4 b4 c4 a5 b5 c5") {
			cluster.startNode(cluster.newConfig(name))
		}
		// stopped are five voters of one shard, and at most four of the root shard.
		var stopped []string
		cluster.waitUntil(func() error {
			// A move that is in progress could replace one of the five.
			earlier := cluster.getView("a1").Snapshot()
			time.Sleep(5 * time.Second)
			snapshot := cluster.getView("a1").Snapshot()
			if !slices.EqualFunc(earlier.Shards, snapshot.Shards, (*topology.Shard).EqualVT) {
				return errors.New("voters are moving")
			}
			root := snapshot.Shards[0].Voters
			for _, shard := range snapshot.Shards[1:] {
				if index := slices.IndexFunc(shard.Voters, func(voter uint64) bool { return !slices.Contains(root, voter) }); index >= 0 && len(shard.Voters) == 9 {
					stopped = nil
					for _, voter := range slices.Concat(shard.Voters[index:], shard.Voters[:index])[:5] {
						stopped = append(stopped, snapshot.FindNode(topology.GetStoreNode(voter)).Name)
					}
					return nil
				}
			}
			return errors.New("every shard has the voters of the root shard")
		})
		configs := cluster.stopNodes(stopped)
		time.Sleep(5 * time.Second)
		running := nineNodes[slices.IndexFunc(nineNodes, func(name string) bool { return cluster.nodes[name] != nil })]
		client, err := cluster.nodes[running].GetControlClient()
		require.NoError(t, err)
		err = client.ChangeMap(t.Context(), &control.ChangeRequest{Change: &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: "key"}})
		require.ErrorContains(t, err, "not every shard has confirmed it")

		cluster.startNodes(configs)
		cluster.waitUntilHealthy()
		time.Sleep(revocationBound)
		for name := range cluster.nodes {
			require.Empty(t, cluster.listShardsWithoutRevocations(name), name)
		}
	})
}

// waitUntilOnlyKeyRemains waits until every node accepts the key with id, and has no other.
func (c *testCluster) waitUntilOnlyKeyRemains(id string) {
	for name := range c.nodes {
		c.waitUntil(func() error {
			if actual := listKeyIDs(c.getView(name).Snapshot().Map); !slices.Equal(actual, []string{id}) {
				return fmt.Errorf("%s has the access keys %q", name, actual)
			}
			_, err := s3Access{c.nodes[name]}.Resolve(id, "")
			return err
		})
	}
}

func TestRestoreRevivesNoKeyThatOneSavedMapListsAsRevoked(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createKey("kept")
		cluster.createKey("revoked")
		snapshots := cluster.stopNodes(nineNodes)
		cluster.startNodes(snapshots)
		cluster.waitUntilHealthy()
		cluster.revokeKey("revoked")
		time.Sleep(2 * minMapSaveInterval)
		lostConfig := cluster.stopNodes(nineNodes)[8]
		for index := range snapshots {
			snapshots[index].MarkerDisk = nil
		}
		cluster.startNodes(snapshots[:8])
		cluster.waitUntil(cluster.nodes["a1"].CheckReady)
		// The restored history supersedes the lost map.
		for index := range 8 {
			cluster.createKey(fmt.Sprint("temporary", index))
			cluster.revokeKey(fmt.Sprint("temporary", index))
		}
		lostConfig.JournalDisk = snapshots[8].JournalDisk
		cluster.startNode(lostConfig)
		cluster.waitUntil(cluster.nodes["c3"].CheckReady)
		cluster.waitUntilOnlyKeyRemains("kept")
	})
}

// The shard's floor is that of a map that no node has.
func TestRevocationsThatOnlyAShardHasReturnToTheMap(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createKey("kept")
		cluster.createKey("revoked")
		lost := &topology.Map{RevocationVersion: 1 << 60, RevokedAccessKeys: []string{"revoked"}}
		require.NoError(t, cluster.nodes["a1"].services.Load().metadataClient.RaiseRevocationFloor(t.Context(), lost, keys.EncodeObject(1, "")))
		time.Sleep(revocationBound)
		cluster.waitUntilOnlyKeyRemains("kept")
		require.GreaterOrEqual(t, cluster.getView("a1").Snapshot().RevocationVersion, lost.RevocationVersion)
	})
}

func TestNodeWhoseClockIsBehindRefusesExpiredCredentials(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addS3Node(cluster.newGatewayConfig("g1"))
		now := cluster.getClock("a1").Wall()
		expiring := &topology.AccessKey{Id: "expiring", Secret: "secret", ExpiresUnixSeconds: now.Add(10 * time.Second).Unix()}
		cluster.changeMap("a1", &control.ChangeRequest{Change: &control.ChangeRequest_AddAccessKey{AddAccessKey: expiring}})
		url, _, err := v4.NewSigner().PresignHTTP(t.Context(), aws.Credentials{AccessKeyID: "old", SecretAccessKey: "secret"},
			cluster.newS3Request(http.MethodGet, "bucket/key?X-Amz-Expires=10", nil), sigv4.UnsignedPayload, "s3", DefaultRegion, now)
		require.NoError(t, err)
		cluster.getClock("g1").StepWall(-10 * time.Minute)

		for _, expected := range []int{http.StatusOK, http.StatusForbidden} {
			assert.Equal(t, expected, cluster.getS3Status("g1", "expiring"), "key")
			request := cluster.newS3Request(http.MethodGet, strings.TrimPrefix(url, "http://host/"), nil)
			connection := cluster.writeS3Request("g1", request)
			response, err := http.ReadResponse(bufio.NewReader(connection), request)
			require.NoError(t, err)
			assert.Equal(t, expected, response.StatusCode, "presigned URL")
			require.NoError(t, errors.Join(response.Body.Close(), connection.Close()))
			time.Sleep(12 * time.Second)
		}
		require.Equal(t, http.StatusOK, cluster.getS3Status("g1", "old"))
	})
}

func TestNodeWithAStoppedClockDoesNotReportANewKeyAsUnknown(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addS3Node(cluster.newGatewayConfig("g1"))
		require.Equal(t, http.StatusForbidden, cluster.getS3Status("g1", "unknown"))
		cluster.getClock("g1").SetStopped(true)
		cluster.network.Partition([]string{"g1"}, nineNodes)
		cluster.createKey("new")
		require.Equal(t, http.StatusServiceUnavailable, cluster.getS3Status("g1", "new"))
		cluster.getClock("g1").SetStopped(false)
		cluster.network.Heal()
		time.Sleep(revocationBound)
		require.Equal(t, http.StatusOK, cluster.getS3Status("g1", "new"))
		require.Equal(t, http.StatusForbidden, cluster.getS3Status("g1", "unknown"))
	})
}
