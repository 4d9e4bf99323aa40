package control

import (
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

// leaderlessThreshold exceeds the time for which a handover, a split or a merge is missing from the reports.
const leaderlessThreshold = 5 * time.Second

// leaderlessRanges times the ranges of keys that no leader reports. It does no I/O.
type leaderlessRanges struct {
	// startTimes is indexed by start key.
	startTimes map[string]clock.Instant
	// count is the number of ranges that have had no leader for leaderlessThreshold.
	count uint32
}

func (l *leaderlessRanges) update(directory []*topology.Shard, leaders map[topology.ShardID]topology.NodeID, now clock.Instant) {
	previous := l.startTimes
	l.startTimes, l.count = map[string]clock.Instant{}, 0
	addRange := func(startKey []byte) {
		startTime, isKnown := previous[string(startKey)]
		if !isKnown {
			startTime = now
		}
		l.startTimes[string(startKey)] = startTime
		if now.Sub(startTime) >= leaderlessThreshold {
			l.count++
		}
	}
	for _, shard := range directory {
		if leaders[shard.Id] == 0 {
			addRange(shard.StartKey)
		}
	}
	for _, gap := range ListDirectoryGaps(directory) {
		addRange(gap.Start)
	}
}

// CountLeaderlessShards returns the controller's count of the shards that have had no leader for some seconds.
// It is at least 1 if no controller has answered for as long, since the root shard may then have none.
func (a *Agent) CountLeaderlessShards() uint32 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.config.Clock.Now().Sub(a.leaderlessCountTime) >= leaderlessThreshold {
		return max(1, a.leaderlessCount)
	}
	return a.leaderlessCount
}

func (a *Agent) recordLeaderlessCount(count uint32) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.leaderlessCount, a.leaderlessCountTime = count, a.config.Clock.Now()
}
