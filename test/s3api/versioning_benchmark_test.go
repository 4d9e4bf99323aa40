package s3api_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

var versionCountFlag = flag.Int("versions", 1_000_000, "versions of the manifest in BenchmarkManyVersions")

// BenchmarkManyVersions compares two directories of one bucket, in alternating rounds. Each has 100 files and a manifest,
// which has one version in the first and -versions in the second. It reports the median ratio of the times.
//
//	go test ./test/s3api -run '^$' -bench ManyVersions -benchtime 1x -timeout 1h
func BenchmarkManyVersions(b *testing.B) {
	const fillConcurrency, readConcurrency, roundCount = 2048, 32, 9
	cluster, bucket := clustertest.Start(b, devcluster.Config{}), new("lake")
	client, description := cluster.NewS3Client(writerNode), cluster.GetDescription()
	_, err := client.CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(b, err)
	_, err = client.PutBucketVersioning(b.Context(), &s3.PutBucketVersioningInput{
		Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(b, err)
	transport := &http.Transport{MaxIdleConnsPerHost: fillConcurrency}
	defer transport.CloseIdleConnections()

	// repeat returns the time that count successful requests take, spread over all nodes.
	repeat := func(count, concurrency int, method, target string, body []byte) time.Duration {
		var urls []string
		for _, node := range description.Nodes {
			request, err := http.NewRequestWithContext(b.Context(), method, node.S3Endpoint+"/lake"+target+"X-Amz-Expires=3600", nil)
			require.NoError(b, err)
			url, _, err := v4.NewSigner().PresignHTTP(b.Context(), (&fixture{cluster: cluster}).getCredentials(), request, "UNSIGNED-PAYLOAD", "s3", description.Region, time.Now())
			require.NoError(b, err)
			urls = append(urls, url)
		}
		var group errgroup.Group
		var successCount atomic.Int64
		start := time.Now()
		for index := range concurrency {
			group.Go(func() error {
				for successCount.Load() < int64(count) {
					request, _ := http.NewRequestWithContext(b.Context(), method, urls[index%len(urls)], bytes.NewReader(body))
					response, err := transport.RoundTrip(request)
					if err != nil {
						return err
					}
					_, err = io.Copy(io.Discard, response.Body)
					if _ = response.Body.Close(); response.StatusCode == http.StatusOK {
						successCount.Add(1)
					} else if err != nil || response.StatusCode != http.StatusServiceUnavailable {
						return fmt.Errorf("%s %s: status %d, error %w", method, target, response.StatusCode, err)
					}
				}
				return nil
			})
		}
		require.NoError(b, group.Wait())
		return time.Since(start)
	}

	body := generateContent(256)
	for _, directory := range []string{"one", "many"} {
		for index := range 100 {
			repeat(1, 1, http.MethodPut, fmt.Sprintf("/%s/%c%03d?", directory, "az"[index%2], index), body)
		}
		repeat(1, 1, http.MethodPut, "/"+directory+"/manifest?", body)
	}
	b.ReportMetric(float64(*versionCountFlag)/repeat(*versionCountFlag, fillConcurrency, http.MethodPut, "/many/manifest?", body).Seconds(), "PUT/s")
	for name, target := range map[string]string{"GET": "/%s/manifest?", "LIST": "?list-type=2&delimiter=%%2F&prefix=%s%%2F&"} {
		var ratios []float64
		for range roundCount {
			one := repeat(4000, readConcurrency, http.MethodGet, fmt.Sprintf(target, "one"), nil)
			many := repeat(4000, readConcurrency, http.MethodGet, fmt.Sprintf(target, "many"), nil)
			ratios = append(ratios, many.Seconds()/one.Seconds())
		}
		b.Logf("%s: %.2f", name, ratios)
		slices.Sort(ratios)
		b.ReportMetric(ratios[roundCount/2], name+"-ratio")
	}
}
