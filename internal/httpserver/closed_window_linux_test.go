package httpserver

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowReaderIsServedWhileItsWindowIsClosed(t *testing.T) {
	const size = 16 << 20
	config := Config{ProgressTimeout: 200 * time.Millisecond, Handler: func(e *Exchange) {
		_ = e.RespondStream(http.StatusOK, size, strings.NewReader(strings.Repeat("x", size)))
	}}
	forEachTransport(t, config, func(t *testing.T, server *testServer) {
		client := server.connect(t)
		client.send(formatHead("GET /"))
		response, err := http.ReadResponse(client.reader, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		// This is the minimum rate, at which the kernel opens the window once in many timeouts.
		const slowReadCount = 10
		for range slowReadCount {
			time.Sleep(config.ProgressTimeout)
			_, err := io.CopyN(io.Discard, response.Body, progressSize)
			require.NoError(t, err)
		}
		count, err := io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.EqualValues(t, size-slowReadCount*progressSize, count)
	})
}

func TestOnlyAnEighthOfTheConnectionsWaitBehindAClosedWindow(t *testing.T) {
	const size = 16 << 20
	body, results := strings.Repeat("x", size), make(chan error, 2)
	server := startServer(t, Config{ProgressTimeout: 200 * time.Millisecond, GetMaxConnections: func() int { return 8 }, Handler: func(e *Exchange) {
		results <- e.RespondStream(http.StatusOK, size, strings.NewReader(body))
	}})
	for range 2 {
		client := server.connect(t)
		defer client.conn.Close()
		client.send(formatHead("GET /"))
	}
	select {
	case err := <-results:
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	case <-time.After(testTimeout):
		require.FailNow(t, "both connections are still open")
	}
	require.Eventually(t, func() bool { return server.closedWindowCount.Load() == 1 }, testTimeout, time.Millisecond)
}
