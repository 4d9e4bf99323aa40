// Package httpserver serves HTTP/1.1 with streamed bodies and timeouts on lack of progress. It passes
// paths and headers to the handler as they were sent, because request signatures cover them.
package httpserver

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	// maxHeadSize bounds the request line and the headers together.
	maxHeadSize     = 16 << 10
	writeBufferSize = 20 << 10

	defaultIdleTimeout     = 5 * time.Minute
	defaultProgressTimeout = 30 * time.Second
)

// Config configures a Server.
type Config struct {
	// Handler answers one request. It must not use the Exchange after it returns.
	Handler func(*Exchange)
	// TLS, if not nil, makes the server speak HTTPS.
	TLS *tls.Config
	// IdleTimeout closes a connection that sends no request. The default is five minutes.
	IdleTimeout time.Duration
	// ProgressTimeout bounds the arrival of a request's headers, and each wait for the client to send
	// or accept body bytes. A transfer has no total deadline. The default is 30 seconds.
	ProgressTimeout time.Duration
	Logger          *slog.Logger
}

// Server serves connections. It is safe for concurrent use.
type Server struct {
	config Config
	server fasthttp.Server
}

// NewServer returns a server that is not yet listening.
func NewServer(config Config) *Server {
	if config.IdleTimeout == 0 {
		config.IdleTimeout = defaultIdleTimeout
	}
	if config.ProgressTimeout == 0 {
		config.ProgressTimeout = defaultProgressTimeout
	}
	s := &Server{config: config}
	s.server = fasthttp.Server{
		Handler:                       s.handleRequest,
		ReadBufferSize:                maxHeadSize,
		WriteBufferSize:               writeBufferSize,
		ReadTimeout:                   config.ProgressTimeout,
		WriteTimeout:                  config.ProgressTimeout,
		IdleTimeout:                   config.IdleTimeout,
		StreamRequestBody:             true,
		DisablePreParseMultipartForm:  true,
		DisableHeaderNamesNormalizing: true,
		NoDefaultServerHeader:         true,
		NoDefaultContentType:          true,
		CloseOnShutdown:               true,
		SecureErrorLogMessage:         true,
		LazyRequestTime:               true,
		Logger:                        slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	return s
}

// Serve accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	if s.config.TLS != nil {
		listener = tls.NewListener(listener, s.config.TLS)
	}
	return s.server.Serve(listener)
}

// Shutdown closes the listeners and waits until ctx ends for the requests in progress.
func (s *Server) Shutdown(ctx context.Context) error { return s.server.ShutdownWithContext(ctx) }
