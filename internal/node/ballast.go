package node

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent/store"
)

const (
	ballastCheckInterval = 250 * time.Millisecond
	// The files are measured after minMeasurementInterval, and for at most one part in measurementDutyCycle of the time.
	minMeasurementInterval = 5 * time.Second
	measurementDutyCycle   = 500
	// A journal's ballast is minJournalBallastBytes plus half of its store, within these limits.
	minJournalBallastBytes = 4 << 20
	maxJournalBallastBytes = 1 << 30
	maxJournalBallastShare = 20
)

// ballastSizes follow the files of the disk, so that the many small directories of a test cluster take little of their file system.
type ballastSizes struct{ journalBytes, extentBytes uint64 }

// startBallastLoops starts one loop for each disk, so that a stalled one delays no other.
func (n *Node) startBallastLoops() {
	if !n.config.KeepsBallast {
		return
	}
	for _, target := range n.listWorkingDisks() {
		n.startLoop(func(ctx context.Context) { n.keepBallast(ctx, target) })
	}
}

func (n *Node) keepBallast(ctx context.Context, target *nodeDisk) {
	var sizes ballastSizes
	var measuredBytes uint64
	var measuredStoreDisk *disk.Disk
	var nextMeasurement time.Time
	var hasWarned bool
	var usage disk.Usage
	var err error
	for isRunning := true; isRunning && target.Err() == nil; isRunning = clock.Sleep(ctx, ballastCheckInterval) {
		// The node may still return to release 0.4, which cannot release a ballast.
		if !n.hasCurrentFormat.Load() {
			continue
		}
		var storeDisk *disk.Disk
		if directory := n.stores.GetDirectory(); directory != nil {
			storeDisk = directory.Disk.Disk
		}
		hasGrown := usage.AvailableBytes+disk.GetReserve(usage.TotalBytes)/2 < measuredBytes
		if start := time.Now(); hasGrown || storeDisk != measuredStoreDisk || !start.Before(nextMeasurement) {
			sizes, err = n.measureBallastSizes(target)
			if err != nil {
				nextMeasurement = start
				continue
			}
			measuredBytes, measuredStoreDisk = usage.AvailableBytes, storeDisk
			nextMeasurement = start.Add(max(minMeasurementInterval, measurementDutyCycle*time.Since(start)))
		}
		usage, err = target.ResizeBallast(sizes.journalBytes, sizes.extentBytes)
		measuredBytes = max(measuredBytes, usage.AvailableBytes)
		if err != nil && !errors.Is(err, disk.ErrFull) && !hasWarned {
			n.logger.Warn("cannot allocate the ballast", "disk", target.Path(), "error", err)
			hasWarned = true
		}
	}
}

func (n *Node) measureBallastSizes(target *nodeDisk) (sizes ballastSizes, err error) {
	usage, err := target.Usage()
	if err != nil {
		return sizes, err
	}
	if directory := n.stores.GetDirectory(); directory != nil && directory.Disk.Disk == target.Disk {
		storeBytes, err := target.SumFileBytes(directory.GetPath(), 2*maxJournalBallastBytes)
		if err != nil {
			return sizes, err
		}
		sizes.journalBytes = min(minJournalBallastBytes+storeBytes/2, maxJournalBallastBytes, usage.TotalBytes/maxJournalBallastShare)
	}
	if !slices.Contains(n.dataDisks, target) {
		return sizes, nil
	}
	reserve := disk.GetReserve(usage.TotalBytes)
	var dataBytes uint64
	for _, name := range []string{store.DirectoryName, store.FragmentDirectoryName} {
		byteCount, err := target.SumFileBytes(target.Join(name), 2*reserve)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return sizes, err
		}
		dataBytes += byteCount
	}
	// No deletion can restore the reserve of a disk with less data than that.
	if dataBytes >= reserve {
		sizes.extentBytes = min(reserve, dataBytes/2)
	}
	return sizes, nil
}
