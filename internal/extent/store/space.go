package store

import (
	"fmt"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/disk"
)

// maxUsageAge bounds the time for which the growth of other files, such as the journal's, goes unnoticed.
const maxUsageAge = 100 * time.Millisecond

// writePurpose decides how much of a disk's space a write may use.
type writePurpose int

const (
	// purposeClient stops once the disk is full.
	purposeClient writePurpose = iota
	// purposeRestore stops at the reserve. It is repair, a decommission or a rebalancing.
	purposeRestore
	// purposeEvacuation stops at the journal's reserve, and on a disk that is not full leaves the headroom of clients above that.
	purposeEvacuation
	// purposeEncoding stops at disk.GetEncodingReserve.
	purposeEncoding
	// purposeCompletion stops only at the journal's reserve. It is a seal, or an encoding with FragmentRequest.ReturnsSpace,
	// without which no space is freed.
	purposeCompletion
)

// spaceGuard keeps the replicas of one disk out of its reserve. The map reports a full disk too late for that.
type spaceGuard struct {
	device *disk.Disk

	mutex sync.Mutex // Guards the fields below.
	// usage is the measurement at measuredAt, less the writes that were pending then or have started since.
	usage        disk.Usage
	measuredAt   time.Time
	pendingBytes uint64
}

// runWrite calls write, which adds up to byteCount bytes to the disk, or returns disk.ErrFull.
func (g *spaceGuard) runWrite(byteCount uint64, purpose writePurpose, write func() error) error {
	if byteCount == 0 {
		return write()
	}
	if err := g.acquireBytes(byteCount, purpose); err != nil {
		return err
	}
	defer func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.pendingBytes -= byteCount
	}()
	err := write()
	if err != nil && purpose != purposeClient {
		g.device.RepayReserve(byteCount)
	}
	return err
}

// removeFile deletes the file at path, if it exists.
func (g *spaceGuard) removeFile(path string) error {
	info, statError := g.device.FS().Stat(path)
	err := g.device.FS().Remove(path)
	if err == nil && statError == nil {
		g.device.RepayReserve(uint64(info.Size()))
	}
	return ignoreNotExist(err)
}

func (g *spaceGuard) acquireBytes(byteCount uint64, purpose writePurpose) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Since(g.measuredAt) > maxUsageAge || !g.hasSpace(byteCount, purpose) {
		usage, err := g.device.Usage()
		if err != nil {
			return err
		}
		usage.AvailableBytes -= min(usage.AvailableBytes, g.pendingBytes)
		g.usage, g.measuredAt = usage, time.Now()
	}
	if !g.hasSpace(byteCount, purpose) {
		return fmt.Errorf("%w: write of %d bytes with %d available", disk.ErrFull, byteCount, g.usage.AvailableBytes)
	}
	g.usage.AvailableBytes -= byteCount
	g.pendingBytes += byteCount
	if purpose != purposeClient {
		g.usage.BorrowedBytes = g.device.BorrowReserve(byteCount, g.usage)
	}
	return nil
}

// hasSpace admits the write that crosses into the reserve, so that the disk becomes full and is reported as such.
func (g *spaceGuard) hasSpace(byteCount uint64, purpose writePurpose) bool {
	totalBytes, availableBytes := g.usage.TotalBytes, g.usage.AvailableBytes
	requiredBytes := disk.GetJournalReserve(totalBytes) + byteCount
	switch {
	case purpose == purposeClient && g.usage.IsFull(), purpose == purposeRestore && availableBytes < disk.GetReserve(totalBytes):
		return false
	case purpose == purposeEvacuation && !g.usage.IsFull():
		requiredBytes += disk.GetClientHeadroom(totalBytes)
	case purpose == purposeEncoding:
		requiredBytes = disk.GetEncodingReserve(totalBytes) + byteCount
	}
	return availableBytes >= requiredBytes
}
