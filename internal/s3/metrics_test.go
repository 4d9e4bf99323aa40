package s3

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/object"
)

func waitForCount(t *testing.T, counter prometheus.Counter, expected int) {
	t.Helper()
	require.Eventually(t, func() bool { return testutil.ToFloat64(counter) == float64(expected) }, testTimeout, time.Millisecond)
}

// pipeBody is an object.Body whose bytes the test supplies.
type pipeBody struct{ *io.PipeReader }

func (b pipeBody) WriteTo(writer io.Writer) (int64, error) { return io.Copy(writer, b.PipeReader) }
func (pipeBody) Suspend()                                  {}

func TestTransfersAreCountedWhileTheyRunAndAreNoLatencies(t *testing.T) {
	const halfSize = maxSmallBodySize
	half := strings.Repeat("x", halfSize)
	bodyReader, bodyWriter := io.Pipe()
	store := &recordingStore{get: object.GetOutput{Length: 2 * halfSize, Body: pipeBody{bodyReader}}}
	server := startServer(t, Config{Objects: store})

	download := server.start(testRequest{line: "GET /lake/key"})
	go func() {
		defer bodyWriter.Close()
		_, _ = io.WriteString(bodyWriter, half)
		for testutil.ToFloat64(server.metrics.sentBytes) != halfSize && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		_, _ = io.WriteString(bodyWriter, half)
	}()
	require.Len(t, server.receive(download, http.MethodGet).body, 2*halfSize)
	waitForCount(t, server.metrics.sentBytes, 2*halfSize)

	require.Equal(t, http.StatusOK, server.send(testRequest{line: "PUT /lake/small", body: "1"}).status)
	upload := server.start(testRequest{
		line: "PUT /lake/key", headers: []string{fmt.Sprint("content-length: ", 2*halfSize), "x-amz-content-sha256: UNSIGNED-PAYLOAD"}, body: half,
	})
	waitForCount(t, server.metrics.receivedBytes, 1+halfSize)
	require.NoError(t, upload.Close())

	require.Eventually(t, func() bool { return testutil.CollectAndCount(server.metrics.transfers) == 2 }, testTimeout, time.Millisecond)

}
