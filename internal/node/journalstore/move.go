package journalstore

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tyto-store/tyto/internal/disk"
)

// moveStoreToJournalDisk moves a closed store from a data disk, where it is after the journal disk was full
// or had failed, or from before the node had one. After an error it stays where it is, until the next start.
func (m *Manager) moveStoreToJournalDisk(ctx context.Context) {
	if source := m.directory.Load(); m.config.JournalDisk != nil && source != nil && source.Disk != m.config.Disks[0] {
		m.moveStore(ctx, m.config.Disks[:1])
	}
}

// errLowSpace closes a store that listSpaciousDisks has a destination for.
var errLowSpace = errors.New("the journal store is using its ballast")

// listSpaciousDisks returns the other disks that stay writable with source and its ballast, so that the store does not move back.
func (m *Manager) listSpaciousDisks(source *Directory) []*Disk {
	space := source.Disk.GetJournalSpace()
	storeBytes, err := source.Disk.SumFileBytes(source.GetPath(), math.MaxUint64)
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(m.listWorkingDisks(), func(target *Disk) bool {
		usage, err := target.Usage()
		return target == source.Disk || err != nil || usage.AvailableBytes <= 2*storeBytes+space.RequiredBytes+disk.GetMoveReserve(usage.TotalBytes)
	})
}

// moveStore copies the closed store to the first of targets that has room for it and a quarter more, and reports
// whether it did. The store keeps its identity, so no shard loses a voter, even if all nodes move at once.
func (m *Manager) moveStore(ctx context.Context, targets []*Disk) bool {
	source := m.directory.Load()
	storeBytes, err := source.Disk.SumFileBytes(source.GetPath(), math.MaxUint64)
	if err != nil {
		m.config.Logger.Warn("cannot measure the journal store", "path", source.GetPath(), "error", err)
		return false
	}
	for _, target := range targets {
		if usage, err := target.Usage(); target == source.Disk || err != nil || usage.AvailableBytes <= storeBytes+storeBytes/4 {
			continue
		}
		m.config.Logger.Info("moving the journal store", "from", source.Disk.Path(), "to", target.Path(), "bytes", storeBytes)
		// The higher sequence makes the copy win if a crash leaves both.
		destination := &Directory{Disk: target, Sequence: source.Sequence + 1, Nonce: source.Nonce}
		if err := m.copyMarker(source, destination); err != nil {
			m.config.Logger.Warn("cannot copy the marker of the journal store", "error", err)
		}
		if err := copyStore(ctx, source, destination); err != nil {
			m.config.Logger.Warn("cannot move the journal store", "to", target.Path(), "error", err)
			continue
		}
		m.directory.Store(destination)
		return true
	}
	return false
}

func copyStore(ctx context.Context, source, destination *Directory) error {
	target, incomingPath := destination.Disk, destination.Disk.Join(incomingStoreName)
	err := target.FS().RemoveAll(incomingPath)
	if err == nil {
		_, err = vfs.Clone(source.Disk.FS(), target.FS(), source.GetPath(), incomingPath, vfs.CloneSync, vfs.CloneSkip(func(string) bool { return ctx.Err() != nil }))
	}
	// The descriptor is obtained before the rename, after which there is no way back.
	var parent vfs.File
	if err = errors.Join(err, ctx.Err()); err == nil {
		parent, err = target.FS().OpenDir(target.Path())
	}
	if err == nil {
		defer parent.Close()
		err = target.FS().Rename(incomingPath, destination.GetPath())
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
func (m *Manager) removeMovedCopies(current *Directory) {
	for _, directory := range m.ListDirectories() {
		if directory.Nonce == current.Nonce && directory.Sequence < current.Sequence && current.Disk.SyncDirectory(current.Disk.Path()) == nil {
			m.config.Logger.Info("deleting the source of a moved journal store", "path", directory.GetPath(), "error", errors.Join(m.removeMarker(directory), directory.remove()))
		}
	}
}
