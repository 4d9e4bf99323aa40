package disk

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Fail makes the disk fail as after an I/O error. ClearFaults does not undo it.
func (d *Disk) Fail() { _ = d.MarkFailed(fmt.Errorf("injected: %w", syscall.EIO)) }

// SetDelay adds delay to every read, write and sync.
func (d *Disk) SetDelay(delay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.delay = delay
}

// SetRate makes reads and writes share bytesPerSecond in the order of their arrival, as in the queue of a device.
// Zero removes the limit.
func (d *Disk) SetRate(bytesPerSecond int64) {
	var limit *rateLimit
	if bytesPerSecond > 0 {
		limit = &rateLimit{bytesPerSecond: bytesPerSecond}
	}
	d.rateLimit.Store(limit)
}

type rateLimit struct {
	bytesPerSecond int64

	mutex     sync.Mutex
	busyUntil time.Time
}

// reserve queues a transfer of byteCount, and returns the time until it ends.
func (l *rateLimit) reserve(byteCount int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	delay := max(l.busyUntil.Sub(now), 0) + time.Duration(byteCount)*time.Second/time.Duration(l.bytesPerSecond)
	l.busyUntil = now.Add(delay)
	return delay
}

// SetFull makes the creation of files and every write fail with ErrFull, or ends that.
func (d *Disk) SetFull(isFull bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isFull = isFull
}

// SetSectorSize makes direct I/O that is not aligned to size fail with EINVAL, as on a device with such sectors.
func (d *Disk) SetSectorSize(size int64) { d.injectedSectorSize.Store(size) }

// Stall blocks every new operation until Resume or Fail.
func (d *Disk) Stall() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.resumed == nil {
		d.resumed = make(chan struct{})
	}
}

// Resume ends a stall.
func (d *Disk) Resume() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.resumed != nil {
		close(d.resumed)
		d.resumed = nil
	}
}

// ClearFaults undoes SetDelay, SetRate, SetFull and Stall.
func (d *Disk) ClearFaults() {
	d.SetDelay(0)
	d.SetRate(0)
	d.SetFull(false)
	d.Resume()
}

// SetWaitExemption spares the paths that match isExempt from delays and stalls. It applies to files
// that are opened afterwards. Under testing/synctest, time cannot advance while a goroutine waits for a
// mutex, so the files of a library that holds one across I/O must not wait.
func (d *Disk) SetWaitExemption(isExempt func(path string) bool) { d.isExempt.Store(&isExempt) }

// getExemption returns neverWaits or zero.
func (d *Disk) getExemption(path string) operationKind {
	if isExempt := d.isExempt.Load(); isExempt != nil && (*isExempt)(path) {
		return neverWaits
	}
	return 0
}

func (d *Disk) waitForFaults(kind operationKind, delay time.Duration, resumed <-chan struct{}) error {
	if kind&neverWaits != 0 {
		return nil
	}
	if resumed != nil {
		select {
		case <-resumed:
		case <-d.failed:
			return d.Err()
		}
	}
	if delay > 0 && kind&transfers != 0 {
		time.Sleep(delay)
	}
	return nil
}

// Corrupt silently flips one bit in every stride bytes of each file at or below path, and returns
// the number of flipped bits. The same seed chooses the same positions, so a repeat can undo them.
func (d *Disk) Corrupt(path string, stride int64, seed uint64) (int, error) {
	if stride <= 0 {
		return 0, fmt.Errorf("corrupt %s: stride is %d, expected a positive number", path, stride)
	}
	return d.corruptTree(path, stride, rand.New(rand.NewPCG(seed, 0)))
}

func (d *Disk) corruptTree(path string, stride int64, random *rand.Rand) (int, error) {
	info, err := d.backend.Stat(path)
	if err != nil {
		return 0, err
	}
	if !info.IsDir() {
		var offsets []int64
		for start := int64(0); start < info.Size(); start += stride {
			offsets = append(offsets, start+random.Int64N(min(stride, info.Size()-start)))
		}
		return len(offsets), d.FlipBits(path, offsets...)
	}
	names, err := d.backend.List(path)
	if err != nil {
		return 0, err
	}
	slices.Sort(names)
	total := 0
	for _, name := range names {
		count, err := d.corruptTree(filepath.Join(path, name), stride, random)
		// The disk is in use, so a file can be deleted or truncated after it was listed.
		if err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, io.EOF) {
			return total, err
		}
		total += count
	}
	return total, nil
}

// MakeUnreadable makes every read of the sectors at offsets of a file fail, until they are overwritten.
// It needs a memory disk, whose clones keep the damage.
func (d *Disk) MakeUnreadable(path string, offsets ...int64) error {
	return d.backend.(*memoryFS).withEntry("damage", path, true, func(found entry) error {
		for _, offset := range offsets {
			found.node.unreadableSectors = append(found.node.unreadableSectors, offset/Alignment*Alignment)
		}
		return nil
	})
}

// DisableRemapping keeps the sectors of MakeUnreadable unreadable after a write, which succeeds. It needs a memory disk.
func (d *Disk) DisableRemapping() { d.backend.(*memoryFS).isRemappingDisabled.Store(true) }

// FailReads makes every read of a file fail with an I/O error, while other operations succeed. It needs a memory disk.
func (d *Disk) FailReads() { d.backend.(*memoryFS).failsReads.Store(true) }

// SetDescriptorShortage makes opening a file fail with EMFILE, or ends that. It needs a memory disk.
func (d *Disk) SetDescriptorShortage(isShort bool) {
	d.backend.(*memoryFS).lacksDescriptors.Store(isShort)
}

// SetInodeShortage makes the creation of a file fail with ENOSPC, or ends that. It needs a memory disk.
func (d *Disk) SetInodeShortage(isShort bool) { d.backend.(*memoryFS).lacksInodes.Store(isShort) }

// MakeReadOnly makes Remove and opening a file for writing fail with EROFS. It needs a memory disk.
func (d *Disk) MakeReadOnly() { d.backend.(*memoryFS).isReadOnly.Store(true) }

// FlipBits silently flips the lowest bit of the bytes at offsets in an existing file.
func (d *Disk) FlipBits(path string, offsets ...int64) error {
	if memory, ok := d.backend.(*memoryFS); ok {
		return memory.flipBits(path, offsets)
	}
	// Closing any descriptor of a file releases the process's lock on it, and lock files are empty.
	if _, err := d.backend.Stat(path); err != nil || len(offsets) == 0 {
		return err
	}
	target, err := d.backend.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer target.Close()
	value := make([]byte, 1)
	for _, offset := range offsets {
		if _, err := target.ReadAt(value, offset); err != nil {
			return err
		}
		value[0] ^= 1
		if _, err := target.WriteAt(value, offset); err != nil {
			return err
		}
	}
	return target.Sync()
}
