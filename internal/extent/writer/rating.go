package writer

import (
	"time"

	"github.com/tyto-store/tyto/internal/extent/health"
	"github.com/tyto-store/tyto/internal/rpc"
)

// journal/slow-nodes.md has the measurements behind these values.
const (
	timeoutPenalty = 5 * time.Second
	lagPenalty     = 20 * time.Second
	// A response lags if it takes lagFactor times as long as the one before it, plus a margin.
	lagFactor       = 2
	mildLagMargin   = 2 * time.Millisecond
	severeLagMargin = 5 * time.Millisecond
	// A disk may delay a lane by 1/toleratedWaitDivisor of the appends' time without becoming slow.
	toleratedWaitDivisor = 32
)

// rateDisks reports the responses to a durable append to the health tracker. Only the last one delayed it.
func (w *Writer) rateDisks(sent *sentAppend, class rpc.Class) {
	if class == rpc.ClassBackground {
		return // Its latencies come from the throttle.
	}
	lastIndex := len(sent.latencies) - 1
	reference := sent.latencies[lastIndex-1]
	excess := sent.latencies[lastIndex] - lagFactor*reference
	waitTime := min(max(excess-mildLagMargin, 0), health.MaxWaitSample)
	for index, disk := range sent.syncedDisks {
		// The other disks are credited with the wait, so that stalls which affect all disks equally mark none.
		lag, change := health.LagNone, -waitTime
		if index == lastIndex {
			lag, change = classifyLag(excess), waitTime
		}
		if class == rpc.ClassData {
			w.health.AddWaitTime(disk, change-reference/toleratedWaitDivisor, lagPenalty)
		}
		w.health.RecordLag(disk, lag, lagPenalty)
	}
}

func classifyLag(excess time.Duration) health.Lag {
	switch {
	case excess > severeLagMargin:
		return health.LagSevere
	case excess > mildLagMargin:
		return health.LagMild
	default:
		return health.LagNone
	}
}

// reportLateDisks marks the nodes that an append still waits for as slow, and their whole zone if both
// of its replicas are silent while the other zone has answered.
func (w *Writer) reportLateDisks(sent *sentAppend) {
	snapshot := w.config.View.Snapshot()
	missingByZone := make(map[string]int)
	for _, disk := range sent.listMissingDisks() {
		_, node := snapshot.FindDisk(disk)
		w.health.RecordTimeout(node, timeoutPenalty)
		missingByZone[node.GetZone()]++
	}
	for _, node := range snapshot.Nodes {
		if len(missingByZone) == 1 && missingByZone[node.Zone] == sent.attempt.target.row.GetLayout().CopiesPerZone {
			w.health.RecordTimeout(node, timeoutPenalty)
		}
	}
}
