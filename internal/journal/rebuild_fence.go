package journal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// A fence is the first phase of a rebuild, like a promise in Paxos. A fenced replica handles no Raft
// message until it has the result of that rebuild or a later one. Once a majority is fenced, the old
// membership commits nothing more, and the most current fenced log holds every committed entry.

// startFences loads the fences. It precedes the start of any group.
func (s *Store) startFences() error {
	fences := make(map[topology.ShardID][]*RebuildFence)
	err := scanSpan(s.db, makePrefixSpan([]byte{fencePrefix}), func(key, value []byte) error {
		fence := &RebuildFence{}
		if err := fence.UnmarshalVT(value); err != nil {
			return fmt.Errorf("%w: invalid rebuild fence at key %x", ErrCorrupt, key)
		}
		fences[fence.ShardId] = append(fences[fence.ShardId], fence)
		return nil
	})
	s.update(func() {
		s.fences = fences
		s.startWorker(s.resumeRebuilds)
	})
	return err
}

func (s *Store) writeFence(fence *RebuildFence) error {
	key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{fencePrefix}, fence.ShardId), fence.Number)
	return s.db.writeDurably(func(batch *pebble.Batch) error {
		encoded, err := fence.MarshalVT()
		return errors.Join(err, batch.Set(key, encoded, nil))
	})
}

// getLastFence returns the fence of shard with the highest number, or nil.
func (s *Store) getLastFence(shard topology.ShardID) *RebuildFence {
	if fences := s.fences[shard]; len(fences) > 0 {
		return fences[len(fences)-1]
	}
	return nil
}

// isFenced reports whether state precedes a rebuild for which the store is fenced.
func (s *Store) isFenced(state *ShardState) bool {
	return state.getRebuildNumber() < s.getLastFence(state.Shard.Id).GetNumber()
}

// getPromisedPosition returns the end of the log, or the position at which a pending rebuild starts. A voter
// that has lost its fence in a rollback takes that as its floor (I3), and so elects no leader of the old membership.
func (g *group) getPromisedPosition() position {
	if g.store.isFenced(g.state) && !failpoint.IsEnabled("rollback-forgets-fence") {
		return getRebuildStart(g.store.getLastFence(g.id).Number)
	}
	return g.log.getLast()
}

// listPendingFences returns the fences of the rebuilds of shard whose result the store does not hold.
func (s *Store) listPendingFences(shard topology.ShardID) []*RebuildFence {
	g := s.groups[shard]
	return slices.DeleteFunc(slices.Clone(s.fences[shard]), func(fence *RebuildFence) bool {
		return g != nil && fence.Number <= g.state.getRebuildNumber()
	})
}

func (g *group) hasRecentLeader() bool {
	return g.leadership != nil || g.store.now.Sub(g.election.lastMessageTime) <= g.getTiming().RecoveryWait
}

// handleFence answers once the fence and the log are durable, and the committed membership changes are applied.
func (s *Store) handleFence(ctx context.Context, _ rpc.Peer, request *FenceRequest) (*SurveyResponse, error) {
	fence, shard := request.Fence.CloneVT(), request.Fence.GetShardId()
	if request.ToStore != s.ID() || fence == nil || !s.db.acquire() {
		return nil, fmt.Errorf("journal: store %d cannot fence shard %d", s.ID(), shard)
	}
	defer s.db.release()
	// A removal in a later generation proves that a membership exists of which the sender knows nothing.
	err := checkTombstone(s.db, &topology.Shard{Id: shard, Generation: request.Generation + 1})
	lowersTombstone := err != nil && request.IsForced
	if lowersTombstone {
		err = nil
	}
	if err == nil && !s.update(func() { err = s.addFence(fence, request.RequiresNoLeader) }) {
		err = s.Err()
	}
	if err == nil {
		err = s.writeFence(fence)
	}
	if err == nil && lowersTombstone {
		err = s.lowerTombstone(shard, request.Generation)
	}
	s.update(func() {
		if g := s.groups[shard]; err == nil && g != nil && g.node != nil {
			g.enqueueMark()
		}
	})
	if err != nil || !s.waitForLogSync() {
		return nil, errors.Join(err, s.Err())
	}
	for {
		var response *SurveyResponse
		if s.update(func() { response = s.surveyFencedShard(shard) }); response != nil {
			return response, nil
		}
		if s.Err() != nil || !clock.Sleep(ctx, s.config.Timing.HeartbeatInterval) {
			return nil, errors.Join(s.Err(), ctx.Err())
		}
	}
}

// lowerTombstone lets the store accept a rebuild of shard from generation, whose later history is excluded. The
// fence keeps out the snapshots of that history.
func (s *Store) lowerTombstone(shard topology.ShardID, generation uint64) error {
	err := s.db.writeDurably(func(batch *pebble.Batch) error { return setTombstone(batch, shard, generation) })
	if err == nil {
		s.update(func() { s.tombstones[shard] = generation })
	}
	return err
}

