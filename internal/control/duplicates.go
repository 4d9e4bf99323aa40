package control

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// A copy of a node's disks has the node's cluster ID, node ID, store ID and disk IDs. Only the incarnation,
// which each process draws, tells the two apart. If both ran, each would hold part of what the node has acknowledged.

const (
	// registeredProbeTimeout is below the timeout of a heartbeat's attempt.
	registeredProbeTimeout = 500 * time.Millisecond
	// callerProbeTimeout is below the silence after which a dialer counts its peer as unreachable.
	callerProbeTimeout = 300 * time.Millisecond
	// startProbeTimeout is how long a silent peer delays each of the two steps of CheckDuplicate.
	startProbeTimeout = time.Second
	// movedProbeTimeout replaces it at a new address, where a copy is likely.
	movedProbeTimeout = 3 * time.Second
)

var probeMethod = rpc.NewMethod[ProbeRequest, ProbeResponse](0x0405, rpc.ClassJoin)

func newDuplicateRefusal(name, address string) error {
	return newRefusal("node name %q is in use by the running node at %s", name, address)
}

func (j *Joiner) handleProbe(_ context.Context, peer rpc.Peer, request *ProbeRequest) (*ProbeResponse, error) {
	j.mutex.Lock()
	view := j.view
	if request.IsInvitation && (view != nil || slices.Equal(request.Seeds, j.seeds)) {
		j.invitation = announcement{peer.Address, time.Now()}
	}
	j.mutex.Unlock()
	response, addresses := &ProbeResponse{Incarnation: j.incarnation, Seeds: j.seeds}, slices.Clone(j.seeds)
	if view != nil {
		response.NodeAddress = view.Snapshot().FindNode(request.NodeId).GetAddress()
		for _, node := range view.Snapshot().Nodes {
			addresses = append(addresses, node.Address)
		}
	}
	response.KnownSeeds = slices.DeleteFunc(request.Seeds, func(seed string) bool { return !slices.Contains(addresses, seed) })
	return response, nil
}

// CheckDuplicate returns a RefusalError if the node runs on a copy of disks whose original node or cluster answers.
// It must precede the node's first message as a voter or disk. Silence proves nothing, but cannot block the start,
// because all addresses may have changed. caller has no address, so its calls to the node's own one use the network.
func (j *Joiner) CheckDuplicate(ctx context.Context, caller *rpc.Transport, clusterMap *topology.Map, self *topology.Node) error {
	timeout := startProbeTimeout
	hasMoved := self.Address != j.transport.Address()
	if hasMoved {
		timeout = movedProbeTimeout
	}
	addresses, foreignMember := j.probeMembers(ctx, caller, topology.NewSnapshot(clusterMap), self.Id, timeout)
	addresses[self.Address], addresses[j.transport.Address()] = true, true
	delete(addresses, "")
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var calls sync.WaitGroup
	errs := make([]error, len(addresses))
	for index, address := range slices.Sorted(maps.Keys(addresses)) {
		calls.Go(func() {
			if identity, err := caller.GetIdentity(ctx, address); err != nil || identity.NodeID != self.Id {
				return
			}
			// A process without the handler is starting, and is not this one either.
			response, err := probeMethod.CallNode(ctx, caller, self.Id, address, &ProbeRequest{})
			if errors.Is(err, rpc.ErrNoHandler) || err == nil && response.Incarnation != j.incarnation {
				errs[index] = newDuplicateRefusal(self.Name, address)
			}
		})
	}
	calls.Wait()
	if err := errors.Join(errs...); err != nil || !hasMoved || foreignMember == nil {
		return err
	}
	return newRefusal("node %q has moved from %s, but its cluster still runs at %s and knows none of the --join addresses %q: "+
		"start a restored copy on an isolated network or with another token, or add a running member to --join",
		self.Name, self.Address, foreignMember.Address, j.seeds)
}

