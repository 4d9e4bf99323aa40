package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type testServer struct {
	*Server
	address   string
	clientTLS *tls.Config
}

// forEachTransport runs test over TCP and over TLS, which wait for requests in different ways.
func forEachTransport(t *testing.T, config Config, test func(*testing.T, *testServer)) {
	t.Run("tcp", func(t *testing.T) { test(t, startServer(t, config)) })
	t.Run("tls", func(t *testing.T) {
		source := httptest.NewTLSServer(nil)
		source.Close()
		config.TLS = source.TLS
		server := startServer(t, config)
		server.clientTLS = source.Client().Transport.(*http.Transport).TLSClientConfig
		test(t, server)
	})
}

func startServer(t *testing.T, config Config) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &testServer{Server: NewServer(config), address: listener.Addr().String()}
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
		defer cancel()
		require.NoError(t, server.Shutdown(ctx))
		require.NoError(t, <-served)
	})
	return server
}

// echoBody answers /ignore without reading the body, and other paths with the path and the body.
func echoBody(e *Exchange) {
	if e.Err != nil {
		e.Respond(http.StatusBadRequest, []byte(e.Err.Error()))
	} else if e.Path == "/ignore" {
		e.Respond(http.StatusForbidden, nil)
	} else if body, err := io.ReadAll(e); err != nil {
		e.Respond(http.StatusBadRequest, []byte(err.Error()))
	} else {
		e.Respond(http.StatusOK, append([]byte(e.Path), body...))
	}
}

type testClient struct {
	t      *testing.T
	conn   net.Conn
	reader *bufio.Reader
}

func (s *testServer) connect(t *testing.T) *testClient {
	var conn net.Conn
	var err error
	if s.clientTLS != nil {
		conn, err = tls.Dial("tcp", s.address, s.clientTLS)
	} else {
		conn, err = net.Dial("tcp", s.address)
	}
	require.NoError(t, err)
	return newTestClient(t, conn)
}

func newTestClient(t *testing.T, conn net.Conn) *testClient {
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return &testClient{t: t, conn: conn, reader: bufio.NewReader(conn)}
}

func (c *testClient) send(text string) {
	_, err := io.WriteString(c.conn, text)
	require.NoError(c.t, err)
}

type testResponse struct {
	status  int
	header  http.Header
	isLast  bool
	body    string
	bodyErr error
}

func (c *testClient) receive(method string) testResponse {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, &http.Request{Method: method})
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return testResponse{response.StatusCode, response.Header, response.Close, string(body), err}
}

func (c *testClient) expectResponse(expectedStatus int, expectedBodyPart string) testResponse {
	c.t.Helper()
	actual := c.receive(http.MethodGet)
	require.NoError(c.t, actual.bodyErr)
	require.Equal(c.t, expectedStatus, actual.status, actual.body)
	require.Contains(c.t, actual.body, expectedBodyPart)
	return actual
}

func (c *testClient) expectClosed() {
	c.t.Helper()
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}

func formatHead(methodAndTarget string, headers ...string) string {
	head := methodAndTarget + " HTTP/1.1\r\nHost: test\r\n"
	for _, header := range headers {
		head += header + "\r\n"
	}
	return head + "\r\n"
}
