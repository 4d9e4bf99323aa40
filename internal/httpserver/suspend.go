package httpserver

import (
	"errors"
	"io"
	"os"
	"time"
)

// SuspendableBody is a body of RespondStream that can free its buffers while the client does not read.
type SuspendableBody interface {
	io.Reader
	// WriteTo continues after the bytes that the writer has accepted, also if that has returned an error.
	io.WriterTo
	// Suspend frees what the body can produce again. The next Read or WriteTo resumes it.
	Suspend()
}

// errClientStalled ends a write that may be continued.
var errClientStalled = errors.New("the client does not read")

// writeBody is body.WriteTo(w). While the client is stalled, a SuspendableBody costs one record of memory.
func (w *streamWriter) writeBody(body io.WriterTo) error {
	suspendable, isSuspendable := body.(SuspendableBody)
	w.canSuspend = isSuspendable
	for {
		_, err := body.WriteTo(w)
		if !errors.Is(err, errClientStalled) {
			return err
		}
		if err := w.waitForClient(suspendable); err != nil {
			return err
		}
	}
}

// writeUntilStalled leaves in w.head what it has taken from chunk but not sent.
func (w *streamWriter) writeUntilStalled(chunk []byte) (int, error) {
	socket := &w.exchange.connection.socket
	head, rest, record := socket.joinParts(w.head, chunk)
	count, err := socket.writeUntilStalled(head)
	if w.head = append([]byte(nil), head[count:]...); record != nil {
		recordPool.Put(record)
	}
	if err == nil {
		count, err = socket.writeUntilStalled(rest)
		rest = rest[count:]
	}
	if w.recordProgress(len(chunk) - len(rest)); !errors.Is(err, errClientStalled) {
		w.sendErr = err
	}
	return len(chunk) - len(rest), err
}

// waitForClient returns when the client has accepted a further record of body.
func (w *streamWriter) waitForClient(body SuspendableBody) error {
	record := make([]byte, min(maxRecordSize, w.unsentLength))
	count, err := body.Read(record)
	if body.Suspend(); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	socket := &w.exchange.connection.socket
	if w.sendErr = socket.flushBacklog(); w.sendErr == nil {
		w.sendErr = socket.writeParts(w.head, record[:count])
	}
	w.head = nil
	w.recordProgress(count)
	return w.sendErr
}

// writeUntilStalled returns errClientStalled if the client has not accepted maxWriteSize bytes in a small share of the
// progress timeout. The caller must then call flushBacklog.
func (s *socket) writeUntilStalled(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		s.recentTime = time.Now()
		if err := s.conn.SetWriteDeadline(s.recentTime.Add(s.config.ProgressTimeout / probeTimeoutDivisor)); err != nil {
			return total, err
		}
		var count int
		if piece := data[total:min(len(data), total+maxWriteSize)]; s.hasTLS() {
			count, err = s.writeRecords(piece)
		} else if count, err = s.conn.Write(piece); errors.Is(err, os.ErrDeadlineExceeded) {
			err = errClientStalled
		}
		total += count
	}
	return total, err
}

func (s *socket) hasTLS() bool { return s.config.TLS != nil }

// writeRecords leaves the rest of the record that times out in the backlog, because TLS cannot continue after a failed write.
func (s *socket) writeRecords(data []byte) (total int, err error) {
	s.progress.keepsBacklog = true
	for total < len(data) && err == nil {
		var count int
		count, err = s.conn.Write(data[total:min(len(data), total+maxRecordSize)])
		if total += count; err == nil && s.progress.backlog != nil {
			err = errClientStalled
		}
	}
	s.progress.keepsBacklog = false
	return total, err
}

func (s *socket) flushBacklog() error {
	backlog := s.progress.backlog
	if s.progress.backlog = nil; backlog == nil {
		return nil
	}
	if err := s.conn.SetWriteDeadline(time.Now().Add(s.config.ProgressTimeout)); err != nil {
		return err
	}
	_, err := s.progress.Write(backlog)
	return err
}

// writeOrKeep is Write while keepsBacklog is set.
func (c *progressConn) writeOrKeep(data []byte) (count int, err error) {
	if c.backlog == nil {
		if count, err = c.Conn.Write(data); !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
	}
	c.backlog = append(c.backlog, data[count:]...)
	return len(data), nil
}
