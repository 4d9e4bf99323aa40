package s3api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

// startStalledRequest sends the head of request and bodyStart, and waits for the first response line.
func (f *fixture) startStalledRequest(request *http.Request, bodyStart []byte, expectedLine string) {
	conn, err := net.Dial("tcp", request.URL.Host)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(clustertest.Timeout)))
	require.NoError(f.t, conn.(*net.TCPConn).SetReadBuffer(4096))
	writer := bufio.NewWriter(conn)
	fmt.Fprintf(writer, "%s %s HTTP/1.1\r\nHost: %s\r\n", request.Method, request.URL.RequestURI(), request.URL.Host)
	require.NoError(f.t, request.Header.Write(writer))
	fmt.Fprintf(writer, "\r\n%s", bodyStart)
	require.NoError(f.t, writer.Flush())
	actualLine, err := bufio.NewReader(conn).ReadString('\n')
	require.NoError(f.t, err)
	require.Equal(f.t, expectedLine+"\r\n", actualLine)
}

// The stalled transfers ask for many times a node's memory budgets, and time out only after 30 s.
func TestStalledClientsBlockNobody(t *testing.T) {
	const stalledCount = 100
	f := createFixture(t, clustertest.Start(t, devcluster.Config{}))
	f.reader = f.writer
	original := generateContent(32 << 20)
	f.put("large", original)
	for range stalledCount {
		f.startStalledRequest(f.signRequest(http.MethodGet, "/large", time.Now()), nil, "HTTP/1.1 200 OK")
		for _, size := range []int{100_000, len(original)} {
			request := f.signRequest(http.MethodPut, "/large", time.Now(), "Expect: 100-continue")
			request.Header.Set("Content-Length", fmt.Sprint(size))
			f.startStalledRequest(request, original[:1000], "HTTP/1.1 100 Continue")
		}
	}

	f.expectContent("large", original)
	for _, size := range []int{1000, 16 << 20} {
		expected := generateContent(size)
		f.put("large", expected)
		f.expectContent("large", expected)
	}
}
