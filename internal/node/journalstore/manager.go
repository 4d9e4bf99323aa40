// Package journalstore decides which journal store a node runs. It reopens, moves or replaces a store that has failed,
// and keeps a closed one while a shard needs it or its records may reference the node's replicas.
package journalstore

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// Disk is one of the node's disks.
type Disk struct {
	*disk.Disk
	// Label identifies the disk. It is empty for a disk that failed before its label was read.
	Label string
}

// Config configures a Manager.
type Config struct {
	// Disks starts with JournalDisk, if that is not nil. It is empty on a gateway.
	Disks       []*Disk
	JournalDisk *disk.Disk
	// MarkerDisk is journal.Config.MarkerDisk.
	MarkerDisk *disk.Disk
	Transport  *rpc.Transport
	Clock      clock.Clock
	Logger     *slog.Logger
}

// Membership is what a Manager needs of a node that has joined a cluster.
type Membership struct {
	View             *topology.View
	BuildStoreConfig func(topology.StoreID, *Directory) journal.Config
	// OnStoreChange receives each store that has opened, and nil before it closes.
	OnStoreChange func(*journal.Store)
}

// Manager owns the journal stores of one node, of which at most one is open. It is safe for concurrent use.
type Manager struct {
	config     Config
	membership Membership
	view       *topology.View
	// directory is nil while the node has no journal store.
	directory atomic.Pointer[Directory]
	// store is nil while no journal store is open.
	store atomic.Pointer[journal.Store]
	// isStoreDown is true during a lasting failure of the store. The node then registers none, so that the
	// shards that have a leader move its voters to other nodes.
	isStoreDown atomic.Bool
	// isStoreOnFullDataDisk is true if the store last failed for lack of space that a deletion of replicas can free.
	isStoreOnFullDataDisk atomic.Bool
	divergedStores        *divergedStores
	// incarnation is that of every store that the manager opens. openingMutex orders its changes with the openings.
	incarnation  atomic.Pointer[topology.ClusterIncarnation]
	openingMutex clock.IOMutex
	// hasKeptStore is true if SelectKeptStore has selected one, so that other stores may be in higher incarnations.
	hasKeptStore bool
}

// NewManager selects the store to open. self is the node's entry in its saved map, or nil.
func NewManager(config Config, self *topology.Node) *Manager {
	m := &Manager{config: config}
	m.directory.Store(m.chooseDirectory(self))
	m.divergedStores = m.loadDivergedStores()
	return m
}

// SetMembership must precede Run, and the methods that compare the stores with the cluster.
func (m *Manager) SetMembership(membership Membership) {
	m.membership, m.view = membership, membership.View
	m.incarnation.Store(m.view.GetIncarnation())
	if directory := m.directory.Load(); directory != nil && m.isExcluded(directory) {
		m.directory.Store(nil)
	}
	m.addExcludedStores()
	checkStoresMethod.Handle(m.config.Transport, m.handleCheckStores)
}

// Run keeps a store open until ctx ends. The node must have disks.
func (m *Manager) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	for _, target := range m.listWorkingDisks() {
		loops.Go(func() { m.keepDivergedStoresSaved(ctx, target) })
	}
	loops.Go(func() { m.compareClosedStores(ctx) })
	m.keepStoreOpen(ctx)
}

// GetStore returns the open store, or nil.
func (m *Manager) GetStore() *journal.Store { return m.store.Load() }

// GetDirectory returns the location of the selected store, which may be closed, or nil if the node has none.
func (m *Manager) GetDirectory() *Directory { return m.directory.Load() }

// SelectNewStore creates a store, which Run opens next.
func (m *Manager) SelectNewStore() { m.directory.Store(m.createDirectory(nil)) }

// GetRegisteredNonce returns the nonce of the store that the cluster map should list, or 0.
func (m *Manager) GetRegisteredNonce() uint64 {
	if directory := m.directory.Load(); directory != nil && !m.isStoreDown.Load() {
		return directory.Nonce
	}
	return 0
}

func (m *Manager) setStore(store *journal.Store) {
	m.store.Store(store)
	m.membership.OnStoreChange(store)
}

func (m *Manager) listWorkingDisks() []*Disk {
	return slices.DeleteFunc(slices.Clone(m.config.Disks), func(candidate *Disk) bool { return candidate.Err() != nil })
}
