package control

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// unreachableThreshold is how long the target of a voter replacement may answer no probe.
	unreachableThreshold = 10 * time.Second
	// targetProbeInterval follows each answer, which describes all replicas of the target.
	targetProbeInterval = 3 * time.Second
)

// canDial calls node on a connection that this node has dialed, as a snapshot needs one. Heartbeats and Raft
// messages prove nothing, because they can use a connection that the other end has dialed.
func (a *Agent) canDial(ctx context.Context, node topology.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	_, err := probeMethod.CallNode(ctx, a.config.Transport, node, a.config.View.GetAddress(node), &ProbeRequest{})
	return err == nil
}

// canReachStore is also false for a node that runs although its store has failed, as on a full disk.
func (a *Agent) canReachStore(ctx context.Context, node topology.NodeID) bool {
	return a.canDial(ctx, node) && journal.SurveyNodes(ctx, a.config.Transport, a.config.View, []*topology.Node{{Id: node}})[0] != nil
}

// watchTarget returns when ctx ends, or the node of target is down, has another store or is unreachable.
func (a *Agent) watchTarget(ctx context.Context, target topology.StoreID) (isUnreachable bool) {
	view, node := a.config.View, topology.GetStoreNode(target)
	for lastAnswer := time.Now(); clock.Sleep(ctx, heartbeatInterval); {
		switch {
		case view.GetDowntime(node) > 0 || view.Snapshot().FindNode(node).GetStoreId() != target:
			return false
		case time.Since(lastAnswer) < targetProbeInterval:
		case a.canReachStore(ctx, node):
			lastAnswer = time.Now()
		case time.Since(lastAnswer) > unreachableThreshold:
			return true
		}
	}
	return false
}

// reportUnreachable lists node in the heartbeats until it answers, is down or has no store, or ctx ends.
func (a *Agent) reportUnreachable(ctx context.Context, node topology.NodeID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.unreachableNodes[node] {
		return
	}
	a.unreachableNodes[node] = true
	a.actions.Go(func() {
		for view := a.config.View; clock.Sleep(ctx, discoveryInterval); {
			if view.Snapshot().FindNode(node).GetStoreId() == 0 || view.GetDowntime(node) > 0 || a.canReachStore(ctx, node) {
				break
			}
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(a.unreachableNodes, node)
	})
}

func (a *Agent) listUnreachableNodes() []topology.NodeID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Collect(maps.Keys(a.unreachableNodes))
}
