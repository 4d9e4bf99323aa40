package rpc

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tyto-store/tyto/internal/socketio"
)

const initialInputBytes = 8 << 10

// socket sits between TLS and the network. It buffers both directions, because crypto/tls makes
// one system call for each record of 16 KiB.
type socket struct {
	net.Conn
	owner *connection
	// descriptor is nil unless Conn is a socket of the operating system.
	descriptor syscall.RawConn

	// Only the reading goroutine uses these fields.
	polled polledInput
	input  []byte
	unread []byte
	// boundary is nil once it is known that the connection carries only TLS records.
	boundary *recordBoundary

	// ciphertext is sealed data that follows output. Only the holder of the right to write uses it.
	ciphertext []byte

	// writeThrough is set during the handshake, which has no point at which to flush.
	writeThrough bool

	peerAddress atomic.Pointer[string]
	// delayLine is nil unless a delay was injected. Only the goroutine that flushes sets it.
	delayLine chan delayedWrite

	// attempt holds the arguments of a callback, which would otherwise be allocated for each write. Only the holder
	// of the right to write uses it.
	attempt struct {
		data  []byte
		count int
		run   func(descriptor uintptr)
	}

	// mutex guards output. The reading goroutine also writes, when TLS sends an alert.
	mutex  sync.Mutex
	output *buffer
}

func newSocket(raw net.Conn, owner *connection) *socket {
	s := &socket{Conn: raw, owner: owner, input: make([]byte, initialInputBytes), boundary: &recordBoundary{}, writeThrough: true}
	if system, ok := raw.(syscall.Conn); ok {
		s.descriptor, _ = system.SyscallConn() // It fails only for an invalid connection, and so does the handshake.
		s.attempt.run = func(descriptor uintptr) { s.attempt.count = socketio.Write(descriptor, s.attempt.data, nil) }
	}
	return s
}

// limitUnsentBytes keeps a backlog in the channels' queues, where a control frame can overtake it, instead of the kernel's.
func (s *socket) limitUnsentBytes(limit int) { s.setTCPOption(unix.TCP_NOTSENT_LOWAT, limit) }

// setTCPOption ignores errors, because the options affect only performance.
func (s *socket) setTCPOption(option, value int) {
	if s.descriptor != nil {
		_ = s.descriptor.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value) })
	}
}

func (s *socket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		if err := s.fillInput(); err != nil {
			return 0, err
		}
	}
	if s.boundary != nil {
		destination = destination[:len(s.boundary.takeRecordBytes(s.unread[:min(len(destination), len(s.unread))]))]
	}
	count := copy(destination, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *socket) fillInput() error {
	count, err := s.receiveBytes(s.input)
	s.unread = s.input[:count]
	// The buffer grows only on connections that fill it.
	if count == len(s.input) && count < s.owner.getSocketBytes() {
		s.input = slices.Grow(s.input[:0], 2*count)[:2*count]
	}
	return err
}

// receiveBytes reads from the network once. It returns an error only with a count of 0.
func (s *socket) receiveBytes(destination []byte) (int, error) {
	s.owner.uncork()
	count, err := s.readNetwork(destination)
	if count == 0 {
		return 0, err
	}
	if err := s.owner.waitWhileIsolated(); err != nil {
		return 0, err
	}
	s.owner.noteReceived()
	s.owner.countSocketBytes(&s.owner.transport.metrics.receivedBytes, count)
	return count, nil
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	if s.output == nil {
		s.output = acquireBuffer(s.owner.getSocketBytes() + chunkBytes)
	}
	s.output.data = append(s.output.data, data...)
	s.mutex.Unlock()
	if s.writeThrough {
		return len(data), s.flush()
	}
	return len(data), nil
}

func (s *socket) flush() error {
	s.mutex.Lock()
	output := s.output
	s.output = nil
	s.mutex.Unlock()
	if output != nil {
		err := s.writeOrDelay(output.data)
		if output.release(); err != nil {
			return err
		}
	}
	return s.flushCiphertext()
}

func (s *socket) writeOrDelay(data []byte) error {
	if delay := s.getDelay(); delay > 0 || s.delayLine != nil {
		return s.writeLater(data, delay)
	}
	return s.write(data)
}

func (s *socket) write(data []byte) error {
	if err := s.owner.waitWhileIsolated(); err != nil {
		return err
	}
	s.noteWrite(len(data))
	if s.descriptor != nil && len(data) <= 2*sharedSocketBytes {
		if data = data[s.writeAvailable(data):]; len(data) == 0 {
			return nil
		}
	}
	_, err := s.Conn.Write(data)
	return err
}

func (s *socket) noteWrite(byteCount int) {
	s.owner.liveness.hasTraffic.Store(true)
	s.owner.countWrite(byteCount)
	if s.owner.writeInterval.Load() > 0 {
		s.owner.lastWriteTime.Store(int64(time.Since(s.owner.transport.startTime)))
	}
}

// flushWithoutBlocking returns false if it leaves bytes for flush.
func (s *socket) flushWithoutBlocking() bool {
	if s.ciphertext != nil || s.getDelay() > 0 || s.delayLine != nil || s.owner.transport.healed.Load() != nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.output == nil {
		return true
	}
	data := s.output.data
	if count := s.writeAvailable(data); count > 0 {
		s.noteWrite(count)
		s.output.data = data[:copy(data, data[count:])]
	}
	if len(s.output.data) > 0 {
		return false
	}
	s.output.release()
	s.output = nil
	return true
}

// writeAvailable writes as much of data as the network accepts at once. After an error, count is 0.
func (s *socket) writeAvailable(data []byte) (count int) {
	if s.descriptor != nil {
		s.attempt.data, s.attempt.count = data, 0
		_ = s.descriptor.Control(s.attempt.run)
		count, s.attempt.data = s.attempt.count, nil
	} else if stream, ok := s.Conn.(*memoryStream); ok && stream.hasCapacity() {
		count, _ = stream.Write(data)
	}
	return count
}
