package httpserver

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/tyto-store/tyto/internal/ascii"
)

const (
	// maxHeadSize bounds the request line and the headers together.
	maxHeadSize    = 24 << 10
	maxHeaderCount = 512
)

// The reasons for which a request cannot be parsed.
var (
	ErrMalformedRequest = errors.New("the HTTP request is malformed")
	ErrHeadTooLarge     = fmt.Errorf("the HTTP request has more than %d headers or %d bytes of them", maxHeaderCount, maxHeadSize)
)

var (
	lineEnd = []byte("\r\n")
	headEnd = []byte("\r\n\r\n")
)

// lowerCaseTokens maps each character that a token may contain to its lower case, and others to 0.
var lowerCaseTokens = func() (table [256]byte) {
	for _, character := range []byte("abcdefghijklmnopqrstuvwxyz0123456789!#$%&'*+-.^_`|~") {
		table[character] = character
		table[bytes.ToUpper([]byte{character})[0]] = character
	}
	return table
}()

// IsToken reports whether text is a valid method or header name.
func IsToken(text string) bool {
	for index := range len(text) {
		if lowerCaseTokens[text[index]] == 0 {
			return false
		}
	}
	return text != ""
}

func newMalformedError(reason string) error { return fmt.Errorf("%w: %s", ErrMalformedRequest, reason) }

// readHead consumes and parses the request line and the headers.
func (e *Exchange) readHead() error {
	input := e.connection.input
	for searched := 0; ; {
		if _, err := input.Peek(searched + 1); err != nil {
			return err
		}
		buffered, _ := input.Peek(min(input.Buffered(), maxHeadSize))
		start := max(searched-len(headEnd), 0)
		end := bytes.Index(buffered[start:], headEnd)
		switch searched = len(buffered); {
		case end >= 0:
			return e.consumeHead(buffered[:start+end+len(headEnd)])
		case searched == maxHeadSize:
			return ErrHeadTooLarge
		case lowerCaseTokens[buffered[0]] == 0 && buffered[0] != '\r':
			return newMalformedError("it does not start with a method; is the client using TLS?")
		}
	}
}

// consumeHead parses head, the buffered input up to and including the empty line.
func (e *Exchange) consumeHead(head []byte) error {
	// Some clients send an empty line after a body.
	err := e.parseHead(bytes.TrimPrefix(head[:len(head)-len(lineEnd)], lineEnd))
	_, _ = e.connection.input.Discard(len(head))
	return err
}

// parseHead parses lines that each end in CRLF. It accepts no other line ending and no folded line, so
// that it cannot disagree with a proxy about where a request ends.
func (e *Exchange) parseHead(head []byte) error {
	lineCount := 0
	for rest := head; len(rest) > 0; lineCount++ {
		end := bytes.IndexByte(rest, '\n')
		if end < 1 || rest[end-1] != '\r' {
			return newMalformedError("a line does not end in CRLF")
		}
		if lineCount > 0 && !lowerCaseName(rest) {
			return newMalformedError("a header name is not a token followed by a colon")
		}
		rest = rest[end+1:]
	}
	if lineCount > maxHeaderCount+1 {
		return ErrHeadTooLarge
	}
	if bytes.Count(head, lineEnd[:1]) != lineCount || bytes.IndexByte(head, 0) >= 0 {
		return newMalformedError("a line contains CR or NUL")
	}
	line, rest := cutLine(string(head))
	authority, err := e.parseRequestLine(line)
	if err != nil {
		return err
	}
	for rest != "" {
		line, rest = cutLine(rest)
		colon := strings.IndexByte(line, ':')
		header := Header{line[:colon], ascii.TrimSpace(line[colon+1:])}
		if authority != "" && header.Name == "host" {
			header.Value = authority // RFC 9112, section 3.2.2.
		}
		e.Headers = append(e.Headers, header)
	}
	return e.interpretHeaders()
}

// lowerCaseName converts the header name that starts line in place, and reports whether it is valid.
func lowerCaseName(line []byte) bool {
	for index, character := range line {
		lowerCase := lowerCaseTokens[character]
		if lowerCase == 0 {
			return character == ':' && index > 0
		}
		line[index] = lowerCase
	}
	return false
}

func cutLine(text string) (line, rest string) {
	end := strings.IndexByte(text, '\r')
	if end < 0 {
		return text, ""
	}
	return text[:end], text[end+len(lineEnd):]
}

// parseRequestLine returns the authority if the target is a URL.
func (e *Exchange) parseRequestLine(line string) (authority string, err error) {
	method, rest, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(rest, " ")
	if !IsToken(method) || target == "" || (version != "HTTP/1.1" && version != "HTTP/1.0") {
		return "", newMalformedError("expected the request line METHOD TARGET HTTP/1.1")
	}
	e.Method, e.isVersion10 = method, version == "HTTP/1.0"
	e.Path, e.Query, _ = strings.Cut(target, "?")
	if target[0] != '/' {
		_, location, isAbsolute := strings.Cut(e.Path, "://")
		if !isAbsolute {
			return "", newMalformedError("the target is neither a path nor a URL")
		}
		authority, e.Path, _ = strings.Cut(location, "/")
		e.Path = "/" + e.Path
	}
	return authority, nil
}

// interpretHeaders applies the headers that frame the message and control the connection.
func (e *Exchange) interpretHeaders() error {
	hostCount, isChunked, isClose, isKeepAlive := 0, false, false, !e.isVersion10
	for _, header := range e.Headers {
		switch header.Name {
		case "host":
			hostCount++
		case "content-length":
			length, err := strconv.ParseUint(header.Value, 10, 63)
			if err != nil || e.ContentLength != LengthAbsent {
				return newMalformedError("Content-Length is repeated or is not a number of bytes")
			}
			e.ContentLength = int64(length)
		case "transfer-encoding":
			if isChunked || e.isVersion10 || !ascii.EqualFold(header.Value, "chunked") {
				return newMalformedError("the only supported Transfer-Encoding is chunked, in HTTP/1.1")
			}
			isChunked = true
		case "expect":
			e.owesContinue = !e.isVersion10 && ascii.EqualFold(header.Value, "100-continue")
		case "connection":
			for option := range strings.SplitSeq(header.Value, ",") {
				isClose = isClose || ascii.EqualFold(ascii.TrimSpace(option), "close")
				isKeepAlive = isKeepAlive || ascii.EqualFold(ascii.TrimSpace(option), "keep-alive")
			}
		}
	}
	if hostCount > 1 || (hostCount == 0 && !e.isVersion10) {
		return newMalformedError("expected one Host header")
	}
	if isChunked {
		// RFC 9112 requires closing the connection after a request that has both kinds of length.
		isClose = isClose || e.ContentLength != LengthAbsent
		e.ContentLength = LengthChunked
	}
	e.isKeepAlive = isKeepAlive && !isClose
	return nil
}

// isWhole reports whether the parsed request is exactly the rest of the buffered input.
func (e *Exchange) isWhole() bool {
	return e.ContentLength != LengthChunked && max(e.ContentLength, 0) == int64(e.connection.input.Buffered())
}

func (e *Exchange) isHead() bool { return e.Method == http.MethodHead }
