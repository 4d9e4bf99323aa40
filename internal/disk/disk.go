// Package disk gives access to one directory that stands for one physical disk, real or in memory.
//
// Every operation passes through one gate, which tracks the disk's health and injects faults. The
// first I/O error marks the disk failed, and every later operation returns ErrFailed: after a failed
// fsync the kernel may have dropped the dirty pages, so a retry that succeeds would prove nothing.
// The exception is a media error in the read of a file, which is damage to that file alone.
package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tyto-store/tyto/internal/failpoint"
)

var (
	// ErrFailed matches every error of a failed disk.
	ErrFailed = errors.New("disk failed")
	// ErrFull matches an error that is due to a lack of space. The disk stays usable.
	ErrFull = errors.New("disk full")
	// ErrUnreadable matches a media error in the read of a file, or of the block that an append extends.
	// The disk stays usable, and a write of the whole sector usually makes it readable again.
	ErrUnreadable = errors.New("unreadable sector")
)

// Usage is the size and the free space of the file system that holds a disk.
type Usage struct {
	TotalBytes, AvailableBytes uint64
	// BorrowedBytes of the reserve hold temporary copies, and count as free for IsFull. See Disk.BorrowReserve.
	BorrowedBytes uint64
	// UsesBallast means that AvailableBytes includes the ballast, which only the journal and the work that frees space may use.
	UsesBallast bool
	// TotalInodes is 0 if the file system has no such limit.
	TotalInodes, AvailableInodes uint64
}

// Disk is safe for concurrent use. It keeps no goroutine or descriptor between calls, so it needs no Close.
type Disk struct {
	path     string
	backend  vfs.FS
	failed   chan struct{}
	isExempt atomic.Pointer[func(path string) bool]

	// directory is nil until Prepare, and on a memory disk.
	directory atomic.Pointer[preparedDirectory]

	ballast ballast

	readErrorCount atomic.Uint64
	// injectedSectorSize is 0 unless SetSectorSize was called.
	injectedSectorSize atomic.Int64

	// rateLimit is nil unless SetRate has set one.
	rateLimit atomic.Pointer[rateLimit]

	// mutex guards the fields below.
	mutex sync.Mutex
	err   error
	// startTimes has one slot per pending operation. A free slot is zero.
	startTimes []time.Time
	delay      time.Duration
	isFull     bool
	// borrowedBytes were written by background work, and no deletion has followed.
	borrowedBytes uint64
	// resumed is not nil during an injected stall, and is closed when that ends.
	resumed chan struct{}
}

// New returns the disk at path without accessing it. Call Prepare before any other operation.
func New(path string) (*Disk, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	return newDisk(absolutePath, vfs.Default), nil
}

// Open is New and Prepare.
func Open(path string) (*Disk, error) {
	opened, err := New(path)
	if err == nil {
		err = opened.Prepare()
	}
	if err != nil {
		return nil, fmt.Errorf("open disk %s: %w", path, err)
	}
	return opened, nil
}

func newDisk(path string, backend vfs.FS) *Disk {
	return &Disk{path: path, backend: backend, failed: make(chan struct{})}
}

// FS returns the disk's file system. Its files implement File.
func (d *Disk) FS() vfs.FS { return fileSystem{FS: d.backend, disk: d} }

// Path returns the disk's directory within FS.
func (d *Disk) Path() string { return d.path }

// Join returns the path of a file below the disk's directory. Every method takes such full paths.
func (d *Disk) Join(elements ...string) string {
	return filepath.Join(d.path, filepath.Join(elements...))
}

// Failed returns a channel that is closed when the disk fails. A Disk never recovers.
func (d *Disk) Failed() <-chan struct{} { return d.failed }

// Err returns why the disk failed, or nil.
func (d *Disk) Err() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.err
}

// GetReadErrorCount returns the number of reads that have failed with ErrUnreadable.
func (d *Disk) GetReadErrorCount() uint64 { return d.readErrorCount.Load() }

// StalledFor returns the age of the oldest pending operation, or zero.
func (d *Disk) StalledFor() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var oldest time.Duration
	for _, startTime := range d.startTimes {
		if !startTime.IsZero() {
			oldest = max(oldest, time.Since(startTime))
		}
	}
	return oldest
}

// Usage costs two statfs calls. Injected delays and stalls do not affect it.
func (d *Disk) Usage() (Usage, error) {
	d.mutex.Lock()
	isFull := d.isFull
	d.mutex.Unlock()
	usage, err := runDetachedWithResult(d, func() (Usage, error) { return runWithResult(d, takesPath|neverWaits, d.readUsage) })
	usage = d.addBallast(usage)
	if isFull {
		usage.AvailableBytes = 0
	}
	if err == nil {
		usage.BorrowedBytes = d.getBorrowedBytes(usage)
	}
	return usage, err
}

