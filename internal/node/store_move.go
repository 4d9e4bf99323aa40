package node

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// incomingStoreName is the directory of a store until its copy is complete and durable.
const incomingStoreName = "incoming-store"

// moveStoreToJournalDisk copies a closed store from a data disk, where it is after a failure of the
// journal disk or from before the node had one. The store keeps its identity, so no shard loses a
// voter, even if all nodes move at once. After an error it stays where it is, until the next start.
func (n *Node) moveStoreToJournalDisk(ctx context.Context) {
	source, journalDisk := n.storeDirectory.Load(), n.disks[0]
	if n.config.JournalDisk == nil || source == nil || source.disk == journalDisk || journalDisk.Err() != nil {
		return
	}
	n.logger.Info("moving the journal store to the journal disk", "from", source.disk.Path(), "to", journalDisk.Path())
	// The higher sequence makes the copy win if a crash leaves both.
	destination := &storeDirectory{disk: journalDisk, sequence: source.sequence + 1, nonce: source.nonce}
	sourcePath, incomingPath := source.disk.Join(source.getName()), journalDisk.Join(incomingStoreName)
	err := journalDisk.FS().RemoveAll(incomingPath)
	if err == nil {
		_, err = vfs.Clone(source.disk.FS(), journalDisk.FS(), sourcePath, incomingPath, vfs.CloneSync, vfs.CloneSkip(func(string) bool { return ctx.Err() != nil }))
	}
	if err = errors.Join(err, ctx.Err()); err == nil {
		err = journalDisk.FS().Rename(incomingPath, journalDisk.Join(destination.getName()))
	}
	if err != nil {
		n.logger.Warn("cannot move the journal store", "error", errors.Join(err, journalDisk.FS().RemoveAll(incomingPath)))
		return
	}
	// After a failed sync the next start may open either directory, so neither may change.
	if err := journalDisk.SyncDirectory(journalDisk.Path()); err != nil {
		journalDisk.Fail()
	}
	// removeOldStores deletes the source once the copy is open.
	n.storeDirectory.Store(destination)
}
