package main

import (
	"regexp"
	"strings"
	"time"
)

type status string

const (
	statusPassed  status = "passed"
	statusFailed  status = "failed"
	statusSkipped status = "skipped"
)

type testResult struct {
	name     string
	status   status
	duration time.Duration
}

// frameMarker starts the lines that package testing itself prints under -test.v=test2json.
const frameMarker = "\x16"

var (
	goOwnerPattern  = regexp.MustCompile(`^` + frameMarker + `=== (?:RUN|PAUSE|CONT|NAME) *(\S*)`)
	goResultPattern = regexp.MustCompile(`^` + frameMarker + ` *--- (PASS|FAIL|SKIP): (\S+) \((.+)\)`)
	pytestPattern   = regexp.MustCompile(`(?m)^(PASSED|FAILED|ERROR|SKIPPED|XFAIL|XPASS) (\S+::[^\s\[]+(?:\[.*?\])?|\[\d+\] .*)`)
	modelPattern    = regexp.MustCompile(`(?m)^(ok|FAIL) +([^:]+):`)

	statusByWord = map[string]status{
		"PASS": statusPassed, "PASSED": statusPassed, "XFAIL": statusPassed, "XPASS": statusPassed, "ok": statusPassed,
		"FAIL": statusFailed, "FAILED": statusFailed, "ERROR": statusFailed,
		"SKIP": statusSkipped, "SKIPPED": statusSkipped,
	}
)

// parseGoOutput reads the output of a test binary. failureOutput omits only the logs of the tests that passed.
func parseGoOutput(output string) (tests []testResult, failureOutput string) {
	type ownedLine struct{ owner, text string }
	var lines []ownedLine
	owner, hasPassed := "", map[string]bool{}
	// A marker can follow output that lacks a newline.
	for line := range strings.Lines(strings.ReplaceAll(output, frameMarker, "\n"+frameMarker)) {
		if match := goOwnerPattern.FindStringSubmatch(line); match != nil {
			owner = match[1]
		} else if match := goResultPattern.FindStringSubmatch(line); match != nil {
			duration, _ := time.ParseDuration(match[3])
			tests = append(tests, testResult{match[2], statusByWord[match[1]], duration})
			hasPassed[match[2]], owner = match[1] == "PASS", ""
			lines = append(lines, ownedLine{match[2], line})
		} else if strings.HasPrefix(line, " ") {
			lines = append(lines, ownedLine{owner, line})
		} else if line != "\n" {
			// Package testing indents logs. This line and those after it can be a panic or a race of any test.
			owner = ""
			lines = append(lines, ownedLine{owner, line})
		}
	}
	var kept strings.Builder
	for _, line := range lines {
		if !hasPassed[line.owner] {
			kept.WriteString(strings.TrimPrefix(line.text, frameMarker))
		}
	}
	return tests, kept.String()
}

// parsePytestOutput reads the summaries that pytest prints with -r.
func parsePytestOutput(output string) ([]testResult, string) {
	return matchResults(pytestPattern, output), output
}

// parseModelOutput reads the output of spec/check.sh.
func parseModelOutput(output string) ([]testResult, string) {
	return matchResults(modelPattern, output), output
}

// matchResults requires a pattern whose groups are the status and the name.
func matchResults(pattern *regexp.Regexp, output string) (tests []testResult) {
	for _, match := range pattern.FindAllStringSubmatch(output, -1) {
		tests = append(tests, testResult{name: match[2], status: statusByWord[match[1]]})
	}
	return tests
}