func (d *Disk) readUsage() (Usage, error) {
	usage, err := d.backend.GetDiskUsage(d.path)
	var statistics syscall.Statfs_t
	if memory, isMemory := d.backend.(*memoryFS); isMemory {
		statistics.Files, statistics.Ffree = memory.getInodeUsage()
	} else if err == nil && d.backend == vfs.Default {
		err = syscall.Statfs(d.path, &statistics)
	}
	return Usage{TotalBytes: usage.TotalBytes, AvailableBytes: usage.AvailBytes, TotalInodes: statistics.Files, AvailableInodes: statistics.Ffree}, err
}

// operationKind says which injected faults and which errors apply to an operation.
type operationKind uint8

const (
	lookup     operationKind = 0
	transfers  operationKind = 1  // Is slowed by SetDelay.
	needsSpace operationKind = 2  // Is refused after SetFull.
	neverWaits operationKind = 4  // See SetWaitExemption.
	readsData  operationKind = 8  // Can return ErrUnreadable.
	takesPath  operationKind = 16 // Can return ErrUnmounted.
	freesSpace operationKind = 32 // Is followed by a refill of the ballast.
	// neverRepeats marks a sync, whose repetition after ENOSPC would prove nothing, and the operations of the ballast itself.
	neverRepeats operationKind = 64
	sparesInodes operationKind = 128 // See SpareInodes.
)

// run passes operation through the gate.
func (d *Disk) run(kind operationKind, operation func() error) error {
	now := time.Now()
	d.mutex.Lock()
	if d.err != nil {
		defer d.mutex.Unlock()
		return d.err
	}
	slot := slices.IndexFunc(d.startTimes, time.Time.IsZero)
	if slot < 0 {
		slot, d.startTimes = len(d.startTimes), append(d.startTimes, now)
	}
	d.startTimes[slot] = now
	delay, isFull, resumed := d.delay, d.isFull, d.resumed
	d.mutex.Unlock()

	err := d.waitForFaults(kind, delay, resumed)
	if err == nil && kind&takesPath != 0 {
		err = d.checkDirectory()
	}
	if err == nil && isFull && kind&needsSpace != 0 {
		err = syscall.ENOSPC
	} else if err == nil {
		err = d.runWithBallast(kind, operation)
	}

	d.mutex.Lock()
	d.startTimes[slot] = time.Time{}
	failure := d.err
	d.mutex.Unlock()
	// The kernel reports a write-back error to only one of several concurrent fsync calls.
	if failure != nil {
		return failure
	}
	return d.classifyError(kind, err)
}

func runWithResult[T any](d *Disk, kind operationKind, operation func() (T, error)) (result T, err error) {
	err = d.run(kind, func() (err error) {
		result, err = operation()
		return err
	})
	return result, err
}

// harmlessErrors are caused by the caller, the operator or the process's limits, not by the disk. EINVAL is not among
// them: it means that the device or its file system lacks an operation that Tyto needs.
var harmlessErrors = []error{
	ErrUnmounted, io.EOF, fs.ErrNotExist, fs.ErrExist, fs.ErrClosed, fs.ErrInvalid, errors.ErrUnsupported,
	syscall.EAGAIN, syscall.EBADF, syscall.EINTR, syscall.EISDIR, syscall.EMFILE,
	syscall.EMLINK, syscall.ENAMETOOLONG, syscall.ENFILE, syscall.ENOMEM, syscall.ENOTDIR, syscall.EXDEV,
}

// mediaErrors are what drivers and checksumming file systems return for a bad sector.
var mediaErrors = []error{syscall.EIO, syscall.ENODATA, syscall.EBADMSG, syscall.EILSEQ}

func isMediaError(err error) bool {
	return slices.ContainsFunc(mediaErrors, func(target error) bool { return errors.Is(err, target) })
}

func (d *Disk) classifyError(kind operationKind, err error) error {
	matches := func(target error) bool { return errors.Is(err, target) }
	switch {
	case err == nil || slices.ContainsFunc(harmlessErrors, matches), matches(syscall.EINVAL) && failpoint.IsEnabled("ignore-refused-direct-io"):
		return err
	case (kind&readsData != 0 || matches(errUnreadableLastBlock)) && isMediaError(err) && !failpoint.IsEnabled("read-error-fails-disk"):
		d.readErrorCount.Add(1)
		return fmt.Errorf("%w: %s: %w", ErrUnreadable, d.path, err)
	case isOutOfSpace(err):
		return fmt.Errorf("%w: %s: %w", ErrFull, d.path, err)
	default:
		return d.MarkFailed(err)
	}
}

// MarkFailed fails the disk, and returns Err.
func (d *Disk) MarkFailed(cause error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s: %w", ErrFailed, d.path, cause)
		close(d.failed)
	}
	return d.err
}
