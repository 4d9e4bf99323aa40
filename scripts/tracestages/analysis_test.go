package main

import (
	"bytes"
	"context"
	"runtime/trace"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const stallDuration = 20 * time.Millisecond

//go:noinline
func stallRequest() { time.Sleep(stallDuration) }

func TestStallIsAttributedToItsFunctionAndRequest(t *testing.T) {
	var recorded bytes.Buffer
	require.NoError(t, trace.Start(&recorded))
	for index := range minRequestCount {
		trace.WithRegion(context.Background(), requestRegion, func() {
			if index == 7 {
				stallRequest()
			}
			trace.Log(context.Background(), operationCategory, "GetObject")
		})
	}
	trace.Stop()

	result := newAnalysis()
	require.NoError(t, result.addTrace(&recorded))
	requests := result.requests["GetObject"]
	require.Len(t, requests, minRequestCount)
	for index, actual := range requests {
		var stalled time.Duration
		for stage, duration := range actual.stages {
			if strings.HasPrefix(stage, "sleep in ") && strings.HasSuffix(stage, ".stallRequest") {
				stalled += duration
			}
		}
		require.Equal(t, index == 7, stalled > stallDuration/2, "request %d has stages %v", index, actual.stages)
	}
}

func TestReportSeparatesTheSlowestRequests(t *testing.T) {
	result := newAnalysis()
	for index := range 2 * minRequestCount {
		added := &request{duration: time.Millisecond, stages: map[string]time.Duration{"lookup": time.Millisecond}}
		if index < 2 {
			added.duration, added.stages["fetch"], added.overlapsCollection = 9*time.Millisecond, 8*time.Millisecond, true
		}
		result.requests["GetObject"] = append(result.requests["GetObject"], added)
	}
	require.Contains(t, strings.Join(strings.Fields(formatReport(result)), " "),
		"1.00 9.00 whole request 0.00 8.00 fetch 1.00 1.00 lookup 0% 100% overlapped")
}

func TestFileThatIsNoTraceIsRefused(t *testing.T) {
	require.Error(t, newAnalysis().addTrace(strings.NewReader("404 page not found\n")))
}
