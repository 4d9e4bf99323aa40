package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailureOutputOmitsOnlyTheLogsOfPassedTests(t *testing.T) {
	tests, failureOutput := parseGoOutput(strings.ReplaceAll(`^=== RUN   TestA
    a_test.go:1: log of A
        --- FAIL: TestOfAChildProcess (1.00s)
^=== RUN   TestB/case
    b_test.go:1: log of B
^=== NAME  TestA
WARNING: DATA RACE
  main.write()
no newline^--- PASS: TestA (1.50s)
^--- FAIL: TestB/case (0.25s)
^--- SKIP: TestC (0.00s)
`, "^", frameMarker))
	require.Equal(t, []testResult{
		{"TestA", statusPassed, 1500 * time.Millisecond}, {"TestB/case", statusFailed, 250 * time.Millisecond}, {"TestC", statusSkipped, 0},
	}, tests)
	require.Equal(t, `    b_test.go:1: log of B
WARNING: DATA RACE
  main.write()
no newline
--- FAIL: TestB/case (0.25s)
--- SKIP: TestC (0.00s)
`, failureOutput)
}

func TestPytestSummaryGivesEachCase(t *testing.T) {
	tests, _ := parsePytestOutput("PASSED test_a.py::test_b[c d]\nFAILED test_a.py::test_e - assert [1]\nSKIPPED [1] test_a.py:9: no TLS\n1 failed\n")
	require.Equal(t, []testResult{
		{name: "test_a.py::test_b[c d]", status: statusPassed},
		{name: "test_a.py::test_e", status: statusFailed},
		{name: "[1] test_a.py:9: no TLS", status: statusSkipped},
	}, tests)
}
