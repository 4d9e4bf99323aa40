package journal

import (
	"bytes"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// getGenerationAfterLostMembers returns the generation that replaces the directory's entry of the leader's shard, if a
// saved map has outlasted a rollback of the journals and lists changes of members that the shard has lost. Otherwise it
// returns 0. An entry with another range or from a rebuild stays, since the operator decides about those.
func (g *group) getGenerationAfterLostMembers() uint64 {
	clusterMap, shard := g.store.config.View.Snapshot(), g.state.Shard
	listed := clusterMap.FindShard(shard.StartKey)
	if listed.GetId() != g.id || listed.Generation < shard.Generation || listed.EqualVT(shard) ||
		!bytes.Equal(listed.EndKey, shard.EndKey) || IsRebuiltSince(shard, listed) || g.state.IsFrozen {
		return 0
	}
	followers := g.listFollowers()
	// Such a member would take a higher generation for its removal, and delete the writes that the shard has lost.
	mayHoldListedHistory := func(member topology.StoreID) bool {
		node := clusterMap.FindNode(topology.GetStoreNode(member))
		return member != g.store.ID() && node != nil && (node.StoreId == member || node.StoreId == 0) &&
			!slices.ContainsFunc(followers, func(f FollowerStatus) bool { return f.Store == member && f.IsCaughtUp })
	}
	if slices.ContainsFunc(slices.Concat(listed.Voters, listed.Learners), mayHoldListedHistory) {
		return 0
	}
	return listed.Generation + 1
}
