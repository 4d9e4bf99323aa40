package control

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// Heartbeats and their responses carry only the shards that have changed, so that idle shards cost the controller nothing.

// maxLivenessDeltaCount is the number of versions for which a node gets only the changes of the leaders.
const maxLivenessDeltaCount = 32

// shardReports are the reports that one HeartbeatRequest.ReportsId stands for.
type shardReports struct {
	id      uint64
	byShard map[topology.ShardID]*ShardReport
}

// encodeDelta reduces request to its difference from r, which the controller has acknowledged, and returns all its reports.
func (r shardReports) encodeDelta(request *HeartbeatRequest) shardReports {
	current := shardReports{r.id, make(map[topology.ShardID]*ShardReport, len(request.Shards))}
	for _, report := range request.Shards {
		current.byShard[report.Shard.Id] = report
	}
	request.Shards = slices.DeleteFunc(request.Shards, func(report *ShardReport) bool { return report.EqualVT(r.byShard[report.Shard.Id]) })
	for shard := range r.byShard {
		if current.byShard[shard] == nil {
			request.EndedShards = append(request.EndedShards, shard)
		}
	}
	if r.id == 0 || len(request.Shards)+len(request.EndedShards) > 0 {
		current.id = max(1, rand.Uint64())
	}
	request.BaseReportsId, request.ReportsId = r.id, current.id
	return current
}

// decodeDelta gives request all its reports. It returns false if previous, which may be nil, is not its base.
func decodeDelta(request, previous *HeartbeatRequest) bool {
	switch request.BaseReportsId {
	case 0:
		return true
	case previous.GetReportsId():
	default:
		return false
	}
	reports := previous.Shards
	if request.ReportsId != request.BaseReportsId {
		isReplaced := map[topology.ShardID]bool{}
		for _, shard := range request.EndedShards {
			isReplaced[shard] = true
		}
		// A report aliases the receive buffer, which would otherwise live as long as the oldest of them.
		reports = request.CloneVT().Shards
		for _, report := range reports {
			isReplaced[report.Shard.Id] = true
		}
		for _, report := range previous.Shards {
			if !isReplaced[report.Shard.Id] {
				reports = append(reports, report)
			}
		}
	}
	request.Shards, request.EndedShards, request.BaseReportsId = reports, nil, 0
	return true
}

// ledShardCache holds what the controller derives from all reports, until one of them changes.
type ledShardCache struct {
	// reportsDigest is the sum of the ReportsId of the live nodes.
	reportsDigest uint64
	shards        map[topology.ShardID]LedShard
	leaders       map[topology.ShardID]topology.NodeID
	// unlistedShards are the descriptors that are newer than the directory of comparedMap.
	unlistedShards []*topology.Shard
	comparedMap    *topology.Snapshot
}

func (c *ledShardCache) refresh(heartbeats map[topology.NodeID]*HeartbeatRequest, snapshot *topology.Snapshot) (haveReportsChanged bool) {
	var digest uint64
	for _, heartbeat := range heartbeats {
		digest += cmp.Or(heartbeat.ReportsId, rand.Uint64()) // The reports of an older build always count as changed.
	}
	if haveReportsChanged = digest != c.reportsDigest; haveReportsChanged {
		c.reportsDigest, c.shards, c.comparedMap = digest, FindLedShards(heartbeats), nil
		c.leaders = make(map[topology.ShardID]topology.NodeID, len(c.shards))
		for id, shard := range c.shards {
			c.leaders[id] = shard.Leader
		}
	}
	if c.comparedMap == snapshot {
		return haveReportsChanged
	}
	c.comparedMap, c.unlistedShards = snapshot, nil
	for _, shard := range c.shards {
		if isNewerThanDirectory(snapshot.Shards, shard.Report.Shard) {
			c.unlistedShards = append(c.unlistedShards, shard.Report.Shard)
		}
	}
	return haveReportsChanged
}

// livenessLog is the controller's Liveness, and the recent changes of its leaders.
type livenessLog struct {
	current *topology.Liveness
	// version is random, so that it differs between controllers.
	version uint64
	deltas  []livenessDelta
}

// livenessDelta has the leaders that changed after baseVersion. Node 0 means that a shard has none.
type livenessDelta struct {
	baseVersion uint64
	leaders     map[topology.ShardID]topology.NodeID
}

func (l *livenessLog) update(next *topology.Liveness, areLeadersNew bool) {
	changes, previous, leaders := map[topology.ShardID]topology.NodeID{}, l.current.GetLeaders(), next.Leaders
	if areLeadersNew {
		for shard, leader := range leaders {
			if previous[shard] != leader {
				changes[shard] = leader
			}
		}
		for shard := range previous {
			if leaders[shard] == 0 {
				changes[shard] = 0
			}
		}
	}
	if l.current != nil && len(changes) == 0 && maps.Equal(next.DownMilliseconds, l.current.DownMilliseconds) &&
		maps.Equal(next.StolenCpuPercents, l.current.StolenCpuPercents) {
		return
	}
	if l.current != nil {
		l.deltas = append(l.deltas[max(0, len(l.deltas)+1-maxLivenessDeltaCount):], livenessDelta{l.version, changes})
	}
	l.current, l.version = next, rand.Uint64()
}

// describeTo adds what the sender of request lacks to response.
func (l *livenessLog) describeTo(request *HeartbeatRequest, response *HeartbeatResponse) {
	if response.LivenessVersion = l.version; l.version == request.LivenessVersion {
		return
	}
	first := slices.IndexFunc(l.deltas, func(delta livenessDelta) bool { return delta.baseVersion == request.LivenessVersion })
	if first < 0 || request.ReportsId == 0 {
		response.Liveness = l.current
		return
	}
	response.IsLivenessDelta = true
	response.Liveness = replaceLeaders(l.current, map[topology.ShardID]topology.NodeID{})
	for _, delta := range l.deltas[first:] {
		maps.Copy(response.Liveness.Leaders, delta.leaders)
	}
}

// applyLiveness returns the Liveness that follows previous, which it does not modify.
func applyLiveness(previous *topology.Liveness, response *HeartbeatResponse) *topology.Liveness {
	if !response.IsLivenessDelta {
		return response.Liveness
	}
	leaders := previous.GetLeaders()
	if changes := response.Liveness.Leaders; len(changes) > 0 {
		leaders = make(map[topology.ShardID]topology.NodeID, len(leaders)+len(changes))
		maps.Copy(leaders, previous.GetLeaders())
		maps.Copy(leaders, changes)
		maps.DeleteFunc(leaders, func(_ topology.ShardID, leader topology.NodeID) bool { return leader == 0 })
	}
	return replaceLeaders(response.Liveness, leaders)
}

// replaceLeaders returns a shallow copy of liveness with other leaders.
func replaceLeaders(liveness *topology.Liveness, leaders map[topology.ShardID]topology.NodeID) *topology.Liveness {
	return &topology.Liveness{DownMilliseconds: liveness.DownMilliseconds, StolenCpuPercents: liveness.StolenCpuPercents, Leaders: leaders}
}
