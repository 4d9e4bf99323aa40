package views

import (
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// A witness is slow if its mean round trip over slownessRoundCount rounds exceeds slowFactor times that of the next
	// slowest, plus slowMargin. A slow gateway or a loaded cluster raises both.
	slownessRoundCount     = 64
	slowFactor, slowMargin = 2, 2 * time.Millisecond
	// Each change of the group costs a quorum read of every shard.
	minGroupLifetime = 2 * time.Second
	// A gateway returns to its own group, which needs one call less, avoidancePeriod after it has last changed groups.
	avoidancePeriod = time.Minute
)

// groupChoice moves a gateway away from a group with a slow or unreachable witness. It affects only speed.
type groupChoice struct {
	// skipCount is the number of groups that the gateway has left, and lastSkip is when it left the last.
	skipCount int
	lastSkip  time.Time

	// The rest describes the rounds to group, by the index of the witness.
	group          Group
	roundCount     int
	meanRoundTrips []time.Duration
}

// chooseGroup returns the group for the next round, or "" if there is none.
func (c *groupChoice) chooseGroup(groups []Group, ownIndex int, self topology.NodeID, now time.Time) Group {
	if len(groups) == 0 {
		return ""
	}
	if now.Sub(c.lastSkip) >= avoidancePeriod {
		c.skipCount = 0
	}
	index := ownIndex
	if c.skipCount > 0 && len(groups) > 1 {
		// The node ID spreads the gateways of one group over the others.
		index = (ownIndex + 1 + (int(self)+c.skipCount)%(len(groups)-1)) % len(groups)
	}
	if groups[index] != c.group {
		c.group, c.roundCount, c.meanRoundTrips = groups[index], 0, make([]time.Duration, len(groups[index])/nodeIDBytes)
	}
	return c.group
}

func (c *groupChoice) recordRoundTrip(witnessIndex int, roundTrip time.Duration) {
	flow.UpdateMean(&c.meanRoundTrips[witnessIndex], roundTrip, slownessRoundCount)
}

// finishRound follows the last answer or failure of a round.
func (c *groupChoice) finishRound(hasFailed bool, now time.Time) {
	if c.roundCount++; (hasFailed || c.hasSlowWitness()) && now.Sub(c.lastSkip) >= minGroupLifetime {
		c.skipCount, c.lastSkip = c.skipCount+1, now
	}
}

func (c *groupChoice) hasSlowWitness() bool {
	if c.roundCount%slownessRoundCount != 0 {
		return false
	}
	sorted := slices.Sorted(slices.Values(c.meanRoundTrips))
	return sorted[len(sorted)-1] > slowFactor*sorted[len(sorted)-2]+slowMargin
}
