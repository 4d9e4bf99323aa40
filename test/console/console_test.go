//go:build browser

package console_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/workload"
	"github.com/tyto-store/tyto/test/clustertest"
)

// startConsole returns a healthy cluster, and the console of its node a1.
func startConsole(t *testing.T) (*clustertest.Cluster, tab) {
	cluster, browser := clustertest.Start(t, devcluster.Config{}), startBrowser(t)
	browser.openConsole(cluster.GetNodes("a1")[0].AdminEndpoint, admin.ConsoleUserName, admin.DeriveConsolePassword(cluster.Token))
	browser.waitUntilHealthy()
	return cluster, browser
}

func runCommand(t *testing.T, cluster *clustertest.Cluster, arguments ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), clustertest.Binary, append(arguments, "--dir", cluster.Directory)...).CombinedOutput()
	return string(output), err
}

func createBucket(t *testing.T, cluster *clustertest.Cluster) *s3.Client {
	client := cluster.NewS3Client("a1")
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String("lake")})
	require.NoError(t, err)
	return client
}

func TestHeadlineFollowsTheNodes(t *testing.T) {
	cluster, browser := startConsole(t)
	load := cluster.StartLoad(workload.Config{})
	browser.waitForText("#requests", "^[1-9]")
	browser.waitForText("#getLatency", `^[\d.]+ m?s$`)
	browser.waitForText("#byteHitRate", `^[\d.]+%$`)
	browser.waitForText("#shards", "9 of 9")
	browser.waitForText("#redundancy", "5 copies")
	browser.waitForText("#buckets", `\t[1-9][\d,]*\t[\d.]+ [KMG]iB\t`)
	require.NotContains(t, browser.getText("#traffic"), "lease", "the default mode grants none")
	browser.saveScreenshot("healthy")

	cluster.Apply(cluster.Kill, "c2")
	browser.waitForHeadline("warning", "Node c2 is down")
	browser.waitForText("#zones", "Zone c: 2 of 3 nodes up")
	browser.waitForText("#redundancy", "4 copies")
	browser.saveScreenshot("node-down")

	cluster.Apply(cluster.Pause, "a1")
	browser.waitForHeadline("bad", "Node a1 does not answer")
	browser.waitForText("#findings", `the last update was at \d\d:\d\d:\d\d`)
	browser.waitForCondition(`document.querySelector('#findings a[href="` + cluster.GetNodes("b1")[0].AdminEndpoint + `/"]')`)
	require.Equal(t, "–", browser.getText("#requests"))
	browser.saveScreenshot("own-node-paused")
	cluster.Apply(cluster.Resume, "a1")
	load.Stop()

	cluster.Apply(cluster.Kill, "c")
	browser.waitForHeadline("warning", "Zone c is down")
	browser.saveScreenshot("zone-down")
	cluster.Apply(cluster.Kill, "b1")
	browser.waitForHeadline("bad", "One more failure stops the cluster")
	browser.saveScreenshot("zone-and-node-down")
}

func TestNodeWithoutAMajoritySaysWhatItReaches(t *testing.T) {
	cluster, browser := startConsole(t)
	for _, stopZone := range []func(context.Context, string) error{cluster.Pause, cluster.Kill} {
		cluster.Apply(cluster.Resume, "b", "c")
		browser.waitUntilHealthy()
		cluster.Apply(stopZone, "b", "c")
		browser.waitForHeadline("bad", "Node a1 reaches only 3 of 9 nodes, and cannot serve requests")
		browser.waitForText("#zones", `(?s)Zone a: 3 of 3 .*Zone b: 0 of 3 .*Zone c: 0 of 3 `)
	}
	evaluate[bool](browser, "performance.clearResourceTimings(), true")
	browser.waitForCondition("performance.getEntriesByType('resource').some((entry) => entry.name.endsWith('/v1/status') && entry.responseStatus === 503)")
	browser.waitForHeadline("bad", "Node a1 reaches only 3 of 9 nodes, and cannot serve requests")
	require.NotRegexp(t, "tyto recover|connection refused|deadline", browser.getText("body"))
	browser.waitForText("#zones", "Zone a: 3 of 3 ")
	browser.saveScreenshot("no-majority")
	output, err := runCommand(t, cluster, "console")
	require.NoError(t, err, output)
}

