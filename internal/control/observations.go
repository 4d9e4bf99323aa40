package control

import (
	"maps"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// Every spaceInterval, the map takes the sizes of the disks whose space has changed by more
	// than one part in spaceResolution. Both limit how often every node receives a new map.
	spaceInterval   = 30 * time.Second
	spaceResolution = 16
	// lowSpaceInterval applies to a disk with less than one part in lowSpaceDivisor free. Its space decides which
	// evacuations start, and which retentions end.
	lowSpaceInterval = 2 * time.Second
	lowSpaceDivisor  = 4
)

type observedNode struct {
	// heartbeat is nil until the node has reported to this controller.
	heartbeat *HeartbeatRequest
	lastSeen  clock.Instant
	upSince   clock.Instant
	// isInherited is true if the node was up for the previous controller, and has not been down or restarted since.
	isInherited bool
	stolenShare stolenShareEstimate
}

// observations is the controller's volatile state for one term. It does no I/O.
type observations struct {
	term  uint64
	start clock.Instant
	nodes map[topology.NodeID]observedNode
	// registrations are the changes that the next round writes, by node name.
	registrations map[string]*Registration
	// foreignHeartbeat is the next round's mapChanges.foreignHeartbeat.
	foreignHeartbeat *HeartbeatRequest
	// actions are delivered with the next heartbeat of each node.
	actions map[topology.NodeID][]*ShardAction

	loads  loadEstimates
	budget changeBudget
	// stolenPercents is Liveness.StolenCpuPercents. It is replaced, never modified.
	stolenPercents map[topology.NodeID]uint32
	// sequences is planner.sequences.
	sequences map[topology.ShardID]*ShardAction

	recentMaps recentMaps
	ledShards  ledShardCache
	liveness   livenessLog
	leaderless leaderlessRanges

	// majorityTime is nil unless a majority of the storage nodes has reported.
	majorityTime *wallReading

	lastPlan                          clock.Instant
	lastSpaceCheck, lastLowSpaceCheck clock.Instant
}

// newObservations takes over the downtimes that view has from the previous controller, so that a
// failover does not restart grace periods.
func newObservations(term uint64, view *topology.View, now clock.Instant) *observations {
	observed := &observations{
		term: term, start: now, lastPlan: now, lastSpaceCheck: now,
		nodes: map[topology.NodeID]observedNode{}, registrations: map[string]*Registration{},
	}
	for _, node := range view.Snapshot().Nodes {
		observed.nodes[node.Id] = observedNode{lastSeen: now.Add(-view.GetDowntime(node.Id)), isInherited: true}
	}
	observed.budget.refill(countStoreNodes(view.Snapshot()), true)
	return observed
}

func (o *observations) recordHeartbeat(id topology.NodeID, heartbeat *HeartbeatRequest, now clock.Instant) {
	node := o.nodes[id]
	if o.getHeartbeat(id, now).GetRegistration().GetIncarnation() != heartbeat.Registration.Incarnation {
		node.upSince, node.isInherited = now, node.isInherited && node.heartbeat == nil && o.getDowntime(id, now) == 0
	}
	node.heartbeat, node.lastSeen = heartbeat, now
	o.nodes[id] = node
}

// getDowntime returns 0 for a node that is up.
func (o *observations) getDowntime(id topology.NodeID, now clock.Instant) time.Duration {
	if node, isKnown := o.nodes[id]; isKnown && now.Sub(node.lastSeen) > downThreshold {
		return now.Sub(node.lastSeen)
	}
	return 0
}

// isStable reports whether balancing may give work to a node. Hot shards do not wait for stableThreshold after a mere
// change of the controller.
func (o *observations) isStable(id topology.NodeID, now clock.Instant) bool {
	heartbeat, node := o.getHeartbeat(id, now), o.nodes[id]
	return heartbeat != nil && !heartbeat.IsStopping && (now.Sub(node.upSince) > stableThreshold || node.isInherited && o.loads.isUnderLoad())
}

