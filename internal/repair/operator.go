package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/repair/references"
	"github.com/tyto-store/tyto/internal/repair/scrub"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	summaryTimeout = maxSummaryWait + time.Second
	// rotationDelay lets the writers close their extents, which a scrub would otherwise skip.
	rotationDelay = 1500 * time.Millisecond
	// tableCheckTimeout is how long a scrub waits for leaders, and for the repair of extents without an intact replica.
	tableCheckTimeout = 30 * time.Second
	// clusterResultName names the result of a scrub that concerns no single node.
	clusterResultName = "(cluster)"
)

// GetSummary returns the redundancy of the whole cluster. getLeader names the leader of a shard, or 0.
// With an error, the summary lacks some shards.
func (s *Service) GetSummary(ctx context.Context, getLeader func(topology.ShardID) topology.NodeID) (*Summary, error) {
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	return s.collectSummaries(ctx, getLeader, &SummaryRequest{})
}

// GetLossState reports whether records may reference bytes that the disks lack, by the leaders' last scans.
func (s *Service) GetLossState(ctx context.Context) references.LossState {
	snapshot := s.config.View.Snapshot()
	if s.records.HasUncheckedRestart() || s.records.HasUncheckedRebuild(snapshot) {
		return references.LossUnchecked
	}
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	summary, err := s.collectSummaries(ctx, s.config.View.GetLeaderHint, &SummaryRequest{AcceptsLastScan: true})
	// A scan that still reports an unchecked rebuild or restart may precede the rows that the check has restored.
	if err != nil || summary.UnreadableCount > 0 || summary.UncheckedDiskCount > 0 || summary.HasUncheckedRebuild || summary.HasUncheckedRestart {
		return references.LossPossible
	}
	return references.LossNone
}

func (s *Service) countUnconfirmedExtents(ctx context.Context, checkLengths bool) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, tableCheckTimeout)
	defer cancel()
	summary, err := s.collectSummaries(ctx, s.config.View.GetLeaderHint, &SummaryRequest{CheckLengths: checkLengths})
	return summary.UnconfirmedCount, err
}

