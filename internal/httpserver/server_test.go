package httpserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Whatever way the bytes of pipelined requests are split into writes, each request gets its own answer.
func TestRequestsStaySynchronized(t *testing.T) {
	forEachTransport(t, Config{Handler: echoBody}, func(t *testing.T, server *testServer) {
		rapid.Check(t, func(draws *rapid.T) {
			var stream string
			var expected []string
			for index := range rapid.IntRange(1, 5).Draw(draws, "count") {
				path := fmt.Sprint("/", index)
				body := strings.Repeat(formatHead("GET /smuggled"), rapid.SampledFrom([]int{0, 1, 700, 2000}).Draw(draws, "size"))
				switch rapid.IntRange(0, 2).Draw(draws, "kind") {
				case 0:
					stream += formatHead("PUT "+path, fmt.Sprint("Content-Length: ", len(body))) + body
					expected = append(expected, path+body)
				case 1:
					stream += formatHead("PUT "+path, "Transfer-Encoding: chunked") + fmt.Sprintf("%x\r\n%s.\r\n0\r\nA: b\r\n\r\n", len(body)+1, body)
					expected = append(expected, path+body+".")
				case 2:
					stream += formatHead("PUT /ignore", fmt.Sprint("Content-Length: ", len(body))) + body
					expected = append(expected, "")
				}
			}
			sizes := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(1, 80), rapid.Just(inputBufferSize)), 0, 20).Draw(draws, "writes")
			client := server.connect(t)
			defer client.conn.Close()
			go func() {
				for _, size := range append(sizes, len(stream)) {
					count, _ := io.WriteString(client.conn, stream[:min(size, len(stream))])
					stream = stream[count:]
				}
			}()
			for _, expectedBody := range expected {
				require.Equal(draws, expectedBody, client.receive(http.MethodPut).body)
			}
		})
	})
}

// The server waits for readiness without first trying to read, so it must not lose a notification
// that arrives while it serves the previous request.
func TestRequestThatArrivesDuringTheHandlerIsServed(t *testing.T) {
	entered, resume := make(chan struct{}), make(chan struct{})
	server := startServer(t, Config{Handler: func(e *Exchange) {
		if e.Path == "/first" {
			entered <- struct{}{}
			<-resume
		}
		echoBody(e)
	}})
	client := server.connect(t)
	for round := range 200 {
		client.send(formatHead("GET /first"))
		<-entered
		client.send(formatHead("GET /second"))
		time.Sleep(time.Duration(round%3) * 100 * time.Microsecond)
		resume <- struct{}{}
		client.expectResponse(http.StatusOK, "/first")
		client.expectResponse(http.StatusOK, "/second")
	}
}

func TestExpectContinue(t *testing.T) {
	forEachTransport(t, Config{Handler: echoBody}, func(t *testing.T, server *testServer) {
		client := server.connect(t)
		for _, body := range []string{"abc", "", "def"} {
			client.send(formatHead("PUT /", "Expect: 100-continue", fmt.Sprint("Content-Length: ", len(body))))
			client.expectResponse(http.StatusContinue, "")
			client.send(body)
			client.expectResponse(http.StatusOK, "/"+body)
		}
		client.send(formatHead("PUT /ignore", "Expect: 100-continue", "Content-Length: 3"))
		require.True(t, client.expectResponse(http.StatusForbidden, "").isLast)
		client.expectClosed()
	})
}

func TestLargeUnreadBodyDoesNotLoseTheResponse(t *testing.T) {
	forEachTransport(t, Config{Handler: echoBody}, func(t *testing.T, server *testServer) {
		body := strings.Repeat("x", 16<<20)
		for _, framing := range []string{fmt.Sprint("Content-Length: ", len(body)), "Transfer-Encoding: chunked"} {
			client := server.connect(t)
			client.send(formatHead("PUT /ignore", framing) + body)
			require.True(t, client.expectResponse(http.StatusForbidden, "").isLast)
			client.expectClosed()
		}
	})
}

func TestInterruptedBodyIsAnError(t *testing.T) {
	forEachTransport(t, Config{Handler: echoBody}, func(t *testing.T, server *testServer) {
		chunked := formatHead("PUT /", "Transfer-Encoding: chunked")
		for _, request := range []string{
			formatHead("PUT /", "Content-Length: 4") + "abc", chunked + "4\r\nabc", chunked + "3\r\nabc\r\n", chunked + "3\r\nabc\r\n0\r\n",
		} {
			client := server.connect(t)
			client.send(request)
			require.NoError(t, client.conn.(interface{ CloseWrite() error }).CloseWrite())
			client.expectResponse(http.StatusBadRequest, io.ErrUnexpectedEOF.Error())
		}
	})
}

