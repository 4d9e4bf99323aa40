package workload

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"syscall"
	"time"

	"github.com/tyto-store/tyto/internal/sigv4"
)

const (
	// connectionsPerSource keeps one source address well inside the ephemeral port range.
	connectionsPerSource = 10000
	// idleTimeout is below the time after which a Tyto server closes an idle connection.
	idleTimeout = 4 * time.Minute
)

// endpoint is one S3 server.
type endpoint struct {
	index int
	// host is the Host header and address is the host and port to dial.
	host, address string
	isTLS         bool
	isLoopback    bool
	// followUps holds keys that were just written through another endpoint.
	followUps chan key
}

func parseEndpoint(index int, text string) (*endpoint, error) {
	parsed, err := url.Parse(text)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" || len(parsed.Path) > 1 {
		return nil, fmt.Errorf("endpoint %q: expected http://HOST[:PORT] or https://HOST[:PORT]", text)
	}
	port := parsed.Port()
	if port == "" {
		port = parsed.Scheme
	}
	return &endpoint{
		index: index, host: parsed.Host, address: net.JoinHostPort(parsed.Hostname(), port), isTLS: parsed.Scheme == "https",
		isLoopback: net.ParseIP(parsed.Hostname()).To4().IsLoopback(), followUps: make(chan key, 256),
	}, nil
}

// request is an HTTP request without its body. It sends path-style addresses.
type request struct {
	method, path string
	// query is decoded. Both query and headers are sorted by name.
	query, headers []sigv4.Field
	payloadHash    string
	contentLength  int64
}

// connection is an HTTP/1.1 client connection for one goroutine. A general client costs several
// times the CPU per request, and would limit the measurement before the server does.
type connection struct {
	endpoint *endpoint
	credentials
	timeout time.Duration
	// ordinal counts the connections to the same endpoint.
	ordinal    int
	bufferSize int

	// lastUse is the time of the dial or of the last request.
	lastUse time.Time

	socket   net.Conn
	reader   *bufio.Reader
	output   []byte
	signed   sigv4.Request
	response response
	// hasSent is set once a part of the current request has been written.
	hasSent bool

	// raw is nil with TLS. onReadable and writeError belong to flushAndWait.
	raw        syscall.RawConn
	onReadable func(uintptr) bool
	writeError error

	timestamp       string
	timestampSecond int64
}

// connect dials unless the connection is open.
func (c *connection) connect() (err error) {
	if c.socket != nil {
		return nil
	}
	dialer := &net.Dialer{Timeout: c.timeout, KeepAlive: -1}
	if source := c.ordinal / connectionsPerSource; source > 0 && c.endpoint.isLoopback {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(1+source))}
	}
	var socket net.Conn
	if c.endpoint.isTLS {
		socket, err = tls.DialWithDialer(dialer, "tcp", c.endpoint.address, nil)
	} else {
		socket, err = dialer.Dial("tcp", c.endpoint.address)
	}
	if err != nil {
		return err
	}
	if c.reader == nil {
		c.reader = bufio.NewReaderSize(nil, c.bufferSize)
	}
	c.socket, c.raw, c.lastUse = socket, nil, time.Now()
	c.reader.Reset(socket)
	if tcp, isTCP := socket.(*net.TCPConn); isTCP {
		c.raw, err = tcp.SyscallConn()
	}
	return err
}

func (c *connection) close() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}

// closeIfExpired closes a connection that the server may have closed as idle. The next request dials again.
func (c *connection) closeIfExpired() {
	if time.Since(c.lastUse) > idleTimeout {
		c.close()
	}
}

// startRequest signs r and formats its header into c.output, to which a body may be appended.
func (c *connection) startRequest(r *request) {
	c.lastUse = time.Now()
	if c.lastUse.Unix() != c.timestampSecond {
		c.timestamp, c.timestampSecond = c.lastUse.UTC().Format(sigv4.TimeFormat), c.lastUse.Unix()
	}
	required := [...]sigv4.Field{
		{Name: "host", Value: c.endpoint.host},
		{Name: "x-amz-content-sha256", Value: r.payloadHash},
		{Name: "x-amz-date", Value: c.timestamp},
		{Name: sessionTokenHeader, Value: c.token},
	}
	headers, optional := c.signed.Headers[:0], r.headers
	for _, header := range required {
		if header.Name == sessionTokenHeader && c.token == "" {
			break
		}
		for len(optional) > 0 && optional[0].Name < header.Name {
			headers, optional = append(headers, optional[0]), optional[1:]
		}
		headers = append(headers, header)
	}
	c.signed = sigv4.Request{
		Method: r.method, Path: r.path, Query: append(c.signed.Query[:0], r.query...), Headers: append(headers, optional...),
	}

	output := append(append(append(c.output[:0], r.method...), ' '), r.path...)
	separator := byte('?')
	for _, parameter := range r.query {
		output = sigv4.AppendEscaped(append(append(append(output, separator), parameter.Name...), '='), parameter.Value)
		separator = '&'
	}
	output = append(output, " HTTP/1.1"...)
	for _, header := range c.signed.Headers {
		output = append(append(append(append(output, "\r\n"...), header.Name...), ": "...), header.Value...)
	}
	if r.method == http.MethodPut || r.method == http.MethodPost {
		output = strconv.AppendInt(append(output, "\r\ncontent-length: "...), r.contentLength, 10)
	}
	output = c.signer.AppendAuthorization(append(output, "\r\nauthorization: "...), &c.signed)
	c.output, c.hasSent = append(output, "\r\n\r\n"...), false
}

func (c *connection) extendDeadline() error { return c.socket.SetDeadline(time.Now().Add(c.timeout)) }

// flush sends and clears c.output.
func (c *connection) flush() error {
	if err := c.connect(); err != nil {
		return err
	}
	if err := c.extendDeadline(); err != nil {
		return err
	}
	return c.write()
}

func (c *connection) write() error {
	_, err := c.socket.Write(c.output)
	c.output, c.hasSent = c.output[:0], true
	return err
}

// exchange sends c.output and reads the response header. It returns the status.
func (c *connection) exchange() (int, error) {
	if err := c.connect(); err != nil {
		return 0, err
	}
	if err := c.flushAndWait(); err != nil {
		return 0, err
	}
	if err := c.response.readHeader(c.reader); err != nil {
		return 0, err
	}
	return c.response.status, nil
}

// flushAndWait saves the read that would find the socket empty, one system call in three. Writing
// inside the callback means that the poller is armed before a response can arrive.
func (c *connection) flushAndWait() error {
	if c.raw == nil || c.hasSent {
		return c.flush()
	}
	// The poller refuses to arm after the previous deadline.
	if err := c.extendDeadline(); err != nil {
		return err
	}
	if c.onReadable == nil {
		c.onReadable = func(uintptr) bool {
			if c.hasSent {
				return true
			}
			c.writeError = c.write()
			return c.writeError != nil
		}
	}
	if err := c.raw.Read(c.onReadable); err != nil {
		return err
	}
	return c.writeError
}

// describeNetworkError returns the label under which err is counted.
func describeNetworkError(err error) string {
	if timeout, ok := errors.AsType[interface {
		error
		Timeout() bool
	}](err); ok && timeout.Timeout() {
		return "timeout"
	}
	return "connection"
}
