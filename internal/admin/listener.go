package admin

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/descriptors"
)

// Server serves the admin port. Until SetHandler, it answers /livez and /metrics, and any other request with 503.
type Server struct {
	*http.Server
	handler atomic.Pointer[http.Handler]
	pool    *descriptors.Pool
}

// SetHandler serves later requests with handler.
func (s *Server) SetHandler(handler http.Handler) { s.handler.Store(&handler) }

// StartServer serves the admin port on listener until the result is closed. It keeps at most
// maxConnections connections, by the rule of descriptors.Pool.
func StartServer(listener net.Listener, maxConnections int, gatherer prometheus.Gatherer) *Server {
	server, startupRoutes := &Server{pool: descriptors.NewPool(func() int { return maxConnections })}, newProcessRoutes(gatherer)
	startupRoutes.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "the node is opening its disks", http.StatusServiceUnavailable)
	})
	server.SetHandler(startupRoutes)
	server.Server = &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !getConnection(request).allowsPath(request.URL.Path) {
				http.Error(writer, "this port serves only "+strings.Join(probePaths, ", "), http.StatusNotFound)
				return
			}
			(*server.handler.Load()).ServeHTTP(writer, request)
		}),
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
	}
	go server.Serve(pooledListener{listener, server.pool, false}) //nolint:errcheck // It returns only when it is closed.
	return server
}

// probePaths need no password.
var probePaths = []string{"/livez", "/readyz", "/metrics"}

// ServeProbes serves only probePaths on listener, until s is closed. Its connections count against the same limit.
func (s *Server) ServeProbes(listener net.Listener) {
	go s.Serve(pooledListener{listener, s.pool, true}) //nolint:errcheck // It returns only when it is closed.
}

type connectionKey struct{}

// getConnection returns the zero value unless a Server has received request.
func getConnection(request *http.Request) pooledConnection {
	connection, _ := request.Context().Value(connectionKey{}).(pooledConnection)
	return connection
}

// markAuthenticated is descriptors.Slot.MarkAuthenticated for the connection of request.
func markAuthenticated(request *http.Request) bool {
	slot := getConnection(request).slot
	return slot == nil || slot.MarkAuthenticated()
}

type pooledListener struct {
	net.Listener
	pool        *descriptors.Pool
	isProbeOnly bool
}

func (l pooledListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if slot := l.pool.Admit(connection); slot != nil {
			return pooledConnection{connection, slot, l.isProbeOnly}, nil
		}
	}
}

type pooledConnection struct {
	net.Conn
	slot        *descriptors.Slot
	isProbeOnly bool
}

func (c pooledConnection) allowsPath(path string) bool {
	return !c.isProbeOnly || slices.Contains(probePaths, path)
}

func (c pooledConnection) Close() error {
	defer c.slot.Release()
	return c.Conn.Close()
}
