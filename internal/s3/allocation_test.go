//go:build !race

package s3

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

// cachedStore answers every GET from memory.
type cachedStore struct {
	recordingStore
	output object.GetOutput
}

func (s *cachedStore) GetObject(context.Context, object.GetInput) (object.GetOutput, error) {
	return s.output, nil
}

// The two allocations are the request's head and its key. The race detector empties pools at random.
func TestCachedGetAllocatesTwice(t *testing.T) {
	output := object.GetOutput{Info: object.Info{Headers: createPairs("Content-Type", "text/csv")}, IsPartial: true, Data: make([]byte, 8192)}
	conn := startServer(t, Config{Objects: &cachedStore{output: output}}).connect()
	request := []byte(testRequest{line: "GET /lake/table/part-0.csv", headers: []string{"range: bytes=0-8191"}}.encode(t))
	response := make([]byte, 2*len(output.Data))
	var err error
	actual := testing.AllocsPerRun(1000, func() {
		if _, err = conn.Write(request); err == nil {
			_, err = io.ReadAtLeast(conn, response, len(output.Data))
		}
	})
	require.NoError(t, err)
	require.Contains(t, string(response), "HTTP/1.1 206")
	require.LessOrEqual(t, actual, 2.0)
}
