package main

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	testTimeout         = 40 * time.Minute
	seedCount           = 200
	simulationDirectory = "test/simulation"
	// maxQuickRaceTime is the recorded time under the race detector, about ten times the plain one, from which -quick omits a test.
	maxQuickRaceTime = 40 * time.Second
	// cpuTimePerThread gives a package one more thread for each such amount of recorded CPU time.
	cpuTimePerThread = time.Minute
	// noRaceExitDelay saves the second for which the race detector sleeps before each exit.
	noRaceExitDelay = "GORACE=atexit_sleep_ms=0"
	// skippedRaceCases add over 5 minutes each under the race detector. The same test runs with nine nodes.
	skippedRaceCases = `JournalDisksWereFull/18_nodes`
)

// realSocketDirectories have tests with short timeouts or load steps on real sockets, which fail if their process yields its core.
var realSocketDirectories = []string{"internal/httpserver", "internal/workload"}

// raceServerTests selects, by package, the tests that also run on servers with the race detector.
// Servers use no virtual time, so they have several threads. A race in the log of a node fails its test.
var raceServerTests = map[string]*regexp.Regexp{
	"test/s3api":   regexp.MustCompile(``),
	"test/cluster": regexp.MustCompile(`TestAWSSDK|TestOperatorInterfaces|TestHistoryIsLinearizableThroughFailovers`),
}

// planGoTests returns the jobs that run the compiled tests.
func (p *planner) planGoTests(ctx context.Context, suite string, binaries []testBinary) ([]*job, error) {
	var (
		listings errgroup.Group
		mutex    sync.Mutex
		jobs     []*job
	)
	listings.SetLimit(max(1, p.coreCount))
	for _, binary := range binaries {
		if p.isQuick && (binary.startsServers || binary.directory == simulationDirectory) {
			continue
		}
		listings.Go(func() error {
			tests, err := binary.listTests(ctx, p.getServerEnvironment(plainSuite))
			mutex.Lock()
			defer mutex.Unlock()
			jobs = append(jobs, p.planPackage(suite, binary, tests)...)
			return err
		})
	}
	if err := listings.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(jobs, func(a, b *job) int { return strings.Compare(a.name, b.name) })
	return p.selectJobs(jobs...), nil
}

func (p *planner) planPackage(suite string, binary testBinary, tests []string) (jobs []*job) {
	switch {
	case binary.startsServers:
		for _, test := range tests {
			jobs = append(jobs, p.planServerTest(suite, binary, test)...)
		}
	case suite == raceSuite:
		for _, test := range tests {
			jobs = append(jobs, p.planRaceTest(binary, test)...)
		}
	case binary.directory == simulationDirectory:
		jobs = p.planSimulation(binary)
	case suite == mutationSuite:
		jobs = append(jobs, p.newPackageJob(suite, binary, "-test.run=Rules"))
	case p.isQuick:
		quickTests := slices.DeleteFunc(tests, func(test string) bool { return p.isSlow(binary, test) })
		if len(quickTests) > 0 {
			jobs = append(jobs, p.newPackageJob(suite, binary, "-test.run="+matchExactly(quickTests...)))
		}
	case len(tests) > 0:
		jobs = append(jobs, p.newPackageJob(suite, binary))
	}
	return jobs
}

// planSimulation gives each seed a job. Those include the few seeds of `go test`, so the package's job omits them.
func (p *planner) planSimulation(binary testBinary) []*job {
	const pattern = "^TestSeeds$"
	jobs := []*job{p.newPackageJob(plainSuite, binary, "-test.skip="+pattern)}
	for seed := 1; seed <= seedCount; seed++ {
		j := newGoJob(plainSuite, binary, fmt.Sprint("seed ", seed), "-test.run="+pattern, fmt.Sprint("-first-seed=", seed), "-seeds=1")
		j.environment = runtimeSettings
		jobs = append(jobs, j)
	}
	return jobs
}

// runtimeSettings trade memory for CPU time in the race tests and the seeds, and spare each connection between nodes
// the generation of an ML-KEM key. See journal/decisions/ci-runner.md.
var runtimeSettings = []string{"GOGC=400", "GOMEMLIMIT=2GiB", "GODEBUG=tlsmlkem=0,madvdontneed=0,gcshrinkstackoff=1,memprofilerate=0"}

// newPackageJob runs a package's tests in one process, as `go test` does.
func (p *planner) newPackageJob(suite string, binary testBinary, arguments ...string) *job {
	j := newGoJob(suite, binary, "", arguments...)
	j.threadCount = min(1+int(p.times[j.name].cpuTime/cpuTimePerThread), p.getMaxThreadCount())
	// Even a short package gets two threads, so that its goroutines run in parallel.
	j.environment = []string{fmt.Sprint("GOMAXPROCS=", max(2, j.threadCount)), withoutCgo}
	return j
}

