package admin

import (
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/repair"
	"github.com/tyto-store/tyto/internal/topology"
)

// drainReasons is indexed by repair.DrainWait.
var drainReasons = [...]string{
	repair.DrainWait_DRAIN_WAIT_COPY: "Repair is copying extents to other nodes. 'tyto status' estimates how long that takes.",
	repair.DrainWait_DRAIN_WAIT_FAILING_COPY: "The copies of some extents keep failing, and are retried. " +
		"Check 'tyto status' and the logs for disks that refuse writes, and for nodes that cannot reach each other.",
	repair.DrainWait_DRAIN_WAIT_DESTINATION: "No running disk has room for the files of some extents. " +
		"Start the nodes that are down, add a node or a disk to its zone, or delete objects.",
	repair.DrainWait_DRAIN_WAIT_REWRITE: "Its zone has too few running disks for the erasure code of some extents, " +
		"so compaction rewrites them. That needs room for five copies of an extent, and a leader for every shard. " +
		"To avoid it, start or add a node in its zone.",
	repair.DrainWait_DRAIN_WAIT_SEAL: "Some extents are open, or were when their writer failed. " +
		"They wait about a minute for the writer, and then for a scan of all records, which needs a leader for every shard.",
	repair.DrainWait_DRAIN_WAIT_INTACT_COPY: "Some extents have no intact copy on the running nodes, so its files may be the last. " +
		"Start the nodes that are down, or delete the objects that 'tyto lost' lists.",
}

// findUnresolvedState returns why the journal stores or the files of node may be needed although no row says so, or "".
func findUnresolvedState(reports *control.ReportsResponse, node *topology.Node, summary *repair.Summary) string {
	heartbeat := reports.Heartbeats[node.Id]
	switch {
	case len(heartbeat.GetDivergedShards())+len(heartbeat.GetExcludedDivergedShards()) > 0:
		return "It has diverged: it holds writes that the cluster has lost. " +
			`Follow "Diverged replicas" in docs/operations.md, or stop it to give those writes up.`
	case heartbeat != nil && reports.Map.DeletionHold.IsUnresolved(node.Id):
		return "Its journal stores have not been compared with the cluster's history. That takes seconds, unless it has lost one. " +
			"To give their writes up, stop it or run 'tyto release-hold'."
	case len(node.Disks) > 0 && (summary.HasUncheckedRebuild || summary.HasUncheckedRestart):
		return "After 'tyto recover' or a restart of all nodes, the extent table may lack its files. The check ends with a scan of all records."
	default:
		return ""
	}
}

// listDrainReasons returns DrainProgress.Reasons. isComplete is false if summary lacks some shards.
func listDrainReasons(reports *control.ReportsResponse, node *topology.Node, summary *repair.Summary, isComplete bool) (reasons []string) {
	if reason := findUnresolvedState(reports, node, summary); reason != "" {
		reasons = append(reasons, reason)
	}
	ledShards := control.FindLedShards(reports.Heartbeats)
	var leaderless []topology.ShardID
	for _, shard := range reports.Map.Shards {
		if ledShards[shard.Id].Leader == 0 {
			leaderless = append(leaderless, shard.Id)
		}
	}
	if len(leaderless) > 0 {
		slices.Sort(leaderless)
		reasons = append(reasons, fmt.Sprintf("Shards %v have no leader. Start the nodes that are down, or run 'tyto recover'.", leaderless))
	} else if !isComplete {
		reasons = append(reasons, "A leader of the extent table has not reported its extents. If this lasts, check 'tyto status'.")
	}
	if control.CountVoters(reports.Map, node.Id) > 0 && !lacksVoterTarget(reports, node) {
		reasons = append(reasons, "Its voters move once other nodes of its zone have copied their shards. If this lasts, check 'tyto status'.")
	}
	for wait, reason := range drainReasons {
		if summary.HasDrainWait(node.Id, repair.DrainWait(wait)) {
			reasons = append(reasons, reason)
		}
	}
	return reasons
}
