package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

// Status is the state of the whole cluster, as `tyto status --json` prints it.
type Status struct {
	ClusterID string `json:"cluster_id"`
	// Healthy is true if Problems is empty: every shard has nine live voters and every extent its copies.
	Healthy  bool     `json:"healthy"`
	Problems []string `json:"problems"`
	// Findings groups the problems, the warnings and the failed components by cause, the most serious first.
	Findings findingList `json:"findings"`
	// LostObjects is nil unless an extent is unrecoverable, a node has diverged or a master key is missing.
	LostObjects *LostObjects `json:"lost_objects,omitempty"`
	// MasterKeyID is that of the key which encrypts new objects, if any.
	MasterKeyID string            `json:"master_key_id,omitempty"`
	MasterKeys  []MasterKeyStatus `json:"master_keys,omitempty"`
	// AreMasterKeyCountsIncomplete means that some shard has no recent count, so MasterKeys may lack uses and keys.
	AreMasterKeyCountsIncomplete bool `json:"are_master_key_counts_incomplete,omitempty"`
	// Warnings describe a configuration that tolerates fewer failures than its numbers of nodes and disks suggest, and wrong clocks.
	Warnings             []string      `json:"warnings,omitempty"`
	UnderReplicatedBytes uint64        `json:"under_replicated_bytes"`
	Capacity             Capacity      `json:"capacity"`
	Redundancy           Redundancy    `json:"redundancy"`
	MapVersion           uint64        `json:"map_version"`
	Nodes                []NodeStatus  `json:"nodes"`
	Shards               []ShardStatus `json:"shards"`
	// Incarnation is omitted before the first forced recovery.
	Incarnation string `json:"incarnation,omitempty"`
	// DeletionHold does not affect Healthy.
	DeletionHold *DeletionHold `json:"deletion_hold,omitempty"`
}

// NodeStatus is one node of a Status.
type NodeStatus struct {
	Name       string       `json:"name"`
	Zone       string       `json:"zone"`
	Address    string       `json:"address"`
	Up         bool         `json:"up"`
	Draining   bool         `json:"draining"`
	HasJournal bool         `json:"has_journal"`
	Disks      []DiskStatus `json:"disks"`
	// ProtocolVersion is that of the build that the node last ran.
	ProtocolVersion uint32 `json:"protocol_version,omitempty"`
	// FailedJournalDisk is the path of the node's --journal-disk while that has failed. Disks has only the data disks.
	FailedJournalDisk string `json:"failed_journal_disk,omitempty"`
	// DivergedShards are the shards whose replica on this node contradicts the committed entries of other voters.
	DivergedShards []topology.ShardID `json:"diverged_shards,omitempty"`
	// ClockOffsetSeconds is how far the node's clock is ahead of the median of the nodes. It is 0 up to maxClockOffset.
	ClockOffsetSeconds int64 `json:"clock_offset_seconds,omitempty"`
}

// DiskStatus is one data disk of a node. The sizes are those of its file system.
type DiskStatus struct {
	ID             topology.DiskID `json:"id"`
	Path           string          `json:"path"`
	State          string          `json:"state"`
	TotalBytes     uint64          `json:"total_bytes"`
	AvailableBytes uint64          `json:"available_bytes"`
	// DeviceIDs name the devices that store the disk. A node of release 0.3 reports none.
	DeviceIDs []string `json:"device_ids,omitempty"`
}

// ShardStatus is one shard of a Status. Nodes are given by name; Leader is empty if there is none.
type ShardStatus struct {
	ID         topology.ShardID `json:"id"`
	StartKey   string           `json:"start_key"`
	EndKey     string           `json:"end_key"`
	Leader     string           `json:"leader"`
	Term       uint64           `json:"term"`
	Voters     []string         `json:"voters"`
	LiveVoters int              `json:"live_voters"`
	SizeBytes  uint64           `json:"size_bytes"`
}

// BuildStatus summarizes the controller's reports, which do not cover the extents.
func BuildStatus(reports *control.ReportsResponse) *Status {
	return buildStatus(reports, observeDirectory(reports, nil))
}

func buildStatus(reports *control.ReportsResponse, observed *directoryObservation) *Status {
	snapshot := topology.NewSnapshot(reports.Map)
	status := &Status{ClusterID: snapshot.ClusterId, MapVersion: snapshot.Version, Problems: []string{}, Findings: findingList{}}
	if snapshot.ClusterIncarnation != nil {
		status.Incarnation = snapshot.ClusterIncarnation.Id.Format()
	}
	status.addDeletionHold(snapshot, reports)
	for _, node := range snapshot.Nodes {
		status.addNode(node, reports.Heartbeats[node.Id])
	}
	for index, shard := range observed.shards {
		status.addShard(snapshot.Shards[index], shard)
		status.addRolledBackVoters(shard.snapshot, shard.listed, shard.led.Report.GetShard())
	}
	status.addShardProblems()
	status.addUnreachableNodes(reports)
	status.addDisks()
	status.addSharedDevices()
	status.addClockSkew(reports)
	if len(observed.gaps) > 0 {
		status.addProblem(causeNoLeader, "some keys belong to a new shard that has not had a leader yet")
	}
	status.Healthy = len(status.Problems) == 0
	return status
}

