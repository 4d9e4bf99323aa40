package httpserver

import (
	"io"
	"net/http"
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
