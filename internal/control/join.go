package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	joinInterval    = 100 * time.Millisecond
	joinTimeout     = 3 * time.Second
	joinLogInterval = 5 * time.Second
	// candidateLifetime is how long an announcement counts, so that a node that was started with a
	// wrong zone and stopped again does not prevent or enter the cluster.
	candidateLifetime = 2 * joinTimeout
)

type candidate struct {
	registration *Registration
	announced    time.Time
}

// Joiner obtains a node's first map, and afterwards helps other nodes to obtain theirs.
//
// A node without a map announces itself to every seed. If a seed is in a cluster, it registers the
// node there. A new cluster is formed only by the seed with the lowest name, only when every seed
// has answered that it is in no cluster, and only from nodes with unused disks and the same seeds.
// So nodes that lost their disks cannot form a second cluster while one seed remembers the first.
// If no seed does, the controller invites them.
type Joiner struct {
	transport *rpc.Transport
	name      string
	seeds     []string
	// incarnation identifies this process.
	incarnation uint64
	// hasLostController is set after lostControllerRoundCount rounds of Discovery.Run without a heartbeat.
	hasLostController atomic.Bool

	mutex      sync.Mutex
	candidates map[string]candidate // Nil if the node has ever been in a cluster.
	view       *topology.View       // Set, with client, once the node is a member.
	client     *Client
	// invitation is the address of the last controller that has called this node as one of its seeds.
	invitation announcement
	// verifiedCallers has the last process of each node that passed checkCallerSeeds.
	verifiedCallers map[topology.NodeID]callerProcess
}

// NewJoiner starts to answer join requests for the node with the given name. clusterID is that of
// the node's disks, or empty if they have never been in a cluster.
func NewJoiner(transport *rpc.Transport, name, clusterID string, incarnation uint64, seeds []string) *Joiner {
	joiner := &Joiner{transport: transport, name: name, incarnation: incarnation, seeds: slices.Compact(slices.Sorted(slices.Values(seeds)))}
	joiner.verifiedCallers = map[topology.NodeID]callerProcess{}
	if clusterID == "" {
		joiner.candidates = map[string]candidate{}
	}
	joinMethod.Handle(transport, joiner.handleJoin)
	probeMethod.Handle(transport, joiner.handleProbe)
	return joiner
}

// SetMembership lets the joiner register other nodes in the cluster that this node has joined.
func (j *Joiner) SetMembership(view *topology.View, client *Client) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.view, j.client, j.candidates = view, client, nil
}

func (j *Joiner) handleJoin(ctx context.Context, _ rpc.Peer, request *JoinRequest) (*JoinResponse, error) {
	registration := request.GetRegistration()
	j.mutex.Lock()
	view, client := j.view, j.client
	if j.candidates != nil && registration.GetClusterId() == "" && slices.Equal(request.Seeds, j.seeds) {
		j.candidates[registration.GetName()] = candidate{registration.CloneVT(), time.Now()}
	}
	isUnused := j.candidates != nil
	j.mutex.Unlock()

	if isUnused {
		return &JoinResponse{Name: j.name}, nil
	}
	if view == nil {
		return nil, errors.New("the seed has not loaded its cluster's map yet")
	}
	if !view.IsIncarnationPublished() {
		return nil, errors.New("a forced recovery has superseded the seed's map")
	}
	if err := client.repeatRevocations(ctx, request.RevokedAccessKeys); err != nil {
		return nil, err
	}
	// The first members get the map without the controller, which cannot exist before they have it.
	clusterMap := view.Snapshot().Map
	if node := clusterMap.FindNodeByName(registration.GetName()); node != nil && node.StoreId != 0 &&
		node.StoreId == getStoreID(node.Id, registration.StoreNonce) {
		inline, offer := offerMap(j.transport, view, clusterMap)
		return &JoinResponse{Name: j.name, Map: inline, MapOffer: offer}, nil
	}
	if name := chooseUnusedName(clusterMap, registration); request.IsNameDerived && name != registration.GetName() {
		return &JoinResponse{Name: j.name, UnusedName: name}, nil
	}
	heartbeat := &HeartbeatRequest{Registration: registration, AcceptsPages: true}
	response, err := callController(ctx, client, heartbeatTimeout, heartbeat, heartbeatMethod.Call)
	if refusal, isRefusal := errors.AsType[*RefusalError](err); isRefusal {
		return &JoinResponse{Name: j.name, Refusal: refusal.Reason}, nil
	} else if err != nil {
		return nil, err
	}
	return &JoinResponse{Name: j.name, Map: response.Map, MapOffer: response.MapOffer}, nil
}

