package admin

import (
	"embed"
	"net/http"
	"path"

	"github.com/tyto-store/tyto/internal/control"
)

//go:embed console
var consoleFiles embed.FS

func serveConsole(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	http.ServeFileFS(writer, request, consoleFiles, path.Join("console", request.PathValue("file")))
}

// getTraffic returns cumulative counters by node name. The console turns them into rates.
func (s *server) getTraffic(request *http.Request, _ struct{}) (map[string]*control.Traffic, error) {
	client, err := s.Backend.GetControlClient()
	if err != nil {
		return nil, err
	}
	inspector, err := s.Backend.GetInspector()
	if err != nil {
		return nil, err
	}
	return client.CollectTraffic(request.Context(), inspector.View.Snapshot().Nodes), nil
}
