package flow

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWindowsApplyToARealSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	var link Link
	require.Nil(t, link.ScheduleClient(dialed), "loopback crosses no link")
	descriptor, err := dialed.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	conn := link.newConn(dialed, systemSocket{descriptor}, ClassLarge, true)
	if conn == nil {
		t.Skip("the kernel lacks SO_BUF_LOCK")
	}
	getOption := func(level, option int) (value int) {
		require.NoError(t, descriptor.Control(func(socket uintptr) { value, err = unix.GetsockoptInt(int(socket), level, option) }))
		require.NoError(t, err)
		return value
	}
	expected, received := make([]byte, 8<<20), make(chan []byte)
	_, _ = rand.Read(expected)
	go func() {
		actual, _ := io.ReadAll(io.LimitReader(accepted, int64(len(expected))))
		received <- actual
	}()
	count, err := conn.Write(expected)
	require.NoError(t, err)
	require.Equal(t, len(expected), count)
	require.True(t, bytes.Equal(expected, <-received))
	require.Positive(t, conn.window.sampled.acknowledgedBytes)

	conn.socket.setSendWindow(64 << 10)
	require.Equal(t, 56<<10, getOption(unix.SOL_SOCKET, unix.SO_SNDBUF))
	require.NotZero(t, getOption(unix.SOL_SOCKET, unix.SO_BUF_LOCK))
	conn.SuspendWindow()
	require.Zero(t, getOption(unix.SOL_SOCKET, unix.SO_BUF_LOCK))

	conn.LimitUpload()
	require.Less(t, getOption(unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP), unlimitedReceiveWindow)
	conn.EndUpload()
	require.Equal(t, unlimitedReceiveWindow, getOption(unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP))
}
