package socketio

import (
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// openPair returns the descriptor of one end of a TCP connection, and the other end.
func openPair(t *testing.T) (descriptor uintptr, remote *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	remote, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	local, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	raw, err := local.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(open uintptr) { descriptor = open }))
	EnableDrainReports(descriptor)
	return descriptor, remote
}

func waitForInput(t *testing.T, descriptor uintptr) {
	require.Eventually(t, func() bool { return Poll(descriptor, unix.POLLIN) != 0 }, time.Minute, time.Millisecond)
}

func TestReadReportsWhetherInputRemains(t *testing.T) {
	descriptor, remote := openPair(t)
	buffer := make([]byte, 4)
	_, _, err := Read(descriptor, buffer)
	require.ErrorIs(t, err, ErrWouldBlock)

	_, err = remote.Write([]byte("abcdefgh"))
	require.NoError(t, err)
	waitForInput(t, descriptor)
	for _, expected := range []string{"abcd", "efgh"} {
		count, isDrained, err := Read(descriptor, buffer)
		require.NoError(t, err)
		require.Equal(t, expected, string(buffer[:count]))
		require.Equal(t, expected == "efgh" && runtime.GOOS == "linux", isDrained)
	}
}

func TestSocketIsNotDrainedBeforeItsEnd(t *testing.T) {
	descriptor, remote := openPair(t)
	_, err := remote.Write([]byte("last"))
	require.NoError(t, err)
	require.NoError(t, remote.CloseWrite())
	// The linger of Close makes it wait until the FIN is acknowledged.
	require.NoError(t, remote.SetLinger(60))
	require.NoError(t, remote.Close())
	waitForInput(t, descriptor)

	buffer := make([]byte, 100)
	count, isDrained, err := Read(descriptor, buffer)
	require.NoError(t, err)
	require.Equal(t, "last", string(buffer[:count]))
	require.False(t, isDrained)
	_, _, err = Read(descriptor, buffer)
	require.ErrorIs(t, err, io.EOF)
}

func TestWriteReturnsWhenTheSocketIsFull(t *testing.T) {
	descriptor, remote := openPair(t)
	require.Equal(t, 8, Write(descriptor, []byte("head"), []byte("body")))
	total, body := 0, make([]byte, 256<<10)
	for count := 1; count > 0; total += count {
		count = Write(descriptor, nil, body)
	}
	actual := make([]byte, 8+total)
	_, err := io.ReadFull(remote, actual)
	require.NoError(t, err)
	require.Equal(t, "headbody", string(actual[:8]))
}

func TestCallsDoNotAllocate(t *testing.T) {
	descriptor, _ := openPair(t)
	buffer := make([]byte, 8)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		DelayAcknowledgments(descriptor)
		_, _, _ = Read(descriptor, buffer)
		Write(descriptor, buffer, buffer)
	}))
}
