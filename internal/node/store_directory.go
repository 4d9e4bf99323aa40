package node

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
	storeDirectoryPrefix = "journal-"
	storeDirectoryFormat = storeDirectoryPrefix + "%d-%x"
	// incomingStoreName is the directory of a store until its copy is complete and durable.
	incomingStoreName = "incoming-store"
	// obsoleteStoreName is the directory of a store that is being deleted.
	obsoleteStoreName = "obsolete-store"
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

func (d *storeDirectory) getPath() string { return d.disk.Join(d.getName()) }

// remove renames the directory first, so that no start opens a partly deleted store.
func (d *storeDirectory) remove() error {
	obsoletePath := d.disk.Join(obsoleteStoreName)
	if err := d.disk.FS().RemoveAll(obsoletePath); err != nil {
		return err
	}
	if err := d.disk.FS().Rename(d.getPath(), obsoletePath); err != nil {
		return err
	}
	if err := d.disk.SyncDirectory(d.disk.Path()); err != nil {
		return err
	}
	return d.disk.FS().RemoveAll(obsoletePath)
}

// removePartialStores deletes what a crash has left of a copy or of a removal.
func (n *Node) removePartialStores() {
	for _, target := range n.listWorkingDisks() {
		if err := errors.Join(target.FS().RemoveAll(target.Join(incomingStoreName)), target.FS().RemoveAll(target.Join(obsoleteStoreName))); err != nil {
			n.logger.Warn("cannot delete a partial journal store", "disk", target.Path(), "error", err)
		}
	}
}

// isInStoreDirectory reports whether the removal of a store on the disk at diskPath could remove path.
func isInStoreDirectory(path, diskPath string) bool {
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
// the newest. Only a node that has never joined gets a new one, because the disk with the store of a
// member may just be unmounted.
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
	if self != nil && !failpoint.IsEnabled("abandon-needed-store") {
		return nil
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
		err := directory.disk.MakeDirectory(directory.getPath())
		if err == nil {
			return directory
		}
		n.logger.Error("cannot create a journal store", "disk", directory.disk.Path(), "error", err)
	}
	return nil
}
