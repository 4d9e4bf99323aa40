package repair_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/workload"
	"github.com/tyto-store/tyto/test/clustertest"
)

const (
	coldBucket = "cold"
	// The keys below largeObjectCount have largeObjectSize bytes, and the next smallObjectCount keys smallObjectSize.
	largeObjectCount, largeObjectSize = 12, 64 << 20
	smallObjectCount, smallObjectSize = 3000, 8 << 10
	coldSampleCount                   = 300
)

// coldCluster is one of two clusters with the same objects, of which only one encodes them.
type coldCluster struct {
	*clustertest.Cluster
	clients []*s3.Client
	scan    *workload.Runner
}

// startColdCluster writes the objects, whose content starts at the byte of their key in content, and the files of the workload scan.
func startColdCluster(b *testing.B, encodeAfter string, content []byte) coldCluster {
	arguments := []string{"--cache-size", "8MiB", "--encode-after", encodeAfter, "--snapshot-window", "0"}
	c := coldCluster{Cluster: clustertest.Start(b, devcluster.Config{Nodes: 24, ServerArguments: arguments})}
	description := c.GetDescription()
	config := workload.Config{
		Workload: "scan", Mix: "1:0:0", Objects: 8, Connections: 8, AccessKey: description.AccessKey, SecretKey: description.SecretKey, Region: description.Region,
	}
	for _, node := range c.GetNodes("a", "c") {
		c.clients, config.Endpoints = append(c.clients, c.NewS3Client(node.Name)), append(config.Endpoints, node.S3Endpoint)
	}
	_, err := c.clients[0].CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: aws.String(coldBucket)})
	require.NoError(b, err)
	var writes errgroup.Group
	writes.SetLimit(16)
	for key := range largeObjectCount + smallObjectCount {
		body := content[key:][:smallObjectSize]
		if key < largeObjectCount {
			body = content[key:][:largeObjectSize]
		}
		writes.Go(func() error {
			_, err := c.clients[key%len(c.clients)].PutObject(b.Context(), &s3.PutObjectInput{
				Bucket: aws.String(coldBucket), Key: aws.String(fmt.Sprint(key)), Body: bytes.NewReader(body),
			})
			return err
		})
	}
	require.NoError(b, writes.Wait())
	c.scan, err = workload.NewRunner(b.Context(), config)
	require.NoError(b, err)
	b.Cleanup(c.scan.Close)
	require.NoError(b, c.scan.Prepare(b.Context()))
	require.NoError(b, c.closeExtents(b))
	return c
}

func (c coldCluster) closeExtents(b *testing.B) error {
	_, err := c.GetAdminClient(c.GetNodes("a1")[0]).Scrub(b.Context(), admin.ScrubRequest{Target: "c8"})
	return err
}

// startColdClusters returns a cluster with replicas and one with fragments. Their caches are empty.
func startColdClusters(b *testing.B, content []byte) [2]coldCluster {
	encoded := startColdCluster(b, "1s", content)
	clusters := [2]coldCluster{startColdCluster(b, "0", content), encoded}
	encoded.WaitForStatus(func(status *admin.Status) error {
		if space := status.Redundancy; space.EncodedBytes < largeObjectCount*largeObjectSize || space.EncodedBytes < space.LogicalBytes || space.RawBytes > 2*space.LogicalBytes {
			time.Sleep(time.Second)
			return errors.Join(fmt.Errorf("%d of %d bytes are encoded", space.EncodedBytes, space.LogicalBytes), encoded.closeExtents(b))
		}
		return nil
	})
	for _, cluster := range clusters {
		cluster.Apply(cluster.Kill, devcluster.AllNodes)
		cluster.Apply(cluster.Restart, devcluster.AllNodes)
	}
	for _, cluster := range clusters {
		cluster.WaitUntilHealthy()
	}
	return clusters
}

// failZoneAndTwoDisks leaves some extents with as few fragments as a decode needs, until repair has rebuilt others.
func (c coldCluster) failZoneAndTwoDisks() {
	c.Apply(c.Kill, "b")
	time.Sleep(3 * time.Second) // The shards elect their leaders.
	c.InjectFault(admin.Fault{Action: admin.FaultFailDisk, Disk: "0"}, "a8", "c8")
}

// coldRead is one GET.
type coldRead struct{ clientIndex, key, offset, length int }

