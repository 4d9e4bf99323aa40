//go:build mutants

package promises_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/test/clustertest"
)

// TestMutantsAreDetected shows that the checks of TestPromises can fail. It takes several minutes:
//
//	sudo unshare --mount go test -tags mutants -run TestMutants -parallel 6 -timeout 1h ./test/promises
func TestMutantsAreDetected(t *testing.T) {
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			t.Parallel()
			path, source := mutant.editSource(t)
			directory := t.TempDir()
			mutated, overlay, binary := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "tyto")
			require.NoError(t, os.WriteFile(mutated, []byte(source), 0o600))
			replacements, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutated}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlay, replacements, 0o600))
			require.NoError(t, clustertest.Build(binary, "-overlay", overlay))

			command := exec.CommandContext(t.Context(), os.Args[0], append([]string{"-test.run=TestPromises", "-duration=3m", "-rate=600"}, mutant.flags...)...)
			command.Env = append(os.Environ(), clustertest.BinaryVariable+"="+binary)
			output, err := command.CombinedOutput()
			if logs := regexp.MustCompile(`the logs are in (\S+)`).FindSubmatch(output); logs != nil {
				defer os.RemoveAll(string(logs[1]))
			}
			require.Error(t, err, "the mutant passed:\n%s", output)
			failure := regexp.MustCompile(".*(" + mutant.expected + ").*").Find(output)
			require.NotNil(t, failure, "expected %q in:\n%s", mutant.expected, output)
			t.Logf("detected: %s", strings.TrimSpace(string(failure)))
		})
	}
}
