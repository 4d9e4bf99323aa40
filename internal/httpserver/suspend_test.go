package httpserver

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// suspendableReader reports each Suspend.
type suspendableReader struct {
	*bytes.Reader
	suspended chan struct{}
}

func (r suspendableReader) Suspend() {
	select {
	case r.suspended <- struct{}{}:
	default:
	}
}

func TestBodyOfAStalledClientIsSuspendedAndResumed(t *testing.T) {
	// The kernel's buffers hold less than this before the client has read anything.
	expected, suspensions := make([]byte, 16<<20), make(chan chan struct{}, 1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	config := Config{ProgressTimeout: 3 * time.Second, Handler: func(e *Exchange) {
		_ = e.RespondStream(http.StatusOK, int64(len(expected)), suspendableReader{bytes.NewReader(expected), <-suspensions})
	}}
	forEachTransport(t, config, func(t *testing.T, server *testServer) {
		suspended := make(chan struct{}, 1)
		suspensions <- suspended
		client := server.connect(t)
		client.send(formatHead("GET /"))
		select {
		case <-suspended:
		case <-time.After(testTimeout):
			require.FailNow(t, "the body was not suspended")
		}
		response, err := http.ReadResponse(client.reader, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		actual, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	})
}
