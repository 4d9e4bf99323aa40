package journalstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const incarnationFileName = "incarnation"

// incarnationFileNames each hold the topology.ClusterIncarnation of a store. They are in the store's directory, so that a
// rollback of the store also rolls them back. A store without them is in incarnation 0.
var incarnationFileNames = []string{incarnationFileName, incarnationFileName + ".copy"}

func (d *Directory) getFilePath(name string) string { return d.Disk.Join(d.GetName(), name) }

func (d *Directory) readIncarnation() (*topology.ClusterIncarnation, error) {
	var failure error
	for _, name := range incarnationFileNames {
		content, err := d.Disk.ReadChecksummedFile(d.getFilePath(name))
		if err == nil {
			incarnation := &topology.ClusterIncarnation{}
			return incarnation, incarnation.UnmarshalVT(content)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			failure = err
		}
	}
	return nil, failure
}

func (d *Directory) writeIncarnation(incarnation *topology.ClusterIncarnation) error {
	content, err := incarnation.MarshalVT()
	// The file that is read first is written last, so it changes only if the call succeeds.
	for _, name := range slices.Backward(incarnationFileNames) {
		if err == nil {
			err = d.Disk.WriteChecksummedFile(d.getFilePath(name), content)
		}
	}
	return err
}

// GetHighestIncarnation returns the highest incarnation that a store of the node has adopted.
func (m *Manager) GetHighestIncarnation() (highest *topology.ClusterIncarnation) {
	for _, directory := range m.ListDirectories() {
		if incarnation, err := directory.readIncarnation(); err == nil && incarnation.Compare(highest) > 0 {
			highest = incarnation
		}
	}
	return highest
}

// Adopt durably moves the selected store into next, and from then on opens only the stores of next.
func (m *Manager) Adopt(next *topology.ClusterIncarnation) error {
	m.openingMutex.Lock()
	defer m.openingMutex.Unlock()
	directory, open := m.directory.Load(), m.store.Load()
	if directory == nil || open != nil && open.ID() != m.getStoreID(directory) {
		return errors.New("its journal store has changed")
	}
	if err := m.admitStore(directory, next); err != nil {
		return err
	}
	m.incarnation.Store(next)
	m.addExcludedStores()
	if err := directory.Disk.FS().Remove(directory.getFilePath(keepFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.config.Logger.Warn("cannot delete the request to keep a journal store", "path", directory.GetPath(), "error", err)
	}
	return nil
}

func (m *Manager) addExcludedStores() {
	for _, directory := range m.ListDirectories() {
		if m.isExcluded(directory) {
			m.divergedStores.addUnreadStore(directory)
		}
	}
}

var errExcluded = errors.New("a forced recovery has excluded the journal store")

// checkAdmission returns nil if directory is in incarnation or may pass into it. An empty directory has no history to
// exclude. A store whose files are damaged may have any, and is excluded.
func (m *Manager) checkAdmission(directory *Directory, incarnation *topology.ClusterIncarnation) (isMember bool, err error) {
	if incarnation == nil && !m.hasKeptStore {
		return true, nil
	}
	stored, err := directory.readIncarnation()
	switch {
	case disk.IsShortage(err):
		return false, err
	case err != nil:
		return false, fmt.Errorf("%w: %w", errExcluded, err)
	case stored.Compare(incarnation) == 0:
		return true, nil
	case incarnation.Admits(m.getStoreID(directory), stored.GetId()) || failpoint.IsEnabled("adopt-unlisted-store"):
		return false, nil
	}
	names, err := directory.Disk.FS().List(directory.GetPath())
	if err == nil && slices.ContainsFunc(names, func(name string) bool { return !strings.HasPrefix(name, incarnationFileName) }) {
		err = errExcluded
	}
	return false, err
}

// admitStore returns nil once directory is durably in incarnation.
func (m *Manager) admitStore(directory *Directory, incarnation *topology.ClusterIncarnation) error {
	isMember, err := m.checkAdmission(directory, incarnation)
	if err != nil || isMember || incarnation == nil {
		return err
	}
	return directory.writeIncarnation(incarnation)
}

func (m *Manager) isExcluded(directory *Directory) bool {
	_, err := m.checkAdmission(directory, m.incarnation.Load())
	return errors.Is(err, errExcluded)
}

// listUsableDirectories is ListDirectories without the excluded stores.
func (m *Manager) listUsableDirectories() []*Directory {
	return slices.DeleteFunc(m.ListDirectories(), m.isExcluded)
}
