// Package s3 is the S3 protocol: routing, authentication, authorization, payload decoding and XML. It
// holds no storage logic; package object decides every outcome.
//
// Each feature has a file that registers its operations, their query parameters, and its headers; see
// registerFeature. A request for anything else gets NotImplemented, so an unknown parameter or x-amz-*
// header is never ignored and never selects another operation.
package s3

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"runtime/trace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/audit"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/httpserver"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/internal/webidentity"
)

// DefaultRegion is the region that clients assume when they are given none.
const DefaultRegion = "us-east-1"

// Config configures a Server.
type Config struct {
	Objects object.Operations
	// Access authenticates. A request uses Objects and Policies only after Access has resolved its key.
	Access   Access
	Policies object.BucketPolicies
	// WebIdentityRoles and Audit may be nil.
	WebIdentityRoles *webidentity.Roles
	Audit            *audit.Log
	// Region is the location of every bucket. Signatures for other regions are accepted too.
	Region string
	// Domains enables virtual-hosted addressing: the host BUCKET.DOMAIN names a bucket. See CheckDomain.
	Domains []string
	// TLS, if not nil, makes the server speak HTTPS.
	TLS *tls.Config
	// ProgressTimeout is how long a client may stall within a request. The default is 30 seconds.
	ProgressTimeout time.Duration
	// CheckReady decides the answer of the health check. If it is nil, the server is always ready.
	CheckReady func() error
	// FindShard returns the presumed shard of a key without waiting. If it is nil, admission treats all keys as one shard.
	FindShard func(bucket, key string) topology.ShardID
	// GetMaxConnections is that of httpserver.Config.
	GetMaxConnections func() int
	// Memory may be nil.
	Memory     *flow.Memory
	Clock      clock.Clock
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Server serves the S3 API. It is safe for concurrent use.
type Server struct {
	config                        Config
	http                          *httpserver.Server
	verifier                      *sigv4.Verifier
	policies                      policyCache
	readAdmission, writeAdmission *admissionController
	payloadBytes                  limit
	documentBytes                 limit
	// connections counts those that are marked as authenticated.
	connections limit
	// corsReadCount counts against maxCORSReads.
	corsReadCount atomic.Int32
	metrics       *metrics
	calls         sync.Pool
	// lastRequestID starts at a random value, so that IDs differ between nodes and restarts.
	lastRequestID atomic.Uint64
	// errorLogLimiter keeps an outage from writing one log line per request. SlowDown has its own, or it would hide the other errors.
	errorLogLimiter, slowDownLogLimiter *rate.Limiter
	// copyContext ends with Shutdown's. Copies need it, since closing their connection does not stop them.
	copyContext  context.Context
	cancelCopies context.CancelFunc
}

// NewServer returns a server that is not yet listening.
func NewServer(config Config) *Server {
	config.Region = cmp.Or(config.Region, DefaultRegion)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Domains = slices.Clone(config.Domains)
	for index, domain := range config.Domains {
		config.Domains[index] = normalizeHost(domain)
	}
	s := &Server{config: config, metrics: newMetrics(config.Registerer), errorLogLimiter: rate.NewLimiter(5, 20)}
	s.slowDownLogLimiter = rate.NewLimiter(1, 20)
	s.verifier, s.policies = sigv4.NewVerifier(), newPolicyCache()
	s.copyContext, s.cancelCopies = context.WithCancel(context.Background())
	s.readAdmission, s.writeAdmission = newAdmissionControllers(busyLoadPerThread * int64(runtime.GOMAXPROCS(0)))
	s.applyMemoryLimit(config.Memory.GetBudget().Limit)
	s.calls.New = func() any { return new(call) }
	s.lastRequestID.Store(rand.Uint64())
	s.http = httpserver.NewServer(httpserver.Config{
		Handler: s.handleExchange, TLS: config.TLS, ProgressTimeout: config.ProgressTimeout, Logger: config.Logger,
		GetMaxConnections: config.GetMaxConnections, OnStreamProgress: func(byteCount int) { s.metrics.sentBytes.Add(float64(byteCount)) },
	})
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "tyto_s3_connections", Help: "Open client connections."},
		func() float64 { return float64(s.http.CountConnections()) })
	return s
}

// Serve accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error { return s.http.Serve(listener) }

// DisableKeepAlive is that of httpserver.Server.
func (s *Server) DisableKeepAlive() { s.http.DisableKeepAlive() }

// Shutdown closes the listeners and lets the requests in progress finish. When ctx ends it aborts
// them. No request uses Config.Objects after it returns.
func (s *Server) Shutdown(ctx context.Context) error {
	defer context.AfterFunc(ctx, s.cancelCopies)()
	return s.http.Shutdown(ctx)
}

func (s *Server) handleExchange(exchange *httpserver.Exchange) {
	// scripts/tracestages divides this region of an execution trace into stages.
	defer trace.StartRegion(context.Background(), "request").End()
	c := s.calls.Get().(*call)
	c.start(s, exchange)
	if c.isHealthCheck() {
		c.serveHealthCheck()
		s.calls.Put(c)
		return
	}
	if err := c.dispatch(); err != nil {
		c.respondError(err)
	}
	trace.Log(context.Background(), "operation", c.operation.name)
	c.finish()
	s.calls.Put(c)
}
