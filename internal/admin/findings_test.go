package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/repair"
	"github.com/tyto-store/tyto/internal/topology"
)

// newReports describes nine nodes with one disk each and one shard, which the last node leads.
func newReports(downNames ...string) *control.ReportsResponse {
	shard := &topology.Shard{Id: 1}
	reports := &control.ReportsResponse{Map: &topology.Map{Shards: []*topology.Shard{shard}}, Heartbeats: map[topology.NodeID]*control.HeartbeatRequest{}}
	shardReport := &control.ShardReport{Shard: shard, Term: 1}
	for index := range uint32(9) {
		zone := string(rune('a' + index/3))
		node := &topology.Node{Id: index + 1, Name: fmt.Sprint(zone, index%3+1), Zone: zone, StoreId: topology.MakeStoreID(index+1, 1)}
		node.Disks = []*topology.Disk{{Id: index + 1, Path: "/data"}}
		reports.Map.Nodes, shard.Voters = append(reports.Map.Nodes, node), append(shard.Voters, node.StoreId)
		if !slices.Contains(downNames, node.Name) {
			reports.Heartbeats[node.Id] = &control.HeartbeatRequest{Registration: &control.Registration{Disks: []*control.DiskReport{{TotalBytes: 1000, AvailableBytes: 500}}}}
			shardReport.LiveVoters = append(shardReport.LiveVoters, node.StoreId)
		}
	}
	reports.Heartbeats[9].Shards = []*control.ShardReport{shardReport}
	return reports
}

func listTitles(findings []Finding) (titles []string) {
	for _, finding := range findings {
		titles = append(titles, fmt.Sprint(finding.Severity, ": ", finding.Title))
	}
	return titles
}

func TestFindingsRankTheNodesThatAreDown(t *testing.T) {
	require.Empty(t, BuildStatus(newReports()).Findings)
	require.Equal(t, []string{"warning: Nodes a1 and b2 are down"}, listTitles(BuildStatus(newReports("a1", "b2")).Findings))
	require.Equal(t, []string{"warning: Zone a is down"}, listTitles(BuildStatus(newReports("a1", "a2", "a3")).Findings))
	require.Equal(t, []string{"critical: One more failure stops the cluster", "warning: Zone a is down", "warning: Node b1 is down"},
		listTitles(BuildStatus(newReports("a1", "a2", "a3", "b1")).Findings))
}

func TestFailedAndFillingDisksAreFindingsOfAHealthyCluster(t *testing.T) {
	reports := newReports()
	reports.Map.Nodes[0].Disks[0].State = topology.DiskState_DISK_STATE_FAILED
	reports.Heartbeats[2].FailedJournalDisk = "/journal"
	reports.Heartbeats[3].Registration.Disks[0].AvailableBytes = 99
	reports.Map.Nodes[3].Disks[0].DeviceIds, reports.Map.Nodes[4].Disks[0].DeviceIds = []string{"sda"}, []string{"sda"}
	status := BuildStatus(reports)
	require.True(t, status.Healthy)
	require.Equal(t, []string{"warning: 2 disks need replacing", "warning: 1 disk is short of space", "notice: Disks share a device"}, listTitles(status.Findings))
	require.Equal(t, Capacity{TotalBytes: 7000, AvailableBytes: 6*500 + 99, DiskCount: 8}, status.Capacity)
}