func TestConnectionReuse(t *testing.T) {
	server := startServer(t, Config{Handler: echoBody})
	for request, expectedIsLast := range map[string]bool{
		formatHead("GET /"):                                false,
		formatHead("GET /", "Connection: TE, Close"):       true,
		"GET / HTTP/1.0\r\n\r\n":                           true,
		"GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n": false,
		formatHead("PUT /", "Content-Length: 1", "Transfer-Encoding: chunked") + "0\r\n\r\n": true,
	} {
		client := server.connect(t)
		client.send(request)
		require.Equal(t, expectedIsLast, client.expectResponse(http.StatusOK, "/").isLast, request)
		if expectedIsLast {
			client.expectClosed()
		} else {
			client.send(request)
			client.expectResponse(http.StatusOK, "/")
		}
	}
}

func TestResponseHeaders(t *testing.T) {
	client := startServer(t, Config{Handler: func(e *Exchange) {
		e.AddHeader("X-Value", "a\r\nInjected: b\x00")
		if e.Path == "/empty" {
			e.Respond(http.StatusNotModified, nil)
		} else {
			e.Respond(http.StatusNotFound, []byte("body"))
		}
	}}).connect(t)
	client.send(formatHead("HEAD /") + formatHead("GET /empty") + formatHead("GET /"))
	head := client.receive(http.MethodHead)
	require.Equal(t, "4", head.header.Get("Content-Length"))
	require.Equal(t, "a  Injected: b", head.header.Get("X-Value"))
	date, err := http.ParseTime(head.header.Get("Date"))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), date, testTimeout)
	require.NotContains(t, client.expectResponse(http.StatusNotModified, "").header, "Content-Length")
	client.expectResponse(http.StatusNotFound, "body")
}

func TestAppendDate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		date := time.Unix(rapid.Int64Range(0, 1<<36).Draw(t, "seconds"), 0).In(time.FixedZone("", 3600))
		require.Equal(t, date.UTC().Format(http.TimeFormat), string(AppendDate(nil, date)))
	})
}

type readerStream struct{ io.Reader }

func (s readerStream) WriteTo(writer io.Writer) (int64, error) { return io.Copy(writer, s.Reader) }

func TestFailedStreamAbortsTheConnection(t *testing.T) {
	const length = 8 << 20
	content := strings.Repeat("x", length)
	results := make(chan error, 1)
	handler := func(e *Exchange) {
		results <- e.RespondStream(http.StatusOK, length, readerStream{map[string]io.Reader{
			"/whole":  strings.NewReader(content),
			"/short":  strings.NewReader(content[1:]),
			"/long":   io.MultiReader(strings.NewReader(content[1:]), strings.NewReader("xx")),
			"/failed": io.MultiReader(strings.NewReader("x"), iotest.ErrReader(errors.New("no replica"))),
		}[e.Path]})
	}
	forEachTransport(t, Config{Handler: handler}, func(t *testing.T, server *testServer) {
		for _, path := range []string{"/short", "/long", "/failed"} {
			client := server.connect(t)
			client.send(formatHead("GET /whole"))
			client.expectResponse(http.StatusOK, content)
			require.NoError(t, <-results)
			client.send(formatHead("GET " + path))
			require.ErrorIs(t, client.receive(http.MethodGet).bodyErr, io.ErrUnexpectedEOF)
			require.ErrorIs(t, <-results, ErrStreamFailed)
		}
	})
}

