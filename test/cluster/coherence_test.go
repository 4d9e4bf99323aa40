package cluster_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

func TestPausedOrIsolatedGatewayNeverServesItsLeasedVersion(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{ServerArguments: []string{"--coherence", "lease"}})
	gateway, err := cluster.AddNode(t.Context(), "b", 0)
	require.NoError(t, err)
	session := &sdkSession{t, newDefaultSDKClient(t, cluster, "a1"), cluster.NewS3Client(gateway.Name), aws.String("lake")}
	_, err = session.writer.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: session.bucket})
	require.NoError(t, err)
	const key = "manifest"

	readManifest := func() (string, error) {
		output, err := session.reader.GetObject(t.Context(), &s3.GetObjectInput{Bucket: session.bucket, Key: aws.String(key)})
		if err != nil {
			return "", err
		}
		defer output.Body.Close()
		body, err := io.ReadAll(output.Body)
		return string(body), err
	}
	getHitCount := func() float64 {
		return cluster.SumCounter("tyto_coherence_lease_hits_total", []devcluster.Node{gateway})
	}
	waitForLeasedHit := func(expected string) {
		before := getHitCount()
		clustertest.WaitUntil(t, func() error {
			actual, err := readManifest()
			if err != nil {
				return err
			}
			require.Equal(t, expected, actual)
			if getHitCount() == before {
				return fmt.Errorf("no read was a leased hit; the counter stays at %v", before)
			}
			return nil
		})
	}

	session.put(key, []byte("first"))
	waitForLeasedHit("first")

	cluster.Apply(cluster.Pause, gateway.Name)
	session.put(key, []byte("second"))
	cluster.Apply(cluster.Resume, gateway.Name)
	waitForLeasedHit("second")

	cluster.InjectFault(admin.Fault{Action: admin.FaultIsolate}, gateway.Name)
	session.put(key, []byte("third"))
	_, err = readManifest()
	session.requireCode("ServiceUnavailable", err)
	cluster.InjectFault(admin.Fault{Action: admin.FaultHeal}, gateway.Name)
	waitForLeasedHit("third")
}
