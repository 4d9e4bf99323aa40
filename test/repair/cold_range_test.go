package repair_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
"os"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

// BenchmarkColdRanges times random ranges of the same objects, one at a time: from replicas, from fragments, and from
// fragments with a zone down. Run it with -benchtime 1x.
func BenchmarkColdRanges(b *testing.B) {
	const objectCount, objectSize, bucket = 16, 64 << 20, "cold"
	cluster := clustertest.Start(b, devcluster.Config{Nodes: 24, ServerArguments: []string{"--cache-size", "8MiB", "--encode-after", "8s", "--snapshot-window", "0"}})
	var clients []*s3.Client
	for _, node := range cluster.GetNodes("a")[:4] {
		clients = append(clients, cluster.NewS3Client(node.Name))
	}
	_, err := clients[0].CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucket)})
	require.NoError(b, err)
	content := make([]byte, objectSize+objectCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for index := range objectCount {
		_, err := clients[index%len(clients)].PutObject(b.Context(), &s3.PutObjectInput{
			Bucket: aws.String(bucket), Key: aws.String(fmt.Sprint(index)), Body: bytes.NewReader(content[index:][:objectSize]),
		})
		require.NoError(b, err)
	}
	// A scrub closes the open extents.
	_, err = cluster.GetAdminClient(cluster.GetNodes("a1")[0]).Scrub(b.Context(), admin.ScrubRequest{Target: "c8"})
	require.NoError(b, err)

	timeRanges := func(state string) {
		line := state
		for _, length := range []int{256, 64 << 10, 1 << 20, 8 << 20} {
			var durations []time.Duration
			actual := make([]byte, length)
			for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); {
				index, offset, startTime := rand.IntN(objectCount), rand.IntN(objectSize-length), time.Now()
				response, err := clients[rand.IntN(len(clients))].GetObject(b.Context(), &s3.GetObjectInput{
					Bucket: aws.String(bucket), Key: aws.String(fmt.Sprint(index)), Range: aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)),
				})
				require.NoError(b, err)
				_, err = io.ReadFull(response.Body, actual)
				durations = append(durations, time.Since(startTime))
				require.NoError(b, err)
				require.NoError(b, response.Body.Close())
				require.True(b, bytes.Equal(content[index+offset:][:length], actual), "object %d has wrong bytes at offset %d", index, offset)
			}
			slices.Sort(durations)
			line += fmt.Sprintf(" %d/%d", durations[len(durations)/2].Microseconds(), durations[len(durations)*9/10].Microseconds())
		}
		fmt.Println("COLD", line)
	}
	timeRanges("replicas")
	require.Zero(b, cluster.WaitUntilHealthy().Redundancy.EncodedBytes, "the encoding has started during the measurement of replicas")
	status := cluster.WaitForStatus(func(status *admin.Status) error {
		if space := status.Redundancy; space.EncodedBytes < objectCount*objectSize || space.EncodingBacklogBytes > 0 {
			return fmt.Errorf("%d of %d bytes are encoded", space.EncodedBytes, space.LogicalBytes)
		}
		return nil
	})
	b.ReportMetric(float64(status.Redundancy.RawBytes)/(objectCount*objectSize), "raw-bytes/byte")
	timeRanges("fragments")
	m := os.Getenv("MODES")
	os.WriteFile(m+"/first", nil, 0o600)
	timeRanges("first,hint")
	os.WriteFile(m+"/leader", nil, 0o600)
	timeRanges("first,leader")
	os.Remove(m+"/first")
	os.Remove(m+"/leader")
	cluster.Apply(cluster.Kill, "b")
	time.Sleep(3 * time.Second) // The shards elect their leaders.
	timeRanges("fragments, zone down")
}