func TestReplacementIsAdvisedOnlyIfTheOtherDisksHaveAllData(t *testing.T) {
	for name, test := range map[string]struct {
		summary       *repair.Summary
		lacksLeader   bool
		isReplaceable bool
	}{
		"one copy":        {summary: &repair.Summary{BytesByCopyCount: []uint64{0, 1}, UnderReplicatedBytes: 1}, isReplaceable: true},
		"lost":            {summary: &repair.Summary{BytesByCopyCount: []uint64{1}, UnderReplicatedBytes: 1, UnrecoverableCount: 1}},
		"unreachable":     {summary: &repair.Summary{BytesByCopyCount: []uint64{1}, UnderReplicatedBytes: 1}},
		"unsealed extent": {summary: &repair.Summary{UnsealedCount: 1}},
		"unchecked disk":  {summary: &repair.Summary{UncheckedDiskCount: 1}},
		"no leader":       {summary: &repair.Summary{}, lacksLeader: true},
	} {
		reports := newReports("a1", "a2", "a3", "b1")
		reports.Map.Nodes[4].Disks[0].State = topology.DiskState_DISK_STATE_FAILED
		if test.lacksLeader {
			reports.Heartbeats[9].Shards = nil
		}
		status := BuildStatus(reports)
		status.addRedundancy(test.summary)
		status.protectAbsentDisks(test.summary.UnsealedCount > 0)
		for _, advice := range []string{"needs replacing", "mount an empty disk", "add three empty ones", "tyto decommission"} {
			require.Equal(t, test.isReplaceable, strings.Contains(fmt.Sprint(status.Findings), advice), "%s: %s", name, advice)
		}
		if name == "lost" || name == "unreachable" {
			require.NotContains(t, fmt.Sprint(status.Findings), "Wait for repair", name)
		}
	}
}

func TestRefusedWritesAreCritical(t *testing.T) {
	for state, expected := range map[topology.DiskState]cause{
		topology.DiskState_DISK_STATE_FULL: causeFullDisks, topology.DiskState_DISK_STATE_FAILED: causeTooFewZones,
	} {
		reports := newReports("a1", "a2", "a3")
		for _, node := range reports.Map.Nodes[3:6] {
			node.Disks[0].State = state
		}
		status := BuildStatus(reports)
		status.checkWritableZones(topology.NewSnapshot(reports.Map), func(node topology.NodeID) bool { return reports.Heartbeats[node] != nil })
		require.Equal(t, expected, status.Findings[0].cause)
	}
}

func TestCountsOfOneAreSingular(t *testing.T) {
	status := &Status{}
	status.addRedundancy(&repair.Summary{UnrecoverableCount: 1, UnknownFormatCount: 1, UnsealedCount: 1, UncheckedDiskCount: 1})
	require.Len(t, status.Problems, 4)
	for _, problem := range status.Problems {
		require.Regexp(t, `^1 (open )?(extent|disk) has `, problem)
	}
}

func TestEveryCauseHasASeverityAndAnAction(t *testing.T) {
	for index, template := range findingTemplates {
		require.NotEmpty(t, template.Severity, index)
		require.True(t, template.Action != "" || cause(index) == causeDeletionHold, index)
	}
}

func TestTrafficReportSaysWhatTheNodeReaches(t *testing.T) {
	snapshot := topology.NewSnapshot(newReports().Map)
	listTitlesWith := func(answerCount int) []string {
		traffic := make(map[string]*control.Traffic)
		for _, node := range snapshot.Nodes[:answerCount] {
			traffic[node.Name] = &control.Traffic{}
		}
		return listTitles(buildTrafficReport(snapshot, 1, traffic).Findings)
	}
	require.Empty(t, listTitlesWith(9))
	require.Equal(t, []string{"warning: Nodes b3, c1, c2 and c3 do not answer node a1"}, listTitlesWith(5))
	require.Equal(t, []string{"critical: Node a1 reaches only 4 of 9 nodes, and cannot serve requests"}, listTitlesWith(4))
}

func TestListOfLostObjectsIsIncompleteWhileFurtherExtentsAreUnreadable(t *testing.T) {
	require.NoError(t, checkLossesAreKnown(&repair.Summary{UnreadableCount: 1, UnrecoverableCount: 1}))
	require.ErrorContains(t, checkLossesAreKnown(&repair.Summary{UnreadableCount: 2, UnrecoverableCount: 1}), "1 further extent has")
	require.Error(t, checkLossesAreKnown(&repair.Summary{HasUncheckedRestart: true}))
}