// getHeartbeat returns the last heartbeat of a node that is up, or nil.
func (o *observations) getHeartbeat(id topology.NodeID, now clock.Instant) *HeartbeatRequest {
	if o.getDowntime(id, now) > 0 {
		return nil
	}
	return o.nodes[id].heartbeat
}

func (o *observations) getHeartbeats(now clock.Instant) map[topology.NodeID]*HeartbeatRequest {
	heartbeats := make(map[topology.NodeID]*HeartbeatRequest, len(o.nodes))
	for id := range o.nodes {
		if heartbeat := o.getHeartbeat(id, now); heartbeat != nil {
			heartbeats[id] = heartbeat
		}
	}
	return heartbeats
}

// isComplete reports whether every node has reported to this controller or has had time to.
func (o *observations) isComplete(snapshot *topology.Snapshot, now clock.Instant) bool {
	return now.Sub(o.start) > settleTime || len(o.getHeartbeats(now)) == len(snapshot.Nodes)
}

// FindLedShards returns the shards that the heartbeats report leading. Of two claims to one shard,
// the higher term counts.
func FindLedShards(heartbeats map[topology.NodeID]*HeartbeatRequest) map[topology.ShardID]LedShard {
	shards := map[topology.ShardID]LedShard{}
	for node, heartbeat := range heartbeats {
		for _, report := range heartbeat.Shards {
			if report.Term > shards[report.Shard.Id].Report.GetTerm() {
				shards[report.Shard.Id] = LedShard{Report: report, Leader: node}
			}
		}
	}
	return shards
}

// refreshLiveness also refreshes ledShards, and so precedes planActions and collectChanges in each round.
func (o *observations) refreshLiveness(snapshot *topology.Snapshot, now clock.Instant) {
	downMilliseconds := map[topology.NodeID]int64{}
	for _, node := range snapshot.Nodes {
		if _, isKnown := o.nodes[node.Id]; !isKnown {
			o.nodes[node.Id] = observedNode{lastSeen: now}
		}
		// Whole seconds limit how often the liveness is sent to every node.
		if downtime := o.getDowntime(node.Id, now); downtime > 0 {
			downMilliseconds[node.Id] = (downtime.Truncate(time.Second) + time.Second).Milliseconds()
		}
	}
	haveReportsChanged := o.ledShards.refresh(o.getHeartbeats(now), snapshot)
	liveness := &topology.Liveness{DownMilliseconds: downMilliseconds, Leaders: o.ledShards.leaders, StolenCpuPercents: o.stolenPercents}
	o.liveness.update(liveness, haveReportsChanged)
	o.leaderless.update(snapshot.Shards, o.ledShards.leaders, now)
}

func (o *observations) planActions(snapshot *topology.Snapshot, now clock.Instant, config *Config) {
	if now.Sub(o.lastPlan) < settleTime {
		return
	}
	plan := &planner{snapshot: snapshot, voterGracePeriod: config.VoterGracePeriod, sequences: o.sequences, conditions: map[topology.NodeID]nodeCondition{}}
	plan.shards = slices.Collect(maps.Values(o.ledShards.shards))
	plan.hotLoad = getHotLoad(config.SplitLoad)
	o.loads.updateLoads(plan.shards, snapshot.Shards, plan.hotLoad)
	o.budget.refill(countStoreNodes(snapshot), o.loads.isUnderLoad())
	plan.unreportedLoads, plan.budget = o.loads.shards, o.budget
	o.updateStolenShares(snapshot)
	for id, node := range o.nodes {
		heartbeat := o.getHeartbeat(id, now)
		plan.conditions[id] = nodeCondition{
			downtime:           o.getDowntime(id, now),
			isStable:           o.isStable(id, now),
			stolenCPUShare:     node.stolenShare.getLongForecast(),
			isStarved:          node.stolenShare.isStarved,
			declinesHotShards:  heartbeat.GetDeclinesHotShards(),
			declinesColdShards: heartbeat.GetDeclinesColdShards(),
			unreachableNodes:   heartbeat.GetUnreachableNodes(),
			divergedShards:     slices.Concat(heartbeat.GetDivergedShards(), heartbeat.GetBlockedShards()),
		}
	}
	o.actions, o.lastPlan = plan.planActions(), now
	o.sequences, o.budget = plan.sequences, plan.budget
}