// planServerTest returns the jobs of one test that starts real servers.
func (p *planner) planServerTest(suite string, binary testBinary, test string) []*job {
	newJob := func(jobSuite, serverSuite string, arguments ...string) *job {
		j := newGoJob(jobSuite, binary, test, append(arguments, "-test.run="+matchExactly(test))...)
		j.isRealTime, j.environment, j.dependencies = true, p.getServerEnvironment(serverSuite), []*job{p.buildServers[serverSuite]}
		if binary.directory == "test/cluster" {
			j.command, j.dependencies = append(j.command, "-release-binary="+filepath.Join(p.rootDirectory, releasePath)), append(j.dependencies, p.buildRelease)
		}
		if suite == browserSuite {
			j.dependencies = append(j.dependencies, p.installPackages)
		}
		return j
	}
	jobs := []*job{newJob(suite, plainSuite)}
	if pattern := raceServerTests[binary.directory]; pattern != nil && pattern.MatchString(test) {
		jobs = append(jobs, newJob("race-servers", raceSuite))
	}
	if binary.directory == "test/promises" {
		// Four rounds at once saturate a disk, so only the plain one stays on it. With -power-loss, the nodes sync to ext4 on loop devices either way.
		newRound := func(name string, arguments ...string) *job {
			if hasLargeMemoryFileSystem() {
				arguments = append(arguments, "-cluster-directory="+memoryDirectory)
			}
			return newJob(name, plainSuite, arguments...)
		}
		// An even seed runs 18 nodes.
		jobs = append(jobs, newRound("18-nodes", "-seed=2"), newRound("lease", "-seed=2", "-encode", "-server-flags=--coherence lease"))
		powerLoss := newRound("power-loss", "-seed=3", "-power-loss")
		powerLoss.command = slices.Concat([]string{"unshare", "--mount"}, powerLoss.command)
		if !canRun("losetup", "--find") || !canRun("unshare", "--mount", "true") {
			powerLoss.skipReason = "needs root and loop devices"
		}
		jobs = append(jobs, powerLoss)
	}
	return jobs
}

// planRaceTest returns a job for each recorded subtest, and one for all other subtests, so that outdated times lose none.
//
// With several threads, the race detector itself crashes on the timers of testing/synctest (golang/go#78156).
// It finds races by happens-before order, so one thread suffices. With one thread, nothing runs during its sleep at exit.
func (p *planner) planRaceTest(binary testBinary, test string) (jobs []*job) {
	addJob := func(name, runPattern, skipPattern string) {
		j := newGoJob(raceSuite, binary, name, "-test.run="+runPattern, "-test.skip="+skipPattern)
		j.environment = append([]string{"GOMAXPROCS=1", noRaceExitDelay}, runtimeSettings...)
		jobs = append(jobs, j)
	}
	remainderSkipPattern := skippedRaceCases
	for _, subtest := range p.times.listSubtests(getJobName(raceSuite, binary, test)) {
		pattern := matchExactly(test) + "/" + matchExactly(subtest)
		addJob(test+"/"+subtest, pattern, skippedRaceCases)
		remainderSkipPattern += "|" + pattern
	}
	addJob(test, matchExactly(test), remainderSkipPattern)
	return jobs
}

func (p *planner) isSlow(binary testBinary, test string) bool {
	name := getJobName(raceSuite, binary, test)
	return p.times[name].cpuTime >= maxQuickRaceTime || len(p.times.listSubtests(name)) > 0
}

func newGoJob(suite string, binary testBinary, test string, arguments ...string) *job {
	return &job{
		name: getJobName(suite, binary, test), suite: getJobName(suite, binary, ""),
		command:   append([]string{binary.path, "-test.v=test2json", "-test.paniconexit0", fmt.Sprint("-test.timeout=", testTimeout)}, arguments...),
		directory: binary.directory, threadCount: 1, parseOutput: parseGoOutput,
		isRealTime: slices.Contains(realSocketDirectories, binary.directory),
	}
}

func getJobName(suite string, binary testBinary, test string) string {
	return strings.TrimSpace(suite + " " + binary.directory + " " + test)
}

// matchExactly returns one element of a pattern for -test.run or -test.skip.
func matchExactly(names ...string) string {
	var quoted []string
	for _, name := range names {
		quoted = append(quoted, regexp.QuoteMeta(name))
	}
	return "^(" + strings.Join(quoted, "|") + ")$"
}