// addRolledBackVoters names the voters that the map lists, and whose addition a rollback has removed from served, which may be nil.
func (s *Status) addRolledBackVoters(snapshot *topology.Snapshot, listed, served *topology.Shard) {
	if served == nil || served.Generation > listed.Generation {
		return
	}
	lost := slices.DeleteFunc(slices.Clone(listed.Voters), func(voter topology.StoreID) bool { return slices.Contains(served.Voters, voter) })
	if len(lost) > 0 {
		s.addProblem(causeDivergence, "shard %d was rolled back to before it had its voters on %s, which may hold the lost writes: "+
			"set their journal stores aside, or stop and decommission those nodes", listed.Id, strings.Join(listNodeNames(snapshot, lost), ", "))
	}
}

func (s *Status) addUnreachableNodes(reports *control.ReportsResponse) {
	callerNames := map[topology.NodeID][]string{}
	for _, caller := range reports.Map.Nodes {
		for _, target := range reports.Heartbeats[caller.Id].GetUnreachableNodes() {
			callerNames[target] = append(callerNames[target], caller.Name)
		}
	}
	for _, node := range reports.Map.Nodes {
		if names := callerNames[node.Id]; len(names) > 0 {
			s.addProblem(causeRefusingNodes, "node %s is up, but %s cannot connect to %s: check its --advertise, the network and its journal disk", node.Name, strings.Join(names, ", "), node.Address)
		}
	}
}

// addShardProblems names the nodes that are down first, since they are the usual cause.
func (s *Status) addShardProblems() {
	const expectedVoters = topology.ZoneCount * topology.VotersPerZone
	var leaderless, singleZone []topology.ShardID
	var shardCounts [expectedVoters]int // By the number of live voters.
	var votingNodes, downNodes []string
	downCause, noSpareVoterCount := s.addDownNodes(), 0
	for _, shard := range s.Shards {
		if shard.Leader == "" {
			leaderless = append(leaderless, shard.ID)
		} else if shard.LiveVoters < expectedVoters {
			if shardCounts[shard.LiveVoters]++; shard.LiveVoters <= len(shard.Voters)/2+1 {
				noSpareVoterCount++
			}
		}
		if s.hasVotersInOneZone(shard.Voters) {
			singleZone = append(singleZone, shard.ID)
		}
		votingNodes = append(votingNodes, shard.Voters...)
	}
	for _, node := range s.Nodes {
		if !node.Up && slices.Contains(votingNodes, node.Name) {
			downNodes = append(downNodes, node.Name)
		}
	}
	if len(downNodes) > 0 {
		s.addProblem(downCause, "down: %s", strings.Join(downNodes, ", "))
	}
	if len(leaderless) > 0 {
		s.addProblem(causeNoLeader, "shards without a leader: %v (%s)", leaderless, recoverHint)
	}
	if len(singleZone) > 0 {
		s.addProblem(causeTooFewZones, "shards %v refuse writes until they have a voter in a second zone: start or add nodes there", singleZone)
	}
	for liveVoters, shardCount := range shardCounts {
		if shardCount > 0 {
			s.addProblem(downCause, "%d of %d shards %s %d of %d live voters",
				shardCount, len(s.Shards), english.PluralWord(shardCount, "has", "have"), liveVoters, expectedVoters)
		}
	}
	if noSpareVoterCount == len(s.Shards) && noSpareVoterCount > 0 {
		s.Findings.setTitle(causeNoSpareVoter, "One more failure stops the cluster")
	} else if noSpareVoterCount > 0 {
		s.Findings.setTitle(causeNoSpareVoter, "One more failure stops %d of %d shards", noSpareVoterCount, len(s.Shards))
	}
}

func (s *Status) hasLeaderlessShard() bool {
	return slices.ContainsFunc(s.Shards, func(shard ShardStatus) bool { return shard.Leader == "" })
}

// hasVotersInOneZone reports whether the nodes named in voters are all in one zone.
func (s *Status) hasVotersInOneZone(voters []string) bool {
	if len(voters) > topology.VotersPerZone {
		return false
	}
	zones := make(map[string]bool)
	for _, node := range s.Nodes {
		if slices.Contains(voters, node.Name) {
			zones[node.Zone] = true
		}
	}
	return len(zones) == 1
}

