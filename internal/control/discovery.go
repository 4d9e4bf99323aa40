package control

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	discoveryInterval = time.Second
	discoveryTimeout  = time.Second
	// announcementLifetime covers several rounds, and the time that the controller needs to record an address.
	announcementLifetime = 5 * time.Second
	// lostControllerRoundCount rounds of discoveryInterval exceed the duration of a start or an election.
	lostControllerRoundCount = 5
)

type announcement struct {
	address  string
	received time.Time
}

// announcements are the addresses that nodes have recently reported, by node ID.
type announcements map[topology.NodeID]announcement

// getAddresses first deletes the announcements that have expired.
func (a announcements) getAddresses() map[topology.NodeID]string {
	maps.DeleteFunc(a, func(_ topology.NodeID, entry announcement) bool {
		return time.Since(entry.received) > announcementLifetime
	})
	addresses := make(map[topology.NodeID]string, len(a))
	for node, entry := range a {
		addresses[node] = entry.address
	}
	return addresses
}

// Discovery reconnects a member whose map has outdated addresses. Only the root shard can change the
// map, and it has no leader if its voters have all moved. So a node without contact to the controller
// announces its address to the seeds, and learns those of the others from them. The newest map spreads
// the same way.
//
// An address is only a hint: every message names the store, disk or shard that it is meant for.
type Discovery struct {
	config Config

	mutex sync.Mutex
	// received came from the announcing nodes themselves. Only those are passed on, so that they expire.
	received announcements
}

// NewDiscovery starts to answer the requests of other members.
func NewDiscovery(config Config) *Discovery {
	discovery := &Discovery{config: config, received: announcements{}}
	discoveryMethod.Handle(config.Transport, discovery.handleRequest)
	serveMapPages(config.Transport, config.View)
	return discovery
}

func (d *Discovery) handleRequest(ctx context.Context, _ rpc.Peer, request *DiscoveryRequest) (*DiscoveryResponse, error) {
	// Both flags describe the snapshot, so they are read before it.
	response := &DiscoveryResponse{IsMapUnconfirmed: d.config.KeyLease.GetLastRenewal() == 0, IsController: d.config.hasCurrentMap()}
	snapshot := d.config.View.Snapshot()
	if request.ClusterId != snapshot.ClusterId {
		return nil, fmt.Errorf("the node belongs to cluster %s, not to cluster %s", snapshot.ClusterId, request.ClusterId)
	}
	if request.MapVersion > snapshot.Version {
		// The sender may be the only node with that map, and unknown to the others.
		queryMembers(ctx, d.config, []string{request.Address}, d.config.KeyLease.IsValid())
		snapshot = d.config.View.Snapshot()
	}
	d.mutex.Lock()
	d.received[request.NodeId] = announcement{request.Address, time.Now()}
	response.Addresses = d.received.getAddresses()
	d.mutex.Unlock()
	if wall, isKnown := d.config.CappedClock.majorityTime.Load().extrapolateTo(d.config.CappedClock.Now()); isKnown {
		response.MajorityUnixMilliseconds, response.ConfirmedUnixMilliseconds = wall.UnixMilli(), d.config.CappedClock.GetConfirmedTime()
	}
	response.WallUnixMilliseconds = d.config.CappedClock.Clock.Wall().UnixMilli() // The uncapped time.
	response.MapVersion, response.MapNonce = snapshot.Version, snapshot.GetNonce()
	response.Addresses[d.config.View.SelfID()] = d.config.Transport.Address()
	if snapshot.Version > request.MapVersion {
		response.Map, response.MapOffer = offerMap(d.config.Transport, d.config.View, snapshot.Map)
	}
	if snapshot.Version >= request.MapVersion {
		deleteMappedAddresses(response.Addresses, snapshot)
	}
	return response, nil
}

func deleteMappedAddresses(addresses map[topology.NodeID]string, snapshot *topology.Snapshot) {
	maps.DeleteFunc(addresses, func(node topology.NodeID, address string) bool {
		return snapshot.FindNode(node).GetAddress() == address
	})
}

// Run asks the targets of joiner after each interval in which getHeartbeatCount has not advanced, until ctx ends.
func (d *Discovery) Run(ctx context.Context, joiner *Joiner, getHeartbeatCount func() uint64) {
	learned, missedRoundCount := announcements{}, 0
	for previousCount := uint64(0); clock.Sleep(ctx, discoveryInterval); {
		if count := getHeartbeatCount(); count != previousCount {
			previousCount, missedRoundCount = count, 0
		} else {
			missedRoundCount++
		}
		joiner.hasLostController.Store(missedRoundCount >= lostControllerRoundCount)
		if missedRoundCount > 0 {
			for node, address := range queryMembers(ctx, d.config, joiner.listDiscoveryTargets(ctx), d.config.KeyLease.IsValid()) {
				learned[node] = announcement{address, time.Now()}
			}
		}
		addresses := learned.getAddresses()
		deleteMappedAddresses(addresses, d.config.View.Snapshot())
		d.config.View.SetAnnouncedAddresses(addresses)
	}
}

// queryMembers installs the newest map that any of members has, and returns the addresses that they report.
// requiresDescendant is that of installMap.
func queryMembers(ctx context.Context, config Config, members []string, requiresDescendant bool) map[topology.NodeID]string {
	callContext, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	request := newDiscoveryRequest(config)
	responses := make([]*DiscoveryResponse, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		// A member that does not answer contributes nothing.
		calls.Go(func() { responses[index], _ = discoveryMethod.Call(callContext, config.Transport, member, request) })
	}
	calls.Wait()
	addresses := map[topology.NodeID]string{}
	for _, response := range responses {
		installMap(ctx, config, response, requiresDescendant)
		maps.Copy(addresses, response.GetAddresses())
	}
	return addresses
}

func newDiscoveryRequest(config Config) *DiscoveryRequest {
	snapshot := config.View.Snapshot()
	return &DiscoveryRequest{
		ClusterId: snapshot.ClusterId, MapVersion: snapshot.Version, NodeId: config.View.SelfID(), Address: config.Transport.Address(),
		AcceptsPages: true,
	}
}

// installMap reports whether the view then includes the map of response, which may be nil. requiresDescendant keeps
// a view that is known to be current from taking a higher version of a history that the root shard has lost.
func installMap(ctx context.Context, config Config, response *DiscoveryResponse, requiresDescendant bool) bool {
	view, received := config.View, response.GetMap()
	offeredVersion := response.GetMapOffer().GetManifest().GetHeader().GetVersion()
	if offeredVersion > view.Snapshot().Version {
		received, _ = receiveMap(ctx, config.Transport, view, nil, response.MapOffer) // Nil after a failure.
	}
	// A view must list its own node. The controller refuses a node that was removed.
	if known := view.Snapshot(); received.FindNodeByName(view.Self().GetName()).GetId() == view.SelfID() &&
		(!requiresDescendant || received.IncludesVersion(known.Version, known.GetNonce())) {
		view.Update(received)
	}
	return view.Snapshot().IncludesVersion(max(offeredVersion, received.GetVersion(), response.GetMapVersion()), response.GetMapNonce())
}
