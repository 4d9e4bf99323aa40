package journalstore

import (
	"context"
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

func (m *Manager) getStoreID(directory *Directory) topology.StoreID {
	return topology.MakeStoreID(m.view.SelfID(), directory.Nonce)
}

// removeOldStores deletes the closed stores that every shard has replaced and that have not diverged, and reports
// whether any remain. The map may be outdated, so it can only rule a deletion out.
func (m *Manager) removeOldStores(ctx context.Context) (remain bool) {
	current, directories := m.directory.Load(), m.ListDirectories()
	m.removeMovedCopies(current)
	for _, directory := range directories {
		storeID := m.getStoreID(directory)
		isListed := slices.ContainsFunc(m.view.Snapshot().Shards, func(shard *topology.Shard) bool { return slices.Contains(shard.Voters, storeID) })
		_, isDiverged := m.divergedStores.getEntries()[directory.Nonce]
		if directory.Nonce != current.Nonce && !isListed && !isDiverged && journal.SurveyCluster(ctx, m.config.Transport, m.view).IsStoreReplaced(storeID) {
			m.config.Logger.Info("deleting a replaced journal store", "path", directory.GetPath(), "error", directory.remove())
		}
	}
	return len(directories) != 1
}

// selectNeededStore selects a closed store that is a voter of a shard without a majority, and reports whether
// there is one. If other such shards need the open store, the two alternate, unless the node reaches none of their voters.
func (m *Manager) selectNeededStore(ctx context.Context) bool {
	current := m.directory.Load()
	lostShards := journal.FindLostShards(ctx, m.config.Transport, m.view)
	isNeeded := func(directory *Directory, minSurvivorCount int) bool {
		return slices.ContainsFunc(lostShards, func(lost journal.LostShard) bool {
			return lost.HasVoter(m.getStoreID(directory)) && len(lost.Survivors) >= minSurvivorCount
		})
	}
	for _, directory := range m.listUsableDirectories() {
		if directory.Nonce == current.Nonce || failpoint.IsEnabled("abandon-needed-store") {
			continue
		}
		if isNeeded(directory, 1) || isNeeded(directory, 0) && !isNeeded(current, 0) {
			m.config.Logger.Warn("opening another journal store, because one of its shards has no majority", "path", directory.GetPath())
			m.directory.Store(directory)
			return true
		}
	}
	return false
}
