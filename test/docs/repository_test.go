package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../.."

// ignoredDirectories hold build output and installed tools. Hidden directories are ignored too.
var ignoredDirectories = []string{"bin", "dist", "tyto-dev"}

// readFiles returns the content of each file that has one of extensions, by its path from the repository's root.
func readFiles(t *testing.T, extensions ...string) map[string]string {
	root, files := os.DirFS(repositoryRoot), map[string]string{}
	require.NoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (strings.HasPrefix(entry.Name(), ".") || slices.Contains(ignoredDirectories, name)):
			return fs.SkipDir
		case entry.IsDir() || !slices.Contains(extensions, path.Ext(name)):
			return nil
		}
		content, err := fs.ReadFile(root, name)
		files[name] = string(content)
		return err
	}))
	require.NotEmpty(t, files)
	return files
}

// findCaptures returns the first group of each match.
func findCaptures(pattern *regexp.Regexp, text string) (captures []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		captures = append(captures, match[1])
	}
	return captures
}
