//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASealThatMissedALostDiskExemptsAnExtent(t *testing.T) {
	for name, scenario := range map[string]struct {
		replicaCount, fenceCount, lostIndex int
		lossTime                            float64
		isNodeRemoved, isExemptionExpected  bool
	}{
		"unfenced replica":             {5, 4, 4, 60, false, true},
		"no fifth file":                {4, 4, 4, 60, false, true},
		"no fifth file, and late loss": {4, 4, 4, 600, false, false},
		"removed node":                 {5, 4, 4, 60, true, false},
		"fenced replica":               {5, 5, 4, 60, false, false},
		"no seal":                      {5, 0, 4, 60, false, false},
		"unrelated disk":               {5, 4, 5, 60, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			var paths []string
			for index := range 6 {
				paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint("disk", index)))
				require.NoError(t, os.MkdirAll(filepath.Join(paths[index], "extents"), 0o700))
			}
			history := newDiskHistory(paths)
			createFiles := func(fileName string, count int, now float64) {
				for _, path := range paths[:count] {
					require.NoError(t, os.WriteFile(filepath.Join(path, "extents", fileName), nil, 0o600))
				}
				history.observeFiles(now)
			}
			createFiles("01", scenario.replicaCount, 1)
			createFiles("01.fence", scenario.fenceCount, 2)
			for _, path := range paths[:scenario.fenceCount] { // A move deletes the fence.
				require.NoError(t, os.Remove(filepath.Join(path, "extents", "01.fence")))
			}
			require.False(t, history.mayAwaitLostDisk("01"))
			require.NoError(t, history.deleteDisks(paths[scenario.lostIndex], scenario.lossTime, false))
			if scenario.isNodeRemoved {
				require.NoError(t, history.deleteDisks(filepath.Dir(paths[scenario.lostIndex]), scenario.lossTime+1, true))
			}
			require.Equal(t, scenario.isExemptionExpected, history.mayAwaitLostDisk("01"))
		})
	}
}

func TestDiskWithoutAFileExemptsAnExtentOnlyIfItWasUnreachable(t *testing.T) {
	extent := &extentHistory{creationTime: 100, firstFenceTime: 110}
	require.True(t, extent.mayHaveMissedDisk(&dataDisk{lossTime: 99}))
	require.False(t, extent.mayHaveMissedDisk(&dataDisk{lossTime: 60}), "lost long before the extent existed")
	require.False(t, extent.mayHaveMissedDisk(&dataDisk{creationTime: 105, lossTime: 120}), "newer than the extent")
	require.False(t, extent.mayHaveMissedDisk(&dataDisk{lossTime: 120, replicaTimes: map[*extentHistory]float64{{}: 105}}), "received another extent")
}
