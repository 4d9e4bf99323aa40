package journalstore

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// DirectoryPrefix starts the name of every Directory.
	DirectoryPrefix      = "journal-"
	storeDirectoryFormat = DirectoryPrefix + "%d-%x"
	// incomingStoreName is the directory of a store until its copy is complete and durable.
	incomingStoreName = "incoming-store"
	// obsoleteStoreName is the directory of a store that is being deleted.
	obsoleteStoreName = "obsolete-store"
)

// Directory is the location of one journal store. Its name holds the store's identity, so a
// store that is deleted can never be mistaken for an empty one.
type Directory struct {
	Disk *Disk
	// Sequence orders the stores that a node has created.
	Sequence uint64
	Nonce    uint64
}

// GetName returns the name of the directory in the root of its disk.
func (d *Directory) GetName() string {
	return fmt.Sprintf(storeDirectoryFormat, d.Sequence, d.Nonce)
}

// GetPath returns the path of the directory.
func (d *Directory) GetPath() string { return d.Disk.Join(d.GetName()) }

// remove renames the directory first, so that no start opens a partly deleted store.
func (d *Directory) remove() error {
	obsoletePath := d.Disk.Join(obsoleteStoreName)
	if err := d.Disk.FS().RemoveAll(obsoletePath); err != nil {
		return err
	}
	if err := d.Disk.FS().Rename(d.GetPath(), obsoletePath); err != nil {
		return err
	}
	if err := d.Disk.SyncDirectory(d.Disk.Path()); err != nil {
		return err
	}
	return d.Disk.FS().RemoveAll(obsoletePath)
}

// removePartialStores deletes what a crash has left of a copy or of a removal.
func (m *Manager) removePartialStores() {
	for _, target := range m.listWorkingDisks() {
		if err := errors.Join(target.FS().RemoveAll(target.Join(incomingStoreName)), target.FS().RemoveAll(target.Join(obsoleteStoreName))); err != nil {
			m.config.Logger.Warn("cannot delete a partial journal store", "disk", target.Path(), "error", err)
		}
	}
}

// IsInDirectory reports whether the removal of a store on the disk at diskPath could remove path.
func IsInDirectory(path, diskPath string) bool {
	path, pathError := filepath.EvalSymlinks(path)
	diskPath, diskError := filepath.EvalSymlinks(diskPath)
	relativePath, isNested := strings.CutPrefix(path, diskPath+"/")
	if pathError != nil || diskError != nil || !isNested {
		return false
	}
	name, _, _ := strings.Cut(relativePath, "/")
	_, err := fmt.Sscanf(name, storeDirectoryFormat, new(uint64), new(uint64))
	return err == nil || name == incomingStoreName || name == obsoleteStoreName
}

// ListDirectories returns the stores on the working disks, newest first.
func (m *Manager) ListDirectories() []*Directory {
	var directories []*Directory
	for _, candidate := range m.listWorkingDisks() {
		names, _ := candidate.FS().List(candidate.Path()) // An error fails the disk.
		for _, name := range names {
			directory := &Directory{Disk: candidate}
			if _, err := fmt.Sscanf(name, storeDirectoryFormat, &directory.Sequence, &directory.Nonce); err == nil {
				directories = append(directories, directory)
			}
		}
	}
	slices.SortFunc(directories, func(left, right *Directory) int { return cmp.Compare(right.Sequence, left.Sequence) })
	return directories
}

// chooseDirectory returns the store to open at start: the one that the saved map lists, else
// the newest. Only a node that has never joined gets a new one, because the disk with the store of a
// member may just be unmounted.
func (m *Manager) chooseDirectory(self *topology.Node) *Directory {
	directories := m.ListDirectories()
	for _, directory := range directories {
		if topology.MakeStoreID(self.GetId(), directory.Nonce) == self.GetStoreId() {
			return directory
		}
	}
	if len(directories) > 0 {
		return directories[0]
	}
	if self != nil && !failpoint.IsEnabled("abandon-needed-store") {
		return nil
	}
	return m.createDirectory(nil)
}

// createDirectory uses the first working disk, the journal disk being first, and avoidedDisk
// last. It returns nil if no disk can take a store.
func (m *Manager) createDirectory(avoidedDisk *Disk) *Directory {
	directory := &Directory{Sequence: 1, Nonce: topology.NewStoreNonce()}
	if existing := m.ListDirectories(); len(existing) > 0 {
		directory.Sequence = existing[0].Sequence + 1
	}
	candidates := m.listWorkingDisks()
	if index := slices.Index(candidates, avoidedDisk); index >= 0 {
		candidates = append(slices.Delete(candidates, index, index+1), avoidedDisk)
	}
	for _, directory.Disk = range candidates {
		err := directory.Disk.MakeDirectory(directory.GetPath())
		if err == nil {
			return directory
		}
		m.config.Logger.Error("cannot create a journal store", "disk", directory.Disk.Path(), "error", err)
	}
	return nil
}
