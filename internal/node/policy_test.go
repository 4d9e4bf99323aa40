package node

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

const denyAllPolicy = `{"Statement": {"Effect": "Deny", "Principal": "*", "Action": "*", "Resource": "*"}}`

// setPolicy acts through a1, which serves no S3 request.
func (c *testCluster) setPolicy(text string) {
	require.NoError(c.t, c.getObjects("a1").SetBucketPolicy(c.t.Context(), "bucket", []byte(text)))
}

func (c *testCluster) setGrant(keyID, text string) {
	grant, err := access.ParseGrant(text)
	require.NoError(c.t, err)
	c.changeMap("a1", &control.ChangeRequest{Change: &control.ChangeRequest_SetGrants{SetGrants: &topology.AccessKey{Id: keyID, Grants: []*topology.Grant{grant}}}})
}

// warmCaches lets the node cache the bucket and the object, and get a key lease if its mode has them.
func (c *testCluster) warmCaches(name string) {
	time.Sleep(time.Second)
	for range 10 {
		require.Equal(c.t, http.StatusOK, c.getS3Status(name, "old"))
		require.Equal(c.t, http.StatusOK, c.sendS3Request(name, "old", c.newS3Request(http.MethodGet, "bucket?list-type=2", nil)))
		time.Sleep(20 * time.Millisecond)
	}
}

// Each request is the gateway's first after a change that another node has made.
func TestPolicyChangeHoldsOnEveryNode(t *testing.T) {
	t.Parallel()
	for _, mode := range []coherence.Mode{coherence.ModeQuorum, coherence.ModeLease, coherence.ModeValidate} {
		t.Run(mode.String(), func(t *testing.T) {
			runWithClusterInMode(t, mode, func(t *testing.T, cluster *testCluster) {
				cluster.addS3Node(cluster.newGatewayConfig("g1"))
				require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "target"))
				for _, line := range []string{
					"GET bucket/key", "HEAD bucket/absent", "GET bucket?list-type=2", "HEAD bucket", "GET bucket?uploads", "GET bucket/key?tagging",
					"GET bucket?versions", "GET bucket/key?versionId=null", "GET bucket?lifecycle", "DELETE bucket?lifecycle", "PUT bucket/key", "DELETE bucket/key", "POST bucket/key?uploads", "PUT target/copy", "DELETE bucket",
				} {
					method, target, _ := strings.Cut(line, " ")
					request := cluster.newS3Request(method, target, nil)
					if target == "target/copy" {
						request.Header.Set("x-amz-copy-source", "bucket/key")
					}
					cluster.warmCaches("g1")
					cluster.setPolicy(denyAllPolicy)
					assert.Equal(t, http.StatusForbidden, cluster.sendS3Request("g1", "old", request), line)
					cluster.setPolicy("")
				}
				require.Equal(t, "content", cluster.getContentOrError("a1", "bucket", "key"))
			})
		})
	}
}

