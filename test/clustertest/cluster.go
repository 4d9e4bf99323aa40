// Package clustertest runs clusters of real server processes for tests, and checked load on them.
// A test package calls Main from its TestMain, and Start from each test.
package clustertest

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/cli"
	"github.com/tyto-store/tyto/internal/devcluster"
)

const (
	// Timeout bounds every wait for a condition. It is long because nine servers may share two cores
	// with other tests.
	Timeout          = 2 * time.Minute
	pollInterval     = 50 * time.Millisecond
	defaultNodeCount = 9
	// BinaryVariable names an executable to test in place of one built from the working tree.
	BinaryVariable = "TYTO_TEST_BINARY"
)

// Binary is the path of the tyto executable. Main sets it.
var Binary string

// NodeCountFlag is the value of -nodes, or 0 without that flag.
var NodeCountFlag = flag.Int("nodes", 0, "number of nodes with disks, in each test that does not need a fixed number (default: 9 in most tests)")

// directoryFlag does not change TMPDIR, which holds the locks that reserve the ports of all tests.
var directoryFlag = flag.String("cluster-directory", "", "parent directory of the clusters' files (default: the temporary directory)")

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)(.*\n){1,40}`)

// Main builds the executable, runs the tests and returns the exit code.
func Main(m *testing.M) int {
	// Go caches a result by the test binary, so that must contain the server's code. The linker drops an unused import.
	_ = fmt.Sprintf("%p", cli.Run)
	if Binary = os.Getenv(BinaryVariable); Binary != "" {
		return m.Run()
	}
	directory, err := os.MkdirTemp("", "tyto-binary-")
	if err == nil {
		defer os.RemoveAll(directory)
		Binary = filepath.Join(directory, "tyto")
		err = Build(Binary)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return m.Run()
}

// Build compiles the executable to path, with additional flags for `go build`.
func Build(path string, flags ...string) error {
	arguments := slices.Concat([]string{"build", "-buildvcs=false", "-o", path}, flags, []string{"github.com/tyto-store/tyto/cmd/tyto"})
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}

// Cluster is a running cluster that belongs to one test. Its methods that return no error fail the test.
type Cluster struct {
	*devcluster.Cluster
	t testing.TB
}

// Start returns a healthy cluster on free ports. Zero fields of config select -nodes nodes of Binary in
// a temporary directory. When the test ends, the nodes are killed, a panic in a log fails the test, and
// the logs of a failed test are kept.
func Start(t testing.TB, config devcluster.Config) *Cluster {
	t.Helper()
	directory, err := os.MkdirTemp(*directoryFlag, "tyto-cluster-")
	require.NoError(t, err)
	config.Directory, config.Binary = cmp.Or(config.Directory, directory), cmp.Or(config.Binary, Binary)
	config.BasePort, config.Nodes = cmp.Or(config.BasePort, devcluster.AnyBasePort), cmp.Or(config.Nodes, *NodeCountFlag, defaultNodeCount)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs are in %s", config.Directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	started, err := devcluster.Start(t.Context(), config)
	require.NoError(t, err)
	cluster := &Cluster{started, t}
	t.Cleanup(cluster.stop)
	cluster.WaitUntilHealthy()
	return cluster
}

func (c *Cluster) stop() {
	require.NoError(c.t, c.Kill(context.Background(), devcluster.AllNodes))
	require.NoError(c.t, c.Stop())
	c.DropMarkers(devcluster.AllNodes)
	for _, node := range c.GetNodes(devcluster.AllNodes) {
		log, _ := os.ReadFile(c.GetLogPath(node.Name))
		if crash := crashPattern.Find(log); crash != nil {
			c.t.Errorf("node %s crashed:\n%s", node.Name, crash)
		}
		for _, path := range append(node.Disks, node.JournalDisk) {
			require.NoError(c.t, os.RemoveAll(path))
		}
	}
}

// GetDescription returns the current content of cluster.json.
func (c *Cluster) GetDescription() *devcluster.Description {
	description, err := c.Describe()
	require.NoError(c.t, err)
	return description
}

// GetNodes returns the nodes that any of the targets selects: a name, a zone or devcluster.AllNodes.
func (c *Cluster) GetNodes(targets ...string) []devcluster.Node {
	return slices.DeleteFunc(c.GetDescription().Nodes, func(node devcluster.Node) bool { return !IsSelected(node, targets...) })
}

// GetOtherNodes returns the nodes that none of the targets selects.
func (c *Cluster) GetOtherNodes(targets ...string) []devcluster.Node {
	return slices.DeleteFunc(c.GetDescription().Nodes, func(node devcluster.Node) bool { return IsSelected(node, targets...) })
}

// IsSelected reports whether one of the targets selects node.
func IsSelected(node devcluster.Node, targets ...string) bool {
	return slices.Contains(targets, devcluster.AllNodes) || slices.Contains(targets, node.Name) || slices.Contains(targets, node.Zone)
}

// Apply calls a fault such as Kill or Restart on each target.
func (c *Cluster) Apply(fault func(context.Context, string) error, targets ...string) {
	c.t.Helper()
	for _, target := range targets {
		require.NoError(c.t, fault(c.t.Context(), target))
	}
}

// InjectFault makes each target inject fault into itself.
func (c *Cluster) InjectFault(fault admin.Fault, targets ...string) {
	c.t.Helper()
	for _, target := range targets {
		err := c.Inject(c.t.Context(), target, fault)
		// A node that has returned with an empty journal disk has none until it gets a new store. Its shards can be whole before that.
		if err != nil && fault.Disk == admin.JournalDisk {
			WaitUntil(c.t, func() error { return c.Inject(c.t.Context(), target, fault) })
			continue
		}
		require.NoError(c.t, err)
	}
}

// NewS3Client returns a client of one node, without retries.
func (c *Cluster) NewS3Client(nodeName string) *s3.Client {
	description := c.GetDescription()
	return s3.New(s3.Options{
		BaseEndpoint: aws.String(c.GetNodes(nodeName)[0].S3Endpoint), Region: description.Region, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(description.AccessKey, description.SecretKey, ""),
		Retryer:     aws.NopRetryer{},
	})
}

// WaitUntil polls check until it returns nil, and fails the test with its last error after Timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	err := check()
	for deadline := time.Now().Add(Timeout); err != nil && time.Now().Before(deadline); err = check() {
		time.Sleep(pollInterval)
	}
	require.NoError(t, err, "timeout after %v", Timeout)
}

// WaitForStatus returns the first status for which check returns nil.
func (c *Cluster) WaitForStatus(check func(*admin.Status) error) (status *admin.Status) {
	c.t.Helper()
	WaitUntil(c.t, func() (err error) {
		if status, err = c.GetStatus(c.t.Context()); err != nil {
			return err
		}
		return check(status)
	})
	return status
}

// WaitUntilHealthy waits until `tyto status` reports no problem.
func (c *Cluster) WaitUntilHealthy() *admin.Status {
	c.t.Helper()
	return c.WaitForStatus(func(status *admin.Status) error {
		if !status.Healthy {
			return fmt.Errorf("the cluster is not healthy: %s", strings.Join(status.Problems, "; "))
		}
		return nil
	})
}

// GetObjectLeaders returns the names of the nodes that lead a shard of object keys.
func (c *Cluster) GetObjectLeaders() (leaders []string) {
	c.t.Helper()
	const firstObjectKey = "02"
	c.WaitForStatus(func(status *admin.Status) error {
		leaders = nil
		for _, shard := range status.Shards {
			if shard.Leader == "" {
				return fmt.Errorf("shard %d has no leader", shard.ID)
			}
			if shard.EndKey == "" || shard.EndKey > firstObjectKey {
				leaders = append(leaders, shard.Leader)
			}
		}
		return nil
	})
	slices.Sort(leaders)
	return slices.Compact(leaders)
}

// SumCounter adds up the values that nodes report for a metric.
func (c *Cluster) SumCounter(name string, nodes []devcluster.Node) (sum float64) {
	for _, node := range nodes {
		metrics, err := c.GetAdminClient(node).Fetch(c.t.Context(), http.MethodGet, "/metrics", nil)
		require.NoError(c.t, err)
		_, line, _ := bytes.Cut(metrics, []byte("\n"+name+" "))
		var value float64
		_, err = fmt.Sscan(string(line), &value)
		require.NoError(c.t, err, name)
		sum += value
	}
	return sum
}
