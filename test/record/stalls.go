//go:build linux

package main

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// stalls has the intervals in which the machine delayed a timer or an fsync of the checker itself.
var stalls struct {
	sync.Mutex
	intervals [][2]float64
}

func monitorMachine() {
	file, err := os.Create(filepath.Join(*runDirectory, "fsync-probe"))
	requireSuccess(err)
	for {
		start := getTime()
		sleepSeconds(0.05)
		_, err = file.WriteAt([]byte{1}, 0)
		requireSuccess(cmp.Or(err, file.Sync()))
		if end := getTime(); end-start > 0.35 {
			stalls.Lock()
			stalls.intervals = append(stalls.intervals, [2]float64{start, end})
			stalls.Unlock()
		}
	}
}

func hasMachineStalled(start, end float64) bool {
	stalls.Lock()
	defer stalls.Unlock()
	return slices.ContainsFunc(stalls.intervals, func(stall [2]float64) bool { return stall[0] < end && stall[1]+2 > start })
}
