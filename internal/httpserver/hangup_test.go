package httpserver

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

// forEachTransportWithPeer runs test with a server whose handler of /first sends its Peer, and then waits for release.
func forEachTransportWithPeer(t *testing.T, test func(t *testing.T, server *testServer, peers <-chan *Peer, release chan<- struct{})) {
	peers, release := make(chan *Peer), make(chan struct{})
	handler := func(e *Exchange) {
		peer := e.GetPeer()
		body, _ := io.ReadAll(e)
		if e.Query == "chunked" {
			_ = e.RespondChunked(http.StatusOK)
		}
		if e.Path == "/first" {
			peers <- peer
			<-release
		}
		if body = append([]byte(e.Path), body...); e.Query == "chunked" {
			_ = e.SendChunk(body)
			e.FinishChunks()
		} else {
			e.Respond(http.StatusOK, body)
		}
	}
	forEachTransport(t, Config{Handler: handler}, func(t *testing.T, server *testServer) { test(t, server, peers, release) })
}

func waitForInput(t *testing.T, peer *Peer) {
	require.Eventually(t, func() bool { return !peer.IsOpen() }, testTimeout, time.Millisecond)
}

func TestPeerIsClosedOnlyAfterTheEndOfItsInput(t *testing.T) {
	t.Parallel()
	const pipelined = "PUT /second HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\n2"
	forEachTransportWithPeer(t, func(t *testing.T, server *testServer, peers <-chan *Peer, release chan<- struct{}) {
		versions, actions := []uint16{0}, []string{"wait", "pipeline", "empty line", "close the socket"}
		if server.clientTLS != nil {
			versions, actions = []uint16{tls.VersionTLS12, tls.VersionTLS13}, append(actions, "close the stream", "close the stream after input")
		}
		for _, version := range versions {
			for _, action := range actions {
				for _, body := range []string{"", "body"} {
					for _, isOneSegment := range []bool{true, false} {
						t.Run(fmt.Sprintf("version=%x,%s,body=%q,isOneSegment=%t", version, action, body, isOneSegment), func(t *testing.T) {
							socket, err := net.Dial("tcp", server.address)
							require.NoError(t, err)
							defer socket.Close()
							buffered := &bufferedConn{Conn: socket}
							client := newTestClient(t, buffered)
							if version != 0 {
								conn := tls.Client(buffered, &tls.Config{RootCAs: server.clientTLS.RootCAs, ServerName: "127.0.0.1", MaxVersion: version})
								require.NoError(t, conn.Handshake())
								client = newTestClient(t, conn)
							}
							buffered.pending = []byte{}
							client.send(fmt.Sprintf("PUT /first HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
							var peer *Peer
							isSeparate := !isOneSegment || action == "close the socket"
							if isSeparate {
								buffered.flush(t)
								peer = <-peers
								require.True(t, peer.IsOpen())
							}
							switch action {
							case "pipeline":
								client.send(pipelined)
							case "empty line":
								client.send("\r\n")
							case "close the stream after input":
								client.send(pipelined + pipelined + pipelined)
								fallthrough
							case "close the stream":
								// This sends close_notify and no FIN, as Python's asyncio does when it closes a connection.
								require.NoError(t, client.conn.(*tls.Conn).CloseWrite())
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
								waitForInput(t, peer)
								require.False(t, peer.VerifyOpen())
								return
							}
							if isSeparate && version != 0 && action != "wait" {
								waitForInput(t, peer)
							}
							isOpen := peer.VerifyOpen() && peer.IsOpen()
							release <- struct{}{}
							require.True(t, isOpen)
							require.Equal(t, "/first"+body, client.receive("PUT").body)
							if action != "pipeline" {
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

// encryptKeyUpdate returns the KeyUpdate of a TLS_AES_128_GCM_SHA256 client that has sent one record of data.
// Package tls cannot send one.
func encryptKeyUpdate(t *testing.T, keyLog string) []byte {
	secret, err := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog)[1])
	require.NoError(t, err)
	expandLabel := func(label string, size int) []byte {
		key, err := hkdf.Expand(sha256.New, secret, fmt.Sprintf("\x00%c%c%s\x00", size, len(label), label), size)
		require.NoError(t, err)
		return key
	}
	block, err := aes.NewCipher(expandLabel("tls13 key", 16))
	require.NoError(t, err)
	gcm, err := cipher.NewGCM(block)
	require.NoError(t, err)
	nonce := expandLabel("tls13 iv", gcm.NonceSize())
	nonce[len(nonce)-1] ^= 1
	// The message requests an update in return, and is followed by its content type.
	plaintext := []byte{24, 0, 0, 1, 1, 22}
	header := []byte{23, 3, 3, 0, byte(len(plaintext) + gcm.Overhead())}
	return append(header, gcm.Seal(nil, nonce, plaintext, header)...)
}

func TestKeyUpdateAfterARequestIsNoClose(t *testing.T) {
	t.Parallel()
	forEachTransportWithPeer(t, func(t *testing.T, server *testServer, peers <-chan *Peer, release chan<- struct{}) {
		if server.clientTLS == nil {
			return
		}
		var keyLog strings.Builder
		conn, err := tls.Dial("tcp", server.address, &tls.Config{RootCAs: server.clientTLS.RootCAs, KeyLogWriter: &keyLog})
		require.NoError(t, err)
		require.Equal(t, tls.TLS_AES_128_GCM_SHA256, conn.ConnectionState().CipherSuite)
		client := newTestClient(t, conn)
		client.send(formatHead("DELETE /first"))
		peer := <-peers
		_, err = conn.NetConn().Write(encryptKeyUpdate(t, keyLog.String()))
		require.NoError(t, err)
		waitForInput(t, peer)
		isOpen := peer.VerifyOpen()
		release <- struct{}{}
		require.True(t, isOpen)
		client.expectResponse(http.StatusOK, "/first")
	})
}

// startProxy forwards one connection, and forwards a FIN as a half-close, as a TCP load balancer does.
func startProxy(t *testing.T, target string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		defer listener.Close()
		front, err := listener.Accept()
		if !assert.NoError(t, err) {
			return
		}
		defer front.Close()
		back, err := net.Dial("tcp", target)
		if !assert.NoError(t, err) {
			return
		}
		defer back.Close()
		_, _ = io.Copy(back, front)
		_ = back.(*net.TCPConn).CloseWrite()
		_, _ = io.Copy(front, back)
	})
	return listener.Addr().String()
}

func TestProbeDistinguishesACloseFromAHalfClose(t *testing.T) {
	for _, test := range []struct {
		target                string
		isHalfClosed, isProxy bool
	}{
		{"/first", true, false}, {"/first?chunked", true, false}, {"/first", true, true},
		{"/first", false, false}, {"/first?chunked", false, false}, {"/first", false, true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			forEachTransportWithPeer(t, func(t *testing.T, server *testServer, peers <-chan *Peer, release chan<- struct{}) {
				if server.clientTLS != nil {
					return
				}
				if test.isProxy {
					server.address = startProxy(t, server.address)
				}
				client := server.connect(t)
				client.send(formatHead("DELETE " + test.target))
				peer := <-peers
				if test.isHalfClosed {
					require.NoError(t, client.conn.(*net.TCPConn).CloseWrite())
				} else {
					if strings.HasSuffix(test.target, "chunked") {
						// Unread input would turn the FIN into a reset.
						_, err := client.reader.ReadByte()
						require.NoError(t, err)
					}
					require.NoError(t, client.conn.Close())
				}
				waitForInput(t, peer)
				isOpen := peer.VerifyOpen()
				release <- struct{}{}
				require.Equal(t, test.isHalfClosed, isOpen)
				if test.isHalfClosed {
					require.Equal(t, "/first", client.expectResponse(http.StatusOK, "").body)
				}
			})
		})
	}
}

func TestHalfClosedClientCountsAsClosedAfterTheLastProbe(t *testing.T) {
	t.Parallel()
	forEachTransportWithPeer(t, func(t *testing.T, server *testServer, peers <-chan *Peer, release chan<- struct{}) {
		if server.clientTLS != nil {
			return
		}
		client := server.connect(t)
		client.send(formatHead("DELETE /first"))
		require.NoError(t, client.conn.(*net.TCPConn).CloseWrite())
		peer := <-peers
		waitForInput(t, peer)
		var actual []bool
		for range 4 {
			actual = append(actual, peer.VerifyOpen())
			time.Sleep(probeValidity)
		}
		release <- struct{}{}
		require.Equal(t, []bool{true, true, true, false}, actual)
		client.expectResponse(http.StatusOK, "/first")
	})
}