func TestChangedPermissionsEndAWriteThatWasAllowedAtItsStart(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addS3Node(cluster.newGatewayConfig("g1"))
		cluster.setGrant("old", "read-write:bucket")
		const allowAllPolicy = `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "*", "Resource": "*"}}`
		const enableVersioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
		for index, test := range []struct {
			target, body string
			change       func()
			expected     int
		}{
			{"bucket/other", "content", func() { cluster.setPolicy(allowAllPolicy) }, http.StatusOK},
			{"bucket/key", "replaced", func() { cluster.setPolicy(denyAllPolicy) }, http.StatusForbidden},
			{"bucket?policy", allowAllPolicy, func() { cluster.setPolicy(denyAllPolicy) }, http.StatusForbidden},
			// A change without effect must not confirm the current configuration either.
			{"bucket?versioning", enableVersioning, func() {
				require.NoError(t, cluster.getObjects("a1").SetVersioning(t.Context(), "bucket", object.VersioningEnabled))
				cluster.setPolicy(denyAllPolicy)
			}, http.StatusForbidden},
			{"bucket/key", "replaced", func() { cluster.setGrant("old", "read:bucket") }, http.StatusForbidden},
		} {
			cluster.setPolicy("")
			reader, writer := io.Pipe()
			request, status := cluster.newS3Request(http.MethodPut, test.target, reader), make(chan int)
			// The padding makes the client send the head.
			body := strings.Repeat(" ", 8<<10) + test.body
			request.ContentLength = int64(len(body))
			go func() { status <- cluster.sendS3Request("g1", "old", request) }()
			_, err := io.WriteString(writer, body[:len(body)-1])
			require.NoError(t, err)
			time.Sleep(100 * time.Millisecond)
			test.change()
			_, err = io.WriteString(writer, body[len(body)-1:])
			require.NoError(t, errors.Join(err, writer.Close()))
			assert.Equal(t, test.expected, <-status, index)
		}
		require.Equal(t, "content", cluster.getContentOrError("a1", "bucket", "key"))
	})
}

// The gateway has a valid lease on its keys, and gets no map from the controller.
func TestChangedGrantsHoldOnANodeWithoutTheController(t *testing.T) {
	t.Parallel()
	for _, mode := range []coherence.Mode{coherence.ModeQuorum, coherence.ModeLease} {
		t.Run(mode.String(), func(t *testing.T) {
			runWithClusterInMode(t, mode, func(t *testing.T, cluster *testCluster) {
				cluster.createKey("old")
				buckets := cluster.createBuckets()
				time.Sleep(20 * time.Second) // The controller balances the leaders.
				controller := cluster.getControllerName()
				bucket := cluster.findBucketOfOtherLeader(buckets, controller)
				config := cluster.newGatewayConfig("g1")
				config.Join = []string{controller}
				cluster.startS3Node(config)
				cluster.waitUntil(cluster.nodes["g1"].CheckReady)
				get := func() int {
					return cluster.sendS3Request("g1", "old", cluster.newS3Request(http.MethodGet, bucket+"/key", nil))
				}
				require.Equal(t, http.StatusOK, get())
				cluster.getClock("g1").SetStopped(true)
				cluster.network.Partition([]string{"g1"}, []string{controller})

				cluster.setGrant("old", "read:other")
				require.Equal(t, http.StatusForbidden, get())
				cluster.setGrant("old", "read:"+bucket)
				require.Equal(t, http.StatusOK, get())
			})
		})
	}
}

func TestSessionWorksOnEveryNodeUntilItsParentIsRevoked(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.createKey("parent")
		cluster.addGateway("g1")
		cluster.getClock("g1").StepWall(1000 * time.Hour)
		issuer := s3Access{cluster.nodes["g1"]}
		parent, err := issuer.Resolve("parent", "")
		require.NoError(t, err)
		session, err := issuer.IssueSession(parent, access.SessionRequest{Duration: time.Hour})
		require.NoError(t, err)
		maxExpiry := cluster.getClock("a1").Wall().Add(time.Hour + control.MaxWallClockSkew + time.Second)
		require.LessOrEqual(t, session.ExpiresUnixSeconds, maxExpiry.Unix(), "the issuer's clock is ahead")
		principals := map[string]access.Principal{}
		for name, running := range cluster.nodes {
			principals[name], err = s3Access{running}.Resolve(session.ID, session.Token)
			require.NoError(t, err, name)
			require.Equal(t, "parent", principals[name].Key.Id, "admission counts by this ID")
		}
		cluster.revokeKey("parent")
		for name, running := range cluster.nodes {
			_, err = s3Access{running}.Resolve(session.ID, session.Token)
			require.ErrorIs(t, err, access.ErrUnknownKey, name)
			_, _, err = s3Access{running}.Confirm(principals[name])
			require.ErrorIs(t, err, access.ErrUnknownKey, name)
		}
	})
}
