package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"syscall"
	"time"
)

// jobTimeout ends a command that hangs. It exceeds testTimeout, after which a Go test prints its stacks.
const jobTimeout = time.Hour

// job is one command.
type job struct {
	// name is unique, and is the key of the job's recorded time.
	name string
	// suite qualifies the names of the job's tests.
	suite       string
	command     []string
	directory   string
	environment []string
	// threadCount is the number of cores that the job occupies, unless it is a real-time job. It is 0 for builds and installations.
	threadCount int
	// isRealTime marks tests of real servers or sockets, which assert on timeouts of the wall clock.
	isRealTime bool
	// parseOutput finds the results of the tests in the output, and is nil if the command runs no tests.
	parseOutput func(output string) (tests []testResult, failureOutput string)
	// dependencies must pass before the job starts.
	dependencies []*job
	// skipReason, if set, says why the machine cannot run the job.
	skipReason string
	// discover replaces the command. It returns further jobs.
	discover func(context.Context) ([]*job, error)
}

// result is the outcome of one job. The job has failed if err is set.
type result struct {
	job *job
	err error
	usage
	startTime      time.Time
	maxMemoryBytes int64
	tests          []testResult
	failureOutput  string
	discoveredJobs []*job
}

var unsafeFileNameCharacters = regexp.MustCompile(`[^\w.]+`)

// executor runs jobs.
type executor struct {
	logDirectory string
	// realTimePrefix precedes the commands of real-time jobs, and lowPriorityPrefix those of the other jobs that occupy cores.
	realTimePrefix, lowPriorityPrefix []string
}

func (e executor) executeJob(ctx context.Context, j *job) *result {
	r := &result{job: j, startTime: time.Now()}
	defer func() { r.wallTime = time.Since(r.startTime) }()
	switch {
	case j.skipReason != "":
		r.tests = []testResult{{name: "(" + j.skipReason + ")", status: statusSkipped}}
	case j.discover != nil:
		r.discoveredJobs, r.err = j.discover(ctx)
	default:
		r.failureOutput, r.err = e.runCommand(ctx, r)
		if j.parseOutput != nil {
			r.tests, r.failureOutput = j.parseOutput(r.failureOutput)
			if r.err == nil {
				r.err = checkTestResults(r.tests)
			}
		}
	}
	return r
}

func checkTestResults(tests []testResult) error {
	if len(tests) == 0 {
		return errors.New("the job ran no test")
	}
	if slices.ContainsFunc(tests, func(test testResult) bool { return test.status == statusFailed }) {
		return errors.New("a test failed, although the exit code is 0")
	}
	return nil
}

// runCommand runs the command of r.job in a new process group, and adds its use of resources to r.
// No process of that group outlives the call.
func (e executor) runCommand(ctx context.Context, r *result) (output string, err error) {
	const maxNameLength = 200
	name := unsafeFileNameCharacters.ReplaceAllString(r.job.name, "-")
	log, err := os.CreateTemp(e.logDirectory, name[:min(len(name), maxNameLength)]+".*.log")
	if err != nil {
		return "", err
	}
	defer log.Close()
	ctx, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	var prefix []string
	if r.job.isRealTime {
		prefix = e.realTimePrefix
	} else if r.job.threadCount > 0 {
		prefix = e.lowPriorityPrefix
	}
	arguments := slices.Concat(prefix, r.job.command)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Stdout, command.Stderr = r.job.directory, log, log
	command.Env = append(command.Environ(), r.job.environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		return "", err
	}
	if err = command.Wait(); err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", ctx.Err(), err)
	}
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
	if state := command.ProcessState; state != nil {
		r.cpuTime, r.maxMemoryBytes = state.UserTime()+state.SystemTime(), int64(state.SysUsage().(*syscall.Rusage).Maxrss)<<10 //nolint:unconvert // The type depends on the architecture.
	}
	content, readError := os.ReadFile(log.Name())
	return string(content), errors.Join(err, readError)
}
