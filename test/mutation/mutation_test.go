//go:build mutation

package mutation

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// mutant is a failpoint and the tests that must detect it. CI runs the test functions whose names end
// with Rules. Those that end with Checks take minutes.
type mutant struct {
	failpoint string
	// directory is the package of the tests, relative to the repository.
	directory string
	// run selects tests, as -run does. The default is all.
	run string
	// expected matches the failure in the output. The default is any failed test.
	expected string
	// flags are passed to the test binary.
	flags []string
}

var (
	binaryDirectory string
	// builds maps a package's directory to a func() (path string, err error) that compiles its tests once.
	builds sync.Map
)

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "tyto-mutation-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	// The variable also reaches the builds of the server that process tests start.
	if err := os.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" -tags=failpoints"); err != nil {
		panic(err)
	}
	m.Run()
}

func buildTests(directory string) (string, error) {
	build, _ := builds.LoadOrStore(directory, sync.OnceValues(func() (string, error) {
		path := filepath.Join(binaryDirectory, strings.ReplaceAll(directory, "/", "-"))
		if output, err := exec.Command("go", "test", "-c", "-vet=off", "-o", path, "../../"+directory).CombinedOutput(); err != nil {
			return "", fmt.Errorf("compile the tests of %s: %w\n%s", directory, err, output)
		}
		return path, nil
	}))
	return build.(func() (string, error))()
}

func checkMutants(t *testing.T, mutants []mutant) {
	t.Parallel()
	for _, mutant := range mutants {
		t.Run(mutant.failpoint, mutant.requireDetection)
	}
}

func (m mutant) requireDetection(t *testing.T) {
	t.Parallel()
	binary, err := buildTests(m.directory)
	require.NoError(t, err)
	// The journal's random fault test is left out: a rule must have a test that fails every time.
	arguments := []string{"-test.failfast", "-test.timeout=3m", "-test.skip=TestSeededFaults", "-test.run=" + m.run}
	command := exec.CommandContext(t.Context(), binary, append(arguments, m.flags...)...)
	command.Dir, command.Env = "../../"+m.directory, append(os.Environ(), failpoint.Variable+"="+m.failpoint)
	output, err := command.CombinedOutput()
	if logs := regexp.MustCompile(`the logs are in (\S+)`).FindSubmatch(output); logs != nil {
		defer os.RemoveAll(string(logs[1]))
	}
	require.Error(t, err, "the tests pass with the failpoint:\n%s", output)
	// A timeout names no failed test, and so does not count.
	expected := cmp.Or(m.expected, "--- FAIL: ")
	failure := regexp.MustCompile(".*(" + expected + ").*").Find(output)
	require.NotNil(t, failure, "expected %q in:\n%s", expected, output)
	t.Logf("detected: %s", strings.TrimSpace(string(failure)))
}