func TestClientsWithoutProgressTimeOut(t *testing.T) {
	streamResults := make(chan error, 1)
	config := Config{ProgressTimeout: 500 * time.Millisecond, ClosedWindowTimeout: time.Second, IdleTimeout: time.Second, Handler: func(e *Exchange) {
		if e.Path == "/download" {
			streamResults <- e.RespondStream(http.StatusOK, 64<<20, strings.NewReader(strings.Repeat("x", 64<<20)))
		} else {
			echoBody(e)
		}
	}}
	forEachTransport(t, config, func(t *testing.T, server *testServer) {
		idle, stalledHead, stalledReader, trickling := server.connect(t), server.connect(t), server.connect(t), server.connect(t)
		stalledHead.send("GET / HTTP/1.1\r\n")
		stalledReader.send(formatHead("GET /download"))
		trickling.send(formatHead("PUT /", "Content-Length: 100000"))
		var trickler sync.WaitGroup
		trickler.Go(func() {
			for err := error(nil); err == nil; time.Sleep(20 * time.Millisecond) {
				_, err = io.WriteString(trickling.conn, "x")
			}
		})

		// A transfer that makes progress has no total deadline.
		steady := server.connect(t)
		steady.send(formatHead("PUT /", fmt.Sprint("Content-Length: ", 60*progressSize)))
		for range 60 {
			time.Sleep(20 * time.Millisecond)
			steady.send(strings.Repeat("x", progressSize))
		}
		steady.expectResponse(http.StatusOK, "/x")

		trickling.expectResponse(http.StatusBadRequest, "timeout")
		_ = trickling.conn.Close()
		trickler.Wait()
		require.ErrorIs(t, <-streamResults, os.ErrDeadlineExceeded)
		_ = stalledReader.conn.Close()
		stalledHead.expectClosed()
		idle.expectClosed()
	})
}

func TestConnectionLimit(t *testing.T) {
	authenticateAndEcho := func(exchange *Exchange) {
		if exchange.Path == "/anonymous" || exchange.MarkAuthenticated() {
			echoBody(exchange)
		}
	}
	forEachTransport(t, Config{Handler: authenticateAndEcho, GetMaxConnections: func() int { return 1 }}, func(t *testing.T, server *testServer) {
		unauthenticated := server.connect(t)
		unauthenticated.send(formatHead("GET /anonymous"))
		unauthenticated.expectResponse(http.StatusOK, "/anonymous")
		established := server.connect(t)
		unauthenticated.expectClosed()
		established.send(formatHead("GET /"))
		established.expectResponse(http.StatusOK, "/")

		refused, err := net.Dial("tcp", established.conn.RemoteAddr().String())
		require.NoError(t, err)
		defer refused.Close()
		require.NoError(t, refused.SetDeadline(time.Now().Add(testTimeout)))
		_, err = refused.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)

		established.send(formatHead("GET /"))
		established.expectResponse(http.StatusOK, "/")
		require.NoError(t, established.conn.Close())
		require.Eventually(t, func() bool { return server.CountConnections() == 0 }, testTimeout, time.Millisecond)
	})
}

func TestShutdownFinishesRequestsUntilItsContextEnds(t *testing.T) {
	forEachTransport(t, Config{Handler: echoBody}, func(t *testing.T, server *testServer) {
		unused := server.connect(t)
		idle, finishing, stalled := server.connect(t), server.connect(t), server.connect(t)
		// Closing a connection whose TLS handshake the server has not read yet would reset it.
		idle.send(formatHead("GET /"))
		idle.expectResponse(http.StatusOK, "/")
		for _, client := range []*testClient{finishing, stalled} {
			client.send(formatHead("PUT /", "Content-Length: 1", "Expect: 100-continue"))
			client.expectResponse(http.StatusContinue, "")
		}
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- server.Shutdown(ctx) }()

		idle.expectClosed()
		_, err := unused.conn.Read(make([]byte, 1))
		require.True(t, errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET), "%v", err)
		finishing.send("x")
		require.True(t, finishing.expectResponse(http.StatusOK, "/x").isLast)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		stalled.expectClosed()
	})
}

// The end of the input shares one readiness notification with the request before it.
func TestHalfCloseThatArrivesWithARequestEndsTheConnection(t *testing.T) {
	entered, resume := make(chan struct{}), make(chan struct{})
	server := startServer(t, Config{Handler: func(e *Exchange) {
		if e.Path == "/first" {
			close(entered)
			<-resume
		}
		echoBody(e)
	}})
	open, client := server.connect(t), server.connect(t)
	open.send(formatHead("GET /before"))
	open.expectResponse(http.StatusOK, "/before")
	client.send(formatHead("GET /first"))
	<-entered
	client.send(formatHead("GET /last"))
	require.NoError(t, client.conn.(*net.TCPConn).CloseWrite())
	close(resume)
	client.expectResponse(http.StatusOK, "/first")
	client.expectResponse(http.StatusOK, "/last")
	client.expectClosed()

	open.send(formatHead("GET /after"))
	open.expectResponse(http.StatusOK, "/after")
}
