package compaction

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// silentNodeTimeout is how long a node that does not answer is presumed to have pinned every extent.
	silentNodeTimeout = time.Minute
	// pollDelayPerNode bounds the mean rate of one leader's calls, whatever the size of the cluster.
	pollDelayPerNode = 20 * time.Millisecond
)

// pinPoller asks every node whether its downloads still need the extents that this node is about to delete.
// No record references those, so no download can pin one anew, and a node's first "no" is final.
type pinPoller struct {
	view    *topology.View
	extents *extent.Client

	mutex sync.Mutex // Guards the maps and their values.
	waits map[uint64]*pinWait
	// nodes has the nodes that some extent waits for.
	nodes map[topology.NodeID]*polledNode
}

type pinWait struct {
	nodeCount int
	// unpinned is closed when nodeCount reaches 0.
	unpinned chan struct{}
}

type polledNode struct {
	// extentIDs are the extents that the node may have pinned. During a poll it is only appended to.
	extentIDs []uint64
	// silentSince is the time of the first failed poll since the last answer, or zero.
	silentSince time.Time
}

func newPinPoller(view *topology.View, extents *extent.Client) *pinPoller {
	return &pinPoller{view: view, extents: extents, waits: make(map[uint64]*pinWait), nodes: make(map[topology.NodeID]*polledNode)}
}

// waitUntilUnpinned returns nil once every node has denied a pin on the extent or been silent for silentNodeTimeout.
func (p *pinPoller) waitUntilUnpinned(ctx context.Context, id uint64) error {
	if failpoint.IsEnabled("delete-pinned-extent") {
		return nil
	}
	select {
	case <-p.addWait(id).unpinned:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *pinPoller) addWait(id uint64) *pinWait {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.waits[id] == nil {
		nodes := p.view.Snapshot().Nodes
		p.waits[id] = &pinWait{nodeCount: len(nodes), unpinned: make(chan struct{})}
		for _, node := range nodes {
			if p.nodes[node.Id] == nil {
				p.nodes[node.Id] = &polledNode{}
			}
			p.nodes[node.Id].extentIDs = append(p.nodes[node.Id].extentIDs, id)
		}
	}
	return p.waits[id]
}

func (p *pinPoller) countWaits() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return float64(len(p.waits))
}

// pollNodes makes one call to each node that an extent waits for. Calls of it must not overlap.
func (p *pinPoller) pollNodes(ctx context.Context) {
	p.mutex.Lock()
	nodeIDs := slices.Collect(maps.Keys(p.nodes))
	p.mutex.Unlock()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, nodeID := range nodeIDs {
		calls.Go(func() { p.pollNode(ctx, nodeID) })
		if !clock.Sleep(ctx, pollDelayPerNode) {
			return
		}
	}
}

func (p *pinPoller) pollNode(ctx context.Context, nodeID topology.NodeID) {
	p.mutex.Lock()
	node := p.nodes[nodeID]
	requested := node.extentIDs
	p.mutex.Unlock()
	pinned, err := p.extents.FindPins(ctx, nodeID, requested)
	slices.Sort(pinned)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		node.silentSince = time.Time{}
	} else {
		node.silentSince = cmp.Or(node.silentSince, time.Now())
		if max(time.Since(node.silentSince), p.view.GetDowntime(nodeID)) < silentNodeTimeout {
			return
		}
	}
	for _, id := range requested {
		if _, isPinned := slices.BinarySearch(pinned, id); isPinned {
			continue
		}
		if p.waits[id].nodeCount--; p.waits[id].nodeCount == 0 {
			close(p.waits[id].unpinned)
			delete(p.waits, id)
		}
	}
	if node.extentIDs = append(pinned, node.extentIDs[len(requested):]...); len(node.extentIDs) == 0 {
		delete(p.nodes, nodeID)
	}
}
