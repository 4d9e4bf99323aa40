package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// minRequestCount is the least count with a slowest 1%.
	minRequestCount = 100
	// minShare hides the stages that are a smaller part of both groups of requests.
	minShare        = 0.01
	otherStageCount = 25
)

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

// group describes the mean of some requests.
type group struct {
	duration        time.Duration
	stages          map[string]time.Duration
	collectionShare float64
}

func computeMean(requests []*request) group {
	mean, count := group{stages: map[string]time.Duration{}}, time.Duration(len(requests))
	for _, member := range requests {
		mean.duration += member.duration / count
		for stage, duration := range member.stages {
			mean.stages[stage] += duration / count
		}
		if member.overlapsCollection {
			mean.collectionShare += 1 / float64(count)
		}
	}
	return mean
}

func (g group) hasStage(stage string) bool {
	return float64(g.stages[stage]) >= minShare*float64(g.duration)
}

// computeGroups returns the requests between the 40th and the 60th percentile, and those above the 99th.
func computeGroups(requests []*request) (typical, slowest group) {
	slices.SortFunc(requests, func(a, b *request) int { return cmp.Compare(a.duration, b.duration) })
	count := len(requests)
	return computeMean(requests[count*40/100 : count*60/100]), computeMean(requests[count*99/100:])
}

func formatOperation(operation string, requests []*request) string {
	typical, slowest := computeGroups(requests)
	text := fmt.Sprintf("%s: %d requests, mean ms\n%9s %11s\n", operation, len(requests), "typical", "slowest 1%")
	text += fmt.Sprintf("%9.2f %11.2f  whole request\n", toMilliseconds(typical.duration), toMilliseconds(slowest.duration))
	stages := maps.Clone(typical.stages)
	for stage := range stages {
		stages[stage] = 0
	}
	maps.Copy(stages, slowest.stages)
	for _, stage := range slices.SortedFunc(maps.Keys(stages), func(a, b string) int { return cmp.Compare(stages[b], stages[a]) }) {
		if typical.hasStage(stage) || slowest.hasStage(stage) {
			text += fmt.Sprintf("%9.2f %11.2f  %s\n", toMilliseconds(typical.stages[stage]), toMilliseconds(slowest.stages[stage]), stage)
		}
	}
	return text + fmt.Sprintf("%8.0f%% %10.0f%%  overlapped a garbage collection of their gateway\n\n", 100*typical.collectionShare, 100*slowest.collectionShare)
}

func formatOtherStages(durations map[string][]time.Duration) string {
	text := fmt.Sprintf("Most frequent stages outside S3 requests, idle loops included\n%9s %9s %9s %9s\n", "count", "total s", "p50 ms", "p99 ms")
	stages := slices.SortedFunc(maps.Keys(durations), func(a, b string) int { return len(durations[b]) - len(durations[a]) })
	for _, stage := range stages[:min(len(stages), otherStageCount)] {
		samples := durations[stage]
		slices.Sort(samples)
		var total time.Duration
		for _, sample := range samples {
			total += sample
		}
		text += fmt.Sprintf("%9d %9.2f %9.3f %9.3f  %s\n", len(samples), total.Seconds(),
			toMilliseconds(samples[len(samples)/2]), toMilliseconds(samples[len(samples)*99/100]), stage)
	}
	return text
}

func formatReport(result *analysis) string {
	var report strings.Builder
	for _, operation := range slices.Sorted(maps.Keys(result.requests)) {
		if requests := result.requests[operation]; len(requests) >= minRequestCount {
			report.WriteString(formatOperation(operation, requests))
		} else {
			fmt.Fprintf(&report, "%s: %d requests, expected at least %d\n\n", operation, len(requests), minRequestCount)
		}
	}
	return report.String() + formatOtherStages(result.otherStages)
}
