package workload

import (
	"context"
	"time"
)

// abortLateShare is the share of a whole step's requests above a limit at which a step with
// StopOnMiss ends. It exceeds the 1% of a p99, because the step's total is only projected.
const abortLateShare = 0.0125

// Limits holds the p99 latency limits. Get also applies to HEAD, and Put to DELETE.
type Limits struct{ Get, Put, List time.Duration }

// DefaultLimits is the default of Config.Limits.
var DefaultLimits = Limits{Get: 10 * time.Millisecond, Put: 50 * time.Millisecond, List: 50 * time.Millisecond}

// getLimit returns maxLatency for a class without a limit.
func (l Limits) getLimit(class requestClass) time.Duration {
	switch class {
	case classGet, classHead:
		return l.Get
	case classPut, classDelete:
		return l.Put
	case classList:
		return l.List
	default:
		return maxLatency
	}
}

// limitProgress is what one client has measured so far in a step.
type limitProgress struct {
	Errors         int64
	Answered, Late [classCount]int64
}

// hasMissedLimits reports whether a step can no longer end within the limits, after elapsedShare of
// its duration. All clients must call it, and they get the same result.
func (r *Runner) hasMissedLimits(ctx context.Context, measured *tally, elapsedShare float64) (bool, error) {
	var own limitProgress
	_, own.Errors = measured.countRequests()
	for class, latencies := range measured.Latencies {
		own.Answered[class] = latencies.counts.TotalCount()
		own.Late[class] = latencies.countAbove(r.config.Limits.getLimit(requestClass(class)))
	}
	clients, err := gather(ctx, r.group, own)
	if err != nil {
		return false, err
	}
	for class := range classCount {
		var failed, answered, late int64
		for _, client := range clients {
			failed, answered, late = failed+client.Errors, answered+client.Answered[class], late+client.Late[class]
		}
		if failed > 0 || float64(late) > abortLateShare*float64(answered)/elapsedShare {
			return true, nil
		}
	}
	return false, nil
}
