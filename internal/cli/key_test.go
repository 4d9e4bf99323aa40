package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyCreateSaysWhatABroadKeyCovers(t *testing.T) {
	t.Setenv(tokenVariable, strings.Repeat("token", 10))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "{}") }))
	defer server.Close()
	createKey := func(flags ...string) string {
		var output, notes strings.Builder
		command := newRootCommand()
		command.SetOut(&output)
		command.SetErr(&notes)
		command.SetArgs(append([]string{"key", "create", "name", "--admin", server.URL}, flags...))
		require.NoError(t, command.Execute())
		require.NotContains(t, output.String(), "note", "a shell evaluates the standard output")
		return notes.String()
	}
	require.Contains(t, createKey(), "everything in every bucket")
	require.Contains(t, createKey("--grant", "read:lake/raw"), `such as "raw-old/file"; "read:lake/raw/" covers only the directory`)
	require.Empty(t, createKey("--grant", "read:lake/raw/", "--grant", "read-write:logs"))
}