// probeMembers asks the seeds, and the root shard's voters at their addresses in saved. It returns the addresses that
// they list for this node. foreignMember is a voter that answered, if no such voter knows a seed or is one.
func (j *Joiner) probeMembers(
	ctx context.Context, caller *rpc.Transport, saved *topology.Snapshot, self topology.NodeID, timeout time.Duration,
) (addresses map[string]bool, foreignMember *topology.Node) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	request := &ProbeRequest{Seeds: j.seeds, NodeId: self}
	var targets []*topology.Node
	for _, seed := range j.seeds {
		targets = append(targets, &topology.Node{Address: seed})
	}
	for _, voter := range listRootVoters(saved.Map) {
		if node := saved.FindNode(voter); node != nil && voter != self {
			targets = append(targets, node)
		}
	}
	type answer struct {
		target   *topology.Node
		response *ProbeResponse
	}
	answers := make(chan answer, len(targets))
	for _, target := range targets {
		calls.Go(func() {
			response, _ := probeMethod.CallNode(ctx, caller, target.Id, target.Address, request) // Nil after a failure.
			answers <- answer{target, response}
		})
	}
	addresses = map[string]bool{}
	isSeed, isVoter, isSeedKnown := map[uint64]bool{}, map[uint64]bool{}, false
	for range targets {
		answer := <-answers
		response := answer.response
		if response == nil {
			continue
		}
		addresses[response.NodeAddress] = true
		if answer.target.Id == 0 {
			isSeed[response.Incarnation] = true
		} else {
			isVoter[response.Incarnation], foreignMember = true, answer.target
			isSeedKnown = isSeedKnown || len(response.KnownSeeds) > 0
		}
		isSeedKnown = isSeedKnown || isSeed[response.Incarnation] && isVoter[response.Incarnation]
		if isSeedKnown && response.NodeAddress != "" {
			break
		}
	}
	if isSeedKnown {
		return addresses, nil
	}
	return addresses, foreignMember
}

// probeRegistered asks the address of node, which may be nil, for its process if registration is of another one. It
// returns a RefusalError if the registered process answers, and true if no other process than the sender can be there.
func (c *Controller) probeRegistered(ctx context.Context, node *topology.Node, registration *Registration) (isSoleProcess bool, err error) {
	if node == nil || node.Incarnation == registration.Incarnation {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, registeredProbeTimeout)
	defer cancel()
	response, err := probeMethod.Call(ctx, c.config.Transport, node.Address, &ProbeRequest{})
	switch {
	case err != nil:
		return false, nil
	case response.Incarnation == node.Incarnation:
		return false, newDuplicateRefusal(node.Name, node.Address)
	}
	return response.Incarnation == registration.Incarnation, nil
}

// CheckIncarnationPeer is CheckCaller for a peer whose cluster incarnation can stop this node. It also refuses a
// duplicate that knows the seeds, since the controller could no longer stop that.
func (j *Joiner) CheckIncarnationPeer(ctx context.Context, savedMap *topology.Map, id topology.NodeID, address string) error {
	if err := j.CheckCaller(ctx, savedMap, id, address); err != nil {
		return err
	}
	j.mutex.Lock()
	if j.view != nil {
		savedMap = j.view.Snapshot().Map
	}
	j.mutex.Unlock()
	index := slices.IndexFunc(savedMap.GetNodes(), func(node *topology.Node) bool { return node.Id == id && node.Address != address })
	if index < 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callerProbeTimeout)
	defer cancel()
	listed := savedMap.Nodes[index]
	original, err := probeMethod.CallNode(ctx, j.transport, id, listed.Address, &ProbeRequest{})
	if err != nil {
		return nil
	}
	// Two addresses can lead to one process.
	if peer, _ := probeMethod.Call(ctx, j.transport, address, &ProbeRequest{}); peer.GetIncarnation() != original.Incarnation {
		return newDuplicateRefusal(listed.Name, listed.Address)
	}
	return nil
}

// CheckCaller refuses a caller from a restored copy of the cluster, whose map lists this node if it was not copied too.
// Such a caller fails checkCallerSeeds, or has the ID of a node that runs at another address and does not know this node's seeds.
// Any other duplicate may connect, so that the controller can stop it. savedMap, which may be nil, applies until SetMembership.
func (j *Joiner) CheckCaller(ctx context.Context, savedMap *topology.Map, id topology.NodeID, address string) error {
	nodes := savedMap.GetNodes()
	j.mutex.Lock()
	if j.view != nil {
		nodes = j.view.Snapshot().Nodes
	}
	j.mutex.Unlock()
	index := slices.IndexFunc(nodes, func(node *topology.Node) bool { return node.Id == id })
	if id == 0 || len(nodes) == 0 || index >= 0 && nodes[index].Address == address {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callerProbeTimeout)
	defer cancel()
	if err := j.checkCallerSeeds(ctx, nodes, id, address); err != nil || index < 0 {
		return err
	}
	listed := nodes[index]
	// Both responses are nil after a failure.
	if original, _ := probeMethod.CallNode(ctx, j.transport, id, listed.Address, &ProbeRequest{}); original == nil || original.Incarnation != listed.Incarnation {
		return nil
	}
	if caller, _ := probeMethod.Call(ctx, j.transport, address, &ProbeRequest{Seeds: j.seeds}); len(caller.GetKnownSeeds()) == len(j.seeds) {
		return nil
	}
	return newDuplicateRefusal(listed.Name, listed.Address)
}
