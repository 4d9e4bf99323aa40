package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	slowestCount = 20
	// repeatedOutputBytes of each failed job stand in the summary, because a CI service may keep only the end of a run's output.
	repeatedOutputBytes = 3000
	// minPrintedTime keeps the short jobs that pass out of the progress lines.
	minPrintedTime = 30 * time.Second
)

// report prints the progress and the summary of a run.
type report struct {
	output    io.Writer
	startTime time.Time
	results   []*result
}

func (r *report) addResult(added *result) {
	r.results = append(r.results, added)
	elapsed := time.Since(r.startTime).Seconds()
	if added.err != nil {
		command := strings.Join(slices.Concat(added.job.environment, added.job.command), " ")
		fmt.Fprintf(r.output, "[%4.0f s] FAIL %s: %v\n%s\n%s\n", elapsed, added.job.name, added.err, command, added.failureOutput)
	} else if added.wallTime >= minPrintedTime || added.job.parseOutput == nil {
		fmt.Fprintf(r.output, "[%4.0f s] ok   %s (%.0f s)\n", elapsed, added.job.name, added.wallTime.Seconds())
	}
}

// listTests returns each test once, by its qualified name. A test that is split over several jobs has their worst status
// and their total duration. A failed job without a failed test, such as a linter, counts as one failed test.
func (r *report) listTests() []testResult {
	var tests []testResult
	indexes := map[string]int{}
	for _, finished := range r.results {
		hasFailedTest := false
		for _, test := range finished.tests {
			test.name = cmp.Or(finished.job.suite, finished.job.name) + " " + test.name
			hasFailedTest = hasFailedTest || test.status == statusFailed
			index, isListed := indexes[test.name]
			if !isListed {
				indexes[test.name], tests = len(tests), append(tests, test)
				continue
			}
			if tests[index].duration += test.duration; tests[index].status == statusPassed || test.status == statusFailed {
				tests[index].status = test.status
			}
		}
		if finished.err != nil && !hasFailedTest {
			tests = append(tests, testResult{name: finished.job.name + " (" + finished.err.Error() + ")", status: statusFailed})
		}
	}
	slices.SortFunc(tests, func(a, b testResult) int { return cmp.Compare(a.name, b.name) })
	return tests
}

func (r *report) writeTestList(path string) error {
	var content strings.Builder
	for _, test := range r.listTests() {
		fmt.Fprintf(&content, "%s\t%s\n", test.status, test.name)
	}
	return os.WriteFile(path, []byte(content.String()), 0o644)
}

func (r *report) writeJobList(path string) error {
	var content strings.Builder
	content.WriteString("start_seconds\twall_seconds\tcpu_seconds\tmemory_mib\tname\n")
	for _, finished := range r.results {
		fmt.Fprintf(&content, "%.0f\t%.1f\t%.1f\t%d\t%s\n", max(0, finished.startTime.Sub(r.startTime).Seconds()),
			finished.wallTime.Seconds(), finished.cpuTime.Seconds(), finished.maxMemoryBytes>>20, finished.job.name)
	}
	return os.WriteFile(path, []byte(content.String()), 0o644)
}

// printSummary reports whether some test passed and none failed.
func (r *report) printSummary() bool {
	tests := r.listTests()
	slowest := slices.SortedStableFunc(slices.Values(tests), func(a, b testResult) int { return cmp.Compare(b.duration, a.duration) })
	fmt.Fprintln(r.output, "\nSlowest tests:")
	for _, test := range slowest[:min(len(slowest), slowestCount)] {
		fmt.Fprintf(r.output, "%6.0f s  %s\n", test.duration.Seconds(), test.name)
	}
	var cpuTime time.Duration
	for _, finished := range r.results {
		cpuTime += finished.cpuTime
		if finished.err != nil {
			output := finished.failureOutput
			fmt.Fprintf(r.output, "\nEnd of the output of %s:\n%s\n", finished.job.name, output[max(0, len(output)-repeatedOutputBytes):])
		}
	}
	fmt.Fprintf(r.output, "\n%d jobs took %.0f s and %.0f s of CPU time.\n", len(r.results), time.Since(r.startTime).Seconds(), cpuTime.Seconds())
	counts := map[status]int{}
	for _, test := range tests {
		if counts[test.status]++; test.status != statusPassed {
			fmt.Fprintf(r.output, "%s: %s\n", strings.ToUpper(string(test.status)), test.name)
		}
	}
	fmt.Fprintf(r.output, "%d passed, %d failed", counts[statusPassed], counts[statusFailed])
	if counts[statusSkipped] > 0 {
		fmt.Fprintf(r.output, ", %d skipped", counts[statusSkipped])
	}
	fmt.Fprintln(r.output)
	return counts[statusPassed] > 0 && counts[statusFailed] == 0
}
