// Package httpserver serves HTTP/1.1 with streamed bodies and timeouts on lack of progress.
//
// It passes paths and headers to the handler as they were sent, because request signatures cover them,
// and sends 100 Continue only when the handler reads the body. An idle connection holds no buffer, and
// a small request costs one read, one write and one allocation. journal/decisions/http-server.md compares it
// with fasthttp.
package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/descriptors"
)

const (
	defaultIdleTimeout         = 5 * time.Minute
	defaultProgressTimeout     = 30 * time.Second
	defaultClosedWindowTimeout = 32 * defaultProgressTimeout
	acceptRetryInterval        = 100 * time.Millisecond
)

// Config configures a Server.
type Config struct {
	// Handler answers one request. It must not use the Exchange after it returns.
	Handler func(*Exchange)
	// TLS, if not nil, makes the server speak HTTPS.
	TLS *tls.Config
	// IdleTimeout closes a connection that sends no request. The default is five minutes.
	IdleTimeout time.Duration
	// ProgressTimeout is how long the server waits for a client to send 4 KiB of a request, or to accept
	// 4 KiB of a response. A transfer has no total deadline. The default is 30 seconds.
	ProgressTimeout time.Duration
	// ClosedWindowTimeout replaces ProgressTimeout for a response while the client's TCP stack answers with a closed window. It
	// reopens that only in steps of about 128 KiB, which hides the progress of a slow reader. The default is 16 minutes.
	// It applies to at most 256 connections at a time, and to an eighth of GetMaxConnections.
	ClosedWindowTimeout time.Duration
	// GetMaxConnections is the capacity of the server's descriptors.Pool. See Exchange.MarkAuthenticated.
	GetMaxConnections func() int
	// OnStreamProgress, if not nil, receives the number of body bytes in each write of RespondStream.
	OnStreamProgress func(byteCount int)
	Logger           *slog.Logger
}

// Server serves connections. It is safe for concurrent use.
type Server struct {
	config     Config
	pool       *descriptors.Pool
	isStopping atomic.Bool
	// isKeepAliveDisabled is set no later than isStopping.
	isKeepAliveDisabled atomic.Bool
	// closedWindowCount is the number of writes that wait under ClosedWindowTimeout.
	closedWindowCount atomic.Int64
	// running counts the goroutines of connections.
	running sync.WaitGroup

	// mutex guards the fields below, and orders additions to running before Shutdown's wait.
	mutex       sync.Mutex
	listeners   []net.Listener
	connections map[*connection]struct{}
}

// NewServer returns a server that is not yet listening.
func NewServer(config Config) *Server {
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultIdleTimeout)
	config.ClosedWindowTimeout = cmp.Or(config.ClosedWindowTimeout, defaultClosedWindowTimeout)
	config.ProgressTimeout = cmp.Or(config.ProgressTimeout, defaultProgressTimeout)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &Server{config: config, pool: descriptors.NewPool(config.GetMaxConnections), connections: map[*connection]struct{}{}}
}

// Serve accepts connections until Shutdown, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	s.mutex.Unlock()
	for !s.isStopping.Load() {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			if slot := s.pool.Admit(socket); slot != nil && !s.startConnection(socket, slot) {
				_ = socket.Close()
				slot.Release()
			}
		case s.isStopping.Load():
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			// The usual cause is a lack of file descriptors, which passes.
			s.config.Logger.Warn("accepting a connection failed", "address", listener.Addr(), "error", err)
			time.Sleep(acceptRetryInterval)
		}
	}
	return nil
}

func (s *Server) startConnection(socket net.Conn, slot *descriptors.Slot) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopping.Load() {
		return false
	}
	c := newConnection(s, socket, slot)
	s.connections[c] = struct{}{}
	s.running.Go(func() {
		c.serve()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, c)
	})
	return true
}

// GetMaxConnections returns the current capacity of the server's descriptors.Pool.
func (s *Server) GetMaxConnections() int { return s.pool.GetCapacity() }

// CountConnections returns the number of open connections.
func (s *Server) CountConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

// DisableKeepAlive makes each later response the last of its connection. New connections are still accepted.
func (s *Server) DisableKeepAlive() { s.isKeepAliveDisabled.Store(true) }

// Shutdown closes the listeners and the idle connections, and lets the requests in progress finish.
// When ctx ends it closes their connections too, and returns the error of ctx. In both cases it waits
// for every handler to return.
func (s *Server) Shutdown(ctx context.Context) error {
	s.DisableKeepAlive()
	s.mutex.Lock()
	s.isStopping.Store(true)
	listeners, connections := slices.Clone(s.listeners), slices.Collect(maps.Keys(s.connections))
	s.mutex.Unlock()
	for _, listener := range listeners {
		_ = listener.Close()
	}
	for _, c := range connections {
		c.closeIfIdle()
	}
	cancelAbort := context.AfterFunc(ctx, func() {
		for _, c := range connections {
			_ = c.transport.Close()
		}
	})
	s.running.Wait()
	if cancelAbort() {
		return nil
	}
	return ctx.Err()
}
