package cluster_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

func TestIdleConnectionsCannotTakeTheDescriptorsOfStorage(t *testing.T) {
	const connectionsPerPort = 1500
	wrapperPath := filepath.Join(t.TempDir(), "tyto")
	require.NoError(t, os.WriteFile(wrapperPath, fmt.Appendf(nil, "#!/bin/sh\nulimit -n 1024 && exec '%s' \"$@\"\n", clustertest.Binary), 0o700))
	cluster := clustertest.Start(t, devcluster.Config{Binary: wrapperPath, Nodes: 9})
	nodes, bucket := cluster.GetNodes(devcluster.AllNodes), aws.String("descriptors")
	_, err := cluster.NewS3Client("a1").CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	checkPutAndGet := func(t *testing.T, client *s3.Client, key string) {
		expected := strings.Repeat(t.Name(), 10_000)
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(expected)})
		require.NoError(t, err, key)
		output, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: &key})
		require.NoError(t, err, key)
		defer output.Body.Close()
		actual, err := io.ReadAll(output.Body)
		require.NoError(t, err, key)
		require.True(t, expected == string(actual), key)
	}
	establishedClients := map[string]*s3.Client{}
	for _, node := range nodes {
		establishedClients[node.Name] = cluster.NewS3Client(node.Name)
		checkPutAndGet(t, establishedClients[node.Name], "established-"+node.Name)
	}

	for portIndex, portName := range []string{"s3", "admin", "rpc"} {
		t.Run(portName, func(t *testing.T) {
			for _, node := range nodes {
				address := strings.TrimPrefix([]string{node.S3Endpoint, node.AdminEndpoint, node.RPCAddress}[portIndex], "http://")
				for range connectionsPerPort {
					idle, err := net.Dial("tcp", address)
					require.NoError(t, err)
					// A reset leaves no port in TIME_WAIT for later tests.
					_ = idle.(*net.TCPConn).SetLinger(0)
					t.Cleanup(func() { idle.Close() })
				}
			}
			for _, node := range nodes {
				checkPutAndGet(t, establishedClients[node.Name], "established-"+node.Name)
				checkPutAndGet(t, cluster.NewS3Client(node.Name), "new-"+node.Name)
				require.NoError(t, cluster.GetAdminClient(node).CheckReady(t.Context()))
				log, err := os.ReadFile(cluster.GetLogPath(node.Name))
				require.NoError(t, err)
				require.NotContains(t, string(log), "too many open files")
			}
			t.Log("mean open descriptors:", cluster.SumCounter("process_open_fds", nodes)/float64(len(nodes)))
		})
	}
}
