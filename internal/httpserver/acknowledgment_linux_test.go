package httpserver

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSlowResponseLeavesAcknowledgmentsDelayed(t *testing.T) {
	// The kernel's timer expires within this time. A longer sleep has the same effect.
	const responseTime = 100 * time.Millisecond
	sockets := make(chan syscall.RawConn, 1)
	handle := func(e *Exchange) {
		time.Sleep(responseTime)
		sockets <- e.connection.raw
		e.Respond(http.StatusOK, nil)
	}
	forEachTransport(t, Config{Handler: handle}, func(t *testing.T, server *testServer) {
		client := server.connect(t)
		client.send(formatHead("GET /"))
		client.expectResponse(http.StatusOK, "")
		raw := <-sockets
		require.Eventually(t, func() bool {
			var quickMode int
			var optionErr error
			err := raw.Control(func(descriptor uintptr) {
				quickMode, optionErr = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK)
			})
			return err == nil && optionErr == nil && quickMode == 0
		}, testTimeout, time.Millisecond)
	})
}
