package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	storeDirectoryPrefix = "journal-"
	storeDirectoryFormat = storeDirectoryPrefix + "%d-%x"

	storeCheckInterval = time.Second
	// maxStoreReopenings is how often a store that fails on a working disk is reopened within
	// storeFailureWindow before it is replaced. A replacement costs each of the store's shards a voter
	// for good, so a disk that is full for less than two minutes must not cause one.
	maxStoreReopenings = 120
	storeFailureWindow = 10 * time.Minute
	// corruptStoreTimeout is how long a corrupt store stays closed while the root shard does not answer. It
	// outlasts the election that follows if the store led that shard. A corrupt store may open without an
	// error, and would then keep its damage until the next scrub.
	corruptStoreTimeout = 10 * time.Second
)

// storeDirectory is the location of one journal store. Its name holds the store's identity, so a
// store that is deleted can never be mistaken for an empty one.
type storeDirectory struct {
	disk *nodeDisk
	// sequence orders the stores that a node has created.
	sequence uint64
	nonce    uint64
}

func (d *storeDirectory) getName() string {
	return fmt.Sprintf(storeDirectoryFormat, d.sequence, d.nonce)
}

// listStoreDirectories returns the stores on the working disks, newest first.
func (n *Node) listStoreDirectories() []*storeDirectory {
	var directories []*storeDirectory
	for _, candidate := range n.listWorkingDisks() {
		names, _ := candidate.FS().List(candidate.Path()) // An error fails the disk.
		for _, name := range names {
			directory := &storeDirectory{disk: candidate}
			if _, err := fmt.Sscanf(name, storeDirectoryFormat, &directory.sequence, &directory.nonce); err == nil {
				directories = append(directories, directory)
			}
		}
	}
	slices.SortFunc(directories, func(left, right *storeDirectory) int { return cmp.Compare(right.sequence, left.sequence) })
	return directories
}

// chooseStoreDirectory returns the store to open at start: the one that the saved map lists, else
// the newest, else a new one. The map comes first because a start without the journal disk creates
// a newer store, which holds nothing if the cluster never heard of it.
func (n *Node) chooseStoreDirectory(self *topology.Node) *storeDirectory {
	directories := n.listStoreDirectories()
	for _, directory := range directories {
		if topology.MakeStoreID(self.GetId(), directory.nonce) == self.GetStoreId() {
			return directory
		}
	}
	if len(directories) > 0 {
		return directories[0]
	}
	return n.createStoreDirectory(nil)
}

// createStoreDirectory uses the first working disk, the journal disk being first, and avoidedDisk
// last. It returns nil if no disk can take a store.
func (n *Node) createStoreDirectory(avoidedDisk *nodeDisk) *storeDirectory {
	directory := &storeDirectory{sequence: 1, nonce: topology.NewStoreNonce()}
	if existing := n.listStoreDirectories(); len(existing) > 0 {
		directory.sequence = existing[0].sequence + 1
	}
	candidates := n.listWorkingDisks()
	if index := slices.Index(candidates, avoidedDisk); index >= 0 {
		candidates = append(slices.Delete(candidates, index, index+1), avoidedDisk)
	}
	for _, directory.disk = range candidates {
		err := directory.disk.MakeDirectory(directory.disk.Join(directory.getName()))
		if err == nil {
			return directory
		}
		n.logger.Error("cannot create a journal store", "disk", directory.disk.Path(), "error", err)
	}
	return nil
}

// keepStoreOpen runs the node's journal store, and replaces it when it fails for good.
func (s *services) keepStoreOpen(ctx context.Context) {
	s.node.moveStoreToJournalDisk(ctx)
	var failures []time.Time
	for {
		directory := s.node.storeDirectory.Load()
		var avoidedDisk *nodeDisk
		rootTimeout := storeCheckInterval
		if directory != nil {
			err := s.runStore(ctx, directory)
			if ctx.Err() != nil {
				return
			}
			s.node.logger.Error("the journal store failed", "disk", directory.disk.Path(), "store", directory.getName(), "error", err)
			failures = slices.DeleteFunc(append(failures, time.Now()), func(failure time.Time) bool {
				return time.Since(failure) > storeFailureWindow
			})
			if errors.Is(err, journal.ErrCorrupt) {
				rootTimeout = corruptStoreTimeout
			} else {
				avoidedDisk = directory.disk
			}
			if avoidedDisk != nil && avoidedDisk.Err() == nil && len(failures) <= maxStoreReopenings {
				clock.Sleep(ctx, storeCheckInterval)
				continue
			}
		}
		// A store is given up only while the root shard works without it. If the stores of many
		// nodes fail together, as when their disks fill, each is the best that its node has.
		isRootAvailable := s.waitForRootShard(ctx, rootTimeout)
		if ctx.Err() != nil {
			return
		}
		if isRootAvailable {
			if replacement := s.node.createStoreDirectory(avoidedDisk); replacement != nil || directory == nil || directory.disk.Err() != nil {
				s.node.storeDirectory.Store(replacement)
				failures = nil
			}
		}
	}
}

// waitForRootShard reports whether the controller accepts, within timeout, a heartbeat that is sent after the call.
func (s *services) waitForRootShard(ctx context.Context, timeout time.Duration) bool {
	heartbeatCount := s.agent.GetHeartbeatCount()
	for ; timeout > 0 && clock.Sleep(ctx, storeCheckInterval); timeout -= storeCheckInterval {
		if s.agent.GetHeartbeatCount() > heartbeatCount+1 {
			return true
		}
	}
	return false
}

// runStore returns when the store fails or ctx ends.
func (s *services) runStore(ctx context.Context, directory *storeDirectory) error {
	if err := directory.disk.Err(); err != nil {
		return err
	}
	config := s.node.config
	storeID := topology.MakeStoreID(s.view.SelfID(), directory.nonce)
	store, err := journal.Open(tune(s.node, journal.Config{
		StoreID: storeID, Disk: directory.disk.Disk, Directory: directory.getName(),
		Transport: s.node.transport, View: s.view, Clock: config.Clock, Application: s.metadataServer,
		Timing: config.JournalTiming, CacheBytes: config.CacheBytes / journalCacheDivisor, MaxOpenFiles: config.Descriptors.JournalFiles,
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
	for hasOldStores := true; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-store.Failed():
			return store.Err()
		case <-time.After(storeCheckInterval):
			hasOldStores = hasOldStores && s.removeOldStores(storeID)
		}
	}
}

// removeOldStores deletes the stores that current has replaced in every shard, and reports whether
// any remain. Until then an old store may be a shard's last resort.
func (s *services) removeOldStores(current topology.StoreID) (remain bool) {
	snapshot := s.view.Snapshot()
	if s.agent.GetHeartbeatCount() == 0 || s.view.Self().StoreId != current {
		return true
	}
	for _, directory := range s.node.listStoreDirectories() {
		storeID := topology.MakeStoreID(s.view.SelfID(), directory.nonce)
		if *directory == *s.node.storeDirectory.Load() {
			continue
		}
		// A second directory of the current store is the source of an interrupted move.
		isListed := storeID != current && slices.ContainsFunc(snapshot.Shards, func(shard *topology.Shard) bool { return slices.Contains(shard.Voters, storeID) })
		if isListed || directory.disk.FS().RemoveAll(directory.disk.Join(directory.getName())) != nil {
			remain = true
		}
	}
	return remain
}