// compareReads sends each of count reads to both clusters in turn, and prints the median and the 90th percentile of each.
func compareReads(b *testing.B, clusters [2]coldCluster, content []byte, name string, count int, getRead func(index int) coldRead) {
	var durations [2][]time.Duration
	actual := make([]byte, largeObjectSize)
	for index := range count {
		read := getRead(index)
		for _, side := range []int{index % 2, 1 - index%2} {
			input := &s3.GetObjectInput{Bucket: aws.String(coldBucket), Key: aws.String(fmt.Sprint(read.key))}
			if read.key < largeObjectCount {
				input.Range = aws.String(fmt.Sprintf("bytes=%d-%d", read.offset, read.offset+read.length-1))
			}
			startTime := time.Now()
			response, err := clusters[side].clients[read.clientIndex%len(clusters[side].clients)].GetObject(b.Context(), input)
			require.NoError(b, err)
			_, err = io.ReadFull(response.Body, actual[:read.length])
			durations[side] = append(durations[side], time.Since(startTime))
			require.NoError(b, err)
			require.NoError(b, response.Body.Close())
			require.True(b, bytes.Equal(content[read.key+read.offset:][:read.length], actual[:read.length]), "wrong bytes for %+v", read)
		}
	}
	slices.Sort(durations[0])
	slices.Sort(durations[1])
	for _, percentile := range []int{50, 90} {
		replicas, fragments := durations[0][count*percentile/100], durations[1][count*percentile/100]
		name += fmt.Sprintf(" p%d %d/%d=%.2f", percentile, fragments.Microseconds(), replicas.Microseconds(), float64(fragments)/float64(replicas))
	}
	fmt.Println(name) // The testing package keeps only ten lines of a benchmark's log.
}

// compareScans prints the rates of a closed loop of the reads of the workload scan.
func compareScans(b *testing.B, clusters [2]coldCluster, name string) {
	var rates [2]float64
	for side, cluster := range clusters {
		report, err := cluster.scan.RunStep(b.Context(), workload.Step{Warmup: 500 * time.Millisecond, Duration: 1500 * time.Millisecond})
		require.NoError(b, err)
		wrongCount, _ := cluster.scan.GetWrongAnswers()
		require.Zero(b, wrongCount+report.Errors)
		rates[side] = report.ReadMegabytesPerSecond
	}
	fmt.Printf("%s MB/s %.0f/%.0f=%.2f\n", name, rates[1], rates[0], rates[1]/rates[0])
}

// BenchmarkColdRanges prints the microseconds of single reads from fragments, over those from healthy replicas. Run it with -benchtime 1x.
func BenchmarkColdRanges(b *testing.B) {
	content := make([]byte, largeObjectSize+largeObjectCount+smallObjectCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	clusters := startColdClusters(b, content)
	clientCount, smallKey := len(clusters[0].clients), largeObjectCount
	compareSmallObjects := func(name string, count int) {
		compareReads(b, clusters, content, name, count, func(index int) coldRead { smallKey++; return coldRead{index, smallKey, 0, smallObjectSize} })
	}
	compareRanges := func(name string, count, length int) {
		compareReads(b, clusters, content, name, count, func(index int) coldRead {
			return coldRead{index, rand.IntN(largeObjectCount), rand.IntN(largeObjectSize - length), length}
		})
	}
	compareSmallObjects("warm-up", 2*coldSampleCount)
	// Each large object came through another gateway, so it has its own extents.
	for half, length := range []int{256, 64 << 10} {
		compareReads(b, clusters, content, fmt.Sprint("first read ", length), clientCount*largeObjectCount/2, func(index int) coldRead {
			return coldRead{index, 2*(index/clientCount) + half, rand.IntN(largeObjectSize - length), length}
		})
	}
	compareRanges("warm-up", 2*coldSampleCount, 1<<20) // It opens the bulk connections.
	for _, state := range []string{"healthy", "degraded"} {
		if state == "degraded" {
			clusters[1].failZoneAndTwoDisks()
		}
		// The first degraded ranges meet the detection of the failed disks, their repair, and new connections.
		for _, length := range []int{8 << 20, 1 << 20, 256 << 10, 64 << 10, 256, 8 << 20} {
			compareRanges(fmt.Sprint(state, " ", length), min(coldSampleCount, (768<<20)/length), length)
		}
		compareSmallObjects(state+" small objects", coldSampleCount)
		compareScans(b, clusters, state+" scan")
	}
}
