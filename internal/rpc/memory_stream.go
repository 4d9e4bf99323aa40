package rpc

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// pipeBytes plays the part of the socket buffers: a writer blocks while this much is unread.
const pipeBytes = 4 << 20

type segment struct {
	data        []byte
	arrivalTime time.Time
}

// pipe is one direction of a memoryStream. MemoryNetwork.mutex guards it.
type pipe struct {
	network        *MemoryNetwork
	writer, reader *MemoryHost
	route          route
	changed        *sync.Cond
	segments       []segment
	unreadBytes    int

	isWriterClosed, isReaderClosed bool
}

func newPipeLocked(writer, reader *MemoryHost) *pipe {
	network := writer.network
	created := &pipe{
		network: network, writer: writer, reader: reader,
		route: route{writer.name, reader.name}, changed: sync.NewCond(&network.mutex),
	}
	network.pipes[created] = struct{}{}
	return created
}

func (p *pipe) closeWriterLocked() {
	p.isWriterClosed = true
	p.noteCloseLocked()
}

func (p *pipe) closeReaderLocked() {
	p.isReaderClosed, p.segments = true, nil
	p.noteCloseLocked()
}

func (p *pipe) noteCloseLocked() {
	p.changed.Broadcast()
	if p.isWriterClosed && p.isReaderClosed {
		delete(p.network.pipes, p)
	}
}

// memoryStream is one end of a connection in a MemoryNetwork.
type memoryStream struct{ input, output *pipe }

func (s *memoryStream) Read(destination []byte) (int, error) {
	p := s.input
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	for {
		switch {
		case p.isReaderClosed:
			return 0, net.ErrClosed
		case len(p.segments) == 0 && !p.isWriterClosed || p.network.isBlockedLocked(p.route):
			p.changed.Wait()
		case len(p.segments) == 0:
			return 0, io.EOF
		case time.Until(p.segments[0].arrivalTime) > 0:
			timer := time.AfterFunc(time.Until(p.segments[0].arrivalTime), p.wake)
			p.changed.Wait()
			timer.Stop()
		default:
			first := &p.segments[0]
			count := copy(destination, first.data)
			if first.data = first.data[count:]; len(first.data) == 0 {
				first.data, p.segments = nil, p.segments[1:]
			}
			p.unreadBytes -= count
			p.changed.Broadcast()
			return count, nil
		}
	}
}

func (p *pipe) wake() {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	p.changed.Broadcast()
}

// Write succeeds after the other end has closed. The writer learns of that from its own reads, as it
// does with TCP.
func (s *memoryStream) Write(data []byte) (int, error) {
	p := s.output
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	for p.unreadBytes >= pipeBytes && !p.isWriterClosed && !p.isReaderClosed {
		p.changed.Wait()
	}
	if p.isWriterClosed {
		return 0, net.ErrClosed
	}
	if !p.isReaderClosed && len(data) > 0 {
		conditions := p.network.getConditionsLocked(p.route)
		delay := conditions.Delay + time.Duration(p.network.random.Float64()*float64(conditions.Jitter))
		p.segments = append(p.segments, segment{bytes.Clone(data), time.Now().Add(delay)})
		p.unreadBytes += len(data)
		p.changed.Broadcast()
	}
	return len(data), nil
}

// hasCapacity reports whether the next Write returns without waiting.
func (s *memoryStream) hasCapacity() bool {
	s.output.network.mutex.Lock()
	defer s.output.network.mutex.Unlock()
	return s.output.unreadBytes < pipeBytes
}

func (s *memoryStream) getMinRoundTrip() time.Duration {
	network := s.input.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	return network.getConditionsLocked(s.input.route).Delay + network.getConditionsLocked(s.output.route).Delay
}

func (s *memoryStream) drawDeliveryCount() int {
	network := s.input.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	conditions := network.getConditionsLocked(s.input.route)
	switch draw := network.random.Float64(); {
	case draw < conditions.Loss:
		return 0
	case draw < conditions.Loss+conditions.Duplication:
		return 2
	default:
		return 1
	}
}

func (s *memoryStream) Close() error {
	s.input.network.mutex.Lock()
	defer s.input.network.mutex.Unlock()
	s.closeLocked()
	return nil
}

func (s *memoryStream) closeLocked() {
	s.input.closeReaderLocked()
	s.output.closeWriterLocked()
}

func (s *memoryStream) LocalAddr() net.Addr            { return memoryAddress(s.output.route.from) }
func (s *memoryStream) RemoteAddr() net.Addr           { return memoryAddress(s.output.route.to) }
func (*memoryStream) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (*memoryStream) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (*memoryStream) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }
