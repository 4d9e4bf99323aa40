package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/topology"
)

// callerProcess identifies a process that has passed checkCallerSeeds.
type callerProcess struct {
	address     string
	incarnation uint64
}

// checkCallerSeeds returns nil if a caller that nodes does not list at address is configured for this deployment, which
// needs no answer from its original. One of its seeds must be known here. All must be if its own map lists it at
// address: a controller has then registered it, and either nodes is outdated or that controller is of a restored copy.
// A seed of the caller that has lost the controller is exempt, because only such callers may have the newer map.
func (j *Joiner) checkCallerSeeds(ctx context.Context, nodes []*topology.Node, id topology.NodeID, address string) error {
	caller, err := probeMethod.CallNode(ctx, j.transport, id, address, &ProbeRequest{NodeId: id})
	j.mutex.Lock()
	verified, isVerified := j.verifiedCallers[id]
	j.mutex.Unlock()
	// A slow probe does not disconnect a verified caller. The transport repeats the check.
	if isVerified && verified.address == address && (verified.incarnation == caller.GetIncarnation() || errors.Is(err, context.DeadlineExceeded)) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("node %d is not registered at %s, and does not answer there: %w", id, address, err)
	}
	maxUnknownCount := len(caller.Seeds) - 1
	if caller.NodeAddress == address {
		if j.hasLostController.Load() && j.isSeedOfCaller(ctx, address, caller.Seeds) {
			return nil // Not cached: the exemption ends with the next heartbeat.
		}
		maxUnknownCount = 0
	}
	if unknown := j.findUnknownSeeds(ctx, nodes, caller.Seeds, maxUnknownCount); len(unknown) > 0 {
		return fmt.Errorf("node %d at %s may belong to a restored copy of the cluster: its --join addresses %q are unknown here", id, address, unknown)
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.verifiedCallers[id] = callerProcess{address, caller.Incarnation}
	return nil
}

// isSeedOfCaller reports whether one of seeds leads to this process, and the map of the caller at address agrees with
// the local map on this node's address. They disagree if the caller's cluster has a copy of this node.
func (j *Joiner) isSeedOfCaller(ctx context.Context, address string, seeds []string) bool {
	ctx, cancel := context.WithTimeout(ctx, callerProbeTimeout/2) // The other half is for findUnknownSeeds.
	defer cancel()
	j.mutex.Lock()
	view := j.view
	j.mutex.Unlock()
	if view == nil {
		return false
	}
	caller, err := probeMethod.Call(ctx, j.transport, address, &ProbeRequest{NodeId: view.SelfID()})
	if err != nil || caller.NodeAddress != view.Self().GetAddress() {
		return false
	}
	var isSeed atomic.Bool
	var calls sync.WaitGroup
	for _, seed := range seeds {
		calls.Go(func() {
			if response, err := probeMethod.Call(ctx, j.transport, seed, &ProbeRequest{}); err == nil && response.Incarnation == j.incarnation {
				isSeed.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return isSeed.Load()
}

// findUnknownSeeds returns those of seeds that neither are an address of this node, its seeds or nodes, nor lead to
// one of their processes. It returns nil as soon as at most maxUnknownCount remain.
func (j *Joiner) findUnknownSeeds(ctx context.Context, nodes []*topology.Node, seeds []string, maxUnknownCount int) []string {
	isKnownAddress := func(seed string) bool {
		return seed == j.transport.Address() || slices.Contains(j.seeds, seed) ||
			slices.ContainsFunc(nodes, func(node *topology.Node) bool { return node.Address == seed })
	}
	unknown := slices.DeleteFunc(slices.Clone(seeds), isKnownAddress)
	if len(unknown) <= maxUnknownCount {
		return nil
	}
	isKnownProcess := map[uint64]bool{j.incarnation: true}
	for _, node := range nodes {
		isKnownProcess[node.Incarnation] = true
	}
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	type answer struct {
		address  string
		response *ProbeResponse
	}
	targets := slices.Concat(unknown, j.seeds)
	answers := make(chan answer, len(targets))
	for _, address := range targets {
		calls.Go(func() {
			response, _ := probeMethod.Call(ctx, j.transport, address, &ProbeRequest{}) // Nil after a failure.
			answers <- answer{address, response}
		})
	}
	received := map[string]answer{}
	for range targets {
		next := <-answers
		if received[next.address] = next; next.response != nil && slices.Contains(j.seeds, next.address) {
			isKnownProcess[next.response.Incarnation] = true
		}
		unknown = slices.DeleteFunc(unknown, func(seed string) bool {
			response := received[seed].response
			return response != nil && isKnownProcess[response.Incarnation]
		})
		if len(unknown) <= maxUnknownCount {
			return nil
		}
	}
	return unknown
}
