package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// testBinary is the compiled tests of one package.
type testBinary struct {
	// directory is relative to the repository's root.
	directory string
	path      string
	// startsServers is true if the tests import test/clustertest.
	startsServers bool
}

// planBuilds finds the packages with tests that match patterns, and returns the jobs that compile them into outputDirectory.
// `go test -c` names each binary after its package's last element, so packages that share one get separate jobs.
func planBuilds(ctx context.Context, outputDirectory string, flags []string, patterns ...string) (binaries []testBinary, builds []*job, err error) {
	arguments := slices.Concat([]string{"list", "-json=ImportPath,Module,TestGoFiles,XTestGoFiles,TestImports,XTestImports"}, flags, patterns)
	output, err := readOutput(exec.CommandContext(ctx, "go", arguments...))
	if err != nil {
		return nil, nil, err
	}
	nameCounts := map[string]int{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed struct {
			ImportPath                                           string
			Module                                               struct{ Path string }
			TestGoFiles, XTestGoFiles, TestImports, XTestImports []string
		}
		if err := decoder.Decode(&listed); err != nil {
			return nil, nil, fmt.Errorf("parse the output of go list: %w", err)
		}
		if len(listed.TestGoFiles)+len(listed.XTestGoFiles) == 0 {
			continue
		}
		name := path.Base(listed.ImportPath)
		buildIndex := nameCounts[name]
		nameCounts[name]++
		buildDirectory := filepath.Join(outputDirectory, strconv.Itoa(buildIndex))
		if buildIndex == len(builds) {
			builds = append(builds, &job{
				name:    fmt.Sprintf("build %s %d", filepath.Base(outputDirectory), buildIndex+1),
				command: slices.Concat([]string{"go", "test", "-c", "-vet=off", "-ldflags=-s", "-o", buildDirectory + "/"}, flags),
			})
		}
		builds[buildIndex].command = append(builds[buildIndex].command, listed.ImportPath)
		binaries = append(binaries, testBinary{
			directory:     path.Clean("." + strings.TrimPrefix(listed.ImportPath, listed.Module.Path)),
			path:          filepath.Join(buildDirectory, name+".test"),
			startsServers: slices.Contains(slices.Concat(listed.TestImports, listed.XTestImports), listed.Module.Path+"/test/clustertest"),
		})
	}
	return binaries, builds, nil
}

// listTests returns the tests, fuzz tests and examples that `go test` would run.
func (b testBinary) listTests(ctx context.Context, environment []string) ([]string, error) {
	command := exec.CommandContext(ctx, b.path, "-test.list=^(Test|Fuzz|Example)")
	command.Dir, command.Env = b.directory, slices.Concat(os.Environ(), environment, []string{noRaceExitDelay})
	output, err := readOutput(command)
	return strings.Fields(string(output)), err
}

func readOutput(command *exec.Cmd) ([]byte, error) {
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", command, err, &errorOutput)
	}
	return output, nil
}