func (s *Service) collectSummaries(ctx context.Context, getLeader func(topology.ShardID) topology.NodeID, request *SummaryRequest) (*Summary, error) {
	shardsByLeader := make(map[topology.NodeID][]topology.ShardID)
	for _, shard := range s.config.View.Snapshot().Shards {
		if !keys.GetExtentSpan().Intersect(routing.GetSpan(shard)).IsEmpty() {
			leader := getLeader(shard.Id)
			shardsByLeader[leader] = append(shardsByLeader[leader], shard.Id)
		}
	}
	total := newSummary(math.MaxUint64)
	var failures []error
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for leader, shards := range shardsByLeader {
		calls.Go(func() {
			var response *SummaryResponse
			if leader != 0 {
				response, _ = summaryMethod.Call(ctx, s.config.Transport, s.config.View.GetAddress(leader), request)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, shard := range shards {
				if summary := response.GetShards()[shard]; summary != nil {
					total.add(summary)
				} else {
					failures = append(failures, fmt.Errorf("the extents of shard %d have not been scanned", shard))
				}
			}
		})
	}
	calls.Wait()
	return total, errors.Join(failures...)
}

func newSummary(mapVersion uint64) *Summary {
	return &Summary{
		MapVersion: mapVersion, BytesByCopyCount: make([]uint64, extent.Replicated.CopyCount+1), DrainingReplicaCounts: make(map[uint32]uint64),
		DrainingLastCopyCounts: make(map[uint32]uint64), DrainingWaitMasks: make(map[uint32]uint32),
	}
}

func (s *Summary) add(other *Summary) {
	s.MapVersion = min(s.MapVersion, other.MapVersion)
	for node, count := range other.DrainingReplicaCounts {
		s.DrainingReplicaCounts[node] += count
	}
	for node, count := range other.DrainingLastCopyCounts {
		s.DrainingLastCopyCounts[node] += count
	}
	for node, mask := range other.DrainingWaitMasks {
		s.DrainingWaitMasks[node] |= mask
	}
	for count, byteCount := range other.BytesByCopyCount {
		s.BytesByCopyCount[min(count, extent.Replicated.CopyCount)] += byteCount
	}
	s.UnderReplicatedBytes += other.UnderReplicatedBytes
	s.LogicalBytes += other.LogicalBytes
	s.RawBytes += other.RawBytes
	s.EncodedBytes += other.EncodedBytes
	s.EncodingBacklogBytes += other.EncodingBacklogBytes
	s.UnexaminedBytes += other.UnexaminedBytes
	s.HeldRawBytes += other.HeldRawBytes
	s.PendingBytes += other.PendingBytes
	s.RebalanceBytes += other.RebalanceBytes
	s.UnsealedCount += other.UnsealedCount
	s.UnconfirmedCount += other.UnconfirmedCount
	s.UnrecoverableCount += other.UnrecoverableCount
	s.UnknownFormatCount += other.UnknownFormatCount
	s.UnreadableCount += other.UnreadableCount
	s.HasUncheckedRebuild = s.HasUncheckedRebuild || other.HasUncheckedRebuild
	s.HasUncheckedRestart = s.HasUncheckedRestart || other.HasUncheckedRestart
	s.BytesPerSecond += other.BytesPerSecond
	s.UncheckedDiskCount = max(s.UncheckedDiskCount, other.UncheckedDiskCount)
}

// NodeScrub is the outcome of a scrub on one node. Report is nil exactly if Err is not.
type NodeScrub struct {
	Node   *topology.Node
	Report *scrub.Report
	Err    error
}

// Scrub verifies every replica and journal store of nodes now, and returns when all are done. It also
// queues the repair of absent replicas, which no node finds in its own inventory. If RestoreMissingRows or
// checkExtentTable fails, its error follows the results of nodes, under clusterResultName.
func (s *Service) Scrub(ctx context.Context, nodes []*topology.Node) ([]NodeScrub, error) {
	shouldScanRecords := s.shouldScanRecords(nodes) // A node can join during the scrub.
	for _, node := range s.config.View.Snapshot().Nodes {
		// The extents of a writer that misses this are counted as skipped.
		_ = rotateMethod.Send(s.config.Transport, node.Address, &rpc.Empty{})
	}
	if !clock.Sleep(ctx, rotationDelay) {
		return nil, ctx.Err()
	}
	results := make([]NodeScrub, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			report, err := scrubMethod.CallNode(ctx, s.config.Transport, node.Id, node.Address, &rpc.Empty{})
			results[index] = NodeScrub{Node: node, Report: report, Err: err}
		})
	}
	calls.Wait()
	var recordError error
	if shouldScanRecords {
		recordError = s.records.RestoreMissingRows(ctx)
	}
	if err := cmp.Or(s.checkExtentTable(ctx), recordError); err != nil {
		results = append(results, NodeScrub{Node: &topology.Node{Name: clusterResultName}, Err: err})
	}
	return results, ctx.Err()
}

// shouldScanRecords reports whether a scrub of nodes covers the whole cluster.
func (s *Service) shouldScanRecords(nodes []*topology.Node) bool {
	return !slices.ContainsFunc(s.config.View.Snapshot().Nodes, func(node *topology.Node) bool {
		return len(node.Disks) > 0 && !slices.ContainsFunc(nodes, func(selected *topology.Node) bool { return selected.Id == node.Id })
	})
}

// checkExtentTable returns nil if every extent has an intact replica on a reachable disk. The nodes cannot tell: they
// skip the replicas that await repair, and do not visit absent ones.
func (s *Service) checkExtentTable(ctx context.Context) error {
	request := &SummaryRequest{CheckLengths: true}
	for startTime := time.Now(); ; {
		summary, err := s.collectSummaries(ctx, s.config.View.GetLeaderHint, request)
		request.CheckLengths = err != nil
		if summary.UnrecoverableCount > 0 {
			return fmt.Errorf("%s lost data", english.Plural(int(summary.UnrecoverableCount), "extent has", "extents have"))
		}
		if byteCount := summary.BytesByCopyCount[0]; byteCount > 0 {
			err = fmt.Errorf("%d bytes have no intact copy on a reachable disk", byteCount)
		}
		timeout := tableCheckTimeout
		if err == nil && summary.UnconfirmedCount > 0 {
			err = fmt.Errorf("%d extents of failed writers have not been compared with the records yet", summary.UnconfirmedCount)
			timeout += deadWriterDowntime
		}
		if err == nil || time.Since(startTime) > timeout || !clock.Sleep(ctx, scanInterval) {
			return err
		}
	}
}
