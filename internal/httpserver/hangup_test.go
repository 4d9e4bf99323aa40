package httpserver

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// bufferedConn holds its writes while pending is not nil, so that several TLS records arrive in one segment.
type bufferedConn struct {
	net.Conn
	pending []byte
}

func (c *bufferedConn) Write(data []byte) (int, error) {
	if c.pending == nil {
		return c.Conn.Write(data)
	}
	c.pending = append(c.pending, data...)
	return len(data), nil
}

func (c *bufferedConn) flush(t *testing.T) {
	require.NoError(t, c.SetWriteDeadline(time.Now().Add(testTimeout))) // tls.Conn.CloseWrite leaves it in the past.
	_, err := c.Conn.Write(c.pending)
	require.NoError(t, err)
	c.pending = []byte{}
}

func TestPeerHasClosedOnlyAfterTheEndOfItsInput(t *testing.T) {
	peers, release := make(chan Peer), make(chan struct{})
	handler := func(e *Exchange) {
		peer := e.GetPeer()
		body, _ := io.ReadAll(e)
		if e.Path == "/first" {
			peers <- peer
			<-release
		}
		e.Respond(http.StatusOK, append([]byte(e.Path), body...))
	}
	pipelined := "PUT /second HTTP/1.1\r\nHost: h\r\nAuthorization: " + strings.Repeat("x", 100) + "\r\nContent-Length: 1\r\n\r\n2"
	forEachTransport(t, Config{Handler: handler}, func(t *testing.T, server *testServer) {
		versions := []uint16{0}
		if server.clientTLS != nil {
			versions = []uint16{tls.VersionTLS12, tls.VersionTLS13}
		}
		for _, version := range versions {
			for _, action := range []string{"wait", "pipeline", "close the stream", "close the socket"} {
				for _, body := range []string{"", "body"} {
					for _, isOneSegment := range []bool{true, false} {
						t.Run(fmt.Sprintf("version=%x,%s,body=%q,isOneSegment=%t", version, action, body, isOneSegment), func(t *testing.T) {
							socket, err := net.Dial("tcp", server.address)
							require.NoError(t, err)
							defer socket.Close()
							buffered := &bufferedConn{Conn: socket}
							client := newTestClient(t, buffered)
							closeStream := socket.(*net.TCPConn).CloseWrite
							if version != 0 {
								conn := tls.Client(buffered, &tls.Config{RootCAs: server.clientTLS.RootCAs, ServerName: "127.0.0.1", MaxVersion: version})
								require.NoError(t, conn.Handshake())
								// This sends close_notify and no FIN, as Python's asyncio does when it closes a connection.
								client, closeStream = newTestClient(t, conn), conn.CloseWrite
							}
							buffered.pending = []byte{}
							client.send(fmt.Sprintf("PUT /first HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
							var peer Peer
							isSeparate := !isOneSegment || action == "close the socket" || version == 0 && action == "close the stream"
							if isSeparate {
								buffered.flush(t)
								peer = <-peers
								require.False(t, peer.HasClosed())
							}
							switch action {
							case "pipeline":
								client.send(pipelined)
							case "close the stream":
								require.NoError(t, closeStream())
							case "close the socket":
								require.NoError(t, socket.Close())
							}
							if len(buffered.pending) > 0 {
								buffered.flush(t)
							}
							if !isSeparate {
								peer = <-peers
							}
							if strings.HasPrefix(action, "close") {
								defer func() { release <- struct{}{} }()
								require.Eventually(t, peer.HasClosed, testTimeout, time.Millisecond)
								return
							}
							time.Sleep(10 * time.Millisecond)
							hasClosed := peer.HasClosed()
							release <- struct{}{}
							require.False(t, hasClosed)
							require.Equal(t, "/first"+body, client.receive("PUT").body)
							if action == "wait" {
								client.send(pipelined)
								buffered.flush(t)
							}
							require.Equal(t, "/second2", client.receive("PUT").body)
						})
					}
				}
			}
		}
	})
}
