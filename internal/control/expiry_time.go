package control

import (
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// GetExpiryTime returns the later of the local wall time and that of the majority, so that a clock that is behind
// prolongs no credential.
func (c *CappedClock) GetExpiryTime() time.Time {
	local := c.Clock.Wall()
	if majority, isKnown := c.majorityTime.Load().extrapolateTo(c.Now()); isKnown && majority.After(local) && !failpoint.IsEnabled("expire-keys-by-local-clock") {
		return majority
	}
	return local
}

// GetConfirmedTime returns a recent time, in Unix milliseconds, that has passed even if the clocks of one zone are wrong.
// It returns 0 if none is known.
func (c *CappedClock) GetConfirmedTime() int64 {
	reading := c.majorityTime.Load()
	if failpoint.IsEnabled("expire-by-local-clock") {
		return c.Clock.Wall().UnixMilli()
	}
	if _, isKnown := reading.extrapolateTo(c.Now()); !isKnown {
		return 0
	}
	return reading.confirmed
}

// findConfirmedTime returns the latest time up to majorityTime that nodeTimes of two zones have reached, or 0 if only
// one zone has reported. With two zones, majorityTime alone is that of the zone that is ahead.
func findConfirmedTime(membership *topology.Membership, nodeTimes map[topology.NodeID]int64, majorityTime int64) int64 {
	if failpoint.IsEnabled("expire-by-one-zone") {
		return majorityTime
	}
	zoneTimes := []int64{0, 0}
	for _, zone := range membership.Zones {
		var latest int64
		for _, node := range zone.StorageNodes {
			latest = max(latest, nodeTimes[node])
		}
		zoneTimes = append(zoneTimes, latest)
	}
	slices.Sort(zoneTimes)
	return min(majorityTime, zoneTimes[len(zoneTimes)-2])
}
