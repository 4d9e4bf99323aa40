package admin

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// A resumed node can time out an idle connection although a request has arrived on it, and net/http repeats no POST.
func TestClientSendsNoRequestOnAnIdleConnection(t *testing.T) {
	var usedAddresses sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if _, isReused := usedAddresses.LoadOrStore(request.RemoteAddr, nil); isReused {
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	for range 3 {
		_, err := Client{Endpoint: server.URL}.Fetch(t.Context(), http.MethodPost, "/v1/fault", []byte("{}"))
		require.NoError(t, err)
	}
}
