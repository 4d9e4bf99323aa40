package admin

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/descriptors"
)

// Server serves the admin port. Until SetHandler, it answers /livez and /metrics, and any other request with 503.
type Server struct {
	*http.Server
	handler atomic.Pointer[http.Handler]
}

// SetHandler serves later requests with handler.
func (s *Server) SetHandler(handler http.Handler) { s.handler.Store(&handler) }

// StartServer serves the admin port on listener until the result is closed. It keeps at most
// maxConnections connections, by the rule of descriptors.Pool.
func StartServer(listener net.Listener, maxConnections int, gatherer prometheus.Gatherer) *Server {
	server, startupRoutes := &Server{}, newProcessRoutes(gatherer)
	startupRoutes.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "the node is opening its disks", http.StatusServiceUnavailable)
	})
	server.SetHandler(startupRoutes)
	server.Server = &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			(*server.handler.Load()).ServeHTTP(writer, request)
		}),
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, slotKey{}, connection.(pooledConnection).slot)
		},
	}
	pool := descriptors.NewPool(func() int { return maxConnections })
	go server.Serve(pooledListener{listener, pool}) //nolint:errcheck // It returns only when it is closed.
	return server
}

type slotKey struct{}

// markAuthenticated is descriptors.Slot.MarkAuthenticated for the connection of request.
func markAuthenticated(request *http.Request) bool {
	slot, isPooled := request.Context().Value(slotKey{}).(*descriptors.Slot)
	return !isPooled || slot.MarkAuthenticated()
}

type pooledListener struct {
	net.Listener
	pool *descriptors.Pool
}

func (l pooledListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if slot := l.pool.Admit(connection); slot != nil {
			return pooledConnection{connection, slot}, nil
		}
	}
}

type pooledConnection struct {
	net.Conn
	slot *descriptors.Slot
}

func (c pooledConnection) Close() error {
	defer c.slot.Release()
	return c.Conn.Close()
}
