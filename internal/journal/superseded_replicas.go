package journal

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// reactivationDelay covers the end of the root shard's passive period, its election, and then the same for the
// shards that the winner's cluster map has stopped.
const reactivationDelay = 3 * LostShardDelay

// supersession keeps a replica passive once a leader of an independent rebuild has superseded it. That leader may
// have acknowledged writes, so only an operator ends it. See journal/bugs/superseded-rebuild-resumes.md.
type supersession struct {
	// rebuildsHash is the RebuildSet.Hash of the superseded history, or 0. The log stores it.
	rebuildsHash uint64
	// lastContact is the time of the last message from a replica of the winning rebuild.
	lastContact clock.Instant
}

// supersedesIndependentRebuild reports whether s supersedes other, and lacks a rebuild from which other descends.
func (s *ShardState) supersedesIndependentRebuild(other *ShardState) bool {
	return other.descendsFromRebuild() && !other.isTentative() && !other.IsFrozen && s.supersedes(other) &&
		s.excludesByRebuild(other) && !s.listRebuilds().Includes(*other.listRebuilds())
}

// compareIndependentRebuilds applies the state in message, which overlaps the replica's range.
func (g *group) compareIndependentRebuilds(from topology.StoreID, message *Message) {
	if g.leadership != nil && g.state.supersedesIndependentRebuild(message.State) {
		g.store.send(from, &Message{ShardId: g.id, Kind: Kind_KIND_SUPERSEDED, State: g.state})
	}
	if !message.State.supersedesIndependentRebuild(g.state) {
		return
	}
	if g.supersession.lastContact = g.store.now; message.Kind == Kind_KIND_SUPERSEDED {
		g.supersession.rebuildsHash = g.state.listRebuilds().Hash()
		g.enforceSupersession()
	}
}

// isDurablySuperseded is false once a rebuild or a snapshot has replaced the superseded history.
func (g *group) isDurablySuperseded() bool {
	return g.supersession.rebuildsHash != 0 && !g.state.isTentative() && g.state.listRebuilds().Hash() == g.supersession.rebuildsHash
}

// isAwaitingReactivation reports whether the replica is durably superseded, and reaches no replica of the winner.
func (g *group) isAwaitingReactivation() bool {
	return g.isDurablySuperseded() && g.store.now.Sub(max(g.supersession.lastContact, g.store.openedAt)) >= LostShardDelay
}

func (g *group) enforceSupersession() {
	if g.isDurablySuperseded() {
		g.noteSuperseded(&topology.Shard{})
	}
	if g.node != nil && g.log.supersededRebuildsHash != g.supersession.rebuildsHash {
		g.enqueueRecord(nil, false)
	}
}

func (s *Store) handleReactivate(context.Context, rpc.Peer, *rpc.Empty) (*ReactivateResponse, error) {
	response := &ReactivateResponse{}
	isRunning := s.update(func() {
		for _, g := range s.groups {
			if g.isAwaitingReactivation() {
				g.logger.Warn("reactivating a superseded rebuild, because the operator has accepted the loss of the winning rebuild's writes")
				g.supersession.rebuildsHash, response.HasReactivated = 0, true
			}
		}
	})
	if !isRunning {
		return nil, s.Err()
	}
	return response, nil
}

// ReactivateSupersededReplicas lets the superseded replicas that reach no replica of the winning rebuild serve again,
// without that rebuild's writes. If there are any, it waits for their elections.
func ReactivateSupersededReplicas(ctx context.Context, transport *rpc.Transport, view *topology.View) {
	callCtx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var hasReactivated atomic.Bool
	var calls sync.WaitGroup
	for _, node := range view.Snapshot().Nodes {
		calls.Go(func() {
			// After a failed call the replicas stay passive, and the status still names them.
			if response, _ := reactivateMethod.CallNode(callCtx, transport, node.Id, view.GetAddress(node.Id), &rpc.Empty{}); response.GetHasReactivated() {
				hasReactivated.Store(true)
			}
		})
	}
	if calls.Wait(); hasReactivated.Load() {
		clock.Sleep(ctx, reactivationDelay)
	}
}

// ListStoresAwaitingReactivation returns the reachable stores on which ReactivateSupersededReplicas would have an effect.
func ListStoresAwaitingReactivation(ctx context.Context, transport *rpc.Transport, view *topology.View) (stores []topology.StoreID) {
	for _, response := range SurveyNodes(ctx, transport, view, view.Snapshot().Nodes) {
		if response.GetIsAwaitingReactivation() {
			stores = append(stores, response.Store)
		}
	}
	return stores
}