func (s *Store) addFence(fence *RebuildFence, requiresNoLeader bool) error {
	g, last := s.groups[fence.ShardId], s.getLastFence(fence.ShardId)
	switch {
	case fence.EqualVT(last):
		return nil
	case fence.Number <= last.GetNumber() || g != nil && fence.Number <= g.getNewestState().getRebuildNumber():
		return fmt.Errorf("%w: another rebuild of shard %d has reached number %d", ErrBusy, fence.ShardId, fence.Number)
	case requiresNoLeader && (g == nil || g.hasRecentLeader()):
		return fmt.Errorf("%w: shard %d is absent or has a leader", ErrBusy, fence.ShardId)
	}
	s.fences[fence.ShardId] = append(s.fences[fence.ShardId], fence)
	if g == nil {
		return nil
	}
	if g.withdrawFollowedLeader(); g.leadership != nil {
		g.resign(0, "the shard is being rebuilt")
	}
	return nil
}

// surveyFencedShard returns nil while the replica's worker may still change its state.
func (s *Store) surveyFencedShard(shard topology.ShardID) *SurveyResponse {
	response := &SurveyResponse{Store: s.ID(), SupportsFences: true, Fences: s.listPendingFences(shard)}
	if g := s.groups[shard]; g != nil {
		if !g.isIdle() || g.hasEntriesToApply() {
			return nil
		}
		g.addToSurvey(response, true)
	}
	return response
}

// acceptAcrossRebuild reports whether the replica may handle message, given the rebuilds that it knows of.
func (g *group) acceptAcrossRebuild(from topology.StoreID, message *Message) bool {
	store := g.store
	if failpoint.IsEnabled("rebuild-without-fence") {
		return true
	}
	isStateAccepted := message.State.GetShard() == nil || g.acceptReportedState(message.State)
	if !store.isFenced(g.state) && store.now >= g.supersededUntil {
		return true
	}
	if message.isRaft(raftpb.MsgHeartbeat) || message.Kind == Kind_KIND_POLL {
		store.send(from, &Message{ShardId: g.id, Kind: Kind_KIND_MISSING}) // The sender may have the rebuilt shard.
	}
	return isStateAccepted && message.Kind != Kind_KIND_RAFT && message.Kind != Kind_KIND_RESIGNATION
}

// acceptReportedState reports whether the replica may act on the state of another store, which can remove it.
func (g *group) acceptReportedState(reported *ShardState) bool {
	if g.store.isFenced(reported) {
		return false
	}
	if compareRebuilds(reported, g.state, g.id) <= 0 || reported.isMember(g.store.ID()) && !g.contradictsState(reported) {
		return true
	}
	// The old membership has committed entries since that rebuild chose its origin, and the new one has not.
	if reported.isTentative() && g.contradictsState(reported) && !failpoint.IsEnabled("stop-for-outdated-rebuild") {
		return true
	}
	g.noteSuperseded(reported.Shard)
	return !reported.isTentative() || failpoint.IsEnabled("remove-for-tentative-rebuild")
}

// listFormerVoters returns the stores that may be voters of a group that a rebuild has left out. The state does not
// record those groups, so the result has every store that is not a member now.
func (g *group) listFormerVoters() (stores []topology.StoreID) {
	if !g.state.descendsFromRebuild() || failpoint.IsEnabled("serve-after-rebuild") {
		return nil
	}
	for _, node := range g.store.config.View.Snapshot().Nodes {
		if node.StoreId != 0 && !g.state.isMember(node.StoreId) {
			stores = append(stores, node.StoreId)
		}
	}
	return stores
}

// announceRebuild polls formerVoters several times in each RecoveryWait, until their replicas or stores are gone.
// A majority of them that restarts would otherwise serve until it gets a new cluster map.
func (g *group) announceRebuild() {
	if len(g.formerVoters) == 0 || g.store.now.Sub(g.lastAnnouncement) < g.getTiming().RecoveryWait/4 {
		return
	}
	g.lastAnnouncement = g.store.now
	g.formerVoters = slices.DeleteFunc(g.formerVoters, func(voter topology.StoreID) bool {
		return g.store.config.View.Snapshot().FindNode(topology.GetStoreNode(voter)).GetStoreId() != voter || g.state.isVoter(voter)
	})
	for _, voter := range g.formerVoters {
		g.sendPoll(voter)
	}
}

// checkDirectoryForRebuild stops a replica of the old membership that reaches no voter of the new one.
func (g *group) checkDirectoryForRebuild() {
	if failpoint.IsEnabled("serve-after-rebuild") {
		return
	}
	listed := g.findInDirectory()
	if IsRebuiltSince(g.state.Shard, listed) && !(&ShardState{Shard: listed}).isMember(g.store.ID()) {
		g.noteSuperseded(listed)
	}
}

// IsRebuiltSince reports whether a rebuild lies between earlier and later, which may be nil. The rebuild may
// have started from a somewhat older generation than that of earlier.
func IsRebuiltSince(earlier, later *topology.Shard) bool {
	return later.GetGeneration() >= earlier.Generation+RebuildGenerationStep/2
}

// noteSuperseded makes the replica passive for as long as the evidence of successor is repeated.
func (g *group) noteSuperseded(successor *topology.Shard) {
	const reason = "the shard was rebuilt or merged without this replica"
	now := g.store.now
	if now >= g.supersededUntil {
		g.logger.Warn(reason, "commit_index", g.log.commit, "voters", successor.Voters)
	}
	g.withdrawFollowedLeader()
	if g.supersededUntil = now.Add(LostShardDelay); g.leadership != nil {
		g.resign(0, reason)
	}
}
