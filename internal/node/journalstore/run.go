package journalstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	storeCheckInterval = time.Second
	// maxStoreReopenings is how often a store may fail on a working disk within storeFailureWindow before
	// the failure counts as lasting. Moving a store or its voters copies all of its shards, so a disk
	// that is full for less than two minutes must not cause that.
	maxStoreReopenings = 120
	storeFailureWindow = 10 * time.Minute
	// leaderSurveyCount surveys, at doubling intervals, outlast the elections of the shards that a failed store led.
	leaderSurveyCount = 4
	// storeReviewInterval is the least time between two looks at the node's other stores. It lets a store
	// that has just opened take part in an election.
	storeReviewInterval = 2 * journal.LostShardDelay
)

// keepStoreOpen runs the node's journal store. A store that lacks space or descriptors is intact, and is never
// replaced. A damaged one is replaced only while its shards can replace its voters.
func (m *Manager) keepStoreOpen(ctx context.Context) {
	m.removePartialStores()
	m.moveStoreToJournalDisk(ctx)
	var failures []time.Time
	damagedNonces := make(map[uint64]bool)
	for ctx.Err() == nil {
		directory := m.directory.Load()
		if directory == nil {
			m.replaceStore(ctx, damagedNonces, nil)
			continue
		}
		err := m.runStore(ctx, directory)
		if errors.Is(err, errExcluded) {
			m.divergedStores.addUnreadStore(directory)
			m.directory.Store(nil)
			continue
		}
		if errors.Is(err, errLowSpace) {
			m.moveStore(ctx, m.listSpaciousDisks(directory))
			continue
		}
		if err == nil || ctx.Err() != nil {
			continue
		}
		m.config.Logger.Error("the journal store failed", "disk", directory.Disk.Path(), "store", directory.GetName(), "error", err)
		m.isStoreOnFullDataDisk.Store(errors.Is(err, disk.ErrFull) && directory.Disk.Disk != m.config.JournalDisk)
		failures = slices.DeleteFunc(append(failures, time.Now()), func(failure time.Time) bool {
			return time.Since(failure) > storeFailureWindow
		})
		isIntact := disk.IsShortage(err) && !failpoint.IsEnabled("abandon-needed-store")
		switch isLasting := len(failures) > maxStoreReopenings; {
		case errors.Is(err, journal.ErrCorrupt) && !isIntact:
			m.replaceStore(ctx, damagedNonces, nil)
		case directory.Disk.Err() != nil || isLasting && !isIntact:
			m.replaceStore(ctx, damagedNonces, directory.Disk)
		case isLasting && errors.Is(err, disk.ErrFull) && m.moveStore(ctx, m.listWorkingDisks()):
		default:
			m.isStoreDown.CompareAndSwap(false, isLasting)
			clock.Sleep(ctx, storeCheckInterval)
		}
		if m.directory.Load() != directory {
			failures = nil
			m.isStoreDown.Store(false)
		}
	}
}

// replaceStore selects a successor for a damaged or missing store. It changes nothing while a shard with a voter on
// this node has no leader: what can still be read of the store is then the best that the node has, and a
// new store would gain voters and compete with it.
func (m *Manager) replaceStore(ctx context.Context, damagedNonces map[uint64]bool, avoidedDisk *Disk) {
	damaged := m.directory.Load()
	if damaged != nil {
		damagedNonces[damaged.Nonce] = true
	}
	for _, directory := range m.listUsableDirectories() {
		if !damagedNonces[directory.Nonce] && (damaged == nil || directory.Sequence > damaged.Sequence) {
			m.directory.Store(directory) // The node had returned from this store to the damaged one.
			return
		}
	}
	var replacement *Directory
	if m.waitForShardLeaders(ctx) {
		replacement = m.createDirectory(avoidedDisk)
	}
	if replacement != nil || damaged != nil && damaged.Disk.Err() != nil {
		m.directory.Store(replacement)
	}
	m.isStoreDown.Store(replacement == nil)
}

// waitForShardLeaders reports whether every shard with a voter on this node has a leader, or soon elects one.
func (m *Manager) waitForShardLeaders(ctx context.Context) bool {
	for index := 0; index < leaderSurveyCount && clock.Sleep(ctx, storeCheckInterval<<index); index++ {
		if journal.SurveyCluster(ctx, m.config.Transport, m.view).CanReplaceVoters(m.view.SelfID()) || failpoint.IsEnabled("abandon-needed-store") {
			return true
		}
	}
	return false
}

// runStore returns when the store fails or must move, when ctx ends, or with nil when a shard needs another store of the node.
func (m *Manager) runStore(ctx context.Context, directory *Directory) error {
	if err := directory.Disk.Err(); err != nil {
		return err
	}
	m.removeMovedCopies(directory)
	store, err := m.openStore(directory)
	if err != nil {
		return err
	}
	defer store.Close()
	defer m.setStore(nil)
	// lineages starts empty: after a restore of the store's disk, the saved states may belong to a discarded history.
	var lineages journal.Lineages
	recordHistory := func() {
		lineages = store.GetLineages(lineages)
		m.divergedStores.update(directory, store, lineages)
	}
	defer recordHistory()
	// A random interval keeps nodes that each have two needed stores from alternating in step.
	reviews := time.NewTicker(storeReviewInterval + rand.N(storeReviewInterval))
	defer reviews.Stop()
	for hasOldStores := true; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-store.Failed():
			return store.Err()
		case <-time.After(storeCheckInterval):
			recordHistory()
			hasOldStores = hasOldStores && m.removeOldStores(ctx)
		case <-reviews.C:
			m.isStoreDown.Store(false)
			if hasOldStores && m.selectNeededStore(ctx) {
				return nil
			}
			isSpaceLow := directory.Disk.GetJournalSpace().IsLow() || store.LacksSpace()
			if isSpaceLow && len(m.listSpaciousDisks(directory)) > 0 {
				return errLowSpace
			}
		}
	}
}

// openStore makes the store in directory the open one, unless it is excluded.
func (m *Manager) openStore(directory *Directory) (*journal.Store, error) {
	m.openingMutex.Lock()
	defer m.openingMutex.Unlock()
	if err := m.admitStore(directory, m.incarnation.Load()); err != nil {
		return nil, err
	}
	storeID := m.getStoreID(directory)
	store, err := journal.Open(m.membership.BuildStoreConfig(storeID, directory))
	if err != nil {
		return nil, err
	}
	initialShards := slices.DeleteFunc(slices.Clone(m.view.Snapshot().InitialShards), func(shard *topology.Shard) bool {
		return !slices.Contains(shard.Voters, storeID)
	})
	if len(initialShards) > 0 {
		if err := store.Bootstrap(initialShards); err != nil {
			return nil, errors.Join(err, store.Close())
		}
	}
	m.setStore(store)
	return store, nil
}
