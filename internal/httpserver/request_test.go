package httpserver

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// parseRequest parses the first request of input, and returns it with its body and the rest of input.
func parseRequest(input io.Reader) (e *Exchange, body, rest []byte, err error) {
	reader := bufio.NewReaderSize(input, inputBufferSize)
	e = acquireExchange(&connection{input: reader})
	if err := e.readHead(); err != nil {
		return nil, nil, nil, err
	}
	e.owesContinue = false
	e.startBody()
	if body, err = io.ReadAll(e); err != nil {
		return nil, nil, nil, err
	}
	if e.connection.input != nil {
		input = reader
	}
	rest, err = io.ReadAll(input)
	return e, body, rest, err
}

func TestRequestIsPassedAsSent(t *testing.T) {
	const request = "\r\nPUT /a//../%2F+?x=%20&y HTTP/1.1\r\nHOST: h\r\nX-Amz-Meta-A: \t One  two \r\nx-amz-meta-a:\r\n" +
		"Content-Length: 2\r\n\r\nabNEXT"
	for _, input := range []io.Reader{strings.NewReader(request), iotest.OneByteReader(strings.NewReader(request))} {
		actual, body, rest, err := parseRequest(input)
		require.NoError(t, err)
		require.Equal(t, []string{"PUT", "/a//../%2F+", "x=%20&y", "ab", "NEXT"},
			[]string{actual.Method, actual.Path, actual.Query, string(body), string(rest)})
		require.Equal(t, []Header{{"host", "h"}, {"x-amz-meta-a", "One  two"}, {"x-amz-meta-a", ""}, {"content-length", "2"}}, actual.Headers)
	}

	actual, _, _, err := parseRequest(strings.NewReader(formatHead("GET http://other/bucket/key?acl")))
	require.NoError(t, err)
	require.Equal(t, []string{"/bucket/key", "acl"}, []string{actual.Path, actual.Query})
	require.Equal(t, []Header{{"host", "other"}}, actual.Headers)
}

var malformedRequests = []string{
	formatHead("PUT /", "Content-Length: -1"),
	formatHead("PUT /", "Content-Length: +1"),
	formatHead("PUT /", "Content-Length: 1, 1"),
	formatHead("PUT /", "Content-Length: 99999999999999999999"),
	formatHead("PUT /", "Content-Length: 1", "Content-Length: 2"),
	formatHead("PUT /", "Content-Length : 1"),
	formatHead("PUT /", "Transfer-Encoding: gzip, chunked"),
	formatHead("PUT /", "Transfer-Encoding: chunked", "Transfer-Encoding: chunked"),
	formatHead("PUT /", "A: b", " folded"),
	formatHead("PUT /", "A: b\nContent-Length: 1"),
	formatHead("PUT /", "A: b\rContent-Length: 1"),
	formatHead("PUT /", "A: \x00"),
	formatHead("PUT /", ": b"),
	formatHead("PUT /", "Host: other"),
	formatHead("PUT /a b"),
	formatHead("PUT key"),
	"GET / HTTP/1.1\r\n\r\n",
	"GET / HTTP/2.0\r\nHost: test\r\n\r\n",
	"PUT / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n",
	"\r\n\r\n",
	"\x16\x03\x01",
}

func TestMalformedRequestEndsTheConnection(t *testing.T) {
	forEachTransport(t, Config{Handler: echoBody}, func(t *testing.T, server *testServer) {
		for _, request := range malformedRequests {
			client := server.connect(t)
			client.send(request + formatHead("GET /smuggled"))
			require.True(t, client.expectResponse(http.StatusBadRequest, ErrMalformedRequest.Error()).isLast, "%q", request)
			client.expectClosed()
		}
		for _, headers := range []string{"A: " + strings.Repeat("b", 2*inputBufferSize), strings.Repeat("A: b\r\n", maxHeaderCount) + "A: b"} {
			client := server.connect(t)
			client.send(formatHead("GET /", headers))
			client.expectResponse(http.StatusBadRequest, ErrHeadTooLarge.Error())
			client.expectClosed()
		}
	})
}

// FuzzRequest checks that wherever both accept a request, this package and net/http agree on its body
// and on where the next request starts.
func FuzzRequest(f *testing.F) {
	for _, request := range malformedRequests {
		f.Add([]byte(request))
	}
	f.Add([]byte(formatHead("PUT /a?b", "Content-Length: 3") + "abcNEXT"))
	f.Add([]byte(formatHead("PUT /a", "Transfer-Encoding: chunked") + "3;x=y\r\nabc\r\n0\r\nA: b\r\n\r\nNEXT"))
	f.Fuzz(func(t *testing.T, input []byte) {
		actual, actualBody, actualRest, err := parseRequest(bytes.NewReader(input))
		if err != nil {
			return
		}
		reader := bufio.NewReader(bytes.NewReader(input))
		expected, err := http.ReadRequest(reader)
		if err != nil {
			return
		}
		expectedBody, err := io.ReadAll(expected.Body)
		if err != nil {
			return
		}
		expectedRest, _ := io.ReadAll(reader)
		require.Equal(t, fmt.Sprintf("%s %q %q", expected.Method, expectedBody, expectedRest),
			fmt.Sprintf("%s %q %q", actual.Method, actualBody, actualRest))
	})
}
