package journalstore

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

// Every disk lists the node's diverged journal stores, because their records may reference any local replica,
// also while they cannot be opened or their disk is absent.
const divergedStoresFileName = "diverged-stores"

type divergedStore struct {
	// DiskLabel identifies the disk on which the store was last open.
	DiskLabel string             `json:"disk_label"`
	Shards    []topology.ShardID `json:"shards"`
	// Positions is set instead of Shards while the store is not known to have diverged.
	Positions journal.AppliedPositions `json:"positions,omitempty"`
	// lineages accompanies Positions, and is saved in lineagesFileName.
	lineages journal.Lineages
	// IsExcluded is true if a forced recovery has excluded the store.
	IsExcluded bool `json:"is_excluded,omitempty"`
	// isExact is true if Positions and lineages were read from the closed store. Saved ones lack its last second.
	isExact bool
	// needsReading is true until an excluded store has been read.
	needsReading bool
	// Until comparisonDeadline, Positions count as part of the serving history.
	comparisonDeadline clock.Instant
}

// divergedStores is safe for concurrent use.
type divergedStores struct {
	mutex   sync.Mutex
	byNonce map[uint64]divergedStore
}

// getAll returns the stores that are known to have diverged.
func (d *divergedStores) getAll() map[uint64]divergedStore {
	stores := d.getEntries()
	maps.DeleteFunc(stores, func(_ uint64, store divergedStore) bool { return len(store.Shards) == 0 })
	return stores
}

// resolve records the diverged shards of a closed store, or removes its entry if there are none.
func (d *divergedStores) resolve(nonce uint64, shards []topology.ShardID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if store := d.byNonce[nonce]; len(shards) > 0 {
		d.byNonce[nonce] = divergedStore{DiskLabel: store.DiskLabel, Shards: shards, IsExcluded: store.IsExcluded}
	} else if len(store.Shards) == 0 {
		delete(d.byNonce, nonce)
	}
}

func (d *divergedStores) remove(nonce uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.byNonce, nonce)
}

// addUnreadStore gives an excluded store an entry, which keeps it until it has been read and compared.
func (d *divergedStores) addUnreadStore(directory *Directory) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	store := d.byNonce[directory.Nonce]
	store.DiskLabel, store.IsExcluded, store.needsReading = directory.Disk.Label, true, true
	d.byNonce[directory.Nonce] = store
}

// setExactHistory records what was read from a closed store.
func (d *divergedStores) setExactHistory(nonce uint64, positions journal.AppliedPositions, lineages journal.Lineages) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if store, found := d.byNonce[nonce]; found && len(store.Shards) == 0 {
		d.byNonce[nonce] = divergedStore{DiskLabel: store.DiskLabel, Positions: positions, lineages: lineages, IsExcluded: true, isExact: true}
	}
}

// getEntriesWithoutPositions returns entries that change only when a store is added, removed or found to have diverged.
func (d *divergedStores) getEntriesWithoutPositions() map[uint64]divergedStore {
	stores := d.getEntries()
	for nonce, store := range stores {
		stores[nonce] = divergedStore{DiskLabel: store.DiskLabel, Shards: store.Shards, IsExcluded: store.IsExcluded}
	}
	return stores
}

func (d *divergedStores) setComparisonDeadline(nonce uint64, deadline clock.Instant) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if store, found := d.byNonce[nonce]; found {
		store.comparisonDeadline = deadline
		d.byNonce[nonce] = store
	}
}

func (d *divergedStores) getEntries() map[uint64]divergedStore {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return maps.Clone(d.byNonce)
}

// update records what store, which may have failed, knows of its history. An entry stays until that is confirmed.
func (d *divergedStores) update(directory *Directory, store *journal.Store, lineages journal.Lineages) {
	shards, isConfirmed := store.CheckHistory()
	positions := store.GetAppliedPositions()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(shards) > 0 {
		d.byNonce[directory.Nonce] = divergedStore{DiskLabel: directory.Disk.Label, Shards: shards}
	} else if isConfirmed || len(d.byNonce[directory.Nonce].Shards) == 0 {
		d.byNonce[directory.Nonce] = divergedStore{DiskLabel: directory.Disk.Label, Positions: positions, lineages: lineages}
	}
}

