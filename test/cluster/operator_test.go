package cluster_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

// runCommand runs a tyto subcommand against cluster, and returns its output.
func runCommand(t *testing.T, cluster *clustertest.Cluster, arguments ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), clustertest.Binary, append(arguments, "--dir", cluster.Directory)...).CombinedOutput()
	return string(output), err
}

func TestOperatorInterfaces(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	t.Run("admin API needs the password", func(t *testing.T) { checkAdminAuthentication(t, cluster) })
	t.Run("node with another token cannot join", func(t *testing.T) { checkForeignNode(t, cluster) })
	t.Run("inspect verifies each replica", func(t *testing.T) { checkInspect(t, cluster) })
	t.Run("alerts and dashboard use existing metrics", func(t *testing.T) {
		metrics, err := cluster.GetAdminClient(cluster.GetNodes("a1")[0]).Fetch(t.Context(), http.MethodGet, "/metrics", nil)
		require.NoError(t, err)
		for _, path := range []string{"../../deploy/alerts.yaml", "../../deploy/grafana-dashboard.json"} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			names := regexp.MustCompile(`tyto_\w+`).FindAll(content, -1)
			require.NotEmpty(t, names)
			for _, name := range names {
				require.True(t, regexp.MustCompile(fmt.Sprintf(`\n%s[ {]`, name)).Match(metrics), "%s names %s", path, name)
			}
		}
	})
	t.Run("secrets stay out of logs and arguments", func(t *testing.T) {
		description := cluster.GetDescription()
		for _, node := range description.Nodes {
			log, err := os.ReadFile(cluster.GetLogPath(node.Name))
			require.NoError(t, err)
			arguments, err := exec.Command("ps", "-ww", "-o", "args=", "-p", fmt.Sprint(node.PID)).Output()
			require.NoError(t, err)
			require.Contains(t, string(arguments), "--token-file")
			for _, secret := range []string{cluster.Token, admin.DerivePassword(cluster.Token), description.SecretKey} {
				require.NotContains(t, string(log)+string(arguments), secret)
			}
		}
	})
}

func checkAdminAuthentication(t *testing.T, cluster *clustertest.Cluster) {
	description := cluster.GetDescription()
	for _, route := range []string{
		"GET /", "GET /console.js", "GET /v1/status", "GET /v1/traffic", "GET /v1/object?bucket=b&key=k", "GET /v1/keys", "POST /v1/keys",
		"DELETE /v1/keys/" + description.AccessKey, "POST /v1/decommission/a1", "DELETE /v1/decommission/a1",
		"POST /v1/scrub", "POST /v1/recover", "POST /v1/fault", "GET /debug/pprof/heap", "GET /debug/pprof/profile",
	} {
		for _, password := range []string{"", cluster.Token, description.SecretKey, admin.DerivePassword("the token of another cluster")} {
			method, path, _ := strings.Cut(route, " ")
			request, err := http.NewRequestWithContext(t.Context(), method, description.Nodes[0].AdminEndpoint+path, nil)
			require.NoError(t, err)
			if password != "" {
				request.SetBasicAuth(admin.UserName, password)
			}
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			response.Body.Close()
			require.Equal(t, http.StatusUnauthorized, response.StatusCode, route)
		}
	}
}

// checkForeignNode also shows that a server without --fault-injection has no fault route.
func checkForeignNode(t *testing.T, cluster *clustertest.Cluster) {
	const token = "the token of another cluster"
	description := cluster.GetDescription()
	formatAddress := func(offset int) string {
		return fmt.Sprintf("127.0.0.1:%d", description.BasePort+offset+len(description.Nodes))
	}
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	server := exec.Command(clustertest.Binary, "server", "--zone", "a", "--join", description.Nodes[0].RPCAddress,
		"--s3-listen", formatAddress(0), "--listen", formatAddress(devcluster.MaxNodes), "--admin-listen", formatAddress(2*devcluster.MaxNodes))
	server.Env, server.Stderr = append(os.Environ(), "TYTO_TOKEN="+token), log
	require.NoError(t, server.Start())
	defer server.Wait()         //nolint:errcheck // It reports the kill.
	defer server.Process.Kill() //nolint:errcheck // The process may have exited.

	clustertest.WaitUntil(t, func() error {
		if content, _ := os.ReadFile(log.Name()); !bytes.Contains(content, []byte("waiting to join")) || !bytes.Contains(content, []byte("token")) {
			return fmt.Errorf("the log does not name the token: %s", content)
		}
		return nil
	})
	require.Len(t, cluster.WaitUntilHealthy().Nodes, 9)
	client := admin.Client{Endpoint: "http://" + formatAddress(2*devcluster.MaxNodes), Token: token}
	require.ErrorContains(t, client.CheckReady(t.Context()), "not joined")
	require.ErrorContains(t, client.InjectFault(t.Context(), admin.Fault{Action: admin.FaultIsolate}), "HTTP 404")
}

func checkInspect(t *testing.T, cluster *clustertest.Cluster) {
	client, bucket, key := cluster.NewS3Client("a1"), aws.String("inspected"), aws.String("a b/c+d")
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	body := strings.NewReader(strings.Repeat("x", 200_000))
	_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: key, Body: body})
	require.NoError(t, err)

	waitForReplicas := func(expected map[string]int) (replicas []admin.InspectedReplica) {
		clustertest.WaitUntil(t, func() error {
			output, err := runCommand(t, cluster, "inspect", "--json", *bucket+"/"+*key)
			require.NoError(t, err, output)
			var inspection admin.Inspection
			require.NoError(t, json.Unmarshal([]byte(output), &inspection))
			require.WithinDuration(t, time.Now(), inspection.Modified, time.Hour)
			replicas = inspection.Extents[0].Replicas
			actual := map[string]int{}
			for _, replica := range replicas {
				actual[replica.Checksums]++
			}
			if fmt.Sprint(actual) != fmt.Sprint(expected) {
				return fmt.Errorf("expected %v, actual %v", expected, actual)
			}
			return nil
		})
		return replicas
	}
	damaged := waitForReplicas(map[string]int{"ok": 5})[0]
	cluster.InjectFault(admin.Fault{Action: admin.FaultCorruptDisk, Disk: strings.TrimPrefix(filepath.Base(damaged.Disk), "disk")}, damaged.Node)
	waitForReplicas(map[string]int{"ok": 4, "corrupt": 1})

	output, err := runCommand(t, cluster, "inspect", *bucket+"/absent")
	require.Error(t, err)
	require.Contains(t, output, `key "absent"`)
}

func TestDemoSucceeds(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), clustertest.Binary, "dev", "--demo").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "Wrong answers: 0")
}
