package repair

import (
	"context"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// deadWriterDowntime is the downtime after which an upload through a node is given up. Before it,
	// the node's extents are only stopped, so that a pause fails no upload.
	deadWriterDowntime = time.Minute
	incarnationTimeout = time.Second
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
	config := &w.service.config
	snapshot := config.View.Snapshot()
	node, downtime := snapshot.FindNode(row.WriterNode), config.View.GetDowntime(row.WriterNode)
	switch {
	case row.State != extent.State_STATE_OPEN, extent.ID(row.Id).Epoch() < snapshot.OldestActiveEpoch, downtime > deadWriterDowntime:
		return writerDead
	case node == nil && row.WriterNode <= snapshot.LastNodeId:
		return writerDead // It was removed. A higher ID is of a node that has just joined.
	case downtime > 0:
		return writerSilent
	case node == nil, node.Incarnation == row.WriterIncarnation:
		return writerAlive
	}
	// The row may be newer than the map, so only the node itself can tell.
	response, isKnown := w.incarnations[node.Id]
	if !isKnown {
		ctx, cancel := context.WithTimeout(ctx, incarnationTimeout)
		defer cancel()
		response, _ = incarnationMethod.Call(ctx, config.Transport, node.Address, &rpc.Empty{})
		w.incarnations[node.Id] = response
	}
	if response == nil || response.Incarnation == row.WriterIncarnation {
		return writerAlive
	}
	return writerDead
}
