package journalstore

import (
	"context"
	"maps"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

// maxComparisonAge covers two surveys that wait for a silent node, and the interval between them.
const maxComparisonAge = 6 * time.Second

// listUndecidedStores returns the stores that are closed, and neither known to have diverged nor replaced.
func (m *Manager) listUndecidedStores() map[uint64]divergedStore {
	open, stores := m.store.Load(), m.divergedStores.getEntries()
	maps.DeleteFunc(stores, func(nonce uint64, store divergedStore) bool {
		return len(store.Shards) > 0 || open != nil && open.ID() == topology.MakeStoreID(m.view.SelfID(), nonce)
	})
	return stores
}

// compareClosedStores finds the divergence of a store that cannot report it, from its saved positions.
func (m *Manager) compareClosedStores(ctx context.Context) {
	for clock.Sleep(ctx, storeCheckInterval) {
		stores, start := m.listUndecidedStores(), m.config.Clock.Now()
		if len(stores) == 0 {
			continue
		}
		survey := journal.SurveyCluster(ctx, m.config.Transport, m.view)
		for nonce, store := range stores {
			shards, isComplete := survey.ListDivergedShards(store.Positions, store.lineages)
			if len(shards) > 0 {
				m.config.Logger.Error("a closed journal store has diverged", "store_nonce", nonce, "shards", shards)
			}
			if len(shards) > 0 || survey.IsStoreReplaced(topology.MakeStoreID(m.view.SelfID(), nonce)) {
				m.divergedStores.resolve(nonce, shards)
			}
			// A shard can lack a leader because of the space that only a deletion frees.
			if isComplete || m.isStoreOnFullDataDisk.Load() {
				m.divergedStores.setComparisonDeadline(nonce, start.Add(maxComparisonAge))
			}
		}
	}
}
