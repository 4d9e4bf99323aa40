package node

import (
	"context"
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

func (s *services) getStoreID(directory *storeDirectory) topology.StoreID {
	return topology.MakeStoreID(s.view.SelfID(), directory.nonce)
}

// removeOldStores deletes the closed stores that every shard has replaced and that have not diverged, and reports
// whether any remain. The map may be outdated, so it can only rule a deletion out.
func (s *services) removeOldStores(ctx context.Context) (remain bool) {
	current, directories := s.node.storeDirectory.Load(), s.node.listStoreDirectories()
	s.node.removeMovedCopies(current)
	for _, directory := range directories {
		storeID := s.getStoreID(directory)
		isListed := slices.ContainsFunc(s.view.Snapshot().Shards, func(shard *topology.Shard) bool { return slices.Contains(shard.Voters, storeID) })
		_, isDiverged := s.divergedStores.getEntries()[directory.nonce]
		if directory.nonce != current.nonce && !isListed && !isDiverged && journal.SurveyCluster(ctx, s.node.transport, s.view).IsStoreReplaced(storeID) {
			s.node.logger.Info("deleting a replaced journal store", "path", directory.getPath(), "error", directory.remove())
		}
	}
	return len(directories) != 1
}

// selectNeededStore selects a closed store that is a voter of a shard without a majority, and reports whether
// there is one. If other such shards need the open store, the two alternate, unless the node reaches none of their voters.
func (s *services) selectNeededStore(ctx context.Context) bool {
	current := s.node.storeDirectory.Load()
	lostShards := journal.FindLostShards(ctx, s.node.transport, s.view)
	isNeeded := func(directory *storeDirectory, minSurvivorCount int) bool {
		return slices.ContainsFunc(lostShards, func(lost journal.LostShard) bool {
			return lost.HasVoter(s.getStoreID(directory)) && len(lost.Survivors) >= minSurvivorCount
		})
	}
	for _, directory := range s.node.listStoreDirectories() {
		if directory.nonce == current.nonce || failpoint.IsEnabled("abandon-needed-store") {
			continue
		}
		if isNeeded(directory, 1) || isNeeded(directory, 0) && !isNeeded(current, 0) {
			s.node.logger.Warn("opening another journal store, because one of its shards has no majority", "path", directory.getPath())
			s.node.storeDirectory.Store(directory)
			return true
		}
	}
	return false
}
