package control

import (
	"maps"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// maxWallClockLead is the skew that Signature Version 4 tolerates.
	maxWallClockLead = 15 * time.Minute
	// majorityTimeLifetime outlasts a failover of the controller, and bounds the effect of a stopped monotonic clock.
	majorityTimeLifetime = time.Minute
)

// CappedClock dates objects. A key's time never decreases, so one write through a wall clock that is far ahead would
// date all its later versions. Such a clock is replaced by the time of a majority of the storage nodes.
type CappedClock struct {
	clock.Clock
	majorityTime atomic.Pointer[wallReading]
}

// wallReading relates a wall time to the local monotonic clock.
type wallReading struct {
	wall    time.Time
	instant clock.Instant
}

// extrapolateTo returns false if the reading is nil or older than majorityTimeLifetime.
func (r *wallReading) extrapolateTo(now clock.Instant) (wall time.Time, isKnown bool) {
	if r == nil || now.Sub(r.instant) > majorityTimeLifetime {
		return time.Time{}, false
	}
	return r.wall.Add(now.Sub(r.instant)), true
}

// Wall returns the local wall time, unless that is more than maxWallClockLead after the time of the majority.
func (c *CappedClock) Wall() time.Time {
	local := c.Clock.Wall()
	if majority, isKnown := c.majorityTime.Load().extrapolateTo(c.Now()); isKnown && local.Sub(majority) > maxWallClockLead {
		return majority
	}
	return local
}

// recordMajorityTime takes HeartbeatResponse.MajorityUnixMilliseconds. Its age counts from requested, which includes any pause.
func (c *CappedClock) recordMajorityTime(unixMilliseconds int64, requested clock.Instant) {
	if unixMilliseconds != 0 {
		c.majorityTime.Store(&wallReading{time.UnixMilli(unixMilliseconds), requested})
	}
}

// computeMajorityTime returns the earliest time that the wall clocks of a majority of the
// storage nodes do not exceed, or nil if no majority has reported.
func (o *observations) computeMajorityTime(clusterMap *topology.Map, now clock.Instant) *wallReading {
	nodeTimes := map[topology.NodeID]int64{}
	for node, heartbeat := range o.getHeartbeats(now) {
		if heartbeat.WallUnixMilliseconds != 0 {
			nodeTimes[node] = heartbeat.WallUnixMilliseconds + now.Sub(o.nodes[node].lastSeen).Milliseconds()
		}
	}
	membership, times := buildMembership(clusterMap), slices.Sorted(maps.Values(nodeTimes))
	index := sort.Search(len(times), func(index int) bool {
		return hasStorageMajority(membership, func(node topology.NodeID) bool { return nodeTimes[node] != 0 && nodeTimes[node] <= times[index] })
	})
	if index == len(times) {
		return nil
	}
	return &wallReading{time.UnixMilli(times[index]), now}
}
