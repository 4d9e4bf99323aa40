package incarnation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var errNotStarted = errors.New("the node has not joined its cluster yet")

// Node is what a Keeper needs of the node that runs it.
type Node interface {
	// GetStore returns Report.Store.
	GetStore() topology.StoreID
	// AdoptStore durably moves the node's journal store into next, or returns an error if next does not admit it.
	AdoptStore(next *topology.ClusterIncarnation) error
	// ApplyState saves state, and then makes the node act on it.
	ApplyState(state *State)
	// GetHeartbeatCount returns the number of heartbeats that the controller has accepted.
	GetHeartbeatCount() uint64
}

// Config configures a Keeper.
type Config struct {
	Transport *rpc.Transport
	Logger    *slog.Logger
	Seeds     []string
	HasDisks  bool
	// CheckPeer returns an error if the node with id at address may belong to a restored copy of the cluster.
	CheckPeer func(ctx context.Context, id topology.NodeID, address string) error
}

// Keeper owns the State of one node. It is safe for concurrent use.
type Keeper struct {
	config Config
	// membership is nil until Start.
	membership atomic.Pointer[membership]
	// state is replaced under mutex, and never modified.
	state atomic.Pointer[State]
	// hasController is true if the controller accepted a heartbeat during the last round of Run.
	hasController atomic.Bool

	mutex clock.IOMutex
	// Until reservationDeadline, only reserved can be reserved again.
	reserved            *topology.IncarnationID
	reservationDeadline time.Time
}

type membership struct {
	node Node
	view *topology.View
}

// NewKeeper registers the handlers, which return errors until Start. state is that of the node's disks.
func NewKeeper(config Config, state *State) *Keeper {
	keeper := &Keeper{config: config}
	keeper.state.Store(state)
	reportMethod.Handle(config.Transport, func(context.Context, rpc.Peer, *rpc.Empty) (*Report, error) { return keeper.buildReport() })
	adoptMethod.Handle(config.Transport, keeper.handleAdopt)
	exchangeMethod.Handle(config.Transport, keeper.handleExchange)
	return keeper
}

// GetState returns the current state, which must not be modified.
func (k *Keeper) GetState() *State { return k.state.Load() }

// EnterIncarnationOf takes the map with which the node has joined, and returns the resulting state. It must precede Start.
func (k *Keeper) EnterIncarnationOf(clusterMap *topology.Map) *State {
	k.state.Store(k.GetState().Merge(&State{Current: clusterMap.GetClusterIncarnation()}))
	return k.GetState()
}

// Start lets other nodes change the state.
func (k *Keeper) Start(node Node, view *topology.View) { k.membership.Store(&membership{node, view}) }

func (k *Keeper) buildReport() (*Report, error) {
	member := k.membership.Load()
	if member == nil {
		return nil, errNotStarted
	}
	report := &Report{State: k.GetState(), Store: member.node.GetStore(), HasDisks: k.config.HasDisks}
	report.IsServing = k.hasController.Load() && member.view.IsIncarnationPublished()
	for _, shard := range member.view.Snapshot().Shards {
		report.IsServing = report.IsServing && member.view.GetLeaderHint(shard.Id) != 0
	}
	return report, nil
}

func (k *Keeper) handleAdopt(ctx context.Context, peer rpc.Peer, request *AdoptRequest) (*rpc.Empty, error) {
	member, next := k.membership.Load(), request.GetIncarnation()
	if member == nil {
		return nil, errNotStarted
	}
	if err := k.checkPeer(ctx, request.Sender, peer.Address); err != nil {
		return nil, err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	state := k.GetState()
	switch {
	case next.Compare(state.Current) == 0 && state.SupersededBy == nil:
		return &rpc.Empty{}, nil
	case next.Compare(state.GetHighest()) <= 0 || next.Parent.Compare(state.Current.GetId()) != 0:
		return nil, fmt.Errorf("another forced recovery has started incarnation %s", state.GetHighest().GetId().Format())
	case !request.IsReservation:
		return &rpc.Empty{}, k.adoptLocked(member.node, next)
	case !next.HasMember(member.node.GetStore()):
		return nil, errors.New("its journal store has changed")
	case k.reserved.Compare(next.Id) != 0 && k.reserved.Compare(state.Current.GetId()) > 0 && time.Now().Before(k.reservationDeadline):
		return nil, fmt.Errorf("another forced recovery has begun within the last %v", adoptionTimeout)
	}
	k.reserved, k.reservationDeadline = next.Id, time.Now().Add(adoptionTimeout)
	return &rpc.Empty{}, nil
}

func (k *Keeper) checkPeer(ctx context.Context, id topology.NodeID, address string) error {
	if id == 0 {
		return errors.New("the peer has no node ID")
	}
	if failpoint.IsEnabled("accept-incarnation-of-any-peer") {
		return nil
	}
	return k.config.CheckPeer(ctx, id, address)
}

func (k *Keeper) adoptLocked(node Node, next *topology.ClusterIncarnation) error {
	if err := node.AdoptStore(next); err != nil {
		return err
	}
	k.config.Logger.Warn("adopted a new cluster incarnation", "incarnation", next.Id.Format(), "member_count", len(next.MemberStores))
	k.setStateLocked(node, &State{Current: next})
	return nil
}

// setStateLocked reports state to others only after the node has saved it.
func (k *Keeper) setStateLocked(node Node, state *State) {
	node.ApplyState(state)
	k.state.Store(state)
}

// learnIncarnation adopts a higher incarnation that admits the node, and is superseded by any other higher one.
func (k *Keeper) learnIncarnation(node Node, learned *topology.ClusterIncarnation) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	state := k.GetState()
	if learned.Compare(state.GetHighest()) <= 0 {
		return
	}
	if learned.Admits(node.GetStore(), state.Current.GetId()) || failpoint.IsEnabled("adopt-unlisted-store") {
		err := k.adoptLocked(node, learned)
		if err == nil {
			return
		}
		k.config.Logger.Error("cannot adopt a cluster incarnation", "incarnation", learned.Id.Format(), "error", err)
	}
	if !failpoint.IsEnabled("ignore-higher-incarnation") {
		k.config.Logger.Warn("a forced recovery has excluded this node", "incarnation", learned.Id.Format())
		k.setStateLocked(node, &State{Current: state.Current, SupersededBy: learned})
	}
}