// NameConflictError says that the node's derived name is that of another node.
type NameConflictError struct{ UnusedName string }

func (e *NameConflictError) Error() string {
	return fmt.Sprintf("the derived node name is in use, and %q is not", e.UnusedName)
}

// Join returns a map that lists the node. It retries until ctx ends, the cluster refuses the node, or, if
// isNameDerived is set, it returns a NameConflictError.
func (j *Joiner) Join(ctx context.Context, registration *Registration, isNameDerived bool, logger *slog.Logger) (*topology.Map, error) {
	nextLog := time.Now().Add(joinLogInterval)
	for {
		clusterMap, err := j.askSeeds(ctx, &JoinRequest{Registration: registration, Seeds: j.seeds, IsNameDerived: isNameDerived, AcceptsPages: true})
		_, isConflict := errors.AsType[*NameConflictError](err)
		if _, isRefusal := errors.AsType[*RefusalError](err); err == nil || isRefusal || isConflict {
			return clusterMap, err
		}
		if time.Now().After(nextLog) {
			nextLog = time.Now().Add(joinLogInterval)
			logger.Warn("waiting to join the cluster", "reason", err)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(joinInterval):
		}
	}
}

func (j *Joiner) askSeeds(ctx context.Context, request *JoinRequest) (*topology.Map, error) {
	callContext, cancel := context.WithTimeout(ctx, joinTimeout)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	type answer struct {
		response *JoinResponse
		err      error
	}
	addresses, errs := slices.Clone(j.seeds), j.checkSeeds(callContext, request.Registration)
	j.mutex.Lock()
	if time.Since(j.invitation.received) < announcementLifetime {
		addresses, errs = append(addresses, j.invitation.address), append(errs, nil)
	}
	j.mutex.Unlock()
	answers := make(chan answer, len(addresses))
	for index, err := range errs {
		seed := addresses[index]
		calls.Go(func() {
			var response *JoinResponse
			if err == nil {
				response, err = joinMethod.Call(callContext, j.transport, seed, request)
			}
			if err != nil {
				err = fmt.Errorf("--join address %s: %w", seed, err)
			}
			answers <- answer{response, err}
		})
	}
	var failure error
	var names []string
	for range addresses {
		switch answer := <-answers; {
		case answer.err != nil:
			failure = errors.Join(failure, answer.err)
		case answer.response.Refusal != "":
			return nil, &RefusalError{Reason: answer.response.Refusal}
		case answer.response.UnusedName != "":
			return nil, &NameConflictError{answer.response.UnusedName}
		case answer.response.Map != nil || answer.response.MapOffer != nil:
			clusterMap, err := receiveMap(ctx, j.transport, nil, answer.response.Map, answer.response.MapOffer)
			if err == nil && clusterMap.FindNodeByName(request.Registration.Name) == nil {
				return nil, errors.New("the node was removed while it fetched the cluster map")
			}
			return clusterMap, err
		default:
			names = append(names, answer.response.Name)
		}
	}
	if failure != nil {
		return nil, failure
	}
	if firstSeed := slices.Min(names); firstSeed != j.name {
		return nil, fmt.Errorf("no cluster exists yet; node %q forms it, and its log says what is missing", firstSeed)
	}
	return j.formCluster()
}

func (j *Joiner) formCluster() (*topology.Map, error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	maps.DeleteFunc(j.candidates, func(_ string, entry candidate) bool { return time.Since(entry.announced) > candidateLifetime })
	var registrations []*Registration
	for _, entry := range j.candidates {
		registrations = append(registrations, entry.registration)
	}
	clusterMap, err := buildInitialMap(registrations, metadata.InitialSplitKeys())
	if err != nil {
		return nil, fmt.Errorf("%w (counting new nodes with the same --join list)", err)
	}
	return clusterMap, nil
}
