package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

func TestCORSRulesAreReadOnlyForARefusalOrAPreflight(t *testing.T) {
	const origin = "origin: https://app.test"
	preflight := testRequest{line: "OPTIONS /lake/key", headers: []string{origin, requestMethodHeader + ": GET"}}
	for _, test := range []struct {
		request           testRequest
		err               error
		expectedReadCount int64
		expectedOrigin    string
	}{
		{testRequest{line: "GET /lake/key"}, object.ErrNoSuchKey, 0, ""},
		{testRequest{line: "GET /lake/key"}.withHeaders(origin), nil, 0, "*"},
		{testRequest{line: "GET /lake/key"}.withHeaders(origin), object.ErrUnavailable, 0, "*"},
		{testRequest{line: "GET /lake/key?unknown"}.withHeaders(origin), nil, 1, "*"},
		{testRequest{line: "PUT /lake/key"}.withHeaders(origin), nil, 0, ""},
		{preflight, nil, 1, "*"},
	} {
		server := startServer(t, Config{Objects: &recordingStore{err: test.err}})
		require.Equal(t, test.expectedOrigin, server.send(test.request).header.Get("Access-Control-Allow-Origin"), test)
		require.Equal(t, test.expectedReadCount, server.policies.readCount.Load(), test)
	}

	server := startServer(t, Config{Objects: &recordingStore{}})
	server.corsReadCount.Store(maxCORSReads)
	require.Equal(t, "SlowDown", server.send(preflight).code)
	server.corsReadCount.Add(-1)
	require.Equal(t, http.StatusOK, server.send(preflight).status)
}
