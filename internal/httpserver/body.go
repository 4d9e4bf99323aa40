package httpserver

import (
	"bytes"
	"errors"
	"io"
	"net/http/httputil"
)

// maxDiscardedSize is the most of an unread body that is discarded to keep the connection open.
const maxDiscardedSize = 256 << 10

var continueResponse = []byte("HTTP/1.1 100 Continue\r\n\r\n")

func (e *Exchange) startBody() {
	switch {
	case e.Err != nil:
		e.bodyErr = e.Err
	case e.ContentLength == LengthChunked:
		e.chunks = httputil.NewChunkedReader(e.connection.input)
	case e.ContentLength > 0:
		e.unreadLength = e.ContentLength
	default:
		// Without 100 Continue for an empty body, botocore misreads the connection's next response.
		if e.bodyErr = e.sendContinue(); e.bodyErr == nil {
			e.endBody()
		}
	}
}

func (e *Exchange) sendContinue() error {
	if !e.owesContinue {
		return nil
	}
	e.owesContinue = false
	return e.connection.socket.writeParts(continueResponse, nil)
}

// endBody frees the input buffer, so that a request that waits for storage does not hold one.
func (e *Exchange) endBody() {
	e.bodyErr = io.EOF
	e.connection.releaseInput()
	e.peer.observeEndOfBody()
}

// Read reads the request body. It returns io.ErrUnexpectedEOF if the client closes the connection
// early, and os.ErrDeadlineExceeded if the client makes no progress. Every error is permanent.
func (e *Exchange) Read(buffer []byte) (count int, err error) {
	if e.bodyErr == nil {
		e.bodyErr = e.sendContinue()
	}
	if e.bodyErr != nil {
		return 0, e.bodyErr
	}
	if e.chunks != nil {
		if count, err = e.chunks.Read(buffer); errors.Is(err, io.EOF) {
			err = e.skipTrailers()
		}
	} else {
		count, err = e.connection.input.Read(buffer[:min(int64(len(buffer)), e.unreadLength)])
		if e.unreadLength -= int64(count); e.unreadLength == 0 {
			err = io.EOF
		} else if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
	}
	if e.bodyErr = err; errors.Is(err, io.EOF) {
		e.endBody()
	}
	return count, err
}

// skipTrailers consumes the end of a chunked body, and returns io.EOF if it is well-formed.
func (e *Exchange) skipTrailers() error {
	for size := 0; size < maxHeadSize; {
		line, err := e.connection.input.ReadSlice('\n')
		switch size += len(line); {
		case err == io.EOF:
			return io.ErrUnexpectedEOF
		case err != nil:
			return err
		case bytes.Equal(line, lineEnd):
			return io.EOF
		case !bytes.HasSuffix(line, lineEnd) || !lowerCaseName(line):
			return newMalformedError("a trailer is not a header line")
		}
	}
	return ErrHeadTooLarge
}

// canSkipBody reports whether the start of the next request can be found cheaply. A client that waits
// for 100 Continue may or may not send its body after an error, so its connection is not reusable.
func (e *Exchange) canSkipBody() bool {
	return errors.Is(e.bodyErr, io.EOF) || (e.bodyErr == nil && e.chunks == nil && !e.owesContinue && e.unreadLength <= maxDiscardedSize)
}

// finishBody discards what the handler left unread, or else ends the connection.
func (e *Exchange) finishBody() {
	if e.bodyErr == nil && !e.connection.isFinished && e.hasResponded {
		_, _ = io.Copy(io.Discard, e)
	}
	if !errors.Is(e.bodyErr, io.EOF) {
		e.connection.isFinished, e.connection.hasUnreadInput = true, true
	}
}
