package control

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// keyRenewalAge is the age of the lease from which the node queries other nodes.
const keyRenewalAge = heartbeatInterval + heartbeatInterval/2

// A starting node waits startDelayPerNode times the number of nodes, less heartbeatInterval, before it queries all of them. When all start
// together none can confirm a map, and every pair of nodes would connect before the root shard has its first leader.
const startDelayPerNode = 20 * time.Millisecond

// KeyLease is an access.Lease with the state that its renewal needs. A revocation succeeds only once the
// controller, a majority of the root shard's voters and a majority of the storage nodes have it. So a response of any
// of the three renews the lease, from the time of its request, and S3 requests do not depend on the root shard.
type KeyLease struct {
	*access.Lease
	// loadedTerm is the term of the root shard in which this node, as its leader, has read the stored map, or 0.
	loadedTerm atomic.Uint64
}

// NewKeyLease returns an expired lease.
func NewKeyLease(source clock.Clock) *KeyLease { return &KeyLease{Lease: access.NewLease(source)} }

// recordLoad takes the term in which the node led the root shard before it read the stored map, or 0.
func (l *KeyLease) recordLoad(term uint64) {
	if term != 0 {
		l.loadedTerm.Store(term)
	}
}

// hasCurrentMap reports whether this node is the controller, and its view has every change that has succeeded.
func (c *Config) hasCurrentMap() bool {
	term := c.KeyLease.loadedTerm.Load()
	return term != 0 && term == c.getRootStatus().Term
}

// RenewKeyLease queries other nodes whenever heartbeats do not renew the lease or a shard has a later revocation, until
// ctx ends. It asks the root shard's voters. Once they have not sufficed, it asks all storage nodes until a heartbeat succeeds.
func (d *Discovery) RenewKeyLease(ctx context.Context) {
	lease, asksAllNodes := d.config.KeyLease, false
	start := d.config.Clock.Now()
	for requested := clock.Instant(0); ; {
		last, now := lease.GetLastRenewal(), d.config.Clock.Now()
		asksAllNodes = asksAllNodes && last <= requested
		if last == 0 || now.Sub(last) >= keyRenewalAge || d.config.View.LacksRevocations() {
			if requested = now; d.confirmMap(ctx, requested, asksAllNodes) {
				lease.Renew(requested)
			} else {
				startDelay := startDelayPerNode*time.Duration(len(d.config.View.Snapshot().Nodes)) - heartbeatInterval
				asksAllNodes = last != 0 || now.Sub(start) >= startDelay
			}
		}
		if !clock.Sleep(ctx, heartbeatInterval/2) {
			return
		}
	}
}

// confirmMap reports whether the view includes the maps of the controller or of a majority, which it installs.
func (d *Discovery) confirmMap(ctx context.Context, requested clock.Instant, asksAllNodes bool) bool {
	view, request := d.config.View, newDiscoveryRequest(d.config)
	nodes := listRootVoters(view.Snapshot().Map)
	for _, node := range view.Snapshot().Nodes {
		if asksAllNodes && len(node.Disks) > 0 && !slices.Contains(nodes, node.Id) {
			nodes = append(nodes, node.Id)
		}
	}
	callContext, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	type answer struct {
		node     topology.NodeID
		response *DiscoveryResponse
	}
	answers := make(chan answer, len(nodes))
	for _, node := range nodes {
		calls.Go(func() {
			// ClassControl is not shed under overload. A node that does not answer contributes nil.
			response, _ := discoveryMethod.WithClass(rpc.ClassControl).CallNode(callContext, d.config.Transport, node, view.GetAddress(node), request)
			answers <- answer{node, response}
		})
	}
	confirmed, nodeTimes := map[topology.NodeID]bool{}, map[topology.NodeID]int64{}
	isConfirmed := func(node topology.NodeID) bool { return confirmed[node] }
	recordNodeTimes := func(membership *topology.Membership, isComplete bool) {
		if !asksAllNodes {
			// Weights by the full zone sizes would let the voters of the smallest zone set the time.
			membership = filterStorageNodes(membership, nodes)
		}
		d.config.CappedClock.recordReading(findMajorityTime(membership, nodeTimes, isComplete, requested))
	}
	hasMajority := false
	for range nodes {
		answer := <-answers
		response := answer.response
		if response == nil || !installMap(ctx, d.config, response, !response.IsController && d.config.KeyLease.IsValid()) {
			continue
		}
		// A starting node serves once this returns. Only its first reading is relayed, so that readings still expire.
		if d.config.CappedClock.majorityTime.Load() == nil {
			d.config.CappedClock.recordMajorityTime(response.MajorityUnixMilliseconds, response.ConfirmedUnixMilliseconds, requested)
		}
		confirmed[answer.node], nodeTimes[answer.node] = !response.IsMapUnconfirmed, response.WallUnixMilliseconds
		clusterMap := view.Snapshot().Map
		if membership := buildMembership(clusterMap); canRenewKeyLease(membership, isConfirmed) {
			hasMajority = true
			recordNodeTimes(membership, false)
		}
		if (response.IsController || hasMajority) && !d.config.CappedClock.needsMajorityTime() {
			return true
		}
	}
	clusterMap := view.Snapshot().Map
	recordNodeTimes(buildMembership(clusterMap), true)
	return hasMajority && !d.config.CappedClock.needsMajorityTime()
}

// waitForKeyLeases returns nil once every later renewal yields at least the map of version, and no node without
// that map can still report a key as unknown. Unless isRevocation is set, it does not wait for a majority of the storage
// nodes, which a cluster may lack after a rebuild: a new key is promised only on the nodes that are up.
func (c *Controller) waitForKeyLeases(ctx context.Context, version uint64, isRevocation bool) error {
	var majoritySince clock.Instant
	return c.waitUntil(ctx, func(observed *observations) (bool, error) {
		snapshot, now := c.config.View.Snapshot(), c.config.Clock.Now()
		hasVersion := func(node topology.NodeID) bool { return observed.nodes[node].heartbeat.GetMapVersion() >= version }
		if majoritySince == 0 {
			membership := buildMembership(snapshot.Map)
			if !hasVoterMajority(membership, hasVersion) {
				return false, nil
			}
			mayKeepKey := func(earlier *topology.Membership) bool {
				return mayHaveOtherShards(snapshot.Map) && observed.hasOutdatedMajority(earlier, min(version-1, earlier.LastVersion))
			}
			if isRevocation && (!hasStorageMajority(membership, hasVersion) || slices.ContainsFunc(snapshot.EarlierMemberships, mayKeepKey)) {
				isPending := func(node *topology.Node) bool { return !hasVersion(node.Id) && observed.getDowntime(node.Id, now) == 0 }
				if slices.ContainsFunc(snapshot.Nodes, isPending) {
					return false, nil
				}
				return false, errRevocationUnconfirmed
			}
			majoritySince = now
		}
		return now.Sub(majoritySince) > clock.AddDriftMargin(clock.AddDriftMargin(access.UnknownKeyLeaseDuration)) ||
			!slices.ContainsFunc(snapshot.Nodes, func(node *topology.Node) bool { return !hasVersion(node.Id) }), nil
	})
}
