package cluster_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

func TestRestartBehindALoadBalancerFailsNoRequest(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{ServerArguments: []string{"--drain-delay", "5s"}})
	node, bucket := cluster.GetNodes("a1")[0], aws.String("restarted")
	putObject := func() error {
		_, err := cluster.NewS3Client(node.Name).PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: aws.String("key"), Body: strings.NewReader("value")})
		return err
	}
	waitForHealth := func(expectedStatus int) (isClosing bool) {
		clustertest.WaitUntil(t, func() error {
			response, err := http.Get(node.S3Endpoint + "/_health")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if isClosing = response.Close; response.StatusCode != expectedStatus {
				return fmt.Errorf("the status is %d, expected %d", response.StatusCode, expectedStatus)
			}
			return nil
		})
		return isClosing
	}
	_, err := cluster.NewS3Client("b1").CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	require.False(t, waitForHealth(http.StatusOK))

	stopped := make(chan error, 1)
	go func() { stopped <- cluster.Terminate(t.Context(), node.Name) }()
	require.True(t, waitForHealth(http.StatusServiceUnavailable), "a draining node must ask its clients to reconnect")
	require.NoError(t, putObject(), "a draining node must accept new connections")
	require.NoError(t, <-stopped)

	restarted := make(chan error, 1)
	go func() { restarted <- cluster.Restart(t.Context(), node.Name) }()
	for deadline := time.Now().Add(clustertest.Timeout); ; time.Sleep(time.Millisecond) {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.S3Endpoint, "http://"))
		if err == nil {
			require.NoError(t, connection.Close())
			break
		}
		require.True(t, time.Now().Before(deadline), "the port did not open: %v", err)
	}
	require.NoError(t, putObject(), "the first request after the port has opened must succeed")
	require.NoError(t, <-restarted)
	require.False(t, waitForHealth(http.StatusOK))
}
