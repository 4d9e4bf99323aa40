//go:build mutation

package mutation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var simulationSeedsFlag = flag.Int("simulation-seeds", 0, "run this many simulation seeds instead of the tests of each rule's package")

// edit replaces text that occurs exactly once in a file.
type edit struct{ original, replacement string }

type rule struct {
	name string
	// path is relative to internal/.
	path  string
	edits []edit
}

var failedTestPattern = regexp.MustCompile(`--- FAIL: (\S+)`)

func TestRemovalOfEachRuleFailsATest(t *testing.T) {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	for _, removed := range rules {
		t.Run(removed.name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(root, "internal", removed.path)
			// The random fault test is left out: a rule must have a test that fails every time.
			arguments := []string{"-failfast", "-timeout=3m", "-skip=TestSeededFaults", filepath.Dir(path)}
			if *simulationSeedsFlag > 0 {
				arguments = []string{"./test/simulation", fmt.Sprint("-seeds=", *simulationSeedsFlag), "-failures=" + t.TempDir()}
			}
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay="+writeOverlay(t, path, removed.edits))
			command.Args, command.Dir = append(command.Args, arguments...), root
			output, _ := command.CombinedOutput()

			// A build error or a timeout names no failed test, and so does not count.
			var failedTests []string
			for _, match := range failedTestPattern.FindAllSubmatch(output, -1) {
				failedTests = append(failedTests, string(match[1]))
			}
			require.NotEmpty(t, failedTests, "no test fails without the rule:\n%s", output)
			t.Log("detected by", failedTests)
		})
	}
}

// writeOverlay writes an edited copy of the file at path, and returns the argument of -overlay that
// makes the go command compile the copy.
func writeOverlay(t *testing.T, path string, edits []edit) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	source := string(content)
	for _, change := range edits {
		require.Equal(t, 1, strings.Count(source, change.original), "occurrences of %q in %s", change.original, path)
		source = strings.Replace(source, change.original, change.replacement, 1)
	}
	directory := t.TempDir()
	copyPath, overlayPath := filepath.Join(directory, "source.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: copyPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(copyPath, []byte(source), 0o644))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o644))
	return overlayPath
}
