package control

import (
	"time"

	"github.com/tyto-store/tyto/internal/clock"
)

const (
	// After a handover, a node declines hot shards for a period that doubles with each relapse, within these limits.
	minLeaderBackoff, maxLeaderBackoff = 2 * time.Minute, time.Hour
	// It declines the other shards for coldShardBackoff longer, since their moves gain little.
	coldShardBackoff = 10 * time.Minute
	// backoffResetTime after the end of both, a handover counts as the first again.
	backoffResetTime = time.Hour
)

// leaderBackoff keeps balancing from returning shards to a node that has handed them over as slow. A node is measured
// only while it writes, so it appears healthy in each pause of the clients. It does no I/O.
type leaderBackoff struct {
	lastHandover clock.Instant
	period       time.Duration
}

// recordHandover takes the time of the store's last handover, which is 0 if there was none.
func (b *leaderBackoff) recordHandover(handover clock.Instant) {
	elapsed := handover.Sub(b.lastHandover)
	switch {
	case handover <= b.lastHandover:
		return
	case b.period == 0 || elapsed > b.period+coldShardBackoff+backoffResetTime:
		b.period = minLeaderBackoff
	case elapsed > b.period:
		b.period = min(2*b.period, maxLeaderBackoff)
	}
	b.lastHandover = handover
}

func (b *leaderBackoff) describeTo(request *HeartbeatRequest, now clock.Instant) {
	elapsed := now.Sub(b.lastHandover)
	request.DeclinesHotShards = b.period > 0 && elapsed < b.period
	request.DeclinesColdShards = b.period > 0 && elapsed < b.period+coldShardBackoff
}
