// Command ci runs the project's checks side by side. .ci/run and `make check` call it from the repository's root.
//
// It compiles every test binary once, lists the tests in each, and schedules them longest first by the times in
// .ci/times.tsv. Those times affect only the order and size of the jobs, never which tests run.
// docs/testing.md describes its use.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"syscall"
	"time"
)

const (
	timesPath       = ".ci/times.tsv"
	outputDirectory = ".ci/output"
)

var errChecksFailed = errors.New("some checks failed")

type options struct {
	coreCount    int
	jobPattern   string
	isQuick      bool
	shouldRecord bool
}

func main() {
	var o options
	flag.IntVar(&o.coreCount, "cores", getUsableCoreCount(), "number of cores to use; the default allows 2 GiB of memory for each")
	flag.StringVar(&o.jobPattern, "run", "", "run only the jobs whose names match this regular expression, and the jobs that they need")
	flag.BoolVar(&o.isQuick, "quick", false, "run only the Go linters and the short tests that start no servers")
	flag.BoolVar(&o.shouldRecord, "record", false, "save the times of this run in "+timesPath)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := runChecks(ctx, o)
	stop()
	if err != nil {
		if !errors.Is(err, errChecksFailed) {
			fmt.Fprintln(os.Stderr, "ci:", err)
		}
		os.Exit(1)
	}
}

func runChecks(ctx context.Context, o options) error {
	if o.coreCount < 1 || flag.NArg() > 0 {
		return fmt.Errorf("expected -cores of at least 1 and no arguments, received %d and %q", o.coreCount, flag.Args())
	}
	jobPattern, err := regexp.Compile(o.jobPattern)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	times, err := readTimes(timesPath)
	if err != nil {
		return err
	}
	logDirectory := filepath.Join(outputDirectory, "logs")
	if err := errors.Join(os.RemoveAll(outputDirectory), os.MkdirAll(logDirectory, 0o755)); err != nil {
		return err
	}
	rootDirectory, err := os.Getwd()
	if err != nil {
		return err
	}
	binaryDirectory, err := os.MkdirTemp("", "tyto-ci-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(binaryDirectory)

	p := &planner{
		coreCount: o.coreCount, isQuick: o.isQuick, jobPattern: jobPattern, times: times,
		rootDirectory: rootDirectory, binaryDirectory: binaryDirectory,
	}
	jobs, err := p.planJobs(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("running on %d cores; the logs are in %s\n", o.coreCount, logDirectory)
	r := &report{output: os.Stdout, startTime: time.Now()}
	e := executor{logDirectory, getAffinityPrefix(getRealTimeCoreCount(o.coreCount)), getLowPriorityPrefix()}
	s := &scheduler{
		coreCount: o.coreCount, times: times, onResult: r.addResult,
		execute: func(j *job) *result { return e.executeJob(ctx, j) },
	}
	s.runJobs(ctx, jobs)
	if ctx.Err() != nil {
		return fmt.Errorf("interrupted after %d jobs", len(r.results))
	}

	err = errors.Join(r.writeTestList(filepath.Join(outputDirectory, "tests.txt")), r.writeJobList(filepath.Join(outputDirectory, "jobs.tsv")))
	if o.shouldRecord {
		if o.jobPattern == "" && !o.isQuick {
			clear(times)
		}
		times.addResults(r.results)
		err = errors.Join(err, times.write(timesPath))
	}
	if !r.printSummary() {
		return errChecksFailed
	}
	return err
}
