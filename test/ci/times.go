package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	timesHeader = "# Wall seconds, CPU seconds and name of the jobs that take long. `.ci/run -record` writes this file.\n"
	// minRecordedTime keeps the many short jobs out of the file.
	minRecordedTime = 5 * time.Second
	// minSplitTime is the time from which the subtests of a race test are recorded, and so become jobs.
	minSplitTime = time.Minute
)

type usage struct{ wallTime, cpuTime time.Duration }

func newUsage(wallSeconds, cpuSeconds int) usage {
	return usage{time.Duration(wallSeconds) * time.Second, time.Duration(cpuSeconds) * time.Second}
}

// defaultUsage starts an unrecorded job early. It is either short, which costs nothing, or new and possibly long.
var defaultUsage = usage{wallTime: 2 * time.Minute, cpuTime: 4 * time.Minute}

// recordedTimes maps the name of a job to its usage in an earlier run.
type recordedTimes map[string]usage

func readTimes(path string) (recordedTimes, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	times := recordedTimes{}
	for line := range strings.Lines(strings.TrimPrefix(string(content), timesHeader)) {
		var wallSeconds, cpuSeconds int
		fields := strings.Split(strings.TrimSpace(line), "\t")
		if _, err := fmt.Sscan(line, &wallSeconds, &cpuSeconds); err != nil || len(fields) != 3 || wallSeconds <= 0 {
			return nil, fmt.Errorf("%s: expected wall seconds, CPU seconds and a name, received %q", path, line)
		}
		times[fields[2]] = newUsage(wallSeconds, cpuSeconds)
	}
	return times, nil
}

func (t recordedTimes) write(path string) error {
	var content strings.Builder
	content.WriteString(timesHeader)
	for _, name := range slices.Sorted(maps.Keys(t)) {
		fmt.Fprintf(&content, "%.0f\t%.0f\t%s\n", t[name].wallTime.Seconds(), t[name].cpuTime.Seconds(), name)
	}
	return os.WriteFile(path, []byte(content.String()), 0o644)
}

func (t recordedTimes) getUsage(name string) usage {
	if recorded, isRecorded := t[name]; isRecorded {
		return recorded
	}
	return defaultUsage
}

// listSubtests returns the names of the recorded subtests of the job with the given name.
func (t recordedTimes) listSubtests(name string) (subtests []string) {
	for recordedName := range t {
		if subtest, isSubtest := strings.CutPrefix(recordedName, name+"/"); isSubtest {
			subtests = append(subtests, subtest)
		}
	}
	slices.Sort(subtests)
	return subtests
}

// addResults records the jobs that passed. Of a long race job it records the long subtests, and the remainder.
func (t recordedTimes) addResults(results []*result) {
	for _, r := range results {
		if r.err != nil {
			continue
		}
		remainder := r.usage
		if strings.HasPrefix(r.job.suite, raceSuite+" ") && !r.job.isRealTime && r.wallTime >= minSplitTime {
			for _, test := range r.tests {
				name := r.job.suite + " " + test.name
				if strings.Count(test.name, "/") == 1 && strings.HasPrefix(name, r.job.name+"/") && test.duration >= minRecordedTime {
					// The duration of a subtest includes its waits for a core.
					share := test.duration.Seconds() / r.wallTime.Seconds()
					t[name] = usage{test.duration, time.Duration(share * float64(r.cpuTime))}
					remainder.wallTime, remainder.cpuTime = remainder.wallTime-test.duration, remainder.cpuTime-t[name].cpuTime
				}
			}
		}
		if delete(t, r.job.name); remainder.wallTime >= minRecordedTime || r.job.isRealTime && remainder.wallTime >= time.Second {
			t[r.job.name] = remainder
		}
	}
}
