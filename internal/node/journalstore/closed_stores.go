package journalstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/failpoint"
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

// AreStoresResolved reports whether every store that the node has had is known to hold only entries of the serving history.
func (m *Manager) AreStoresResolved() bool {
	if len(m.listUndecidedStores()) > 0 || len(m.divergedStores.getAll()) > 0 {
		return false
	}
	store := m.store.Load()
	if store == nil {
		return m.directory.Load() == nil
	}
	_, isConfirmed := store.CheckHistory()
	return isConfirmed
}

// readExcludedStores replaces the saved positions of each excluded store with those of its log. A store that is
// damaged counts as diverged.
func (m *Manager) readExcludedStores() {
	stores := m.listUndecidedStores()
	for _, directory := range m.ListDirectories() {
		if !stores[directory.Nonce].needsReading {
			continue
		}
		positions, lineages, err := journal.ReadClosedStore(m.membership.BuildStoreConfig(m.getStoreID(directory), directory))
		if err == nil {
			m.divergedStores.setExactHistory(directory.Nonce, positions, lineages)
		} else if !disk.IsShortage(err) {
			m.config.Logger.Error("cannot read an excluded journal store", "path", directory.GetPath(), "error", err)
			m.divergedStores.resolve(directory.Nonce, []topology.ShardID{topology.RootShardID})
		}
	}
}

// compareClosedStores finds the divergence of a store that cannot report it.
func (m *Manager) compareClosedStores(ctx context.Context) {
	for clock.Sleep(ctx, storeCheckInterval) {
		if len(m.listUndecidedStores()) == 0 {
			continue
		}
		m.readExcludedStores()
		stores, start := m.listUndecidedStores(), m.config.Clock.Now()
		survey := journal.SurveyCluster(ctx, m.config.Transport, m.view)
		isHeld := m.view.Snapshot().DeletionHold.IsUnresolved(m.view.SelfID()) || !m.view.IsIncarnationPublished()
		for nonce, store := range stores {
			shards, isComplete := survey.ListDivergedShards(store.Positions, store.lineages)
			if store.IsExcluded && !failpoint.IsEnabled("resolve-discarded-store") {
				shards = slices.Compact(slices.Sorted(slices.Values(append(shards, survey.ListDiscardedShards(store.lineages)...))))
			}
			if len(shards) > 0 {
				m.config.Logger.Error("a closed journal store has diverged", "directory", fmt.Sprintf(DirectoryPrefix+"*-%x", nonce), "shards", shards)
			}
			// If the cluster has continued without the store, only its log can show that it has no later entry.
			isKnown := store.isExact || !store.needsReading && !isHeld || failpoint.IsEnabled("resolve-unread-store")
			if len(shards) > 0 || isKnown && survey.IsStoreReplaced(topology.MakeStoreID(m.view.SelfID(), nonce)) {
				m.divergedStores.resolve(nonce, shards)
			}
			// A shard can lack a leader because of the space that only a deletion frees.
			if !store.needsReading && isComplete || m.isStoreOnFullDataDisk.Load() {
				m.divergedStores.setComparisonDeadline(nonce, start.Add(maxComparisonAge))
			}
		}
	}
}

// These suit one sequential pass.
const closedStoreCacheBytes, closedStoreMaxOpenFiles = 8 << 20, 32

// OpenClosedDivergedStores opens the excluded stores that have diverged, which nothing else opens again. The caller closes the
// result, also with an error. It is an error if another diverged store is closed, because the node may reopen that at any time.
func (m *Manager) OpenClosedDivergedStores() (stores []*journal.ClosedStore, err error) {
	if closedShards, _ := m.ListClosedDivergedShards(); len(closedShards) > 0 {
		return nil, fmt.Errorf("the journal store with the diverged shards %v has failed or was replaced", closedShards)
	}
	excluded := m.divergedStores.getAll()
	maps.DeleteFunc(excluded, func(_ uint64, store divergedStore) bool { return !store.IsExcluded })
	for _, directory := range m.ListDirectories() {
		if _, isExcluded := excluded[directory.Nonce]; !isExcluded {
			continue
		}
		delete(excluded, directory.Nonce)
		config := m.membership.BuildStoreConfig(m.getStoreID(directory), directory)
		config.CacheBytes, config.MaxOpenFiles = closedStoreCacheBytes, closedStoreMaxOpenFiles
		store, err := journal.OpenClosedStore(config)
		if err != nil {
			return stores, fmt.Errorf("read the excluded journal store %s: %w", directory.GetPath(), err)
		}
		stores = append(stores, store)
	}
	if len(excluded) > 0 {
		return stores, errors.New("a diverged journal store is on no working disk")
	}
	return stores, nil
}
