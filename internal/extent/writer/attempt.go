package writer

import (
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/health"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	timeoutPenalty = 5 * time.Second
	lagPenalty     = 20 * time.Second
	// A response lags if it takes lagFactor times as long as the one before it, plus a margin.
	lagFactor       = 2
	mildLagMargin   = 2 * time.Millisecond
	severeLagMargin = 5 * time.Millisecond
	// A disk may delay an append stream by 1/toleratedWaitDivisor of the appends' time without becoming slow.
	toleratedWaitDivisor = 32
)

// attempt is one batch on its way to the write replicas of one extent. The extent has no other attempt.
type attempt struct {
	extent    *openExtent
	requests  []*appendRequest
	data      []byte
	startedAt time.Time
	// checkAt is the earliest time at which the attempt can need a hedge. Until then only its outcome wakes the append stream.
	checkAt time.Time
	// isHedged and isLate belong to the append stream. isHedged means that an early hedge has been considered.
	isHedged, isLate bool

	mutex     sync.Mutex
	responses responses
}

// responses is what the write replicas of an attempt have answered.
type responses struct {
	// acknowledged lists disks in the order of their responses, and latencies their response times. Both only grow.
	acknowledged []topology.DiskID
	latencies    []time.Duration
	// err is the first error.
	err error
}

// addResponse reports whether the append stream must examine the attempt.
func (a *attempt) addResponse(disk topology.DiskID, err error, now time.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	r := &a.responses
	if err == nil {
		r.acknowledged, r.latencies = append(r.acknowledged, disk), append(r.latencies, now.Sub(a.startedAt))
	} else if r.err == nil {
		r.err = err
	}
	return err != nil || r.isDurable() || !now.Before(a.checkAt)
}

func (a *attempt) getResponses() responses {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.responses
}

func (a *attempt) isAwaited() bool {
	return slices.ContainsFunc(a.requests, (*appendRequest).isPending)
}

func (a *attempt) listMissingDisks() []topology.DiskID {
	return topology.SubtractDisks(a.extent.row.WriteDisks, a.getResponses().acknowledged)
}

// markMissingNodes marks the nodes that the attempt still waits for as slow, and their whole zone if both
// of its replicas are silent while the other zone has answered.
func (a *attempt) markMissingNodes(tracker *health.Tracker, snapshot *topology.Snapshot) {
	missingByZone := make(map[string]int)
	for _, disk := range a.listMissingDisks() {
		_, node := snapshot.FindDisk(disk)
		tracker.RecordTimeout(node, timeoutPenalty)
		missingByZone[node.GetZone()]++
	}
	for _, node := range snapshot.Nodes {
		if len(missingByZone) == 1 && missingByZone[node.Zone] == extent.Replicated.CopiesPerZone {
			tracker.RecordTimeout(node, timeoutPenalty)
		}
	}
}

// isDurable reports whether every write replica has synced the batch (I9).
func (r *responses) isDurable() bool {
	if failpoint.IsEnabled("acknowledge-three-copies") {
		return len(r.acknowledged) >= extent.Replicated.WriteCopyCount-1
	}
	return len(r.acknowledged) == extent.Replicated.WriteCopyCount
}

// getLastLatency needs at least one acknowledgment.
func (r *responses) getLastLatency() time.Duration { return r.latencies[len(r.latencies)-1] }

// getExcessLatency returns the latency of the last response, less lagFactor times that of the one before.
func (r *responses) getExcessLatency() time.Duration {
	return r.getLastLatency() - lagFactor*r.latencies[len(r.latencies)-2]
}

// getWaitTimeChange charges the wait for the last response to its disk and credits it to the others, so
// that stalls which affect all disks equally mark none.
func (r *responses) getWaitTimeChange(index int) time.Duration {
	change := min(max(r.getExcessLatency()-mildLagMargin, 0), health.MaxWaitSample)
	if index < len(r.latencies)-1 {
		change = -change
	}
	return change - r.latencies[len(r.latencies)-2]/toleratedWaitDivisor
}

// getLag rates the response at index. Only the last one delays the batch.
func (r *responses) getLag(index int) health.Lag {
	if index < len(r.latencies)-1 {
		return health.LagNone
	}
	switch excess := r.getExcessLatency(); {
	case excess > severeLagMargin:
		return health.LagSevere
	case excess > mildLagMargin:
		return health.LagMild
	default:
		return health.LagNone
	}
}
