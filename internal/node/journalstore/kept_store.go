package journalstore

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// An operator can undo a forced recovery that has excluded the wrong side, also after its nodes have rejoined.
const (
	// keepFileName, which the operator creates in the directory of an excluded store, returns the node to that store.
	keepFileName = "keep"
	// lastMapFileName holds the node's last map of the store's incarnation.
	lastMapFileName = "last-cluster-map"
)

// KeptStore is an excluded store to which the node has returned.
type KeptStore struct {
	Incarnation *topology.ClusterIncarnation
	// LastMap is nil if the node has not rejoined since it ran the store.
	LastMap *topology.Map
}

// SelectMap returns the map with which the node runs the store. The access keys that savedMap lists as revoked stay so.
func (k *KeptStore) SelectMap(savedMap *topology.Map) *topology.Map {
	if k.LastMap == nil {
		return savedMap
	}
	clusterMap := k.LastMap.CloneSharingShards()
	if !failpoint.IsEnabled("keep-store-without-revocations") {
		clusterMap.RevokedAccessKeys = topology.MergeRevokedKeys(clusterMap.RevokedAccessKeys, savedMap.GetRevokedAccessKeys())
	}
	return clusterMap
}

// SaveLastMap precedes a rejoin, which replaces the node's saved map.
func (m *Manager) SaveLastMap(clusterMap *topology.Map) {
	directory := m.directory.Load()
	if directory == nil {
		return
	}
	content, err := clusterMap.MarshalVT()
	if err == nil {
		err = directory.Disk.WriteChecksummedFile(directory.getFilePath(lastMapFileName), content)
	}
	if err != nil {
		m.config.Logger.Warn("cannot save the cluster map of an excluded journal store", "path", directory.GetPath(), "error", err)
	}
}

// SelectKeptStore selects the store that has a keepFileName and is in an incarnation below highest. It returns nil if
// there is none, and must precede SetMembership.
func (m *Manager) SelectKeptStore(highest *topology.ClusterIncarnation) (kept *KeptStore, err error) {
	for _, directory := range m.ListDirectories() {
		if _, err := directory.Disk.FS().Stat(directory.getFilePath(keepFileName)); err != nil {
			continue
		}
		found, err := directory.readKeptStore()
		switch {
		case err != nil:
			return nil, fmt.Errorf("cannot return to the journal store %s: %w", directory.GetPath(), err)
		case found.Incarnation.Compare(highest) >= 0:
		case kept != nil:
			return nil, fmt.Errorf("the journal stores %s and %s both have a file %q: expected one", m.directory.Load().GetPath(), directory.GetPath(), keepFileName)
		default:
			kept = found
			m.directory.Store(directory)
			m.divergedStores.remove(directory.Nonce)
			m.hasKeptStore = true
		}
	}
	return kept, nil
}

// HasKeptStore reports whether SelectKeptStore has selected a store. The node then does not rejoin.
func (m *Manager) HasKeptStore() bool { return m.hasKeptStore }

func (d *Directory) readKeptStore() (*KeptStore, error) {
	incarnation, err := d.readIncarnation()
	if err != nil {
		return nil, err
	}
	content, err := d.Disk.ReadChecksummedFile(d.getFilePath(lastMapFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return &KeptStore{Incarnation: incarnation}, nil
	} else if err != nil {
		return nil, err
	}
	kept := &KeptStore{Incarnation: incarnation, LastMap: &topology.Map{}}
	return kept, kept.LastMap.UnmarshalVT(content)
}
