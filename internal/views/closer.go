package views

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const closeRetryDelay = 50 * time.Millisecond

// Closer ends the views of other nodes. It is safe for concurrent use.
type Closer struct {
	transport *rpc.Transport
	cluster   *topology.View

	mutex sync.Mutex
	// waiters has an entry for each witness with a call in flight: the callbacks that share the next call. So a node
	// that wins many elections at once sends each witness two calls.
	waiters map[topology.NodeID][]func(isCounted bool)
}

// NewCloser returns a Closer that finds the witnesses in cluster.
func NewCloser(transport *rpc.Transport, cluster *topology.View) *Closer {
	return &Closer{transport: transport, cluster: cluster, waiters: make(map[topology.NodeID][]func(bool))}
}

// CloseViews ends every view of groups that began before the call. It returns the groups in which no witness has
// answered before ctx ended.
func (c *Closer) CloseViews(ctx context.Context, groups []Group) (openGroups []Group) {
	type answer struct {
		witness   topology.NodeID
		isCounted bool
	}
	groupsByWitness, isOpen := make(map[topology.NodeID][]Group), make(map[Group]bool, len(groups))
	for _, group := range groups {
		isOpen[group] = true
		for _, witness := range group.ListWitnesses() {
			groupsByWitness[witness] = append(groupsByWitness[witness], group)
		}
	}
	// Each witness has one request at a time, so no callback blocks.
	answers := make(chan answer, len(groupsByWitness))
	request := func(witness topology.NodeID) {
		c.requestClosure(witness, func(isCounted bool) { answers <- answer{witness, isCounted} })
	}
	for witness := range groupsByWitness {
		request(witness)
	}
	for len(isOpen) > 0 && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case next := <-answers:
			needsRetry := false
			for _, group := range groupsByWitness[next.witness] {
				if next.isCounted || c.isRetired(group) || failpoint.IsEnabled("close-view-by-timeout") {
					delete(isOpen, group)
				}
				needsRetry = needsRetry || isOpen[group]
			}
			if needsRetry {
				time.AfterFunc(closeRetryDelay, func() { request(next.witness) })
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(groups), func(group Group) bool { return !isOpen[group] })
}

// isRetired reports whether an operator has declared every witness of group stopped, by decommissioning it while it is down.
func (c *Closer) isRetired(group Group) bool {
	snapshot := c.cluster.Snapshot()
	return !slices.ContainsFunc(group.ListWitnesses(), func(id topology.NodeID) bool {
		if node := snapshot.FindNode(id); node != nil {
			return !node.Draining || c.cluster.GetDowntime(id) == 0
		}
		return id > snapshot.LastNodeId // The node has joined after this map.
	})
}

// requestClosure runs done with the outcome of a call to witness that is sent after this one begins.
func (c *Closer) requestClosure(witness topology.NodeID, done func(isCounted bool)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	waiters, isInFlight := c.waiters[witness]
	if c.waiters[witness] = append(waiters, done); !isInFlight {
		c.sendLocked(witness)
	}
}

func (c *Closer) sendLocked(witness topology.NodeID) {
	covered := c.waiters[witness]
	if len(covered) == 0 {
		delete(c.waiters, witness)
		return
	}
	c.waiters[witness] = nil
	closeMethod.Go(c.transport, c.cluster.GetAddress(witness), &rpc.Empty{}, callTimeout, func(reading *Reading, err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if failpoint.IsEnabled("join-sent-closure") {
			covered, c.waiters[witness] = append(covered, c.waiters[witness]...), nil
		}
		for _, done := range covered {
			done(isAnswerOf(witness, reading, err))
		}
		c.sendLocked(witness)
	})
}
