package writer

import (
	"time"

	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
)

const (
	// silentLateDelay is the least that applies while no replica has answered, when overload is as likely as a failure.
	silentLateDelay = time.Second
	// maxSilentLateDelay leaves a small write time for a second attempt.
	maxSilentLateDelay = 3 * time.Second
	lateMeanFactor     = 3

	// An early hedge needs the latencies of minHedgeSamples attempts, and responses from minHedgeResponses replicas.
	// With fewer responses, the delay is more likely the writer's own.
	minHedgeSamples   = 32
	minHedgeResponses = 2
	minHedgeDelay     = 2 * time.Millisecond
	// About one attempt in hedgeInterval takes longer than the hedge delay.
	hedgeInterval = 24

	// Each attempt earns 1/hedgeCreditDivisor of its first maxCreditedBytes, and an early hedge spends the bytes that it
	// repeats. So a saturated writer, whose batches are large, hedges rarely.
	hedgeCreditDivisor = 12
	maxCreditedBytes   = 32 << 10
	maxHedgeCredit     = 512 << 10
)

// hedgePolicy decides when the requests of an attempt also go to another extent. It does no I/O.
//
// An early hedge repeats an attempt that is among the slowest. It costs the duplicate frames, and both extents stay in
// use. An attempt that is late suggests a failure: it is repeated too, and its missing nodes are avoided.
type hedgePolicy struct {
	profile *streamProfile
	// meanLatency is a moving average over the durable attempts, and hedgeDelay estimates their high quantile.
	meanLatency, hedgeDelay time.Duration
	lastLatency             time.Duration
	sampleCount             int
	creditBytes             int
}

func newHedgePolicy(profile *streamProfile) hedgePolicy {
	return hedgePolicy{profile: profile, meanLatency: profile.maxLateDelay / lateMeanFactor, creditBytes: maxHedgeCredit}
}

func (p *hedgePolicy) addSample(latency time.Duration, byteCount int) {
	flow.UpdateMean(&p.meanLatency, latency, 32)
	p.lastLatency = latency
	p.creditBytes = min(p.creditBytes+min(byteCount, maxCreditedBytes)/hedgeCreditDivisor, maxHedgeCredit)
	switch step := p.hedgeDelay / 8; {
	case p.sampleCount == 0:
		p.hedgeDelay = min(latency, p.profile.lateMargin)
	case latency > p.hedgeDelay:
		p.hedgeDelay += step
	default:
		p.hedgeDelay -= step / hedgeInterval
	}
	p.hedgeDelay, p.sampleCount = max(p.hedgeDelay, minHedgeDelay), min(p.sampleCount+1, minHedgeSamples)
}

func (p *hedgePolicy) getMinLateDelay() time.Duration {
	if p.profile.lateMargin == 0 {
		return p.profile.maxLateDelay
	}
	return min(p.profile.lateMargin+lateMeanFactor*p.meanLatency, p.profile.maxLateDelay)
}

// getLateDelay returns the age at which an attempt is late. The replicas that have answered show what the load allows.
// earlierCount is the number of older attempts that are still in flight.
func (p *hedgePolicy) getLateDelay(r *responses, earlierCount int, isAwaited bool) time.Duration {
	if len(r.latencies) == 0 && p.profile.class == rpc.ClassBulk {
		// A saturated link delays all replicas, and each further attempt delays them more.
		return max(silentLateDelay, 2*p.lastLatency) << min(earlierCount, 3)
	} else if len(r.latencies) == 0 {
		// A writer that lacks CPU time gets all responses late, and a further attempt would double its transfers.
		return max(silentLateDelay, p.profile.maxLateDelay, min(4*p.lastLatency, maxSilentLateDelay))
	} else if !isAwaited {
		return max(p.profile.maxLateDelay, 4*r.getLastLatency())
	}
	return max(p.getMinLateDelay(), 4*r.getLastLatency())
}

func (p *hedgePolicy) canHedge(byteCount int) bool {
	return p.profile.hedgesEarly && p.sampleCount == minHedgeSamples && byteCount <= p.creditBytes
}

// getCheckDelay returns a lower bound on getLateDelay and getHedgeDelay.
func (p *hedgePolicy) getCheckDelay(byteCount int) time.Duration {
	if p.canHedge(byteCount) {
		return min(p.hedgeDelay, p.getMinLateDelay())
	}
	return p.getMinLateDelay()
}

// getHedgeDelay returns the age at which an attempt of byteCount bytes gets an early hedge, or false if it gets none for now.
func (p *hedgePolicy) getHedgeDelay(r *responses, byteCount int) (time.Duration, bool) {
	if !p.canHedge(byteCount) || len(r.latencies) < minHedgeResponses {
		return 0, false
	}
	return max(p.hedgeDelay, r.latencies[minHedgeResponses-1]*3/2), true
}

func (p *hedgePolicy) spendCredit(byteCount int) { p.creditBytes -= byteCount }
