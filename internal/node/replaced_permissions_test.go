package node

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/cors"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/sigv4"
)

// exchangeS3 returns the status, the headers and the body of a request to g1.
func (c *testCluster) exchangeS3(keyID string, request *http.Request) (int, http.Header, string) {
	service, payloadHash := "s3", sigv4.UnsignedPayload
	if request.URL.Query().Has("Action") {
		service, payloadHash = "sts", sigv4.EmptyPayloadHash
	}
	request.Header.Set("x-amz-content-sha256", payloadHash)
	credentials, now := aws.Credentials{AccessKeyID: keyID, SecretAccessKey: "secret"}, c.getClock("g1").Wall()
	require.NoError(c.t, v4.NewSigner().SignHTTP(c.t.Context(), credentials, request, payloadHash, service, DefaultRegion, now))
	connection := c.writeS3Request("g1", request)
	defer connection.Close()
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // A failed long copy has an incomplete body.
	return response.StatusCode, response.Header, string(body)
}

func formatDenyPolicy(action, path string) string {
	const format = `{"Statement": {"Effect": "Deny", "Principal": "*", "Action": "s3:%s", "Resource": "arn:aws:s3:::bucket/%s"}}`
	return fmt.Sprintf(format, action, path)
}

func TestFirstRequestAfterAChangeGetsTheAnswerOfTheNewSettings(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addS3Node(cluster.newGatewayConfig("g1"))
		// The gateway learns of the change from the commit, or from the refusal of a key that it denies anyway.
		for _, extraEntry := range []string{"", "<Object><Key>outside</Key></Object>"} {
			cluster.setPolicy(formatDenyPolicy("DeleteObject", "outside"))
			require.NoError(t, cluster.putObject("a1", "bucket", "temporary", "content"))
			cluster.warmCaches("g1")
			cluster.setPolicy(formatDenyPolicy("DeleteObject", "key"))
			document := "<Delete><Object><Key>temporary</Key></Object><Object><Key>key</Key></Object>" + extraEntry + "</Delete>"
			_, _, body := cluster.exchangeS3("old", cluster.newS3Request(http.MethodPost, "bucket?delete", strings.NewReader(document)))
			require.Contains(t, body, "<Deleted><Key>temporary</Key>")
			require.Contains(t, body, "<Error><Key>key</Key><Code>AccessDenied")
			require.Equal(t, "content", cluster.getContentOrError("a1", "bucket", "key"))
			require.NotEqual(t, "content", cluster.getContentOrError("a1", "bucket", "temporary"))
		}

		cluster.setPolicy(formatDenyPolicy("GetObject", "absent"))
		require.Equal(t, http.StatusNotFound, cluster.sendS3Request("g1", "old", cluster.newS3Request(http.MethodGet, "bucket/absent", nil)))

		require.NoError(t, cluster.putObject("a1", "bucket", "large", strings.Repeat("x", 300_000)))
		rules, err := (&cors.Configuration{Rules: []*cors.Rule{{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"PUT"}}}}).MarshalVT()
		require.NoError(t, err)
		objects := cluster.getObjects("a1")
		require.NoError(t, objects.UpdateBucketSettings(t.Context(), "bucket", func(settings *object.BucketSettings) { settings.CORS = rules }))
		request := cluster.newS3Request(http.MethodPut, "bucket/copy", nil)
		request.Header.Set("x-amz-copy-source", "bucket/large")
		request.Header.Set("origin", "https://new.example")
		_, header, _ := cluster.exchangeS3("old", request)
		require.Equal(t, "*", header.Get("Access-Control-Allow-Origin"))

		require.NoError(t, objects.SetVersioning(t.Context(), "bucket", object.VersioningEnabled))
		for _, line := range []string{"DELETE bucket/key?tagging", "HEAD bucket/key", "GET bucket/key?tagging", "DELETE bucket/key?tagging"} {
			method, target, _ := strings.Cut(line, " ")
			_, header, _ = cluster.exchangeS3("old", cluster.newS3Request(method, target, nil))
			require.Equal(t, "null", header.Get("x-amz-version-id"), line)
		}
	})
}

// The gateway is cut off during the change, and keeps a valid lease on its keys.
func TestRequestsWithoutABucketSeeChangedKeys(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		storageNodes := slices.Collect(maps.Keys(cluster.nodes))
		cluster.createKey("first")
		cluster.createKey("second")
		cluster.addS3Node(cluster.newGatewayConfig("g1"))
		sendAfter := func(change func(), keyID, target string) (int, string) {
			time.Sleep(5 * time.Second)
			cluster.getClock("g1").SetStopped(true)
			defer cluster.getClock("g1").SetStopped(false)
			cluster.network.Partition([]string{"g1"}, storageNodes)
			change()
			cluster.network.Heal()
			status, _, body := cluster.exchangeS3(keyID, cluster.newS3Request(http.MethodGet, target, nil))
			return status, body
		}
		status, body := sendAfter(func() { cluster.setGrant("old", "read:other") }, "old", "")
		require.Equal(t, http.StatusOK, status)
		require.NotContains(t, body, "<Name>bucket</Name>")
		for keyID, action := range map[string]string{"first": "GetCallerIdentity", "second": "AssumeRole"} {
			status, body = sendAfter(func() { cluster.revokeKey(keyID) }, keyID, "?Action="+action)
			require.Equal(t, http.StatusForbidden, status, body)
			require.Contains(t, body, "InvalidClientTokenId")
		}
	})
}

func TestDenyOfTheSourceDuringACopyStopsItsCommit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addS3Node(cluster.newGatewayConfig("g1"))
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "target"))
		require.NoError(t, cluster.putObject("g1", "target", "other", "content"))
		require.NoError(t, cluster.putObject("a1", "bucket", "large", strings.Repeat("x", 300_000)))
		for name := range cluster.nodes {
			cluster.network.SetConditions(name, "g1", rpc.Conditions{Delay: 100 * time.Millisecond})
		}
		request, result := cluster.newS3Request(http.MethodPut, "target/copy", nil), make(chan string)
		request.Header.Set("x-amz-copy-source", "bucket/large")
		go func() {
			_, _, body := cluster.exchangeS3("old", request)
			result <- body
		}()
		time.Sleep(50 * time.Millisecond) // The source's shard has answered.
		cluster.setPolicy(formatDenyPolicy("GetObject", "*"))
		require.Contains(t, <-result, "<Code>AccessDenied</Code>")
		_, err := cluster.getObjects("a1").HeadObject(t.Context(), object.GetInput{Bucket: "target", Key: "copy"})
		require.ErrorIs(t, err, object.ErrNoSuchKey)
	})
}
