package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// deadWriterDowntime is the downtime after which an upload through a node is given up. Before it,
	// the node's extents are only stopped, so that a pause fails no upload.
	deadWriterDowntime = time.Minute
	// drainingWriterDowntime replaces it for a node that is being decommissioned.
	drainingWriterDowntime = 10 * time.Second
	incarnationTimeout     = time.Second
	// closeTimeout is how long a live writer has to close an extent that has lost a copy or has one on a
	// draining node. It may have abandoned the extent, if a call that created or closed the row failed.
	closeTimeout = 45 * time.Second
	// writerProbeDuration exceeds the longest wait of checkExtentTable.
	writerProbeDuration = 2*tableCheckTimeout + deadWriterDowntime
)

// writerChecker finds the status of writers, and asks each node at most once. A wrong answer costs a
// writer its open extents and no data, because sealing relies on fences alone.
type writerChecker struct {
	service *Service
	// incarnations has nil for a node that did not answer.
	incarnations map[topology.NodeID]*IncarnationResponse
}

func (s *Service) newWriterChecker() *writerChecker {
	return &writerChecker{service: s, incarnations: make(map[topology.NodeID]*IncarnationResponse)}
}

func (w *writerChecker) getStatus(ctx context.Context, row *extent.Row) writerStatus {
	status, snapshot := w.getProcessStatus(ctx, row), w.service.config.View.Snapshot()
	if status == writerAlive && !row.HasFinalLength() && (hasLostCopy(snapshot, row) || hasDrainingCopy(snapshot, row)) &&
		w.service.awaitedCloses.isOverdue(extent.ID(row.Id)) {
		return writerSilent
	}
	return status
}

// hasLostCopy reports whether a live writer's extent has a copy that needs repair once it is closed.
func hasLostCopy(snapshot *topology.Snapshot, row *extent.Row) bool {
	return len(row.IncompleteDisks) > 0 || slices.ContainsFunc(row.Disks, func(id topology.DiskID) bool { return isDiskFailed(snapshot, id) })
}

func hasDrainingCopy(snapshot *topology.Snapshot, row *extent.Row) bool {
	return slices.ContainsFunc(row.Disks, func(id topology.DiskID) bool {
		_, node := snapshot.FindDisk(id)
		return node.GetDraining()
	})
}

func isDiskFailed(snapshot *topology.Snapshot, id topology.DiskID) bool {
	disk, _ := snapshot.FindDisk(id)
	return disk.GetState() == topology.DiskState_DISK_STATE_FAILED
}

// awaitedCloses remembers when each open extent was first seen with a lost or draining copy.
type awaitedCloses struct {
	mutex     sync.Mutex
	firstSeen map[extent.ID]time.Time
	resetTime time.Time
}

func (a *awaitedCloses) isOverdue(id extent.ID) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// Starting over drops the extents that were closed in time, and delays the others once.
	if time.Since(a.resetTime) > 20*closeTimeout {
		a.firstSeen, a.resetTime = make(map[extent.ID]time.Time), time.Now()
	}
	if a.firstSeen[id].IsZero() {
		a.firstSeen[id] = time.Now()
	}
	return time.Since(a.firstSeen[id]) > closeTimeout
}

func (w *writerChecker) getProcessStatus(ctx context.Context, row *extent.Row) writerStatus {
	config := &w.service.config
	snapshot := config.View.Snapshot()
	node, downtime := snapshot.FindNode(row.WriterNode), config.View.GetDowntime(row.WriterNode)
	switch {
	case row.State != extent.State_STATE_OPEN, extent.ID(row.Id).Epoch() < snapshot.OldestActiveEpoch, downtime > deadWriterDowntime,
		node.GetDraining() && downtime > drainingWriterDowntime:
		return writerDead
	case node == nil && row.WriterNode <= snapshot.LastNodeId:
		return writerDead // It was removed. A higher ID is of a node that has just joined.
	case downtime > 0:
		return writerSilent
	case node == nil, node.Incarnation == row.WriterIncarnation:
		return writerAlive
	}
	// The row may be newer than the map, so only the node itself can tell.
	if response := w.requestIncarnation(ctx, node); response == nil || response.Incarnation == row.WriterIncarnation {
		return writerAlive
	}
	return writerDead
}

// isResponding reports whether the process that created row has answered w.
func (w *writerChecker) isResponding(ctx context.Context, row *extent.Row) bool {
	node := w.service.config.View.Snapshot().FindNode(row.WriterNode)
	if node == nil {
		return false
	}
	response := w.requestIncarnation(ctx, node)
	return response != nil && response.Incarnation == row.WriterIncarnation
}

// requestIncarnation returns nil if node does not answer.
func (w *writerChecker) requestIncarnation(ctx context.Context, node *topology.Node) *IncarnationResponse {
	response, isKnown := w.incarnations[node.Id]
	if !isKnown {
		ctx, cancel := context.WithTimeout(ctx, incarnationTimeout)
		defer cancel()
		response, _ = incarnationMethod.CallNode(ctx, w.service.config.Transport, node.Id, node.Address, &rpc.Empty{})
		w.incarnations[node.Id] = response
	}
	return response
}
