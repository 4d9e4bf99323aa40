package s3api_test

import (
	"encoding/json"
	"errors"
	"os/exec"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

func TestAccessKeyLifecycle(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	f := createFixture(t, cluster)
	runKeyCommand := func(arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), clustertest.Binary, append([]string{"key", "--dir", cluster.Directory}, arguments...)...)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	createKey := func(flags ...string) (key admin.Key) {
		output, err := runKeyCommand(append([]string{"create", "test", "--json"}, flags...)...)
		require.NoError(t, err, output)
		require.NoError(t, json.Unmarshal([]byte(output), &key))
		return key
	}
	put := func(key admin.Key, node, objectKey string) error {
		_, err := cluster.NewS3Client(node).PutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &objectKey}, func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(key.AccessKey, key.SecretKey, "")
		})
		return err
	}

	for _, flags := range [][]string{{"--grant", ""}, {"--grant", "write:lake"}, {"--grant", "read:*", "--expires-in", "-1h"}} {
		output, err := runKeyCommand(append([]string{"create", "invalid"}, flags...)...)
		require.Error(t, err, output)
	}

	grant := "read-write:" + *f.bucket + "/data,1/"
	scoped := createKey("--grant", "read:*", "--grant", grant)
	for _, node := range cluster.GetNodes(devcluster.AllNodes) {
		require.NoError(t, put(scoped, node.Name, "data,1/key"), "a new key must work at once on every node")
		require.Equal(t, "AccessDenied", getErrorCode(put(scoped, node.Name, "other")))
	}
	listing, err := runKeyCommand("list")
	require.NoError(t, err, listing)
	require.Contains(t, listing, grant)
	require.NotContains(t, listing, scoped.SecretKey)

	expiring := createKey("--grant", "read-write:*", "--expires-in", "3s")
	output, err := runKeyCommand("revoke", scoped.AccessKey)
	require.NoError(t, err, output)
	deadline := time.Now().Add(5 * time.Second)
	for _, key := range []admin.Key{scoped, expiring} {
		for _, node := range cluster.GetNodes(devcluster.AllNodes) {
			clustertest.WaitUntil(t, func() error {
				isLate := time.Now().After(deadline)
				code := getErrorCode(put(key, node.Name, "data,1/key"))
				if code == "InvalidAccessKeyId" {
					return nil
				}
				require.False(t, isLate, "node %s answers %s 5 s after the revocation", node.Name, code)
				return errors.New(code)
			})
		}
	}
}
