package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
)

const (
	// DirectoryName is the directory of a data disk that holds one file for each replica, named by
	// ID.String.
	DirectoryName = "extents"
	fenceSuffix   = ".fence"
	// spareFenceName is an empty file beside DirectoryName. On a disk without a free inode, a fence is a hard link to it.
	spareFenceName = "spare-fence"

	// maxStall is the age of a pending operation at which a disk refuses further requests.
	maxStall            = 5 * time.Second
	defaultMaxOpenFiles = 64
)

// volume is the replicas of one disk. Each operation resolves the path of its file, so a file that another
// program has truncated, replaced or deleted is noticed at once.
type volume struct {
	device    *disk.Disk
	directory string
	space     spaceGuard
	// appendFiles keeps files open between appends.
	appendFiles appendFileCache
	scheduler   *flow.DiskScheduler
	// unreferencedLengths maps the ID of a replica that was too long to delete to the length that is proven
	// unreferenced, so that only its tail needs a further proof.
	unreferencedLengths sync.Map

	mutex sync.Mutex
	// busy has the replicas that an operation is changing. The channel is closed when it ends.
	busy map[extent.ID]chan struct{}
}

// openVolume scales the running operations down to maxOpenFiles, unless that is 0. A running operation has one file open.
func openVolume(device *disk.Disk, maxOpenFiles int) (*volume, error) {
	if err := device.CheckAlignment(); err != nil {
		return nil, err
	}
	v := &volume{
		device: device, directory: device.Join(DirectoryName), space: spaceGuard{device: device}, busy: make(map[extent.ID]chan struct{}),
		scheduler: flow.NewDiskScheduler(maxOpenFiles),
	}
	v.appendFiles.capacity = cmp.Or(maxOpenFiles, defaultMaxOpenFiles) - v.scheduler.GetSlotCount()
	if spare, err := device.OpenFile(device.Join(spareFenceName), disk.ReadWrite); err == nil {
		_ = spare.Close() // The disk is usable without the file.
	}
	return v, device.MakeDirectory(v.directory)
}

func (v *volume) getPath(id extent.ID) string {
	return v.device.FS().PathJoin(v.directory, id.String())
}

// checkUsable accepts a nil volume, which stands for a disk that the node does not have.
func (v *volume) checkUsable() error {
	if v == nil || v.device.Err() != nil || v.device.StalledFor() > maxStall {
		return disk.ErrFailed
	}
	return nil
}

