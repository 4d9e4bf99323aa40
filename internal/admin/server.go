// Package admin is a node's HTTP interface for operators, and its client: cluster status, access
// keys, metrics, health probes and fault injection.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"github.com/tyto-store/tyto/internal/xp"
	"io"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tyto-store/tyto/internal/audit"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/repair"
)

const maxRequestBytes = 1 << 20

// Backend is the part of a running node that the API calls.
type Backend interface {
	// The getters fail until the node has joined a cluster.
	GetControlClient() (*control.Client, error)
	GetInspector() (Inspector, error)
	GetRecoverer() (Recoverer, error)
	GetRepairService() (*repair.Service, error)
	// CheckReady returns nil if the node can serve S3 requests.
	CheckReady() error
	InjectFault(fault Fault) error
}

// Config configures NewHandler.
type Config struct {
	Backend  Backend
	Token    string
	Gatherer prometheus.Gatherer
	// FaultInjection adds the fault route. Without it, the route does not exist.
	FaultInjection bool
	// Audit may be nil.
	Audit *audit.Log
}

type server struct{ Config }

// NewHandler returns the handler of the admin port. Only the probes and the metrics are public.
func NewHandler(config Config) http.Handler {
	s := &server{config}
	private, console, keylessConsole := http.NewServeMux(), http.NewServeMux(), http.NewServeMux()
	console.HandleFunc("/", refuseConsoleUser)
	for _, routes := range []*http.ServeMux{private, console} {
		routes.Handle("GET /v1/status", handleJSON(s.getStatus))
		routes.Handle("GET /v1/buckets", handleJSON(s.listBuckets))
		routes.Handle("GET /v1/traffic", handleJSON(s.getTraffic))
		routes.HandleFunc("GET /{$}", serveConsole)
		routes.HandleFunc("GET /{file}", serveConsole)
	}
	keylessConsole.Handle("/", console)
	keylessConsole.Handle("GET /v1/status", handleJSON(s.getStatusWithoutKeys))
	private.HandleFunc("GET /v1/lost", s.listLostObjects)
	private.HandleFunc("GET /v1/master-keys/{id}/objects", s.listMasterKeyUses)
	private.Handle(checkedPathPrefix+"/v1/", http.StripPrefix(checkedPathPrefix, private))
	private.HandleFunc("GET "+clusterPath, func(http.ResponseWriter, *http.Request) {}) // requireCluster decides the response.
	private.Handle("PUT /v1/buckets/{name}/quota", handleJSON(s.setQuota))
	private.Handle("GET /v1/object", handleJSON(s.inspectObject))
	private.Handle("POST /v1/decommission/{name}", handleJSON(s.decommissionNode))
	private.Handle("DELETE /v1/decommission/{name}", handleJSON(s.cancelDecommission))
	private.Handle("POST /v1/release-hold", handleJSON(s.releaseDeletionHold))
	private.Handle("POST /v1/scrub", handleJSON(s.scrub))
	private.Handle("POST /v1/recover", handleJSON(s.recoverShards))
	private.Handle("GET /v1/keys", handleJSON(s.listKeys))
	private.Handle("POST /v1/keys", handleJSON(s.createKey))
	private.Handle("PUT /v1/keys/{id}/grants", handleJSON(s.setGrants))
	private.Handle("DELETE /v1/keys/{id}", handleJSON(s.revokeKey))
	private.HandleFunc("GET /debug/xp", xp.Set)
	private.HandleFunc("GET /debug/pprof/", pprof.Index)
	private.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	private.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	if config.FaultInjection {
		private.Handle("POST /v1/fault", handleJSON(s.injectFault))
	}

	public := newProcessRoutes(config.Gatherer)
	public.HandleFunc("GET /readyz", s.serveReadiness)
	handlerByUser := map[string]http.Handler{UserName: s.requireCluster(private), ConsoleUserName: keylessConsole, KeyViewerUserName: console}
	public.Handle("/", auditRequests(config.Audit, requirePassword(config.Token, handlerByUser)))
	return http.NewCrossOriginProtection().Handler(public)
}

// newProcessRoutes returns the routes that need no Backend.
func newProcessRoutes(gatherer prometheus.Gatherer) *http.ServeMux {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /livez", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	routes.Handle("GET /metrics", promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{}))
	return routes
}

// handleJSON adapts a function with a JSON request body, which may be absent, and a JSON response.
func handleJSON[Input, Output any](handle func(*http.Request, Input) (Output, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var input Input
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&input); err != nil && !errors.Is(err, io.EOF) {
			http.Error(writer, "invalid request body: "+err.Error(), http.StatusBadRequest)
			return
		}
		output, err := handle(request, input)
		if _, isRefusal := errors.AsType[*control.RefusalError](err); isRefusal {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		} else if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		} else {
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(output) // The client has gone if this fails.
		}
	})
}

func (s *server) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if err := s.Backend.CheckReady(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

func getReports(ctx context.Context, backend Backend) (*control.ReportsResponse, error) {
	client, err := backend.GetControlClient()
	if err != nil {
		return nil, err
	}
	reports, err := client.GetReports(ctx)
	if err != nil {
		return nil, addAbsentVoters(ctx, backend, err)
	}
	return reports, nil
}

func (s *server) changeMap(request *http.Request, change *control.ChangeRequest) error {
	client, err := s.Backend.GetControlClient()
	if err != nil {
		return err
	}
	return client.ChangeMap(request.Context(), change)
}

func (s *server) getStatus(request *http.Request, _ struct{}) (*Status, error) {
	return GetStatus(request.Context(), s.Backend)
}
