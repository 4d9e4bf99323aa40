package httpserver

import (
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

// Header is a request header. Name is in lower case, and Value has no surrounding white space.
type Header = struct{ Name, Value string }

// Values of Exchange.ContentLength for a request without a Content-Length header.
const (
	LengthChunked = -1
	LengthAbsent  = -2
)

// Stream is a response body that is produced while it is sent.
type Stream interface {
	io.WriterTo
	io.ReadCloser
}

// Exchange is one request and its response. Its strings share one allocation, and stay valid after the
// handler returns.
type Exchange struct {
	Method string
	// Path and Query are percent-encoded, as they were sent.
	Path, Query   string
	Headers       []Header
	ContentLength int64

	request         *fasthttp.RequestCtx
	progressTimeout time.Duration
	head            []byte
}

var exchangePool = sync.Pool{New: func() any { return new(Exchange) }}

func (s *Server) handleRequest(request *fasthttp.RequestCtx) {
	e := exchangePool.Get().(*Exchange)
	e.request, e.progressTimeout = request, s.config.ProgressTimeout
	e.head = append(append(e.head[:0], request.Method()...), ' ')
	e.head = append(append(e.head, request.Request.Header.RequestURI()...), '\n')
	for name, value := range request.Request.Header.AllInOrder() {
		for _, character := range name {
			if 'A' <= character && character <= 'Z' {
				character += 'a' - 'A'
			}
			e.head = append(e.head, character)
		}
		e.head = append(append(append(e.head, ':'), value...), '\n')
	}
	line, rest, _ := strings.Cut(string(e.head), "\n")
	e.Method, line, _ = strings.Cut(line, " ")
	e.Path, e.Query, _ = strings.Cut(line, "?")
	e.Headers, e.ContentLength = e.Headers[:0], LengthAbsent
	for line := range strings.Lines(rest) {
		name, value, _ := strings.Cut(line[:len(line)-1], ":")
		e.Headers = append(e.Headers, Header{name, value})
		if name == "content-length" || name == "transfer-encoding" {
			e.ContentLength = int64(request.Request.Header.ContentLength())
		}
	}
	s.config.Handler(e)
	e.request = nil
	exchangePool.Put(e)
}

// Read reads the request body. It returns os.ErrDeadlineExceeded if the client makes no progress.
func (e *Exchange) Read(buffer []byte) (int, error) {
	body := e.request.RequestBodyStream()
	if body == nil {
		return 0, io.EOF
	}
	if err := e.request.Conn().SetReadDeadline(time.Now().Add(e.progressTimeout)); err != nil {
		return 0, err
	}
	return body.Read(buffer)
}

// AddHeader adds a response header. Line breaks in value become spaces.
func (e *Exchange) AddHeader(name, value string) { e.request.Response.Header.Add(name, value) }

// AddHeaderBytes is AddHeader for a value that the caller may reuse.
func (e *Exchange) AddHeaderBytes(name string, value []byte) {
	e.request.Response.Header.AddBytesV(name, value)
}

// AddStoredHeader is AddHeaderBytes for a name in bytes.
func (e *Exchange) AddStoredHeader(name, value []byte) {
	e.request.Response.Header.AddBytesKV(name, value)
}

// Respond sends the response. The caller may reuse body afterwards.
func (e *Exchange) Respond(status int, body []byte) {
	e.request.SetStatusCode(status)
	e.request.SetBody(body)
}

// RespondHead answers a HEAD request for a body of the given length.
func (e *Exchange) RespondHead(status int, length int64) {
	e.request.SetStatusCode(status)
	e.request.Response.Header.SetContentLength(int(length))
}

// RespondStream sends length bytes of body and closes it. If body fails, the connection is aborted.
func (e *Exchange) RespondStream(status int, length int64, body Stream) {
	e.request.SetStatusCode(status)
	e.request.SetBodyStream(&timedStream{Stream: body, connection: e.request.Conn(), timeout: e.progressTimeout}, int(length))
}

// timedStream extends the write deadline before each chunk.
type timedStream struct {
	Stream
	connection  net.Conn
	timeout     time.Duration
	destination io.Writer
}

func (s *timedStream) Read(buffer []byte) (int, error) {
	if err := s.connection.SetWriteDeadline(time.Now().Add(s.timeout)); err != nil {
		return 0, err
	}
	return s.Stream.Read(buffer)
}

func (s *timedStream) WriteTo(destination io.Writer) (int64, error) {
	s.destination = destination
	return s.Stream.WriteTo(s)
}

func (s *timedStream) Write(chunk []byte) (int, error) {
	if err := s.connection.SetWriteDeadline(time.Now().Add(s.timeout)); err != nil {
		return 0, err
	}
	return s.destination.Write(chunk)
}
