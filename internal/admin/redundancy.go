package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/repair"
	"github.com/tyto-store/tyto/internal/topology"
)

// Redundancy is the state of the stored bytes. Sizes count each byte once, and leave out the extents
// that are being written, which close within 30 seconds.
type Redundancy struct {
	// IsPartial is true if a shard of the extent table has not reported. All sizes and counts are then lower bounds.
	IsPartial bool `json:"is_partial,omitempty"`
	// BytesByCopyCount is indexed by the number of intact, reachable copies, from 0 to 5 or more.
	BytesByCopyCount     []uint64 `json:"bytes_by_copy_count"`
	UnrecoverableExtents uint64   `json:"unrecoverable_extents"`
	// RepairPendingBytes leaves out the copies that wait for a node to return.
	RepairPendingBytes   uint64  `json:"repair_pending_bytes"`
	RepairBytesPerSecond float64 `json:"repair_bytes_per_second"`
	// RepairRemainingSeconds is 0 if nothing is pending or there is no estimate yet.
	RepairRemainingSeconds float64 `json:"repair_remaining_seconds"`
	// RebalancePendingBytes are to move to emptier disks. They have all their copies meanwhile.
	RebalancePendingBytes uint64 `json:"rebalance_pending_bytes"`
	// RebalanceBytesPerSecond is 0 while a repair is pending, since that goes first.
	RebalanceBytesPerSecond float64 `json:"rebalance_bytes_per_second"`
	// LogicalBytes includes framing, and garbage that compaction has not freed yet. RawBytes counts every replica and fragment.
	LogicalBytes uint64 `json:"logical_bytes"`
	RawBytes     uint64 `json:"raw_bytes"`
	// EncodedBytes and EncodingBacklogBytes are the logical bytes that are erasure-coded, and that are due for it.
	EncodedBytes         uint64 `json:"encoded_bytes"`
	EncodingBacklogBytes uint64 `json:"encoding_backlog_bytes"`
}

// GetStatus returns the status of the cluster that backend belongs to.
func GetStatus(ctx context.Context, backend Backend) (*Status, error) {
	reports, err := getReports(ctx, backend)
	if err != nil {
		return nil, err
	}
	recoverer, err := backend.GetRecoverer()
	if err != nil {
		return nil, err
	}
	reports, observed := waitForTransitions(ctx, reports,
		func() (*control.ReportsResponse, error) { return getReports(ctx, backend) },
		func() map[topology.NodeID]bool { return findInactiveNodes(ctx, recoverer, reports) })
	status := buildStatus(reports, observed)
	inspector, err := backend.GetInspector()
	if err != nil {
		return nil, err
	}
	masterKeys := readMasterKeyReport(ctx, inspector, reports)
	status.addMasterKeys(masterKeys)
	if status.Healthy {
		status.confirmVoters(ctx, recoverer, reports.Map)
	}
	status.reportAbsentVoters(ctx, recoverer)
	status.reportForkedShards(ctx, recoverer, reports.Map)
	summary, err := getSummary(ctx, backend, reports)
	if !status.hasLeaderlessShard() {
		summary, err = waitForCurrentSummary(ctx, backend, reports.Map.Version, summary, err)
	}
	if err != nil {
		for line := range strings.SplitSeq(err.Error(), "\n") {
			status.addProblem(causePendingChecks, "%s", line)
		}
	} else if summary.MapVersion < reports.Map.Version {
		status.addProblem(causePendingChecks, "the extents have not been compared with the latest map yet")
	}
	status.addRedundancy(summary)
	status.Redundancy.IsPartial = err != nil
	status.setHeldBytes(summary.HeldRawBytes)
	// An incomplete summary does not show that a loss has ended.
	if scope := getLossScope(reports, summary, masterKeys); err == nil || !scope.IsEmpty() {
		if sample := inspector.LossSampler.GetSample(ctx, scope); sample != nil {
			status.LostObjects = &LostObjects{Sample: *sample}
		}
	}
	if summary.EncodingBacklogBytes > 0 && extent.GetFragmentsPerZone(topology.NewSnapshot(reports.Map)) == 0 {
		status.addWarning(causeNoErasureCoding, "data keeps five copies, because erasure coding needs three separate disks on two or more nodes in each zone")
	}
	status.checkWritableZones(topology.NewSnapshot(reports.Map), func(node topology.NodeID) bool { return reports.Heartbeats[node] != nil })
	status.protectAbsentDisks(summary.UnsealedCount > 0)
	status.Healthy = len(status.Problems) == 0
	return status, nil
}

// waitForCurrentSummary repeats getSummary, whose first result is summary and err, until that is complete and no older than
// mapVersion, or transitionTimeout has passed. A leader may have just moved, or may be about to receive that map.
func waitForCurrentSummary(ctx context.Context, backend Backend, mapVersion uint64, summary *repair.Summary, err error) (*repair.Summary, error) {
	deadline := time.Now().Add(transitionTimeout)
	for (err != nil || summary.MapVersion < mapVersion) && time.Now().Before(deadline) && clock.Sleep(ctx, transitionPollInterval) {
		reports, reportsErr := getReports(ctx, backend)
		if reportsErr != nil {
			break
		}
		summary, err = getSummary(ctx, backend, reports)
	}
	return summary, err
}

// getSummary returns what it could collect even with an error.
func getSummary(ctx context.Context, backend Backend, reports *control.ReportsResponse) (*repair.Summary, error) {
	service, err := backend.GetRepairService()
	if err != nil {
		return &repair.Summary{}, err
	}
	ledShards := control.FindLedShards(reports.Heartbeats)
	return service.GetSummary(ctx, func(shard topology.ShardID) topology.NodeID { return ledShards[shard].Leader })
}

