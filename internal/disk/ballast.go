package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ballastDirectoryName is in the root of a disk. Its files hold no data. Operators call their own such files "ballast".
	ballastDirectoryName = "reserved-space"
	ballastFileName      = "blocks"
	// ballastInodeCount empty files let the journal create files on a file system without free inodes.
	// An operation with sparesInodes leaves journalInodeCount of them.
	ballastInodeCount, journalInodeCount = 128, 64
	// An operation that fails with ENOSPC releases firstReleaseBytes, and twice as much for each further attempt.
	firstReleaseBytes = 64 << 10
)

// ballast holds blocks and inodes that other programs cannot take. An operation that fails with ENOSPC gets just enough of them
// to succeed, and the next removal of a file returns them. See journal/decisions/ballast.md.
type ballast struct {
	// length is that of the file, as last seen.
	length atomic.Uint64
	// isInUse is true from when the disk has lost most of its reserve until the ballast and the reserve are complete again.
	isInUse atomic.Bool
	// journalSpace is nil until the first ResizeBallast.
	journalSpace atomic.Pointer[JournalSpace]

	// mutex serializes the changes of the files, and guards the fields below. It is never held during an injected wait.
	mutex       sync.Mutex
	targetBytes uint64
	inodeCount  int
}

// JournalSpace says how far a journal store on a disk can grow.
type JournalSpace struct {
	// AvailableBytes includes the ballast.
	AvailableBytes uint64
	// RequiredBytes is the part of the ballast that is meant for the journal.
	RequiredBytes uint64
}

// IsLow reports whether the journal has used a quarter of its ballast.
func (s JournalSpace) IsLow() bool { return s.AvailableBytes < s.RequiredBytes*3/4 }

// IsCritical reports whether the journal has used half of its ballast. The rest is for deletions.
func (s JournalSpace) IsCritical() bool { return s.AvailableBytes < s.RequiredBytes/2 }

// IsExhausted reports whether only a quarter of the ballast is left, which is for the log and for flushes.
func (s JournalSpace) IsExhausted() bool { return s.AvailableBytes < s.RequiredBytes/4 }

// GetJournalSpace returns the last measurement, or unlimited space before the first ResizeBallast. It does no I/O.
func (d *Disk) GetJournalSpace() JournalSpace {
	if space := d.ballast.journalSpace.Load(); space != nil {
		return *space
	}
	return JournalSpace{AvailableBytes: math.MaxInt64}
}

// ResizeBallast grows the ballast to the highest sum of its arguments so far, as far as the free space allows. It returns the
// usage without the ballast. Only the process that has locked the disk may call it.
func (d *Disk) ResizeBallast(journalBytes, extentBytes uint64) (Usage, error) {
	return runDetachedWithResult(d, func() (Usage, error) {
		return runWithResult(d, takesPath|neverWaits|needsSpace|neverRepeats, func() (Usage, error) {
			b := &d.ballast
			b.mutex.Lock()
			defer b.mutex.Unlock()
			usage, err := d.readUsage()
			if err != nil {
				return usage, err
			}
			// Compaction stays above half of the reserve, or counts as borrowed. A start cannot know whether the ballast was in use.
			threshold := GetCompactionReserve(usage.TotalBytes)
			if b.journalSpace.Load() == nil {
				threshold = GetReserve(usage.TotalBytes)
			}
			if usage.AvailableBytes+d.getBorrowedBytes(usage) < threshold {
				b.isInUse.Store(true)
			}
			b.targetBytes = max(b.targetBytes, (journalBytes+extentBytes)/Alignment*Alignment)
			usage, err = d.refillBallastLocked(usage)
			if usage.AvailableBytes >= GetReserve(usage.TotalBytes) {
				b.isInUse.Store(false)
			}
			b.journalSpace.Store(&JournalSpace{AvailableBytes: usage.AvailableBytes + b.length.Load(), RequiredBytes: journalBytes})
			return usage, err
		})
	})
}

func (d *Disk) getBallastInodePath(index int) string {
	return d.Join(ballastDirectoryName, fmt.Sprintf("inode-%d", index))
}

// refillBallastLocked returns usage after the change. A ballast that is not in use never makes the disk full.
func (d *Disk) refillBallastLocked(usage Usage) (Usage, error) {
	b := &d.ballast
	length, err := d.readBallastLength()
	if err != nil {
		return usage, err
	}
	spareBytes := usage.AvailableBytes
	if !b.isInUse.Load() {
		spareBytes -= min(spareBytes, GetMoveReserve(usage.TotalBytes))
	}
	b.targetBytes = max(b.targetBytes, length)
	if nextLength := min(b.targetBytes, length+spareBytes/Alignment*Alignment); nextLength > length {
		err = d.growBallast(length, nextLength)
		usage.AvailableBytes -= b.length.Load() - length
	}
	for err == nil && b.length.Load() > 0 && b.inodeCount < ballastInodeCount {
		var file vfs.File
		file, err = d.backend.OpenReadWrite(d.getBallastInodePath(b.inodeCount), vfs.WriteCategoryUnspecified)
		if err == nil {
			b.inodeCount++
			err = file.Close()
		}
	}
	return usage, err
}

