//go:build linux

package main

import (
	"cmp"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

const (
	// maxSealSeconds bounds the time from a disk's fence until the extent's row records it.
	maxSealSeconds = 30
	// maxDetectionSeconds bounds the time for which writers start extents on a disk after its loss.
	maxDetectionSeconds = 30
	// maxOutageSeconds exceeds the duration of the longest fault.
	maxOutageSeconds = 120
)

// dataDisk is one directory from its creation to its deletion. lossTime is 0 until then.
type dataDisk struct {
	path                   string
	creationTime, lossTime float64
	isNodeRemoved          bool
	// replicaTimes has the time at which each extent's replica first appeared.
	replicaTimes map[*extentHistory]float64
}

type extentHistory struct {
	// originalDisks had a replica before the first fence, so those are not copies that repair made.
	originalDisks                map[*dataDisk]bool
	fenceTimes                   map[*dataDisk]float64
	creationTime, firstFenceTime float64
}

func newDataDisk(path string, now float64) *dataDisk {
	return &dataDisk{path: path, creationTime: now, replicaTimes: map[*extentHistory]float64{}}
}

// diskHistory observes the extent files during the run, because the final files do not show which disks a seal
// reached: a fence is deleted with its replica, as after a move.
type diskHistory struct {
	mutex   sync.Mutex
	disks   []*dataDisk
	extents map[string]*extentHistory
}

var observedDisks *diskHistory

func newDiskHistory(paths []string) *diskHistory {
	history := &diskHistory{extents: map[string]*extentHistory{}}
	for _, path := range paths {
		history.disks = append(history.disks, newDataDisk(path, 0))
	}
	return history
}

func startDiskMonitor() {
	var paths []string
	for _, n := range storageNodes {
		paths = append(paths, n.getPath("disk0"), n.getPath("disk1"))
	}
	observedDisks = newDiskHistory(paths)
	go func() {
		for ; ; sleepSeconds(0.25) {
			observedDisks.observeFiles(getTime())
		}
	}()
}

func (h *diskHistory) observeFiles(now float64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	replicas := map[*extentHistory][]*dataDisk{}
	for _, disk := range h.disks {
		if disk.lossTime != 0 {
			continue
		}
		files, _ := os.ReadDir(filepath.Join(disk.path, "extents")) // It is absent until a wiped node starts.
		for _, file := range files {
			name, isFence := strings.CutSuffix(file.Name(), ".fence")
			if h.extents[name] == nil {
				h.extents[name] = &extentHistory{map[*dataDisk]bool{}, map[*dataDisk]float64{}, now, math.Inf(1)}
			}
			if extent := h.extents[name]; !isFence {
				replicas[extent] = append(replicas[extent], disk)
				disk.replicaTimes[extent] = cmp.Or(disk.replicaTimes[extent], now)
			} else if extent.fenceTimes[disk] == 0 {
				extent.fenceTimes[disk], extent.firstFenceTime = now, min(extent.firstFenceTime, now)
			}
		}
	}
	for extent, disks := range replicas {
		if len(extent.fenceTimes) == 0 {
			for _, disk := range disks {
				extent.originalDisks[disk] = true
			}
		}
	}
}

// deleteDisks deletes path, which is a disk or the parent of a node's disks.
func (h *diskHistory) deleteDisks(path string, now float64, isNodeRemoved bool) error {
	h.observeFiles(now)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, disk := range h.disks {
		if disk.path != path && filepath.Dir(disk.path) != path {
			continue
		}
		disk.isNodeRemoved = disk.isNodeRemoved || isNodeRemoved
		if disk.lossTime == 0 {
			disk.lossTime, h.disks = now, append(h.disks, newDataDisk(disk.path, now))
		}
	}
	return os.RemoveAll(path)
}

// mayAwaitLostDisk reports whether the seal of the extent may have missed a disk that is lost, on a node that
// has not been removed. docs/repair.md keeps such an extent for seven days.
func (h *diskHistory) mayAwaitLostDisk(name string) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	extent := h.extents[name]
	return extent != nil && len(extent.fenceTimes) > 0 && slices.ContainsFunc(h.disks, func(disk *dataDisk) bool {
		fenceTime, isFenced := extent.fenceTimes[disk]
		if disk.lossTime == 0 || disk.isNodeRemoved || isFenced && disk.lossTime > fenceTime+maxSealSeconds {
			return false
		}
		return extent.originalDisks[disk] || extent.mayHaveMissedDisk(disk)
	})
}

// mayHaveMissedDisk reports whether the extent's row may name a lost disk that has no file of the extent,
// because the disk was unreachable from the first append until the seal.
func (e *extentHistory) mayHaveMissedDisk(disk *dataDisk) bool {
	if len(e.originalDisks) >= 5 || disk.creationTime > e.creationTime ||
		disk.lossTime < e.creationTime-maxDetectionSeconds || disk.lossTime > e.firstFenceTime+maxOutageSeconds {
		return false
	}
	for _, replicaTime := range disk.replicaTimes {
		if replicaTime > e.creationTime+1 && replicaTime < e.firstFenceTime {
			return false
		}
	}
	return true
}