// runExclusive runs operation when no other operation is changing the replica of id.
func (v *volume) runExclusive(ctx context.Context, id extent.ID, operation func() error) error {
	done := make(chan struct{})
	for {
		if err := v.checkUsable(); err != nil {
			return err
		}
		v.mutex.Lock()
		other := v.busy[id]
		if other == nil {
			v.busy[id] = done
		}
		v.mutex.Unlock()
		if other == nil {
			break
		}
		select {
		case <-other:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer func() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		delete(v.busy, id)
		close(done)
	}()
	return operation()
}

func (v *volume) getLength(id extent.ID) (uint64, error) {
	info, err := v.device.FS().Stat(v.getPath(id))
	if err != nil {
		return 0, ignoreNotExist(err)
	}
	return uint64(info.Size()), nil
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (v *volume) hasFence(id extent.ID) (bool, error) {
	_, err := v.device.FS().Stat(v.getPath(id) + fenceSuffix)
	return err == nil, ignoreNotExist(err)
}

// checkPrefix refuses to leave a hole in a replica, as after a rollback of its disk.
func (v *volume) checkPrefix(id extent.ID, offset uint64) error {
	length, err := v.getLength(id)
	if err == nil && length < offset {
		return fmt.Errorf("extent %v ends at %d, before offset %d: %w", id, length, offset, fs.ErrNotExist)
	}
	return err
}

type syncLevel struct{ data, name bool }

func (v *volume) write(class flow.Class, id extent.ID, offset int64, data []byte, level syncLevel) error {
	file, err := v.device.OpenFile(v.getPath(id), disk.ReadWrite|disk.Direct)
	if err != nil {
		return err
	}
	return errors.Join(v.writeFile(class, file, offset, data, level), file.Close())
}

func (v *volume) writeFile(class flow.Class, file disk.File, offset int64, data []byte, level syncLevel) (err error) {
	if len(data) > 0 {
		if !disk.IsAligned(data) {
			buffer := getAlignedBuffer(len(data))
			defer putAlignedBuffer(buffer)
			data = append((*buffer)[:0], data...)
		}
		_, err = v.scheduler.Transfer(class, data, offset, file.WriteAt)
	}
	if failpoint.IsEnabled("skip-extent-fsync") && level.data {
		level.data, level.name = false, false
	}
	if err == nil && level.data {
		err = file.SyncData()
	}
	if err == nil && level.name {
		err = v.device.SyncDirectory(v.directory)
	}
	return err
}

// read passes up to length bytes to consume, which must not retain them. With HasUnreadableSector, random bytes
// stand for the sectors that the disk cannot read. Those fail their checksums (I11), so they are handled and
// repaired like any corruption, and the other blocks of the range stay usable. ctx ends only the wait for the device.
func (v *volume) read(ctx context.Context, class flow.Class, id extent.ID, offset int64, length int, isDirect bool, consume func(data []byte, hasUnreadableSector bool) error) error {
	var mode disk.OpenMode
	skipped, size := 0, length
	if isDirect {
		mode, skipped = disk.Direct, int(offset%extent.Alignment)
		size = extent.AlignUp(skipped + length)
	}
	path, buffer := v.getPath(id), getAlignedBuffer(size)
	defer putAlignedBuffer(buffer)
	if !isDirect && v.device.TryReadAt(path, *buffer, offset) {
		return consume(*buffer, false)
	}
	file, err := v.device.OpenFile(path, mode)
	if err != nil {
		return err
	}
	count, err := v.scheduler.TransferWithin(ctx, class, *buffer, offset-int64(skipped), file.ReadAt)
	hasUnreadableSector := errors.Is(err, disk.ErrUnreadable)
	if hasUnreadableSector && !isDirect {
		_ = file.Close() // The page cache can fail more than the sector.
		return v.read(ctx, class, id, offset, length, true, consume)
	} else if hasUnreadableSector {
		count, err = readBySector(file, *buffer, offset-int64(skipped))
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return consume((*buffer)[min(skipped, count):min(skipped+length, count)], hasUnreadableSector)
}

// readBySector is ReadAt with random bytes for unreadable sectors. A fixed pattern could equal the lost
// content, which would then never be rewritten.
func readBySector(file disk.File, buffer []byte, offset int64) (total int, err error) {
	for sector := range slices.Chunk(buffer, extent.Alignment) {
		count, err := file.ReadAt(sector, offset+int64(total))
		if errors.Is(err, disk.ErrUnreadable) {
			count, err = rand.Read(sector)
		}
		if total += count; err != nil {
			return total, err
		}
	}
	return total, nil
}

// fence durably creates the marker that appendBatch checks, and returns the replica's length.
func (v *volume) fence(id extent.ID) (uint64, error) {
	if !failpoint.IsEnabled("append-to-open-file-after-fence") {
		v.appendFiles.take(id).close()
	}
	path := v.getPath(id) + fenceSuffix
	marker, err := v.device.OpenFile(path, disk.ReadWrite|disk.SpareInodes)
	if errors.Is(err, disk.ErrFull) && v.device.FS().Link(v.device.Join(spareFenceName), path) == nil {
		marker, err = v.device.OpenFile(path, disk.ReadWrite)
	}
	if err != nil {
		return 0, err
	}
	if err := errors.Join(marker.Sync(), marker.Close()); err != nil {
		return 0, err
	}
	if err := v.device.SyncDirectory(v.directory); err != nil {
		return 0, err
	}
	return v.getLength(id)
}

// remove refuses a replica that is longer than deletableLength (I12). It does not sync the directory: a file
// that returns after a power loss is an orphan again.
func (v *volume) remove(id extent.ID, deletableLength uint64) error {
	length, err := v.getLength(id)
	if err != nil {
		return err
	}
	if length > deletableLength && !failpoint.IsEnabled("delete-beyond-proven-length") {
		return errReferenced
	}
	v.appendFiles.take(id).close()
	if err := v.space.removeFile(v.getPath(id)); err != nil {
		return err
	}
	return ignoreNotExist(v.device.FS().Remove(v.getPath(id) + fenceSuffix))
}

// listExtents returns the extents that have a file or a fence. It ignores other names.
func (v *volume) listExtents(ctx context.Context) (ids []extent.ID, err error) {
	if err := v.checkUsable(); err != nil {
		return nil, err
	}
	err = v.scheduler.Run(ctx, flow.ClassBackground, func() error {
		names, err := v.device.FS().List(v.directory)
		for _, name := range names {
			name = strings.TrimSuffix(name, fenceSuffix)
			if id, err := strconv.ParseUint(name, 16, 64); err == nil && extent.ID(id).String() == name {
				ids = append(ids, extent.ID(id))
			}
		}
		return err
	})
	slices.Sort(ids)
	return slices.Compact(ids), err
}

// alignedPools has one pool for each power of two, by its exponent.
var alignedPools [bits.UintSize]sync.Pool

// getAlignedBuffer returns size bytes of arbitrary content that suit direct I/O.
func getAlignedBuffer(size int) *[]byte {
	exponent := bits.Len(uint(max(size, extent.Alignment) - 1))
	buffer, found := alignedPools[exponent].Get().(*[]byte)
	if !found {
		buffer = new(disk.NewAlignedBuffer(1 << exponent)[: 1<<exponent : 1<<exponent])
	}
	*buffer = (*buffer)[:size]
	return buffer
}

func putAlignedBuffer(buffer *[]byte) { alignedPools[bits.Len(uint(cap(*buffer)-1))].Put(buffer) }
