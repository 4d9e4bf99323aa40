package admin

import (
	"embed"
	"net/http"
	"path"
)

//go:embed console
var consoleFiles embed.FS

func serveConsole(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	http.ServeFileFS(writer, request, consoleFiles, path.Join("console", request.PathValue("file")))
}