// confirmVoters asks the voters' stores directly. The reports still list a voter as live for about a
// second after its process has stopped, and a rolling restart would continue while that voter is passive.
func (s *Status) confirmVoters(ctx context.Context, recoverer Recoverer, clusterMap *topology.Map) {
	nodes := slices.DeleteFunc(slices.Clone(clusterMap.Nodes), func(node *topology.Node) bool {
		return !slices.ContainsFunc(clusterMap.Shards, func(shard *topology.Shard) bool { return slices.Contains(shard.Voters, node.StoreId) })
	})
	var names []string
	hasAnswered := make(map[topology.NodeID]bool)
	for index, response := range journal.SurveyNodes(ctx, recoverer.Transport, recoverer.View, nodes) {
		hasAnswered[nodes[index].Id] = response != nil
		if !isActiveStore(nodes[index], response) {
			names = append(names, nodes[index].Name)
		}
		if failure := response.GetMarkerFailure(); failure != "" {
			s.addProblem(causeMarkerFailure, "node %s cannot write its journal marker, so its next restart counts as a reboot: %s", nodes[index].Name, failure)
		}
	}
	cause := causeMissingVoters
	if countShardsWithoutMajority(clusterMap.Shards, hasAnswered) > 0 {
		cause = causeNoMajority
	}
	if len(names) > 0 {
		s.addProblem(cause, "voters that do not answer or have just started: %s", strings.Join(names, ", "))
	}
}

func countShardsWithoutMajority(shards []*topology.Shard, hasAnswered map[topology.NodeID]bool) (count int) {
	for _, shard := range shards {
		answering := slices.DeleteFunc(slices.Clone(shard.Voters), func(voter topology.StoreID) bool { return !hasAnswered[topology.GetStoreNode(voter)] })
		if len(answering) <= len(shard.Voters)/2 {
			count++
		}
	}
	return count
}

func (s *Status) addNode(node *topology.Node, heartbeat *control.HeartbeatRequest) {
	nodeStatus := NodeStatus{
		Name: node.Name, Zone: node.Zone, Address: node.Address,
		Up: heartbeat != nil, Draining: node.Draining, HasJournal: node.StoreId != 0, Disks: []DiskStatus{},
		DivergedShards:    slices.Concat(heartbeat.GetDivergedShards(), heartbeat.GetExcludedDivergedShards()),
		FailedJournalDisk: heartbeat.GetFailedJournalDisk(), ProtocolVersion: node.ProtocolVersion,
	}
	if len(nodeStatus.DivergedShards) > 0 {
		s.addProblem(causeDivergence, "node %s has diverged: it holds committed writes that shards %v have lost (see \"Diverged replicas\" in docs/operations.md)",
			node.Name, nodeStatus.DivergedShards)
	}
	if failure := heartbeat.GetS3Failure(); failure != "" {
		s.addProblem(causeRefusingNodes, "node %s cannot serve S3: %s", node.Name, failure)
	}
	for _, disk := range node.Disks {
		diskStatus := DiskStatus{
			ID: disk.Id, Path: disk.Path, DeviceIDs: disk.DeviceIds, State: strings.ToLower(strings.TrimPrefix(disk.State.String(), "DISK_STATE_")),
		}
		isReplaced := false
		for _, report := range heartbeat.GetRegistration().GetDisks() {
			if report.Label == disk.Label {
				diskStatus.TotalBytes, diskStatus.AvailableBytes = report.TotalBytes, report.AvailableBytes
			} else if report.Path == disk.Path {
				isReplaced = true
			}
		}
		if !isReplaced || disk.State != topology.DiskState_DISK_STATE_FAILED {
			nodeStatus.Disks = append(nodeStatus.Disks, diskStatus)
		}
	}
	s.Nodes = append(s.Nodes, nodeStatus)
}

func (s *Status) addShard(shard *topology.Shard, observed shardObservation) {
	snapshot, led := observed.snapshot, observed.led
	shardStatus := ShardStatus{
		ID: shard.Id, StartKey: fmt.Sprintf("%x", shard.StartKey), EndKey: fmt.Sprintf("%x", shard.EndKey),
		Leader: snapshot.FindNode(led.Leader).GetName(), Term: led.Report.GetTerm(), SizeBytes: led.Report.GetSizeBytes(),
		LiveVoters: observed.liveVoterCount,
	}
	for _, voter := range observed.listed.Voters {
		shardStatus.Voters = append(shardStatus.Voters, snapshot.FindNode(topology.GetStoreNode(voter)).GetName())
	}
	slices.Sort(shardStatus.Voters)
	s.Shards = append(s.Shards, shardStatus)
}
