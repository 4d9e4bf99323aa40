package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSummaryCountsSplitTestsOnceAndEveryFailedJob(t *testing.T) {
	var output strings.Builder
	r := &report{output: &output}
	require.False(t, r.printSummary(), "a run without tests passes")

	split := &job{name: "part", suite: "race a"}
	r.addResult(&result{job: split, tests: []testResult{{name: "TestA/1", status: statusPassed}, {name: "TestA", status: statusPassed}}})
	r.addResult(executor{logDirectory: t.TempDir()}.executeJob(t.Context(), &job{name: "power-loss", skipReason: "needs root"}))
	require.True(t, r.printSummary())
	require.True(t, strings.HasSuffix(output.String(), "SKIPPED: power-loss (needs root)\n2 passed, 0 failed, 1 skipped\n"), output.String())

	r.addResult(&result{job: split, err: errors.New("exit status 1"), tests: []testResult{{name: "TestA", status: statusFailed}}})
	r.addResult(&result{job: &job{name: "lint"}, err: errors.New("exit status 2"), failureOutput: "unused variable"})
	require.False(t, r.printSummary())
	require.Contains(t, output.String(), "End of the output of lint:\nunused variable\n")
	require.Contains(t, output.String(), "FAILED: lint (exit status 2)\n")
	require.True(t, strings.HasSuffix(output.String(), "FAILED: race a TestA\n1 passed, 2 failed, 1 skipped\n"), output.String())
}
