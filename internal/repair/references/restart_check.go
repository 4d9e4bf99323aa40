package references

import (
	"context"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/topology"
)

// HasUncheckedRestart reports whether the records have not been compared with the extents since all storage nodes
// restarted. Such a restart can be a restore, after which a journal can reference bytes that the data disks lack.
func (r *RecordChecker) HasUncheckedRestart() bool {
	return !r.isRestartChecked.Load()
}

// WaitForRestartCheck sets isRestartChecked once another running node has it, or once this process has finished a pass
// over all records and the lengths of the extents that the restart left open have been compared with the records.
func (r *RecordChecker) WaitForRestartCheck(ctx context.Context) {
	// The check of lengths has the leaders probe the writers, which count as alive until the map shows their restart.
	checkLengths := true
	for !r.isRestartCheckedByPeer(ctx) {
		if r.hasFinishedPass.Load() {
			count, err := r.config.CountUnconfirmedExtents(ctx, checkLengths)
			if checkLengths = err != nil; err == nil && count == 0 {
				break
			}
		}
		select {
		case <-r.passSignal:
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return
		}
	}
	r.isRestartChecked.Store(true)
}

// isRestartCheckedByPeer asks the leader of the first shard of the extent table. That leader asks all storage nodes.
func (r *RecordChecker) isRestartCheckedByPeer(ctx context.Context) bool {
	snapshot := r.config.View.Snapshot()
	peers := snapshot.Nodes
	if !slices.ContainsFunc(r.config.GetLedShards(), IsFirstExtentShard) {
		peers = []*topology.Node{r.findLeader(snapshot)}
	}
	return slices.ContainsFunc(peers, func(peer *topology.Node) bool {
		if len(peer.GetDisks()) == 0 || r.config.View.GetDowntime(peer.Id) > 0 {
			return false
		}
		state := r.config.RequestState(ctx, peer)
		return state != nil && state.IsRestartChecked
	})
}
