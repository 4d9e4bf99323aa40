package main

import (
	"context"
	"fmt"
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

// withoutCgo is the setting of the Makefile, so that the tests, the linters and the release share their compiled packages.
const withoutCgo = "CGO_ENABLED=0"

// raceFlags leave the arithmetic of the TLS connections between nodes uninstrumented, which saves a tenth of the CPU time.
// It has no mutable state that goroutines could share. Hash functions have, and so stay instrumented.
var raceFlags = []string{
	"-race",
	"-gcflags=crypto/internal/fips140/edwards25519/...=-race=false",
	"-gcflags=crypto/internal/fips140/mlkem=-race=false",
	"-gcflags=crypto/internal/fips140/aes/...=-race=false",
}

// buildConfigs has the flags and packages of each suite. The plain suite is `go test ./...`.
var buildConfigs = map[string]struct {
	flags, patterns []string
	cgoSetting      string
}{
	plainSuite:    {patterns: []string{"./..."}, cgoSetting: withoutCgo},
	raceSuite:     {flags: raceFlags, patterns: []string{"./internal/..."}, cgoSetting: "CGO_ENABLED=1"},
	mutationSuite: {flags: []string{"-tags=mutation"}, patterns: []string{"./test/mutation"}, cgoSetting: withoutCgo},
	browserSuite:  {flags: []string{"-tags=browser"}, patterns: []string{"./test/console"}, cgoSetting: withoutCgo},
}

// planner decides which jobs a run has.
type planner struct {
	coreCount  int
	isQuick    bool
	jobPattern *regexp.Regexp
	times      recordedTimes
	// rootDirectory is the absolute path of the repository.
	rootDirectory, binaryDirectory string

	// The jobs that the tests of real servers, the browser and the clients need.
	buildRelease, installPackages, installClients *job
	buildServers                                  map[string]*job
}

// planJobs returns the jobs that are known before the tests are compiled. One for each suite then discovers its tests.
// Builds and installations occupy no cores: they are brief or wait for the network.
func (p *planner) planJobs(ctx context.Context) ([]*job, error) {
	suites := []string{plainSuite, raceSuite, mutationSuite, browserSuite}
	if p.isQuick {
		suites = suites[:1]
	}
	// Concurrent go commands share no work, so whatever compiles the same packages waits for the first build.
	firstBuilds := map[string]*job{}
	var discoveries []*job
	p.buildServers = map[string]*job{}
	for _, suite := range suites {
		config := buildConfigs[suite]
		binaries, builds, err := planBuilds(ctx, filepath.Join(p.binaryDirectory, suite), config.flags, config.patterns...)
		if err != nil {
			return nil, err
		}
		discovery := &job{
			name: "list " + suite, dependencies: slices.Clone(builds),
			discover: func(ctx context.Context) ([]*job, error) { return p.planGoTests(ctx, suite, binaries) },
		}
		if suite == plainSuite || suite == raceSuite {
			p.buildServers[suite] = &job{
				name:    "build " + suite + " server",
				command: slices.Concat([]string{"go", "build", "-buildvcs=false", "-o", p.getServerPath(suite)}, config.flags, []string{"./cmd/tyto"}),
			}
			builds = append(builds, p.buildServers[suite])
		}
		for _, build := range builds {
			build.environment = []string{config.cgoSetting}
			if first := firstBuilds[config.cgoSetting]; first != nil {
				build.dependencies = []*job{first}
			} else {
				firstBuilds[config.cgoSetting] = build
			}
		}
		discoveries = append(discoveries, discovery)
	}
	installLinter := &job{name: "install golangci-lint", command: []string{"make", "bin/golangci-lint"}}
	lint := &job{
		name: "lint Go", command: []string{"make", "lint"}, dependencies: []*job{installLinter, firstBuilds[withoutCgo]},
		threadCount: p.getMaxThreadCount(), environment: []string{fmt.Sprint("GOMAXPROCS=", p.getMaxThreadCount())},
	}
	if p.isQuick {
		return append(p.selectJobs(lint), discoveries...), nil
	}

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
			dependencies: []*job{p.installClients, p.buildServers[plainSuite]},
		})
	}
	return slices.Concat(p.selectJobs(jobs...), discoveries, []*job{p.buildRelease}), nil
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