// growBallast gets as close to maxLength as the file system allows, and returns ENOSPC if it falls short.
// XFS refuses an allocation of all available bytes, so each ENOSPC halves the step.
func (d *Disk) growBallast(length, maxLength uint64) (err error) {
	for stepBytes := maxLength - length; stepBytes > 0; stepBytes = min(stepBytes, maxLength-length) {
		err = d.setBallastLength(length, length+stepBytes)
		switch {
		case err == nil:
			length += stepBytes
		case errors.Is(err, syscall.ENOSPC):
			stepBytes = stepBytes / 2 / Alignment * Alignment
		default:
			return err
		}
	}
	return err
}

func (d *Disk) readBallastLength() (length uint64, err error) {
	info, err := d.backend.Stat(d.Join(ballastDirectoryName, ballastFileName))
	if err == nil {
		length = uint64(info.Size())
	} else if !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	d.ballast.length.Store(length)
	return length, nil
}

// setBallastLength syncs nothing: a crash can only change the length, which the next start reads.
func (d *Disk) setBallastLength(length, nextLength uint64) error {
	if length == 0 {
		if err := d.backend.MkdirAll(d.Join(ballastDirectoryName), 0o755); err != nil {
			return err
		}
	}
	file, err := d.backend.OpenReadWrite(d.Join(ballastDirectoryName, ballastFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	var allocationError error
	if nextLength > length {
		allocationError = file.Preallocate(int64(length), int64(nextLength-length))
	}
	if allocationError != nil {
		nextLength = length // The truncation frees a partial allocation.
	}
	if err := truncateFile(file, int64(nextLength)); err != nil {
		return err
	}
	d.ballast.length.Store(nextLength)
	return allocationError
}

// setJournalSpace updates the last measurement, if there is one. The caller holds the mutex.
func (b *ballast) setJournalSpace(availableBytes uint64) {
	if space := b.journalSpace.Load(); space != nil {
		b.journalSpace.Store(&JournalSpace{AvailableBytes: availableBytes, RequiredBytes: space.RequiredBytes})
	}
}

// refillBallast takes the space of a removed file, or the excess of a release, before another program can.
func (d *Disk) refillBallast() {
	b := &d.ballast
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if usage, err := d.readUsage(); err == nil && b.journalSpace.Load() != nil {
		usage, _ = d.refillBallastLocked(usage) // ResizeBallast reports a lasting error.
		b.setJournalSpace(usage.AvailableBytes + b.length.Load())
	}
}

// releaseBallast frees an inode if an operation of kind may lack one, and otherwise up to byteCount. It reports whether it freed anything.
func (d *Disk) releaseBallast(kind operationKind, byteCount uint64) bool {
	b := &d.ballast
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if usage, err := d.readUsage(); err == nil && kind&takesPath != 0 && usage.TotalInodes > 0 && usage.AvailableInodes == 0 {
		return d.releaseBallastInodeLocked(kind)
	}
	length, err := d.readBallastLength()
	if err != nil || length == 0 {
		return false
	}
	b.isInUse.Store(true)
	nextLength := length - min(length, byteCount)
	b.setJournalSpace(nextLength)
	return d.setBallastLength(length, nextLength) == nil
}

func (d *Disk) releaseBallastInodeLocked(kind operationKind) bool {
	minIndex := 0
	if kind&sparesInodes != 0 {
		minIndex = journalInodeCount
	}
	// inodeCount omits the files of an earlier process until the first refill.
	for index := ballastInodeCount - 1; index >= minIndex; index-- {
		if d.backend.Remove(d.getBallastInodePath(index)) == nil {
			d.ballast.inodeCount = min(d.ballast.inodeCount, index)
			return true
		}
	}
	return false
}

// runWithBallast repeats operation while it lacks space that the ballast can supply.
func (d *Disk) runWithBallast(kind operationKind, operation func() error) error {
	err := operation()
	mayLeaveSpace := kind&freesSpace != 0
	for byteCount := uint64(firstReleaseBytes); kind&neverRepeats == 0 && isOutOfSpace(err) && d.releaseBallast(kind, byteCount); {
		err = operation()
		byteCount, mayLeaveSpace = min(2*byteCount, maxReservedBytes), true
	}
	if mayLeaveSpace && d.ballast.isInUse.Load() {
		d.refillBallast()
	}
	return err
}

func isOutOfSpace(err error) bool {
	return err != nil && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
}

// addBallast counts a ballast that is in use as a part of the reserve, so that compaction can free space with it.
func (d *Disk) addBallast(usage Usage) Usage {
	reserve := GetReserve(usage.TotalBytes)
	if d.ballast.isInUse.Load() && usage.AvailableBytes < reserve {
		usage.AvailableBytes = min(usage.AvailableBytes+d.ballast.length.Load(), reserve-1)
		usage.UsesBallast = true
	}
	return usage
}
