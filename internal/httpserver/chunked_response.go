package httpserver

import "strconv"

// CanRespondChunked reports whether the client understands a response of unknown length.
func (e *Exchange) CanRespondChunked() bool { return !e.isVersion10 }

// RespondChunked sends the headers of a response of unknown length. If the handler returns without
// calling FinishChunks, the connection is closed, so the client cannot take the response for complete.
func (e *Exchange) RespondChunked(status int) error {
	e.peer.lock()
	defer e.peer.unlock()
	e.hasOpenChunks = true
	return e.send(e.finishHead(status, LengthChunked), nil)
}

// SendChunk sends data, which must not be empty, after RespondChunked.
func (e *Exchange) SendChunk(data []byte) error {
	e.peer.lock()
	defer e.peer.unlock()
	chunk := append(strconv.AppendInt(nil, int64(len(data)), 16), lineEnd...)
	return e.send(append(append(chunk, data...), lineEnd...), nil)
}

// FinishChunks ends the response that RespondChunked began.
func (e *Exchange) FinishChunks() {
	e.hasOpenChunks = false
	_ = e.send([]byte("0"), headEnd)
}
