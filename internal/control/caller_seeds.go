package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// checkCallerSeeds returns nil if a caller that nodes does not list at address is configured for this deployment, which
// needs no answer from its original. One of its seeds must be known here. All must be if its own map lists it at
// address: a controller has then registered it, and either nodes is outdated or that controller is of a restored copy.
func (j *Joiner) checkCallerSeeds(ctx context.Context, nodes []*topology.Node, id topology.NodeID, address string) error {
	j.mutex.Lock()
	isVerified := address != "" && j.verifiedAddresses[id] == address
	j.mutex.Unlock()
	if isVerified {
		return nil
	}
	caller, err := probeMethod.CallNode(ctx, j.transport, id, address, &ProbeRequest{NodeId: id})
	if errors.Is(err, rpc.ErrNoHandler) {
		return nil // An older build cannot tell, and must stay usable during an upgrade.
	} else if err != nil {
		return fmt.Errorf("node %d is not registered at %s, and does not answer there: %w", id, address, err)
	}
	maxUnknownCount := len(caller.Seeds) - 1
	if caller.NodeAddress == address {
		maxUnknownCount = 0
	}
	if unknown := j.findUnknownSeeds(ctx, nodes, caller.Seeds, maxUnknownCount); len(unknown) > 0 {
		return fmt.Errorf("node %d at %s may belong to a restored copy of the cluster: its --join addresses %q are unknown here", id, address, unknown)
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.verifiedAddresses[id] = address
	return nil
}

// findUnknownSeeds returns those of seeds that neither are an address of this node, its seeds or nodes, nor lead to
// one of their processes. It returns nil as soon as at most maxUnknownCount remain.
func (j *Joiner) findUnknownSeeds(ctx context.Context, nodes []*topology.Node, seeds []string, maxUnknownCount int) []string {
	unknown := slices.DeleteFunc(slices.Clone(seeds), func(seed string) bool {
		return seed == j.transport.Address() || slices.Contains(j.seeds, seed) ||
			slices.ContainsFunc(nodes, func(node *topology.Node) bool { return node.Address == seed })
	})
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
		err      error
	}
	targets := slices.Concat(unknown, j.seeds)
	answers := make(chan answer, len(targets))
	for _, address := range targets {
		calls.Go(func() {
			response, err := probeMethod.Call(ctx, j.transport, address, &ProbeRequest{})
			answers <- answer{address, response, err}
		})
	}
	received := map[string]answer{}
	for range targets {
		next := <-answers
		if received[next.address] = next; next.err == nil && slices.Contains(j.seeds, next.address) {
			isKnownProcess[next.response.Incarnation] = true
		}
		unknown = slices.DeleteFunc(unknown, func(seed string) bool {
			response := received[seed].response
			return response != nil && isKnownProcess[response.Incarnation] || errors.Is(received[seed].err, rpc.ErrNoHandler)
		})
		if len(unknown) <= maxUnknownCount {
			return nil
		}
	}
	return unknown
}
