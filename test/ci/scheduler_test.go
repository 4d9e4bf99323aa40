package main

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateJobs runs each job for its recorded time, and returns the second at which each started, and the errors.
// A job whose name is "broken" fails.
func simulateJobs(t *testing.T, coreCount int, times recordedTimes, jobs ...*job) (startSeconds map[string]int, errs map[string]error) {
	startSeconds, errs = map[string]int{}, map[string]error{}
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		s := &scheduler{coreCount: coreCount, times: times}
		s.execute = func(j *job) *result {
			r := &result{job: j, startTime: time.Now()}
			time.Sleep(times.getUsage(j.name).wallTime)
			if j.name == "broken" {
				r.err = errors.New("exit status 1")
			} else if j.discover != nil {
				r.discoveredJobs, r.err = j.discover(t.Context())
			}
			return r
		}
		s.onResult = func(r *result) {
			require.NotContains(t, errs, r.job.name)
			if errs[r.job.name] = r.err; !r.startTime.IsZero() {
				startSeconds[r.job.name] = int(r.startTime.Sub(startTime).Seconds())
			}
		}
		s.runJobs(t.Context(), jobs)
	})
	return startSeconds, errs
}

func newTestJob(name string, threadCount int) *job {
	return &job{name: name, threadCount: threadCount, parseOutput: parseGoOutput}
}

func newRealTimeJob(name string) *job {
	return &job{name: name, isRealTime: true, parseOutput: parseGoOutput}
}

func TestLongestJobStartsFirstAndSmallJobsDoNotOvertakeIt(t *testing.T) {
	times := recordedTimes{"long": newUsage(300, 0), "wide": newUsage(50, 0), "short": newUsage(10, 0)}
	actual, _ := simulateJobs(t, 2, times, newTestJob("short", 1), newTestJob("wide", 8), newTestJob("unrecorded", 1), newTestJob("long", 1))
	require.Equal(t, map[string]int{"long": 0, "unrecorded": 0, "wide": 300, "short": 350}, actual)
}

func TestRealTimeJobsReserveTheirCoresAndAreLimitedInNumber(t *testing.T) {
	times := recordedTimes{"a": newUsage(30, 150), "b": newUsage(20, 80), "c": newUsage(10, 5), "x": newUsage(100, 0), "y": newUsage(90, 0)}
	jobs := []*job{newTestJob("x", 1), newTestJob("y", 1), newRealTimeJob("a"), newRealTimeJob("b"), newRealTimeJob("c")}
	actual, _ := simulateJobs(t, 32, times, jobs...)
	require.Equal(t, map[string]int{"a": 0, "b": 0, "c": 0, "x": 0, "y": 0}, actual)
	// Jobs a and b need nine cores, and may use four fifths of eight. Job c fits beside either.
	actual, _ = simulateJobs(t, 16, times, jobs...)
	require.Equal(t, map[string]int{"a": 0, "b": 30, "c": 0, "x": 0, "y": 0}, actual)
	// Eight cores allow one real-time job.
	actual, _ = simulateJobs(t, 8, times, jobs...)
	require.Equal(t, map[string]int{"a": 0, "b": 30, "c": 50, "x": 0, "y": 0}, actual)
	actual, _ = simulateJobs(t, 2, times, jobs...)
	require.Equal(t, map[string]int{"a": 0, "b": 30, "c": 50, "x": 50, "y": 60}, actual)
}

func TestDiscoveredJobsRunAndDependentsOfAFailedJobFail(t *testing.T) {
	install, broken := newTestJob("install", 0), newTestJob("broken", 0)
	first, second := newTestJob("first", 1), newTestJob("second", 1)
	first.dependencies, second.dependencies = []*job{install}, []*job{install, broken}
	discovery := &job{name: "list", discover: func(context.Context) ([]*job, error) { return []*job{first, second}, nil }}
	actual, errs := simulateJobs(t, 2, recordedTimes{"list": newUsage(5, 0)}, discovery, install)
	require.Equal(t, map[string]int{"list": 0, "install": 0, "broken": 5, "first": 120}, actual)
	require.NoError(t, errs["first"])
	require.EqualError(t, errs["second"], `not run, because "broken" failed`)
}

func TestInterruptionStartsNoFurtherJob(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	executionCount := 0
	s := &scheduler{coreCount: 1, execute: func(j *job) *result {
		executionCount++
		cancel()
		return &result{job: j}
	}}
	s.runJobs(ctx, []*job{newTestJob("a", 1), newTestJob("b", 1)})
	require.Equal(t, 1, executionCount)
}
