package httpserver

import (
	"github.com/tyto-store/tyto/internal/knob"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tyto-store/tyto/internal/socketio"
)

const (
	// A client makes progress by sending or accepting progressSize bytes.
	progressSize  = 4 << 10
	// maxSmallResponseSize is the largest body whose packets have the default priority.
	maxSmallResponseSize = 256 << 10
	// maxRecordSize is the most that one TLS record holds.
	maxRecordSize = 16 << 10
)

var recordPool = sync.Pool{New: func() any { return new([maxRecordSize]byte) }}

// socket applies the timeouts to a connection's reads and writes.
type socket struct {
	conn   net.Conn
	config *Config
	// isMarkedLarge is set while the connection has socketio.PriorityLarge.
	isMarkedLarge bool
	progress      progressConn
	// writer is conn, with progress around it or beneath it.
	writer io.Writer
	// recordReader lies beneath TLS. It is unused without TLS.
	recordReader countingConn
	// descriptor is valid while hasDescriptor is set. Reads then never block.
	descriptor    uintptr
	hasDescriptor bool

	// readAhead is input that Read has not returned yet. One byte of it needs no allocation, and lies in firstByte.
	readAhead []byte
	firstByte [1]byte

	// recentTime is the time of the last response's start, or of a later read or write that could block.
	recentTime time.Time
	// idleDeadline is the read deadline if that is the one for an idle connection, and otherwise zero.
	idleDeadline time.Time
	// waited and received accumulate since the client last made progress.
	waited   time.Duration
	received int
	// isProbing is set if the progress timeout has expired once since then.
	isProbing bool
}

func (s *socket) recordProgress() { s.waited, s.received, s.isProbing = 0, 0, false }

// countingConn counts the bytes that are read from a connection.
type countingConn struct {
	net.Conn
	readBytes int
}

func (c *countingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.readBytes += count
	return count, err
}

// setIdleDeadline leaves a deadline that is nearly right alone, so that a request modifies no timer.
func (s *socket) setIdleDeadline(now time.Time, timeout time.Duration) error {
	s.recordProgress()
	latest := timeout + max(timeout/8, min(timeout, recheckDelay))
	if remaining := s.idleDeadline.Sub(now); remaining > timeout && remaining <= latest {
		return nil
	}
	s.idleDeadline = now.Add(latest)
	return s.conn.SetReadDeadline(s.idleDeadline)
}

func (s *socket) prefetchByte() (err error) {
	if len(s.readAhead) == 0 {
		var count int
		count, err = io.ReadFull(s.conn, s.firstByte[:])
		s.readAhead = s.firstByte[:count]
	}
	return err
}

// fillReadAhead reads until the deadline, or until readAhead has inputBufferSize bytes. With a deadline in the past
// it makes no system call. It returns an error if the input has ended.
func (s *socket) fillReadAhead(deadline time.Time) (isFull bool, err error) {
	s.idleDeadline = time.Time{}
	if err = s.conn.SetReadDeadline(deadline); err == nil {
		err = s.prefetchByte()
	}
	for err == nil && len(s.readAhead) < inputBufferSize {
		buffer := slices.Grow(s.readAhead, progressSize)
		var count int
		count, err = s.conn.Read(buffer[len(buffer):cap(buffer)])
		s.readAhead = buffer[:len(buffer)+count]
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return false, nil
	}
	return err == nil, err
}

// Read counts only the time that it waits for the client, not the time between its calls.
func (s *socket) Read(buffer []byte) (int, error) {
	if s.hasDescriptor {
		count, _, err := socketio.Read(s.descriptor, buffer)
		return count, err
	}
	if len(s.readAhead) > 0 {
		count := copy(buffer, s.readAhead)
		if s.readAhead = s.readAhead[count:]; len(s.readAhead) == 0 {
			s.readAhead = nil
		}
		return count, nil
	}
	s.recentTime, s.idleDeadline = time.Now(), time.Time{}
	if err := s.conn.SetReadDeadline(s.recentTime.Add(s.config.ProgressTimeout - s.waited)); err != nil {
		return 0, err
	}
	s.recordReader.readBytes = 0
	count, err := s.conn.Read(buffer)
	if count == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		// TLS returns nothing of an incomplete record, and can continue after a read that timed out.
		if s.received+s.recordReader.readBytes >= progressSize {
			s.recordProgress()
			return s.Read(buffer)
		}
		// If the deadline expired during a pause of this process, the socket may hold input that no read has seen.
		if timeout := s.config.ProgressTimeout; !s.isProbing {
			s.waited, s.isProbing = timeout-timeout/probeTimeoutDivisor, true
			return s.Read(buffer)
		}
	}
	if s.received += count; s.received >= progressSize {
		s.recordProgress()
	} else {
		s.waited += time.Since(s.recentTime)
	}
	return count, err
}

// markResponse sets the priority of a response's packets. A series of small or of large responses costs no system call.
func (s *socket) markResponse(length int64) {
	if isLarge := length > maxSmallResponseSize; isLarge != s.isMarkedLarge {
		priority := socketio.PriorityDefault
		if s.isMarkedLarge = isLarge; isLarge {
			priority = socketio.PriorityLarge
			s.limitUnsentBytes()
		}
		socketio.SetPriority(s.progress.raw, priority)
	}
}

// limitUnsentBytes keeps the kernel from holding megabytes for a client that does not read. It affects only performance.
func (s *socket) limitUnsentBytes() {
	if raw := s.progress.raw; raw != nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
		})
	}
}

// writeParts sends head and then body, in one system call or TLS record if they are small.
func (s *socket) writeParts(head, body []byte) error {
	head, body, record := s.joinParts(head, body)
	if record != nil {
		defer recordPool.Put(record)
	}
	if err := s.writeAll(head); err != nil {
		return err
	}
	return s.writeAll(body)
}

// joinParts sends the start of body with head, or appends it to head in record, which is from recordPool. It does not block.
func (s *socket) joinParts(head, body []byte) (unsentHead, unsentBody []byte, record *[maxRecordSize]byte) {
	if s.hasDescriptor && len(head) > 0 {
		count := socketio.Write(s.descriptor, head, body[:min(len(body), maxWriteSize)])
		head, body = head[min(count, len(head)):], body[max(count-len(head), 0):]
	} else if len(head) > 0 && len(head) < maxRecordSize && len(body) > 0 {
		record = recordPool.Get().(*[maxRecordSize]byte)
		count := copy(record[copy(record[:], head):], body)
		head, body = record[:len(head)+count], body[count:]
	}
	return head, body, record
}

func (s *socket) writeAll(data []byte) error {
	for len(data) > 0 {
		s.recentTime = time.Now()
		if err := s.conn.SetWriteDeadline(s.recentTime.Add(s.config.ProgressTimeout)); err != nil {
			return err
		}
		count, err := s.writer.Write(data[:min(len(data), maxWriteSize)])
		if err != nil {
			return err
		}
		data = data[count:]
	}
	return nil
}

var maxUnsentSize = knob.Get("K_LOWAT", 524288)

var maxWriteSize = knob.Get("K_WRITE", 262144)
