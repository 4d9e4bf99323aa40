package httpserver

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// eventLoop watches sockets in an epoll set of its own, and serves their requests on one goroutine.
type eventLoop struct {
	server     *Server
	descriptor int
	file       *os.File
	raw        syscall.RawConn
	successor  chan struct{}
	closed     chan struct{}
	idleCount  atomic.Int32

	buffer [128]unix.EpollEvent
	events []unix.EpollEvent
	poll   func(uintptr) bool

	sockets [1 << 16]atomic.Pointer[polledSocket]
}

func newEventLoop(server *Server) *eventLoop {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		panic(err)
	}
	_ = unix.SetNonblock(descriptor, true)
	l := &eventLoop{server: server, descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "epoll"), successor: make(chan struct{}), closed: make(chan struct{})}
	l.raw, _ = l.file.SyscallConn()
	l.poll = func(uintptr) bool {
		for {
			count, err := unix.EpollWait(descriptor, l.buffer[:], 0)
			if err == nil {
				l.events = l.buffer[:count]
				return count > 0
			}
		}
	}
	go l.work()
	return l
}

func (l *eventLoop) close() { close(l.closed); _ = l.file.Close() }

func (l *eventLoop) work() {
	for {
		l.run()
		if l.idleCount.Add(1) > 1024 {
			l.idleCount.Add(-1)
			return
		}
		select {
		case <-l.successor:
			l.idleCount.Add(-1)
		case <-l.closed:
			return
		}
	}
}

var loopPause, _ = time.ParseDuration(os.Getenv("X_PAUSE"))

func (l *eventLoop) run() {
	for {
		if len(l.events) == 0 && l.raw.Read(l.poll) != nil {
			return
		}
		event := l.events[0]
		l.events = l.events[1:]
		s := l.sockets[event.Fd].Load()
		if s != nil && s.notify(event.Events) && !s.serve(l) {
			return
		}
		if loopPause > 0 && len(l.events) == 0 {
			time.Sleep(loopPause)
		}
	}
}

func (l *eventLoop) passOn() {
	select {
	case l.successor <- struct{}{}:
	default:
		go l.work()
	}
}

type polledSocket struct {
	net.Conn
	loop       *eventLoop
	connection *connection
	descriptor int
	ready      chan struct{}
	ownedLoop  *eventLoop
	readDeadline, writeDeadline time.Time

	mutex    sync.Mutex
	isParked, hasInput, hasEnded bool
}

func (l *eventLoop) adopt(c *connection, tcp *net.TCPConn) {
	raw, _ := tcp.SyscallConn()
	s := &polledSocket{loop: l, connection: c, ready: make(chan struct{}, 1), isParked: true}
	_ = raw.Control(func(fd uintptr) { s.descriptor, _ = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	_ = tcp.Close()
	c.transport, c.socket.conn, c.polled = abortable{s}, s, s
	l.sockets[s.descriptor].Store(s)
	_ = unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_ADD, s.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(s.descriptor)})
}

type abortable struct{ *polledSocket }

func (a abortable) Close() error { return unix.Shutdown(a.descriptor, unix.SHUT_RDWR) }

func (s *polledSocket) notify(events uint32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isInput := events&^unix.EPOLLOUT != 0
	s.hasEnded = s.hasEnded || events&^(unix.EPOLLOUT|unix.EPOLLIN) != 0
	if s.isParked {
		s.isParked = !isInput
		return isInput
	}
	s.hasInput = s.hasInput || isInput
	select {
	case s.ready <- struct{}{}:
	default:
	}
	return false
}

func (s *polledSocket) park() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isParked = !s.hasInput && !s.hasEnded
	s.hasInput = false
	return s.isParked
}

func (s *polledSocket) detach() {
	if l := s.ownedLoop; l != nil {
		s.ownedLoop = nil
		l.passOn()
	}
}

func (s *polledSocket) serve(l *eventLoop) (ownsLoop bool) {
	c := s.connection
	s.ownedLoop = l
	for !c.isFinished {
		if c.input == nil {
			c.acquireInput()
			c.socket.descriptor, c.socket.hasDescriptor = uintptr(s.descriptor), true
			_, err := c.input.Peek(1)
			c.socket.hasDescriptor = false
			if errors.Is(err, errWouldBlock) {
				c.releaseInput()
				goto idle
			}
			if err != nil || !c.leaveIdle() {
				c.releaseInput()
				break
			}
		}
		{
			isWhole := c.input.Buffered() < c.input.Size() && c.parseBufferedRequest()
			c.socket.hasDescriptor = isWhole
			if !isWhole {
				s.detach()
			}
			c.socket.waited, c.socket.received = 0, 0
			c.serveRequest()
			c.socket.hasDescriptor = false
			if c.input != nil || c.isFinished {
				continue
			}
			c.isIdle.Store(true)
			if c.server.isStopping.Load() {
				break
			}
			if !isWhole {
				continue
			}
		}
	idle:
		owned := s.ownedLoop
		s.ownedLoop = nil
		if s.park() {
			return owned != nil
		}
		s.ownedLoop = owned
	}
	s.detach()
	c.close()
	c.server.removeConnection(c)
	return false
}

func (s *polledSocket) wait(deadline time.Time) error {
	s.detach()
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-s.ready:
		return nil
	case <-timer.C:
		return os.ErrDeadlineExceeded
	}
}

func (s *polledSocket) Read(buffer []byte) (int, error) {
	for {
		count, err := readNonblocking(uintptr(s.descriptor), buffer)
		if !errors.Is(err, errWouldBlock) {
			return count, err
		}
		if err := s.wait(s.readDeadline); err != nil {
			return 0, err
		}
	}
}

func (s *polledSocket) Write(data []byte) (total int, err error) {
	for total < len(data) {
		count, err := unix.Write(s.descriptor, data[total:])
		total += max(count, 0)
		if errors.Is(err, unix.EAGAIN) {
			err = s.wait(s.writeDeadline)
		}
		if err != nil && !errors.Is(err, unix.EINTR) {
			return total, err
		}
	}
	return total, nil
}

func (s *polledSocket) SetReadDeadline(t time.Time) error  { s.readDeadline = t; return nil }
func (s *polledSocket) SetWriteDeadline(t time.Time) error { s.writeDeadline = t; return nil }
func (s *polledSocket) CloseWrite() error                  { return unix.Shutdown(s.descriptor, unix.SHUT_WR) }
func (s *polledSocket) Close() error {
	s.loop.sockets[s.descriptor].Store(nil)
	return unix.Close(s.descriptor)
}

var _ io.Reader

// Detach must precede any wait of the handler.
func (e *Exchange) Detach() {
	if s := e.connection.polled; s != nil {
		s.detach()
	}
}

// IsInline reports whether other requests wait for the handler.
func (e *Exchange) IsInline() bool { return e.connection.polled != nil && e.connection.polled.ownedLoop != nil }
