package rpc

import (
	"net"
	"sync"
	"sync/atomic"
)

// socket sits between TLS and the network. It buffers both directions, because crypto/tls makes
// one system call for each record of 16 KiB.
type socket struct {
	net.Conn
	owner *connection

	// Only the reading goroutine uses these fields.
	input  []byte
	unread []byte

	// writeThrough is set during the handshake, which has no point at which to flush.
	writeThrough bool

	peerAddress atomic.Pointer[string]
	// delayLine is nil unless a delay was injected. Only the goroutine that flushes sets it.
	delayLine chan delayedWrite

	// mutex guards output. The reading goroutine also writes, when TLS sends an alert.
	mutex  sync.Mutex
	output *buffer
}

func (s *socket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		if err := s.fillInput(); err != nil {
			return 0, err
		}
	}
	count := copy(destination, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *socket) fillInput() error {
	s.owner.uncork()
	count, err := s.Conn.Read(s.input)
	if count == 0 {
		return err
	}
	if err := s.owner.waitWhileIsolated(); err != nil {
		return err
	}
	s.unread = s.input[:count]
	// The buffer grows only on connections that fill it.
	if count == len(s.input) && count < s.owner.settings.socketBytes {
		s.input = make([]byte, 2*count)
	}
	s.owner.noteReceived(count)
	return nil
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	if s.output == nil {
		s.output = acquireBuffer(s.owner.settings.socketBytes + chunkBytes)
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
	if output == nil {
		return nil
	}
	if delay := s.getDelay(); delay > 0 || s.delayLine != nil {
		return s.writeLater(output, delay)
	}
	defer output.release()
	return s.write(output.data)
}

func (s *socket) write(data []byte) error {
	if err := s.owner.waitWhileIsolated(); err != nil {
		return err
	}
	s.owner.noteSending(len(data))
	_, err := s.Conn.Write(data)
	return err
}
