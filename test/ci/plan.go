package main

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
)

// A suite is one way to run the Go tests. Its name starts the names of its jobs.
const (
	plainSuite    = "test"
	raceSuite     = "race"
	mutationSuite = "mutation"
	browserSuite  = "browser"
)

// releasePath is the executable from which the upgrade tests start.
const releasePath = "bin/last-release"

// buildConfigs has the flags and packages of each suite. The plain suite is `go test ./...`.
var buildConfigs = map[string]struct{ flags, patterns, environment []string }{
	plainSuite:    {patterns: []string{"./..."}},
	raceSuite:     {flags: []string{"-race"}, patterns: []string{"./internal/..."}, environment: []string{"CGO_ENABLED=1"}},
	mutationSuite: {flags: []string{"-tags=mutation"}, patterns: []string{"./test/mutation"}},
	browserSuite:  {flags: []string{"-tags=browser"}, patterns: []string{"./test/console"}},
}

// planner decides which jobs a run has.
type planner struct {
	coreCount  int
	isQuick    bool
	jobPattern *regexp.Regexp
	times      recordedTimes
	// rootDirectory is the absolute path of the repository.
	rootDirectory, binaryDirectory string

	// binaries has the test binaries of each suite.
	binaries map[string][]testBinary
	// The jobs that the tests of real servers, the browser and the clients need.
	buildRelease, installPackages, installClients *job
}

// planJobs returns the jobs that are known before the tests are compiled. One of them then discovers the Go tests.
// Builds and installations occupy no cores: they are brief or wait for the network, and nothing else can start yet.
func (p *planner) planJobs(ctx context.Context) ([]*job, error) {
	discovery := &job{name: "list the tests", discover: p.planGoTests}
	suites := []string{plainSuite}
	if !p.isQuick {
		suites = slices.Sorted(maps.Keys(buildConfigs))
	}
	p.binaries = map[string][]testBinary{}
	for _, suite := range suites {
		config := buildConfigs[suite]
		binaries, builds, err := planBuilds(ctx, filepath.Join(p.binaryDirectory, suite), config.flags, config.patterns...)
		if err != nil {
			return nil, err
		}
		for _, build := range builds {
			build.environment = config.environment
		}
		p.binaries[suite], discovery.dependencies = binaries, append(discovery.dependencies, builds...)
	}
	lintThreadCount := p.getMaxThreadCount()
	lint := &job{
		name: "lint Go", command: []string{"make", "lint"},
		threadCount: lintThreadCount, environment: []string{fmt.Sprint("GOMAXPROCS=", lintThreadCount)},
	}
	if p.isQuick {
		return append(p.selectJobs(lint), discovery), nil
	}

	buildServer := &job{
		name: "build the server", environment: []string{"CGO_ENABLED=0"},
		command: []string{"go", "build", "-buildvcs=false", "-o", p.getServerPath(plainSuite), "./cmd/tyto"},
	}
	buildRaceServer := &job{
		name: "build the server with the race detector", environment: buildConfigs[raceSuite].environment,
		command: []string{"go", "build", "-buildvcs=false", "-race", "-o", p.getServerPath(raceSuite), "./cmd/tyto"},
		// The tests' build compiles the same packages.
		dependencies: slices.DeleteFunc(slices.Clone(discovery.dependencies), func(build *job) bool { return !slices.Contains(build.command, "-race") }),
	}
	discovery.dependencies = append(discovery.dependencies, buildServer, buildRaceServer)
	p.buildRelease = &job{name: "build the last release", command: []string{"make", releasePath}}
	p.installPackages = &job{name: "install Debian packages", command: []string{".ci/install-packages", "spin:spin", "chromium:chromium"}}
	p.installClients = &job{name: "install the S3 clients", command: []string{"test/clients/install.sh"}}

	jobs := []*job{
		lint,
		{name: "lint Python", command: []string{"make", "lint-python"}, threadCount: 1, dependencies: []*job{p.installClients}},
		{name: "alerts", command: []string{"make", "test-alerts"}, dependencies: []*job{p.installPackages}},
		{
			name: "model", command: []string{"spec/check.sh"}, parseOutput: parseModelOutput, dependencies: []*job{p.installPackages},
			threadCount: p.getMaxThreadCount(), environment: []string{fmt.Sprint("JOBS=", p.getMaxThreadCount())},
		},
	}
	for _, scheme := range []string{"http", "https"} {
		jobs = append(jobs, &job{
			name: "clients " + scheme, command: []string{"test/clients/run.sh"}, isRealTime: true, parseOutput: parsePytestOutput,
			environment:  append(p.getServerEnvironment(plainSuite), "TYTO_CLIENT_SCHEMES="+scheme, "PYTEST_ADDOPTS=-rpfEsxX"),
			dependencies: []*job{p.installClients, discovery},
		})
	}
	return append(p.selectJobs(jobs...), discovery, p.buildRelease), nil
}

func (p *planner) selectJobs(jobs ...*job) []*job {
	return slices.DeleteFunc(jobs, func(j *job) bool { return !p.jobPattern.MatchString(j.name) })
}

// getMaxThreadCount returns the number of cores of the largest jobs.
func (p *planner) getMaxThreadCount() int { return max(min(2, p.coreCount), p.coreCount/8) }

func (p *planner) getServerPath(suite string) string {
	return filepath.Join(p.binaryDirectory, "tyto-"+suite)
}

func (p *planner) getServerEnvironment(suite string) []string {
	return []string{"TYTO_TEST_BINARY=" + p.getServerPath(suite)}
}