func (o *observations) collectChanges(snapshot *topology.Snapshot, now clock.Instant, epochAge, epochInterval time.Duration) mapChanges {
	changes := mapChanges{registrations: slices.Collect(maps.Values(o.registrations)), foreignHeartbeat: o.foreignHeartbeat}
	clear(o.registrations)
	o.foreignHeartbeat = nil
	heartbeats := o.getHeartbeats(now)
	changes.revocations = collectRevocationChanges(snapshot, heartbeats)
	changes.hold = collectHoldChanges(snapshot, heartbeats)
	changes.shards = o.ledShards.unlistedShards
	for _, membership := range snapshot.EarlierMemberships {
		if !o.hasOutdatedMajority(membership, membership.LastVersion) {
			changes.supersededVersions = append(changes.supersededVersions, membership.LastVersion)
		}
	}
	if now.Sub(o.lastSpaceCheck) > spaceInterval {
		changes.diskSpace, o.lastSpaceCheck = findSpaceChanges(snapshot, heartbeats), now
	} else if now.Sub(o.lastLowSpaceCheck) > lowSpaceInterval {
		changes.diskSpace, o.lastLowSpaceCheck = findSpaceChanges(snapshot, heartbeats), now
		maps.DeleteFunc(changes.diskSpace, func(_ topology.DiskID, report *DiskReport) bool {
			return report.AvailableBytes >= report.TotalBytes/lowSpaceDivisor
		})
	}
	if epochAge > epochInterval {
		changes.epoch = snapshot.Epoch + 1
	}
	for _, heartbeat := range heartbeats {
		if heartbeat.FenceWatermark > snapshot.Epoch {
			changes.fenceWatermark = max(changes.fenceWatermark, heartbeat.FenceWatermark)
		}
	}
	// A node that is down for less than an epoch still holds the watermark back, so that a short
	// pause fails none of its uploads. Safety does not depend on this: shards enforce the fence (I12).
	oldest := snapshot.Epoch
	for _, node := range snapshot.Nodes {
		if o.getDowntime(node.Id, now) < epochInterval {
			oldest = min(oldest, o.nodes[node.Id].heartbeat.GetOldestEpoch())
		}
	}
	if oldest > snapshot.OldestActiveEpoch {
		changes.oldestActiveEpoch = oldest
	}
	return changes
}

func findSpaceChanges(snapshot *topology.Snapshot, heartbeats map[topology.NodeID]*HeartbeatRequest) map[topology.DiskID]*DiskReport {
	hasChanged := func(listed, actual uint64) bool {
		return max(listed, actual)-min(listed, actual) > actual/spaceResolution
	}
	changes := map[topology.DiskID]*DiskReport{}
	for _, node := range snapshot.Nodes {
		for _, report := range heartbeats[node.Id].GetRegistration().GetDisks() {
			disk := findDiskByLabel(node, report.Label)
			if disk != nil && (hasChanged(disk.AvailableBytes, report.getMappedAvailableBytes()) || hasChanged(disk.TotalBytes, report.TotalBytes)) {
				changes[disk.Id] = report
			}
		}
	}
	return changes
}

// getMappedAvailableBytes returns 1 for a measured disk without available bytes, because 0 means unknown in the map.
func (r *DiskReport) getMappedAvailableBytes() uint64 {
	return max(r.GetAvailableBytes(), min(r.GetTotalBytes(), 1))
}