func TestKnownIssuePageThatIsOpenedWithoutAMajorityHasNoLinks(t *testing.T) {
	cluster, browser := startConsole(t)
	cluster.Apply(cluster.Kill, "b", "c")
	browser.openConsole(cluster.GetNodes("a1")[0].AdminEndpoint, admin.ConsoleUserName, admin.DeriveConsolePassword(cluster.Token))
	browser.waitForText("#findings", `(?s)Other consoles:.*b1 \(`)
	var violation error
	if !evaluate[bool](browser, "[...document.querySelectorAll('#findings a')].some((link) => link.textContent.startsWith('b1'))") {
		violation = errors.New("the console of b1 is named without a link")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestHeadlineFollowsTheDisksAndClocks(t *testing.T) {
	cluster, browser := startConsole(t)
	cluster.InjectFault(admin.Fault{Action: admin.FaultStepClock, OffsetSeconds: 300}, "b2")
	browser.waitForHeadline("warning", "Node b2 has a wrong clock")
	browser.waitForText("#zones", `b2\s+wrong clock`)
	cluster.InjectFault(admin.Fault{Action: admin.FaultHeal}, "b2")

	cluster.InjectFault(admin.Fault{Action: admin.FaultFailDisk, Disk: "0"}, "a2")
	cluster.InjectFault(admin.Fault{Action: admin.FaultFailDisk, Disk: admin.JournalDisk}, "b3")
	browser.waitForHeadline("warning", "2 disks need replacing")
	browser.waitForText("#zones", "failed: "+regexp.QuoteMeta(cluster.GetNodes("a2")[0].Disks[0]))
	browser.saveScreenshot("failed-disks")

	cluster.WaitUntilHealthy()
	for _, disk := range []string{"0", "1"} {
		cluster.InjectFault(admin.Fault{Action: admin.FaultFillDisk, Disk: disk}, "a", "c")
	}
	browser.waitForHeadline("bad", "Writes are refused: the disks are full")
	browser.saveScreenshot("full-disks")
}

func TestSlowUploadIsShownWhileItRuns(t *testing.T) {
	const chunkSize, chunkCount = 64 << 10, 1024
	cluster, browser := startConsole(t)
	client := createBucket(t, cluster)
	body, bodyWriter := io.Pipe()
	isRateShown := make(chan struct{})
	go func() {
		defer bodyWriter.Close()
		for range chunkCount {
			select {
			case <-isRateShown:
			case <-time.After(clustertest.Timeout / chunkCount):
			}
			if _, err := bodyWriter.Write(make([]byte, chunkSize)); err != nil {
				return
			}
		}
	}()
	result := make(chan error, 1)
	go func() {
		input := &s3.PutObjectInput{Bucket: aws.String("lake"), Key: aws.String("large"), Body: io.NopCloser(body), ContentLength: aws.Int64(chunkSize * chunkCount)}
		_, err := client.PutObject(t.Context(), input, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
		result <- err
	}()
	browser.waitForText("#writtenBytes", `^[\d.]+ KiB/s$`)
	close(isRateShown)
	require.NoError(t, <-result)

	browser.waitForText("#objects", `^64.0 MiB\s+1 object in 1 bucket`)
	require.Regexp(t, `^[\d.]+ .iB free\s+[\d.]+ .?i?B used of [\d.]+ .iB, on 18 working data disks$`, browser.getText("#capacity"))
	browser.waitForText("#writtenBytes", "^0 B/s$")
	require.Empty(t, evaluate[string](browser, "document.querySelector('#putLatency + svg path').getAttribute('d')"), "a transfer is no latency")
}

func TestFailedDisksWithTheOnlyCopiesAreNotToBeReplaced(t *testing.T) {
	cluster, browser := startConsole(t)
	input := &s3.PutObjectInput{Bucket: aws.String("lake"), Key: aws.String("key"), Body: bytes.NewReader(make([]byte, 1<<20))}
	_, err := createBucket(t, cluster).PutObject(t.Context(), input)
	require.NoError(t, err)
	output, err := runCommand(t, cluster, "scrub") // Closes the extents.
	require.NoError(t, err, output)
	for _, disk := range []string{"0", "1"} {
		cluster.InjectFault(admin.Fault{Action: admin.FaultFailDisk, Disk: disk}, devcluster.AllNodes)
	}

	browser.waitForHeadline("bad", "Data is lost")
	browser.waitForText("body", "18 disks have failed")
	output, _ = runCommand(t, cluster, "status")
	for _, text := range []string{output, evaluate[string](browser, "document.body.textContent")} {
		require.Contains(t, text, "Erase and discard no disk")
		require.NotRegexp(t, "replacing|mount an empty disk|Wait for repair", text)
	}
}

func TestLostObjectsAreNamed(t *testing.T) {
	const key = `<img src="x" onerror="document.title='markup'"> & "quotes"`
	cluster, browser := startConsole(t)
	_, err := createBucket(t, cluster).PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String("lake"), Key: aws.String(key), Body: bytes.NewReader(make([]byte, 4<<20))})
	require.NoError(t, err)
	output, err := runCommand(t, cluster, "scrub") // Closes the extents.
	require.NoError(t, err, output)
	output, err = runCommand(t, cluster, "lost")
	require.NoError(t, err)
	require.Equal(t, "Found 0 lost objects.\n", output)
	for _, disk := range []string{"0", "1"} {
		cluster.InjectFault(admin.Fault{Action: admin.FaultCorruptDisk, Disk: disk}, devcluster.AllNodes)
	}
	output, err = runCommand(t, cluster, "scrub")
	require.Error(t, err, output)

	browser.waitForHeadline("bad", "Data is lost")
	browser.waitForText("#lost", "lake\thidden\t")
	require.NotContains(t, evaluate[string](browser, "document.body.textContent"), "quotes")
	for _, command := range []string{"lost", "status"} {
		clustertest.WaitUntil(t, func() error {
			output, err = runCommand(t, cluster, command)
			if err == nil && !strings.Contains(output, "lost        current     "+strconv.Quote("lake/"+key)) {
				err = errors.New(output)
			}
			return err
		})
	}

	output, err = runCommand(t, cluster, "console", "--show-keys")
	require.NoError(t, err)
	fields := strings.Fields(output)
	browser = startBrowser(t) // The first browser would reuse its credentials.
	browser.openConsole(fields[1], fields[3], fields[5])
	browser.waitForText("#lost", "lake\t"+regexp.QuoteMeta(key)+"\t")
	browser.saveScreenshot("lost-data")
}
