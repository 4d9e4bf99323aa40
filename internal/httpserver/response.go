package httpserver

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

const (
	statusLinePrefix = "HTTP/1.1 "
	// statusLineCapacity exceeds the length of every status line.
	statusLineCapacity = 64
)

// ErrStreamFailed is wrapped by the error of RespondStream if the fault is the body's, not the client's.
var ErrStreamFailed = errors.New("the response body failed")

// AddHeader adds a response header. name must be a token. Control characters in value become spaces.
func (e *Exchange) AddHeader(name, value string) { e.head = appendHeader(e.head, name, value) }

// AddHeaderBytes is AddHeader for a value in bytes.
func (e *Exchange) AddHeaderBytes(name string, value []byte) {
	e.head = appendHeader(e.head, name, value)
}

// ClearHeaders removes the response headers that were added so far.
func (e *Exchange) ClearHeaders() { e.head = e.head[:statusLineCapacity] }

// AddStoredHeader is AddHeader for a name and a value in bytes.
func (e *Exchange) AddStoredHeader(name, value []byte) { e.head = appendHeader(e.head, name, value) }

func appendHeader[Name, Value string | []byte](head []byte, name Name, value Value) []byte {
	head = append(append(append(head, name...), ": "...), value...)
	appended := head[len(head)-len(value):]
	for index, character := range appended {
		if (character < ' ' && character != '\t') || character == 0x7f {
			appended[index] = ' '
		}
	}
	return append(head, "\r\n"...)
}

// finishHead returns the status line and the headers, and decides whether the connection stays open.
func (e *Exchange) finishHead(status int, length int64) []byte {
	c := e.connection
	e.hasResponded, c.socket.recentTime = true, time.Now()
	c.socket.markResponse(length)
	c.isFinished = !e.isKeepAlive || !e.canSkipBody() || c.server.isKeepAliveDisabled.Load()

	head := AppendDate(append(e.head, "Date: "...), c.socket.recentTime)
	if length == LengthChunked {
		head = append(head, "\r\nTransfer-Encoding: chunked"...)
	} else if status != http.StatusNoContent && status != http.StatusNotModified {
		head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), length, 10)
	}
	if c.isFinished {
		head = append(head, "\r\nConnection: close"...)
	} else if e.isVersion10 {
		head = append(head, "\r\nConnection: keep-alive"...)
	}
	e.head = append(head, headEnd...)

	line := strconv.AppendInt(append(make([]byte, 0, statusLineCapacity), statusLinePrefix[e.sentPrefixSize:]...), int64(status), 10)
	line = append(append(append(line, ' '), http.StatusText(status)...), lineEnd...)
	head = e.head[statusLineCapacity-len(line):]
	copy(head, line)
	return head
}

func (e *Exchange) send(head, body []byte) error {
	err := e.connection.socket.writeParts(head, body)
	e.connection.isFinished = e.connection.isFinished || err != nil
	return err
}

// Respond sends the response, and does not retain body. For a HEAD request it sends only the length.
func (e *Exchange) Respond(status int, body []byte) {
	head := e.finishHead(status, int64(len(body)))
	if e.isHead() {
		body = nil
	}
	_ = e.send(head, body)
}

// RespondHead answers a HEAD request for a body of the given length.
func (e *Exchange) RespondHead(status int, length int64) {
	_ = e.send(e.finishHead(status, length), nil)
}

// RespondStream sends the headers together with the first chunk of body. Unless body yields exactly
// length bytes, the connection is closed, so the client cannot take the response for complete.
func (e *Exchange) RespondStream(status int, length int64, body io.WriterTo) error {
	e.stream = streamWriter{exchange: e, head: e.finishHead(status, length), unsentLength: length}
	err := e.stream.writeBody(body)
	switch {
	case e.stream.sendErr != nil:
		e.connection.isFinished = true
		return e.stream.sendErr
	case err == nil && e.stream.unsentLength == 0:
		return e.send(e.stream.head, nil)
	case err == nil:
		err = io.ErrUnexpectedEOF
	}
	e.connection.isFinished = true
	return fmt.Errorf("%w with %d of %d bytes unsent: %w", ErrStreamFailed, e.stream.unsentLength, length, err)
}

type streamWriter struct {
	exchange *Exchange
	// head is nil once it has been sent.
	head         []byte
	unsentLength int64
	sendErr      error
	canSuspend   bool
}

func (w *streamWriter) Write(chunk []byte) (int, error) {
	if int64(len(chunk)) > w.unsentLength {
		return 0, errors.New("it is longer than its Content-Length")
	}
	if w.sendErr != nil {
		return 0, w.sendErr
	}
	if w.canSuspend {
		return w.writeUntilStalled(chunk)
	}
	w.sendErr = w.exchange.send(w.head, chunk)
	if w.head = nil; w.sendErr != nil {
		return 0, w.sendErr
	}
	w.recordProgress(len(chunk))
	return len(chunk), nil
}

func (w *streamWriter) recordProgress(byteCount int) {
	w.unsentLength -= int64(byteCount)
	if onProgress := w.exchange.connection.server.config.OnStreamProgress; onProgress != nil {
		onProgress(byteCount)
	}
}