// loadDivergedStores returns the entries of all disks, except those of the stores that the operator has set aside.
func (m *Manager) loadDivergedStores() *divergedStores {
	stores := make(map[uint64]divergedStore)
	for _, source := range m.listWorkingDisks() {
		content, err := source.ReadChecksummedFile(source.Join(divergedStoresFileName))
		var saved map[uint64]divergedStore
		if err == nil {
			err = json.Unmarshal(content, &saved)
		}
		lineages := m.loadLineages(source)
		for nonce, store := range saved {
			if len(stores[nonce].Shards) == 0 && (len(store.Shards) > 0 || len(store.Positions) > 0 || len(stores[nonce].Positions) == 0) {
				store.lineages = lineages[nonce]
				stores[nonce] = store
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			m.config.Logger.Warn("ignoring a damaged list of diverged journal stores", "disk", source.Path(), "error", err)
		}
	}
	directories := m.ListDirectories()
	maps.DeleteFunc(stores, func(nonce uint64, store divergedStore) bool {
		return !slices.ContainsFunc(directories, func(directory *Directory) bool { return directory.Nonce == nonce }) &&
			slices.ContainsFunc(m.listWorkingDisks(), func(candidate *Disk) bool { return candidate.Label == store.DiskLabel })
	})
	return &divergedStores{byNonce: stores}
}

// keepDivergedStoresSaved runs for each disk, so that a stalled one delays no other.
func (m *Manager) keepDivergedStoresSaved(ctx context.Context, target *Disk) {
	path := target.Join(divergedStoresFileName)
	saved, err := target.ReadChecksummedFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		saved = []byte("{}")
	}
	savedLineages, hasWarned := m.loadLineages(target), false
	for isRunning := true; isRunning && target.Err() == nil; isRunning = clock.Sleep(ctx, storeCheckInterval) {
		stores := m.divergedStores.getEntriesWithoutPositions()
		if disks := m.listWorkingDisks(); slices.Index(disks, target) == len(disks)-1 {
			stores = m.divergedStores.getEntries() // Positions change with every write, and a store prefers the first disk.
		}
		var lineagesErr error
		savedLineages, lineagesErr = saveLineages(target, stores, savedLineages)
		content, err := json.Marshal(stores)
		if err == nil && !slices.Equal(content, saved) {
			err = target.WriteChecksummedFile(path, content)
		}
		if saved = content; err != nil {
			saved = nil
		}
		if err = errors.Join(err, lineagesErr); err != nil && !hasWarned {
			m.config.Logger.Warn("cannot save the list of diverged journal stores", "disk", target.Path(), "error", err)
		}
		hasWarned = err != nil
	}
}

// ListClosedDivergedShards returns the diverged shards of the stores that are not open: of those that the node may
// open again, and of the excluded ones.
func (m *Manager) ListClosedDivergedShards() (closedShards, excludedShards []topology.ShardID) {
	open := m.store.Load()
	for nonce, store := range m.divergedStores.getAll() {
		if store.IsExcluded {
			excludedShards = append(excludedShards, store.Shards...)
		} else if open == nil || open.ID() != topology.MakeStoreID(m.view.SelfID(), nonce) {
			closedShards = append(closedShards, store.Shards...)
		}
	}
	return closedShards, excludedShards
}

// IsDeletionSuspended reports whether a store of the node may hold records that the serving history lacks. A closed
// store that is not known to have diverged counts only while the node expects to open it without freeing space.
func (m *Manager) IsDeletionSuspended() bool {
	store := m.store.Load()
	for _, closed := range m.listUndecidedStores() {
		if m.config.Clock.Now() >= closed.comparisonDeadline {
			return true
		}
	}
	if len(m.divergedStores.getAll()) > 0 {
		return true
	}
	if store == nil {
		return m.directory.Load() != nil && !m.isStoreDown.Load() && !m.isStoreOnFullDataDisk.Load()
	}
	_, isConfirmed := store.CheckHistory()
	return !isConfirmed
}
