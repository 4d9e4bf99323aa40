package cluster_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

// startLoneServer runs shellPrefix and then a server, and returns once that has dialed its seed, which never answers.
func startLoneServer(t *testing.T, shellPrefix string, stderr io.Writer) *exec.Cmd {
	seed, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { seed.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	server := exec.CommandContext(ctx, "sh", "-c", shellPrefix+` exec "$0" "$@"`, clustertest.Binary, "server", "--zone", "a",
		"--join", seed.Addr().String(), "--s3-listen", "127.0.0.1:0", "--listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0")
	server.Env, server.Stderr = append(os.Environ(), "TYTO_TOKEN=the token of a cluster that does not exist"), stderr
	require.NoError(t, server.Start())
	require.NoError(t, seed.SetDeadline(time.Now().Add(30*time.Second)))
	connection, err := seed.Accept()
	require.NoError(t, err)
	connection.Close()
	return server
}

// checkCleanStop makes the server log a line, too.
func checkCleanStop(t *testing.T, server *exec.Cmd) {
	require.NoError(t, server.Process.Signal(syscall.SIGTERM))
	require.NoError(t, server.Wait())
}

func TestServerOutlastsTheReaderOfItsLog(t *testing.T) {
	for _, fault := range []string{"closed", "blocked"} {
		t.Run(fault, func(t *testing.T) {
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
			_, err = writer.Write(make([]byte, 4<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			if fault == "closed" {
				reader.Close()
			}
			checkCleanStop(t, startLoneServer(t, "", writer))
		})
	}
}

func TestServerIgnoresSIGHUP(t *testing.T) {
	server := startLoneServer(t, "", t.Output())
	require.NoError(t, server.Process.Signal(syscall.SIGHUP))
	time.Sleep(100 * time.Millisecond) // A later signal could overtake it.
	checkCleanStop(t, server)
}

func TestServerAcceptsTheMinimumHardDescriptorLimit(t *testing.T) {
	checkCleanStop(t, startLoneServer(t, "ulimit -Sn 512 && ulimit -Hn 1024 &&", t.Output()))
}

func TestProbesAnswerWhileADiskIsStalledAtTheStart(t *testing.T) {
	diskPath := t.TempDir()
	require.NoError(t, syscall.Mkfifo(filepath.Join(diskPath, "label"), 0o600)) // Opening it blocks.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	adminAddress := listener.Addr().String()
	require.NoError(t, listener.Close())
	server := exec.CommandContext(t.Context(), clustertest.Binary, "server", "--zone", "a", "--disk", diskPath,
		"--join", adminAddress, "--s3-listen", "127.0.0.1:0", "--listen", "127.0.0.1:0", "--admin-listen", adminAddress)
	server.Env, server.Stderr = append(os.Environ(), "TYTO_TOKEN=the token of a cluster that does not exist", "RUNTIME_DIRECTORY="+t.TempDir()), t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // It reports the kill.
	clustertest.WaitUntil(t, func() error {
		connection, err := net.Dial("tcp", adminAddress)
		if err == nil {
			err = connection.Close()
		}
		return err
	})
	client := http.Client{Timeout: 15 * time.Second} // Half of the stall timeout.
	for path, expected := range map[string]int{"/livez": http.StatusOK, "/metrics": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
		response, err := client.Get("http://" + adminAddress + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, path)
	}
}

func TestNodeThatIsOpeningItsDisksDoesNotCountAsStarted(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	cluster.Apply(cluster.Kill, devcluster.AllNodes)
	node := cluster.GetNodes("a1")[0]
	labelPath := filepath.Join(node.Disks[0], "label")
	require.NoError(t, os.Remove(labelPath))
	require.NoError(t, syscall.Mkfifo(labelPath, 0o600)) // Opening it blocks.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	restartResult := make(chan error, 1)
	go func() { restartResult <- cluster.Restart(ctx, node.Name) }()
	clustertest.WaitUntil(t, func() error {
		_, err := cluster.GetAdminClient(node).Fetch(ctx, http.MethodGet, "/livez", nil)
		return err
	})
	_, findError := cluster.FindLiveAdminClient(ctx)
	time.Sleep(200 * time.Millisecond) // Restart polls every 20 ms.
	cancel()
	restartError := <-restartResult
	cluster.Apply(cluster.Kill, node.Name)
	require.ErrorIs(t, restartError, context.Canceled)
	require.Error(t, findError)
}
