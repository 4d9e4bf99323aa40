package node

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
func (s *services) keepStoreOpen(ctx context.Context) {
	n := s.node
	n.removePartialStores()
	n.moveStoreToJournalDisk(ctx)
	var failures []time.Time
	damagedNonces := make(map[uint64]bool)
	for ctx.Err() == nil {
		directory := n.storeDirectory.Load()
		if directory == nil {
			s.replaceStore(ctx, damagedNonces, nil)
			continue
		}
		err := s.runStore(ctx, directory)
		if err == nil || ctx.Err() != nil {
			continue
		}
		n.logger.Error("the journal store failed", "disk", directory.disk.Path(), "store", directory.getName(), "error", err)
		s.isStoreOnFullDataDisk.Store(errors.Is(err, disk.ErrFull) && directory.disk.Disk != n.config.JournalDisk)
		failures = slices.DeleteFunc(append(failures, time.Now()), func(failure time.Time) bool {
			return time.Since(failure) > storeFailureWindow
		})
		isIntact := disk.IsShortage(err) && !failpoint.IsEnabled("abandon-needed-store")
		switch isLasting := len(failures) > maxStoreReopenings; {
		case errors.Is(err, journal.ErrCorrupt) && !isIntact:
			s.replaceStore(ctx, damagedNonces, nil)
		case directory.disk.Err() != nil || isLasting && !isIntact:
			s.replaceStore(ctx, damagedNonces, directory.disk)
		case isLasting && errors.Is(err, disk.ErrFull) && n.moveStore(ctx, n.listWorkingDisks()):
		default:
			n.isStoreDown.CompareAndSwap(false, isLasting)
			clock.Sleep(ctx, storeCheckInterval)
		}
		if n.storeDirectory.Load() != directory {
			failures = nil
			n.isStoreDown.Store(false)
		}
	}
}

// replaceStore selects a successor for a damaged or missing store. It changes nothing while a shard with a voter on
// this node has no leader: what can still be read of the store is then the best that the node has, and a
// new store would gain voters and compete with it.
func (s *services) replaceStore(ctx context.Context, damagedNonces map[uint64]bool, avoidedDisk *nodeDisk) {
	n := s.node
	damaged := n.storeDirectory.Load()
	if damaged != nil {
		damagedNonces[damaged.nonce] = true
	}
	for _, directory := range n.listStoreDirectories() {
		if !damagedNonces[directory.nonce] && (damaged == nil || directory.sequence > damaged.sequence) {
			n.storeDirectory.Store(directory) // The node had returned from this store to the damaged one.
			return
		}
	}
	var replacement *storeDirectory
	if s.waitForShardLeaders(ctx) {
		replacement = n.createStoreDirectory(avoidedDisk)
	}
	if replacement != nil || damaged != nil && damaged.disk.Err() != nil {
		n.storeDirectory.Store(replacement)
	}
	n.isStoreDown.Store(replacement == nil)
}

// waitForShardLeaders reports whether every shard with a voter on this node has a leader, or soon elects one.
func (s *services) waitForShardLeaders(ctx context.Context) bool {
	for index := 0; index < leaderSurveyCount && clock.Sleep(ctx, storeCheckInterval<<index); index++ {
		if journal.SurveyCluster(ctx, s.node.transport, s.view).CanReplaceVoters(s.view.SelfID()) || failpoint.IsEnabled("abandon-needed-store") {
			return true
		}
	}
	return false
}

// runStore returns when the store fails, when ctx ends, or with nil when a shard needs another store of the node.
func (s *services) runStore(ctx context.Context, directory *storeDirectory) error {
	if err := directory.disk.Err(); err != nil {
		return err
	}
	s.node.removeMovedCopies(directory)
	config := s.node.config
	storeID := s.getStoreID(directory)
	store, err := journal.Open(tune(s.node, journal.Config{
		StoreID: storeID, Disk: directory.disk.Disk, Directory: directory.getName(), MarkerDisk: config.MarkerDisk,
		Transport: s.node.transport, View: s.view, Clock: config.Clock, Application: s.metadataServer,
		Timing: config.JournalTiming, RosterReadRate: config.RosterReadRate, CacheBytes: config.CacheBytes / journalCacheDivisor, MaxOpenFiles: config.Descriptors.JournalFiles,
		Logger: s.node.logger, Registerer: config.Registerer,
	}))
	if err != nil {
		return err
	}
	defer store.Close()
	initialShards := slices.DeleteFunc(slices.Clone(s.view.Snapshot().InitialShards), func(shard *topology.Shard) bool {
		return !slices.Contains(shard.Voters, storeID)
	})
	if len(initialShards) > 0 {
		if err := store.Bootstrap(initialShards); err != nil {
			return err
		}
	}
	s.setStore(store)
	defer s.setStore(nil)
	// lineages starts empty: after a restore of the store's disk, the saved states may belong to a discarded history.
	var lineages journal.Lineages
	recordHistory := func() {
		lineages = store.GetLineages(lineages)
		s.divergedStores.update(directory, store, lineages)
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
			hasOldStores = hasOldStores && s.removeOldStores(ctx)
		case <-reviews.C:
			s.node.isStoreDown.Store(false)
			if hasOldStores && s.selectNeededStore(ctx) {
				return nil
			}
		}
	}
}
