package admin

import (
	"context"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/audit"
)

// polledPaths are those that the console and the commands request repeatedly.
var polledPaths = []string{"/v1/status", "/v1/traffic", "/v1/buckets", clusterPath}

type eventKey struct{}

type statusRecorder struct {
	http.ResponseWriter
	event *audit.Event
}

func (r statusRecorder) WriteHeader(status int) {
	r.event.Status = status
	r.ResponseWriter.WriteHeader(status)
}

// Unwrap serves http.ResponseController.
func (r statusRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// auditRequests records every command and every refusal, without their bodies, which can hold secrets.
func auditRequests(log *audit.Log, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		path := strings.TrimPrefix(request.URL.RequestURI(), checkedPathPrefix)
		address, _ := netip.ParseAddrPort(request.RemoteAddr)
		event := &audit.Event{Address: address.Addr().Unmap(), Operation: request.Method + " " + path, Status: http.StatusOK}
		next.ServeHTTP(statusRecorder{writer, event}, request.WithContext(context.WithValue(request.Context(), eventKey{}, event)))
		if event.Status != http.StatusUnauthorized {
			event.User, _, _ = request.BasicAuth()
		}
		event.Time, event.IsLowPriority = time.Now(), event.Status == http.StatusUnauthorized || event.Status == http.StatusForbidden
		isPoll := request.Method == http.MethodGet && (slices.Contains(polledPaths, path) || strings.Count(path, "/") == 1)
		if event.IsLowPriority || !isPoll {
			log.Record(event)
		}
	})
}

// auditIssuedKey adds the ID of a new access key to the line of request.
func auditIssuedKey(request *http.Request, id string) {
	if event, isAudited := request.Context().Value(eventKey{}).(*audit.Event); isAudited {
		event.IssuedID = id
	}
}
