package journal

import (
	"bytes"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/topology"
)

// raiseGeneration makes the directory and the routers prefer the leader's shard to those that it supersedes, and to an
// entry that a rollback has lost. It takes a committed change, so a former leader raises nothing.
func (g *group) raiseGeneration() {
	l, shard := g.leadership, g.state.Shard
	minGeneration := max(g.getSupersedingGeneration(), g.getGenerationAfterLostMembers())
	if minGeneration == 0 || !g.isMembershipApplied() || l.suspension != nil || l.isHandingOver {
		return
	}
	// Adding the last voter again changes no member. An empty change would end a joint configuration.
	addition := &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(shard.Voters[len(shard.Voters)-1])}
	g.proposeChanges([]*raftpb.ConfChangeSingle{addition}, binary.AppendUvarint(nil, minGeneration))
}

// getSupersedingGeneration returns 0 if the shard's generation is far enough above supersededGeneration. The step
// of a rebuild also changes HashRebuilds, since other shards may keep the results of scans of the superseded history.
func (g *group) getSupersedingGeneration() uint64 {
	step := uint64(RebuildGenerationStep)
	if g.id == topology.RootShardID {
		step = 1 // After a rebuild's step, the controller would continue from the newest map, even from a superseded one.
	}
	if g.supersededGeneration == 0 || g.state.Shard.Generation > g.supersededGeneration+step/2 {
		return 0
	}
	return g.supersededGeneration + step
}

// getGenerationAfterLostMembers returns the generation that replaces the directory's entry of the leader's shard, if a
// saved map has outlasted a rollback of the journals and lists changes of members that the shard has lost. Otherwise it
// returns 0. An entry with another range stays, since the operator decides about that.
func (g *group) getGenerationAfterLostMembers() uint64 {
	clusterMap, shard := g.store.config.View.Snapshot(), g.state.Shard
	listed := clusterMap.FindShard(shard.StartKey)
	if listed.GetId() != g.id || listed.Generation < shard.Generation || listed.EqualVT(shard) ||
		!bytes.Equal(listed.EndKey, shard.EndKey) || g.state.IsFrozen {
		return 0
	}
	followers := g.listFollowers()
	// Such a member would take a higher generation for its removal, and delete the writes that the shard has lost.
	// The decommission of a node that is down gives those up.
	mayHoldListedHistory := func(member topology.StoreID) bool {
		node := clusterMap.FindNode(topology.GetStoreNode(member))
		return member != g.store.ID() && node != nil && (node.StoreId == member || node.StoreId == 0) &&
			(!node.Draining || g.store.config.View.GetDowntime(node.Id) == 0) &&
			!slices.ContainsFunc(followers, func(f FollowerStatus) bool { return f.Store == member && f.IsCaughtUp })
	}
	if slices.ContainsFunc(slices.Concat(listed.Voters, listed.Learners), mayHoldListedHistory) {
		return 0
	}
	return listed.Generation + 1
}
