package node

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// moveStoreToJournalDisk moves a closed store from a data disk, where it is after the journal disk was full
// or had failed, or from before the node had one. After an error it stays where it is, until the next start.
func (n *Node) moveStoreToJournalDisk(ctx context.Context) {
	if source := n.storeDirectory.Load(); n.config.JournalDisk != nil && source != nil && source.disk != n.disks[0] {
		n.moveStore(ctx, n.disks[:1])
	}
}

// moveStore copies the closed store to the first of targets that has room for it and a quarter more, and reports
// whether it did. The store keeps its identity, so no shard loses a voter, even if all nodes move at once.
func (n *Node) moveStore(ctx context.Context, targets []*nodeDisk) bool {
	source := n.storeDirectory.Load()
	storeBytes, err := sumFileBytes(source.disk.FS(), source.getPath())
	if err != nil {
		n.logger.Warn("cannot measure the journal store", "path", source.getPath(), "error", err)
		return false
	}
	for _, target := range targets {
		if usage, err := target.Usage(); target == source.disk || err != nil || usage.AvailableBytes <= storeBytes+storeBytes/4 {
			continue
		}
		n.logger.Info("moving the journal store", "from", source.disk.Path(), "to", target.Path(), "bytes", storeBytes)
		// The higher sequence makes the copy win if a crash leaves both.
		destination := &storeDirectory{disk: target, sequence: source.sequence + 1, nonce: source.nonce}
		if err := n.copyMarker(source, destination); err != nil {
			n.logger.Warn("cannot copy the marker of the journal store", "error", err)
		}
		if err := copyStore(ctx, source, destination); err != nil {
			n.logger.Warn("cannot move the journal store", "to", target.Path(), "error", err)
			continue
		}
		n.storeDirectory.Store(destination)
		return true
	}
	return false
}

func copyStore(ctx context.Context, source, destination *storeDirectory) error {
	target, incomingPath := destination.disk, destination.disk.Join(incomingStoreName)
	err := target.FS().RemoveAll(incomingPath)
	if err == nil {
		_, err = vfs.Clone(source.disk.FS(), target.FS(), source.getPath(), incomingPath, vfs.CloneSync, vfs.CloneSkip(func(string) bool { return ctx.Err() != nil }))
	}
	// The descriptor is obtained before the rename, after which there is no way back.
	var parent vfs.File
	if err = errors.Join(err, ctx.Err()); err == nil {
		parent, err = target.FS().OpenDir(target.Path())
	}
	if err == nil {
		defer parent.Close()
		err = target.FS().Rename(incomingPath, destination.getPath())
	}
	if err != nil {
		return errors.Join(err, target.FS().RemoveAll(incomingPath))
	}
	// After a failed sync the next start may open either directory, so neither may change.
	if parent.Sync() != nil {
		target.Fail()
	}
	return nil
}

// removeMovedCopies deletes the sources of the moves of current. It precedes any change of current, after
// which a start without current's disk would open a rolled-back store.
func (n *Node) removeMovedCopies(current *storeDirectory) {
	for _, directory := range n.listStoreDirectories() {
		if directory.nonce == current.nonce && directory.sequence < current.sequence && current.disk.SyncDirectory(current.disk.Path()) == nil {
			n.logger.Info("deleting the source of a moved journal store", "path", directory.getPath(), "error", errors.Join(n.removeMarker(directory), directory.remove()))
		}
	}
}

func sumFileBytes(files vfs.FS, path string) (totalBytes uint64, err error) {
	info, err := files.Stat(path)
	if err != nil {
		return 0, err
	}
	if !info.IsDir() {
		return uint64(info.Size()), nil
	}
	names, err := files.List(path)
	for _, name := range names {
		childBytes, childErr := sumFileBytes(files, files.PathJoin(path, name))
		totalBytes, err = totalBytes+childBytes, errors.Join(err, childErr)
	}
	return totalBytes, err
}
