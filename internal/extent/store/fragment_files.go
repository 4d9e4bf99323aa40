package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
)

// FragmentDirectoryName is the directory of a data disk that holds the fragments. It has a subdirectory for each last
// byte of an extent's ID, so that the fragments of one extent are found without a listing of all.
const FragmentDirectoryName = "fragments"

func getFragmentDirectory(device *disk.Disk, id uint64) string {
	return device.Join(FragmentDirectoryName, fmt.Sprintf("%02x", uint8(id)))
}

// GetFragmentPath returns the path of file on device.
func GetFragmentPath(device *disk.Disk, file *extent.FragmentFile) string {
	return device.FS().PathJoin(getFragmentDirectory(device, file.Set.ExtentId), file.GetName())
}

func getPartialFile(file *extent.FragmentFile) *extent.FragmentFile {
	return &extent.FragmentFile{Set: file.Set, Index: file.Index, IsPartial: true}
}

// hasFragment reports whether file exists with its full length.
func (v *volume) hasFragment(file *extent.FragmentFile) (bool, error) {
	info, err := v.device.FS().Stat(GetFragmentPath(v.device, file))
	return err == nil && uint64(info.Size()) == file.Set.GetFileLength(), ignoreNotExist(err)
}

// listFragmentDirectory ignores other names.
func (v *volume) listFragmentDirectory(directory string) (files []*extent.FragmentFile, err error) {
	names, err := v.device.FS().List(directory)
	for _, name := range names {
		if file := extent.ParseFragmentName(name); file != nil {
			files = append(files, file)
		}
	}
	return files, ignoreNotExist(err)
}

func (v *volume) visitFragments(ctx context.Context, visit func(*extent.FragmentFile)) error {
	if err := v.checkUsable(); err != nil {
		return err
	}
	var names []string
	err := v.scheduler.Run(ctx, flow.ClassBackground, func() (err error) {
		names, err = v.device.FS().List(v.device.Join(FragmentDirectoryName))
		return ignoreNotExist(err)
	})
	names = slices.DeleteFunc(names, func(name string) bool { return len(name) != 2 })
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for index := 0; index < len(names) && err == nil; index++ {
		var files []*extent.FragmentFile
		err = v.scheduler.Run(ctx, flow.ClassBackground, func() (err error) {
			files, err = v.listFragmentDirectory(v.device.Join(FragmentDirectoryName, names[index]))
			return err
		})
		for _, file := range files {
			visit(file)
		}
		err = cmp.Or(err, ctx.Err())
	}
	return err
}

// readFragment passes verified content to consume, which must not retain it. A short file or an unreadable sector gives extent.ErrCorrupt.
// ctx ends only the wait for the device.
func (v *volume) readFragment(ctx context.Context, class flow.Class, file *extent.FragmentFile, offset uint64, length int, consume func([]byte)) error {
	start := extent.GetSectorOffset(offset)
	buffer := getAlignedBuffer(int(extent.GetSectorOffset(offset+uint64(length)+extent.SectorContentSize-1) - start))
	defer putAlignedBuffer(buffer)
	if err := v.readSectors(ctx, class, GetFragmentPath(v.device, file), *buffer, int64(start)); err != nil {
		return err
	}
	content, err := file.ExtractContent(*buffer, offset)
	if err == nil {
		consume(content[offset%extent.SectorContentSize:][:length])
	}
	return err
}

// readSectors fills buffer. Like the reads of replicas, only small ones use the page cache.
func (v *volume) readSectors(ctx context.Context, class flow.Class, path string, buffer []byte, offset int64) error {
	mode := disk.Direct
	if class == flow.ClassSmallRead {
		if mode = 0; v.device.TryReadAt(path, buffer, offset) {
			return nil
		}
	}
	opened, err := v.device.OpenFile(path, mode)
	if err != nil {
		return err
	}
	count, err := v.scheduler.TransferWithin(ctx, class, buffer, offset, opened.ReadAt)
	if errors.Is(err, io.EOF) || errors.Is(err, disk.ErrUnreadable) {
		if err = nil; count < len(buffer) {
			err = fmt.Errorf("fragment %s lacks the sector at %d: %w", path, offset+int64(count), extent.ErrCorrupt)
		}
	}
	return errors.Join(err, opened.Close())
}

// writeFragment stores content in the partial file.
func (v *volume) writeFragment(file *extent.FragmentFile, offset uint64, content []byte, purpose writePurpose) error {
	buffer := getAlignedBuffer(int(extent.GetSectorOffset(uint64(len(content)))))
	defer putAlignedBuffer(buffer)
	sectors := file.AppendSectors((*buffer)[:0], offset, content)
	return v.space.runWrite(uint64(len(sectors)), purpose, func() error {
		if offset == 0 {
			// The parent is named too, so that its own name is durable even if an earlier process created it.
			if err := errors.Join(v.device.MakeDirectory(v.device.Join(FragmentDirectoryName)), v.device.MakeDirectory(getFragmentDirectory(v.device, file.Set.ExtentId))); err != nil {
				return err
			}
		}
		return v.writeSectors(getPartialFile(file), offset, sectors)
	})
}

// writeSectors stores sectors, the first of which has the content at offset.
func (v *volume) writeSectors(file *extent.FragmentFile, offset uint64, sectors []byte) error {
	opened, err := v.device.OpenFile(GetFragmentPath(v.device, file), disk.ReadWrite|disk.Direct)
	if err != nil {
		return err
	}
	_, err = v.scheduler.Transfer(flow.ClassBackground, sectors, int64(extent.GetSectorOffset(offset)), opened.WriteAt)
	return errors.Join(err, opened.Close())
}

// syncFragment makes the content of an existing file durable.
func (v *volume) syncFragment(file *extent.FragmentFile) error {
	if isPresent, err := v.hasFragment(file); err != nil || !isPresent {
		return errors.Join(err, fs.ErrNotExist)
	}
	opened, err := v.device.OpenFile(GetFragmentPath(v.device, file), disk.ReadWrite)
	if err != nil {
		return err
	}
	if !failpoint.IsEnabled("skip-fragment-fsync") {
		err = opened.SyncData()
	}
	return errors.Join(err, opened.Close())
}

// installFragment durably replaces file by its partial file.
func (v *volume) installFragment(file *extent.FragmentFile) error {
	if err := v.device.FS().Rename(GetFragmentPath(v.device, getPartialFile(file)), GetFragmentPath(v.device, file)); err != nil {
		return err
	}
	return v.device.SyncDirectory(getFragmentDirectory(v.device, file.Set.ExtentId))
}

// removeFragment does not sync the directory: a file that returns after a power loss is an orphan again.
func (v *volume) removeFragment(file *extent.FragmentFile) error {
	err := v.space.removeFile(GetFragmentPath(v.device, getPartialFile(file)))
	if err != nil || file.IsPartial {
		return err
	}
	return v.space.removeFile(GetFragmentPath(v.device, file))
}
