package repair

import (
	"context"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/topology"
)

// hasUncheckedRestart reports whether the records have not been compared with the extents since all storage nodes
// restarted. Such a restart can be a restore, after which a journal can reference bytes that the data disks lack.
func (r *recordChecker) hasUncheckedRestart() bool {
	return !r.isRestartChecked.Load()
}

// waitForRestartCheck sets isRestartChecked once another running node has it, or once this process has finished a pass
// over all records and the lengths of the extents that the restart left open have been compared with the records.
func (r *recordChecker) waitForRestartCheck(ctx context.Context) {
	// CheckLengths has the leaders probe the writers, which count as alive until the map shows their restart.
	request := &SummaryRequest{CheckLengths: true}
	for !r.isRestartCheckedByPeer(ctx) {
		if r.hasFinishedPass.Load() {
			summaryContext, cancel := context.WithTimeout(ctx, tableCheckTimeout)
			summary, err := r.collectSummaries(summaryContext, r.config.View.GetLeaderHint, request)
			cancel()
			if request.CheckLengths = err != nil; err == nil && summary.UnconfirmedCount == 0 {
				break
			}
		}
		select {
		case <-r.passSignal:
		case <-time.After(scanInterval):
		case <-ctx.Done():
			return
		}
	}
	r.isRestartChecked.Store(true)
}

// isRestartCheckedByPeer asks the leader of the first shard of the extent table. That leader asks all storage nodes.
func (r *recordChecker) isRestartCheckedByPeer(ctx context.Context) bool {
	snapshot := r.config.View.Snapshot()
	peers := snapshot.Nodes
	if !slices.ContainsFunc(r.config.GetLedShards(), isFirstExtentShard) {
		peers = []*topology.Node{r.findLeader(snapshot)}
	}
	return slices.ContainsFunc(peers, func(peer *topology.Node) bool {
		if len(peer.GetDisks()) == 0 || r.config.View.GetDowntime(peer.Id) > 0 {
			return false
		}
		response := r.newWriterChecker().requestIncarnation(ctx, peer)
		return response != nil && !response.HasUncheckedRestart
	})
}
