package control

import (
	"maps"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// MaxWallClockSkew is the skew that Signature Version 4 tolerates.
	MaxWallClockSkew = 15 * time.Minute
	// majorityTimeLifetime outlasts a failover of the controller, and bounds the effect of a stopped monotonic clock.
	majorityTimeLifetime = time.Minute
)

// CappedClock dates objects. A key's time never decreases, so one write through a wall clock that is far ahead would
// date all its later versions, and lifecycle rules would expire one through a clock that is behind. Such clocks are
// replaced by the time of a majority of the storage nodes.
type CappedClock struct {
	clock.Clock
	majorityTime atomic.Pointer[wallReading]
}

// wallReading relates a wall time to the local monotonic clock.
type wallReading struct {
	wall    time.Time
	instant clock.Instant
	// confirmed is the result of findConfirmedTime, in Unix milliseconds, or 0.
	confirmed int64
}

// extrapolateTo returns false if the reading is nil or older than majorityTimeLifetime.
func (r *wallReading) extrapolateTo(now clock.Instant) (wall time.Time, isKnown bool) {
	if r == nil || now.Sub(r.instant) > majorityTimeLifetime {
		return time.Time{}, false
	}
	return r.wall.Add(now.Sub(r.instant)), true
}

// Wall returns the local wall time, unless that is more than MaxWallClockSkew after the time of the majority, or
// before the confirmed time.
func (c *CappedClock) Wall() time.Time {
	local, reading, now := c.Clock.Wall(), c.majorityTime.Load(), c.Now()
	majority, isKnown := reading.extrapolateTo(now)
	switch {
	case !isKnown:
	case local.Sub(majority) > MaxWallClockSkew:
		return majority
	case local.UnixMilli() < reading.confirmed && reading.confirmed != 0 && !failpoint.IsEnabled("date-by-slow-clock"):
		return time.UnixMilli(reading.confirmed).Add(now.Sub(reading.instant))
	}
	return local
}

// recordMajorityTime takes the two times of a HeartbeatResponse. Their age counts from requested, which includes any pause.
func (c *CappedClock) recordMajorityTime(unixMilliseconds, confirmed int64, requested clock.Instant) {
	if unixMilliseconds != 0 {
		c.recordReading(&wallReading{time.UnixMilli(unixMilliseconds), requested, confirmed})
	}
}

// recordReading ignores a reading that is nil or older than the current one.
func (c *CappedClock) recordReading(reading *wallReading) {
	for reading != nil {
		if previous := c.majorityTime.Load(); previous != nil && previous.instant > reading.instant || c.majorityTime.CompareAndSwap(previous, reading) {
			return
		}
	}
}

// needsMajorityTime reports whether a KeyLease from now would outlast the check of the wall clock.
// The lease is not renewed meanwhile, so the node does not serve with an unchecked clock.
func (c *CappedClock) needsMajorityTime() bool {
	_, isKnown := c.majorityTime.Load().extrapolateTo(c.Now().Add(access.LeaseDuration))
	return !isKnown
}

// computeMajorityTime applies findMajorityTime to the heartbeats.
func (o *observations) computeMajorityTime(snapshot *topology.Snapshot, now clock.Instant) *wallReading {
	nodeTimes := map[topology.NodeID]int64{}
	for node, heartbeat := range o.getHeartbeats(now) {
		if heartbeat.WallUnixMilliseconds != 0 {
			nodeTimes[node] = heartbeat.WallUnixMilliseconds + now.Sub(o.nodes[node].lastSeen).Milliseconds()
		}
	}
	return findMajorityTime(buildMembership(snapshot.Map), nodeTimes, o.isComplete(snapshot, now), now)
}

// findMajorityTime returns the earliest of nodeTimes, in Unix milliseconds, that a majority of the reporting storage nodes
// does not exceed. It returns nil unless those nodes could renew a KeyLease. Until isComplete is set, only the ones
// that agree with the result count for that, because the first reports may be those of the wrong clocks.
func findMajorityTime(membership *topology.Membership, nodeTimes map[topology.NodeID]int64, isComplete bool, now clock.Instant) *wallReading {
	times := slices.Sorted(maps.Values(nodeTimes))
	// A reporter does not inherit the weight of the silent nodes in its zone.
	hasReported := func(node topology.NodeID) bool { return nodeTimes[node] != 0 }
	reportedWeight, hasTwoZones := computeStorageWeight(membership, hasReported), countZones(membership, hasReported) == 2
	index := sort.Search(len(times), func(index int) bool {
		isCounted := func(node topology.NodeID) bool { return hasReported(node) && nodeTimes[node] <= times[index] }
		// The clocks of a zone can share one wrong source, so one of two zones does not lower the time of the other.
		return 2*computeStorageWeight(membership, isCounted) > reportedWeight+roundingMargin && (!hasTwoZones || countZones(membership, isCounted) == 2)
	})
	if index == len(times) {
		return nil
	}
	wall := time.UnixMilli(times[index])
	if !canRenewKeyLease(membership, func(node topology.NodeID) bool {
		return nodeTimes[node] != 0 && (isComplete || time.UnixMilli(nodeTimes[node]).Sub(wall).Abs() <= MaxWallClockSkew)
	}) {
		return nil
	}
	return &wallReading{wall, now, findConfirmedTime(membership, nodeTimes, times[index])}
}

// countZones returns the number of zones with a storage node for which isCounted holds.
func countZones(membership *topology.Membership, isCounted func(topology.NodeID) bool) (zoneCount int) {
	for _, zone := range membership.Zones {
		if slices.ContainsFunc(zone.StorageNodes, isCounted) {
			zoneCount++
		}
	}
	return zoneCount
}