func (s *Status) addRedundancy(summary *repair.Summary) {
	s.UnderReplicatedBytes = summary.UnderReplicatedBytes
	s.Redundancy = Redundancy{
		BytesByCopyCount: summary.BytesByCopyCount, UnrecoverableExtents: summary.UnrecoverableCount, RepairPendingBytes: summary.PendingBytes,
		RebalancePendingBytes: summary.RebalanceBytes,
		LogicalBytes:          summary.LogicalBytes, RawBytes: summary.RawBytes, EncodedBytes: summary.EncodedBytes, EncodingBacklogBytes: summary.EncodingBacklogBytes,
	}
	if summary.PendingBytes > 0 && summary.BytesPerSecond >= 1 {
		s.Redundancy.RepairBytesPerSecond = summary.BytesPerSecond
		s.Redundancy.RepairRemainingSeconds = float64(summary.PendingBytes) / summary.BytesPerSecond
	} else if summary.RebalanceBytes > 0 && summary.BytesPerSecond >= 1 {
		s.Redundancy.RebalanceBytesPerSecond = summary.BytesPerSecond
	}
	if summary.UnrecoverableCount > 0 {
		s.addProblem(causeLostData, "%s a block that is missing or damaged in every copy", formatCount(summary.UnrecoverableCount, "extent has", "extents have"))
	} else if counts := summary.BytesByCopyCount; len(counts) > 0 && counts[0] > 0 {
		s.Findings.addDetail(causeUnreachableData, "reads of %s fail", humanize.IBytes(counts[0]))
	}
	if summary.UnderReplicatedBytes > 0 {
		s.addProblem(causeMissingCopies, "%s have fewer than %d well-placed copies", humanize.IBytes(summary.UnderReplicatedBytes), extent.Replicated.CopyCount)
	}
	if summary.UnknownFormatCount > 0 {
		s.addProblem(causeUnknownFormat, "%s not repaired: upgrade every node",
			formatCount(summary.UnknownFormatCount, "extent has the format of a later release, and is", "extents have the format of a later release, and are"))
	}
	if summary.UnsealedCount > 0 {
		s.addProblem(causeMissingCopies, "%s writer or a copy", formatCount(summary.UnsealedCount, "open extent has lost its", "open extents have lost their"))
	}
	if summary.UnexaminedBytes > 0 {
		s.addWarning(causeUnexaminedDisks, "%s are not compacted, because a node that is down may have the only copy of their last writes",
			humanize.IBytes(summary.UnexaminedBytes))
	}
	if summary.HasUncheckedRebuild {
		s.addProblem(causePendingChecks, "the records have not been compared with the extents since 'tyto recover'")
	}
	if summary.HasUncheckedRestart {
		s.addProblem(causePendingChecks, "the records have not been compared with the extents since all nodes restarted")
	}
	if summary.UncheckedDiskCount > 0 {
		s.addProblem(causePendingChecks, "%s node started", formatCount(summary.UncheckedDiskCount, "disk has not been checked since its", "disks have not been checked since their"))
	}
}

// ScrubRequest selects the nodes to scrub by name or by zone. An empty target selects all.
type ScrubRequest struct {
	Target string `json:"target"`
}

// NodeScrub is the result of a scrub on one node. scrub.Report describes the counts.
type NodeScrub struct {
	Node          string `json:"node"`
	Replicas      uint64 `json:"replicas"`
	VerifiedBytes uint64 `json:"verified_bytes"`
	Repaired      uint64 `json:"repaired"`
	Failed        uint64 `json:"failed"`
	Skipped       uint64 `json:"skipped"`
	Orphans       uint64 `json:"orphans"`
	// JournalError is the damage found in the journal store, and Error why the node was not scrubbed.
	JournalError string `json:"journal_error,omitempty"`
	// MasterKeyError names the needed master keys that the cluster lacks. It is the same for every node.
	MasterKeyError string `json:"master_key_error,omitempty"`
	Error          string `json:"error,omitempty"`
}

func (s *server) scrub(request *http.Request, input ScrubRequest) ([]NodeScrub, error) {
	reports, err := getReports(request.Context(), s.Backend)
	if err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(reports.Map.Nodes, func(node *topology.Node) bool {
		return len(node.Disks) == 0 || input.Target != "" && input.Target != node.Name && input.Target != node.Zone
	})
	if len(nodes) == 0 {
		return nil, &control.RefusalError{Reason: "no node with disks has the name or zone " + input.Target}
	}
	service, err := s.Backend.GetRepairService()
	if err != nil {
		return nil, err
	}
	outcomes, err := service.Scrub(request.Context(), nodes)
	if err != nil {
		return nil, err
	}
	masterKeyErr := checkMasterKeys(request.Context(), s.Backend)
	var results []NodeScrub
	for _, outcome := range outcomes {
		report := outcome.Report
		result := NodeScrub{
			Node: outcome.Node.Name, Replicas: report.GetReplicaCount(), VerifiedBytes: report.GetVerifiedBytes(),
			Repaired: report.GetRepairedCount(), Failed: report.GetFailedCount(), Skipped: report.GetSkippedCount(),
			Orphans: report.GetOrphanCount(), JournalError: report.GetJournalError(),
		}
		if outcome.Err != nil {
			result.Error = outcome.Err.Error()
		}
		if masterKeyErr != nil {
			result.MasterKeyError = masterKeyErr.Error()
		}
		results = append(results, result)
	}
	return results, nil
}

// Scrub verifies and repairs the selected nodes' data, and returns when that is done.
func (c Client) Scrub(ctx context.Context, request ScrubRequest) ([]NodeScrub, error) {
	return callJSON[[]NodeScrub](ctx, c, http.MethodPost, "/v1/scrub", request)
}
