package compaction

import (
	"cmp"
	"context"
	"errors"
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
	// nodes has the nodes that some extent waits for, and the silent ones, so that later extents do not wait for those again.
	nodes map[topology.NodeID]*polledNode
}

type pinWait struct {
	id        uint64
	nodeCount int
	// done is closed when nodeCount reaches 0, or with isCancelled.
	done        chan struct{}
	isCancelled bool
}

type polledNode struct {
	// waits are for the extents that the node may have pinned. During a poll it is only appended to.
	waits []*pinWait
	// silentSince is the time of the first failed poll since the last answer, or zero.
	silentSince time.Time
}

var errPinWaitCancelled = errors.New("the wait for the extent's pins was cancelled")

func newPinPoller(view *topology.View, extents *extent.Client) *pinPoller {
	return &pinPoller{view: view, extents: extents, waits: make(map[uint64]*pinWait), nodes: make(map[topology.NodeID]*polledNode)}
}

// waitUntilUnpinned returns nil once every node has denied a pin on the extent or is presumed dead.
func (p *pinPoller) waitUntilUnpinned(ctx context.Context, id uint64) error {
	if failpoint.IsEnabled("delete-pinned-extent") {
		return nil
	}
	wait := p.addWait(id)
	select {
	case <-wait.done:
		if wait.isCancelled {
			return errPinWaitCancelled
		}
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
		p.waits[id] = &pinWait{id: id, nodeCount: len(nodes), done: make(chan struct{})}
		for _, node := range nodes {
			if p.nodes[node.Id] == nil {
				p.nodes[node.Id] = &polledNode{}
			}
			p.nodes[node.Id].waits = append(p.nodes[node.Id].waits, p.waits[id])
		}
	}
	return p.waits[id]
}

// cancelWait does nothing if there is no wait for id.
func (p *pinPoller) cancelWait(id uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if wait := p.waits[id]; wait != nil {
		wait.isCancelled = true
		close(wait.done)
		delete(p.waits, id)
	}
}

func (p *pinPoller) countWaits() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return float64(len(p.waits))
}

// pollNodes makes one call to each of p.nodes. Calls of it must not overlap.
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
	var requested []uint64
	for _, wait := range node.waits {
		requested = append(requested, wait.id)
	}
	p.mutex.Unlock()
	pinned, err := p.extents.FindPins(ctx, nodeID, requested)
	slices.Sort(pinned)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	isRemoved := p.view.Snapshot().FindNode(nodeID) == nil
	if err == nil {
		node.silentSince = time.Time{}
	} else {
		node.silentSince = cmp.Or(node.silentSince, time.Now())
	}
	// Failed polls alone may mean that this node is isolated, and the downtime alone that the controller is.
	hasResult := err == nil || isRemoved || min(time.Since(node.silentSince), p.view.GetDowntime(nodeID)) >= silentNodeTimeout
	var remaining []*pinWait
	for index, wait := range node.waits {
		_, isPinned := slices.BinarySearch(pinned, wait.id)
		switch {
		case wait.isCancelled:
		case !hasResult || isPinned || index >= len(requested):
			remaining = append(remaining, wait)
		default:
			if wait.nodeCount--; wait.nodeCount == 0 {
				close(wait.done)
				delete(p.waits, wait.id)
			}
		}
	}
	if node.waits = remaining; len(remaining) == 0 && (err == nil || isRemoved) {
		delete(p.nodes, nodeID)
	}
}
