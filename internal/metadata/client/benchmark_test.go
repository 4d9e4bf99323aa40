package client_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/metadata/metadatatest"
	"github.com/tyto-store/tyto/internal/topology"
)

// benchmarkCluster is nine replicas and three gateways in one process, on memory disks.
type benchmarkCluster struct {
	b       *testing.B
	clients []*metadataclient.Client
	bucket  *metadata.Bucket
}

func startBenchmarkCluster(b *testing.B) *benchmarkCluster {
	cluster := metadatatest.Start(b, metadatatest.Config{
		Coherence:      coherence.ModeLease,
		SplitKeys:      metadata.InitialSplitKeys()[:1],
		ConfigureStore: func(_ *journaltest.Node, config *journal.Config) { config.CacheBytes, config.MemtableBytes = 0, 0 },
	})
	c := &benchmarkCluster{b: b, clients: []*metadataclient.Client{cluster.AddGateway().Client, cluster.AddGateway().Client, cluster.AddGateway().Client}}
	var err error
	c.bucket, err = c.clients[0].CreateBucket(b.Context(), bucketName)
	require.NoError(b, err)
	return c
}

func (c *benchmarkCluster) runConcurrently(count, concurrency int, operation func(client *metadataclient.Client, index int) error) {
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for worker := range concurrency {
		workers.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
				if err := operation(c.clients[worker%len(c.clients)], index); err != nil {
					assert.NoError(c.b, err)
					return
				}
			}
		})
	}
	workers.Wait()
}

// measure reports the CPU time of the whole process, which depends less on other load than wall time.
func (c *benchmarkCluster) measure(concurrency int, operation func(client *metadataclient.Client, index int) error) {
	getCPUTime := func() time.Duration {
		var usage unix.Rusage
		require.NoError(c.b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	c.b.ReportAllocs()
	c.b.ResetTimer()
	start := getCPUTime()
	c.runConcurrently(c.b.N, concurrency, operation)
	c.b.ReportMetric(float64((getCPUTime()-start).Nanoseconds())/1000/float64(c.b.N), "cpu-µs/op")
	c.b.StopTimer()
}

func (c *benchmarkCluster) putKey(client *metadataclient.Client, key string) error {
	return client.PutObject(c.b.Context(), c.bucket, key, makeCurrentObject(key, makePart(0, extent.NewID(1), 1)), nil)
}

func makeCurrentObject(content string, parts ...*metadata.Part) *metadata.Object {
	object := makeObject(content, parts...)
	object.ModifiedTime = time.Now().UnixMilli()
	return object
}

func makeFileKey(directory, file int) string {
	return fmt.Sprintf("table/%06d/part-%08d.parquet", directory, file)
}

func BenchmarkPutObject(b *testing.B) {
	c := startBenchmarkCluster(b)
	c.measure(1000, func(client *metadataclient.Client, index int) error { return c.putKey(client, makeFileKey(0, index)) })
}

// The times advance as if the shard received 5,000 PUTs per second, whatever the speed of the machine.
func BenchmarkPutObjectAtFixedRate(b *testing.B) {
	c, startTime := startBenchmarkCluster(b), time.Now().UnixMilli()
	c.measure(1000, func(client *metadataclient.Client, index int) error {
		key := makeFileKey(index%1000, index)
		object := makeObject(key, makePart(0, extent.NewID(1), 1))
		object.ModifiedTime = startTime + int64(index/5)
		return client.PutObject(b.Context(), c.bucket, key, object, nil)
	})
}

func BenchmarkOverwriteOneKey(b *testing.B) {
	c := startBenchmarkCluster(b)
	c.measure(1000, func(client *metadataclient.Client, _ int) error { return c.putKey(client, "manifest") })
}

// Without stored results, the shard has the rules of protocol version 4.
func BenchmarkConditionalCallsOnOneKey(b *testing.B) {
	for _, storesResult := range []bool{false, true} {
		b.Run(fmt.Sprint("storesResult=", storesResult), func(b *testing.B) {
			c := startBenchmarkCluster(b)
			require.NoError(b, c.putKey(c.clients[0], "manifest"))
			c.measure(1000, func(client *metadataclient.Client, _ int) error {
				id := extent.NewWriteID()
				conditions := &metadata.Conditions{IfMatch: []*metadata.ETag{{Any: true}}, RequestId: id[:], CallId: id[:], StoresResult: storesResult}
				return client.PutObject(b.Context(), c.bucket, "manifest", makeCurrentObject(string(id[:]), makePart(0, extent.NewID(1), 1)), conditions)
			})
			start := time.Now()
			cutoff := &metadata.ActivityTime{UnixMilliseconds: start.UnixMilli()}
			require.NoError(b, c.clients[0].ExpireCallResults(b.Context(), &topology.Shard{}, cutoff))
			b.ReportMetric(time.Since(start).Seconds(), "expiry-s")
		})
	}
}

func BenchmarkDeleteObject(b *testing.B) {
	c := startBenchmarkCluster(b)
	c.runConcurrently(b.N, 1000, func(client *metadataclient.Client, index int) error { return c.putKey(client, makeFileKey(0, index)) })
	c.measure(1000, func(client *metadataclient.Client, index int) error {
		return client.DeleteObject(b.Context(), bucketName, makeFileKey(0, index), nil)
	})
}

func BenchmarkOnePartUpload(b *testing.B) {
	c, ctx := startBenchmarkCluster(b), b.Context()
	c.measure(1000, func(client *metadataclient.Client, index int) error {
		key, id := makeFileKey(0, index), extent.NewWriteID()
		if err := client.CreateUpload(ctx, bucketName, key, &metadata.Upload{Id: id[:], CreatedTime: 1}); err != nil {
			return err
		}
		if err := client.PutPart(ctx, c.bucket, key, id[:], makePart(1, extent.NewID(1), 1)); err != nil {
			return err
		}
		page, err := client.ListParts(ctx, bucketName, key, id[:], 0, 10000)
		if err != nil {
			return err
		}
		_, err = client.CompleteUpload(ctx, bucketName, key, id[:], makeCurrentObject(key), page.Parts, nil)
		return err
	})
}

func BenchmarkListObjects(b *testing.B) {
	const directoryCount, filesPerDirectory, overwriteCount = 1000, 100, 20000
	c := startBenchmarkCluster(b)
	c.runConcurrently(directoryCount*filesPerDirectory, 1000, func(client *metadataclient.Client, index int) error {
		return c.putKey(client, makeFileKey(index/filesPerDirectory, index%filesPerDirectory))
	})
	c.runConcurrently(overwriteCount, 1000, func(client *metadataclient.Client, index int) error {
		return c.putKey(client, fmt.Sprintf("manifests/%03d", index%filesPerDirectory))
	})
	for name, makeQuery := range map[string]func(index int) metadata.ListQuery{
		"100 keys": func(index int) metadata.ListQuery {
			return metadata.ListQuery{Prefix: fmt.Sprintf("table/%06d/", index%directoryCount), Limit: 1000}
		},
		"100 overwritten keys": func(int) metadata.ListQuery { return metadata.ListQuery{Prefix: "manifests/", Limit: 1000} },
		"1000 prefixes":        func(int) metadata.ListQuery { return metadata.ListQuery{Prefix: "table/", Delimiter: "/", Limit: 1000} },
	} {
		b.Run(name, func(b *testing.B) {
			c.b = b
			c.measure(32, func(client *metadataclient.Client, index int) error {
				_, err := client.ListObjects(b.Context(), bucketName, makeQuery(index))
				return err
			})
		})
	}
}
