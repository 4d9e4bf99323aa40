package workload

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
)

// response holds the header fields that the checks use. A general parser took 6% of the
// generator's CPU time.
type response struct {
	status int
	// contentLength is unknownSize if the header is missing.
	contentLength        int64
	etag                 etag
	contentRange         []byte
	isChunked, isClosing bool
}

func (r *response) readHeader(reader *bufio.Reader) error {
	*r = response{contentLength: unknownSize, contentRange: r.contentRange[:0]}
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return err
	}
	const statusStart, statusEnd = len("HTTP/1.1 "), len("HTTP/1.1 200")
	if len(line) < statusEnd || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return fmt.Errorf("malformed status line %.40q", line)
	}
	r.status = int(parseNumber(line[statusStart:statusEnd]))
	return r.readFields(reader)
}

// readFields reads a header or a trailer, up to its empty line.
func (r *response) readFields(reader *bufio.Reader) error {
	for {
		line, err := reader.ReadSlice('\n')
		if err != nil || len(line) <= len("\r\n") {
			return err
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		hasName := func(expected string) bool {
			return len(name) == len(expected) && bytes.EqualFold(name, []byte(expected))
		}
		switch value = bytes.TrimSpace(value); {
		case hasName("content-length"):
			if r.contentLength = parseNumber(value); r.contentLength < 0 {
				return fmt.Errorf("malformed Content-Length %.40q", value)
			}
		case hasName("etag"):
			r.etag = parseETag(value)
		case hasName("content-range"):
			r.contentRange = append(r.contentRange, value...)
		case hasName("transfer-encoding"):
			r.isChunked = bytes.EqualFold(value, []byte("chunked"))
		case hasName("connection"):
			r.isClosing = bytes.EqualFold(value, []byte("close"))
		}
	}
}

// readBody passes the response body to destination, which must not fail, and returns its length.
func (c *connection) readBody(destination io.Writer) (length int64, err error) {
	switch r := &c.response; {
	case c.signed.Method == http.MethodHead || r.status == http.StatusNoContent || r.status == http.StatusNotModified:
	case r.isChunked:
		if length, err = io.Copy(destination, httputil.NewChunkedReader(c.reader)); err == nil {
			err = r.readFields(c.reader)
		}
	case r.contentLength == unknownSize:
		r.isClosing = true
		length, err = io.Copy(destination, c.reader)
	default:
		length, err = c.readFixedBody(destination, r.contentLength)
	}
	if c.response.isClosing {
		c.close()
	}
	return length, err
}

// readFixedBody passes slices of the read buffer, without a copy.
func (c *connection) readFixedBody(destination io.Writer, expected int64) (length int64, err error) {
	for deadlineLength := int64(mebibyte); length < expected && err == nil; {
		if _, err := c.reader.Peek(1); err != nil {
			return length, err
		}
		chunk, _ := c.reader.Peek(int(min(int64(c.reader.Buffered()), expected-length)))
		_, _ = destination.Write(chunk)
		_, _ = c.reader.Discard(len(chunk))
		if length += int64(len(chunk)); length >= deadlineLength {
			deadlineLength, err = length+mebibyte, c.extendDeadline()
		}
	}
	return length, err
}
