//go:build linux

package main

import (
	"os"
	"path/filepath"
	"slices"
)

// checkReclamation deletes every bucket, after which no large extent may remain.
func checkReclamation() {
	if isListed(*skipRequests, "reclamation") {
		return
	}
	promiseReclamation.verify(waitUntil(60, deleteAllBuckets), "buckets remain after their deletion")
	var totalBytes int64
	var largeFiles []string
	isReclaimed := waitUntil(180, func() bool {
		paths, _ := filepath.Glob(filepath.Join(*runDirectory, "disks", "*", "*", "extents", "*"))
		totalBytes, largeFiles = 0, nil
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil {
				totalBytes += info.Size()
				if info.Size() > 1<<20 {
					largeFiles = append(largeFiles, path)
				}
			}
		}
		// Acknowledged bytes have at least four copies. Others can wait for the end of their epoch.
		copyCounts := map[string]int{}
		for _, path := range largeFiles {
			copyCounts[filepath.Base(path)]++
		}
		largeFiles = slices.DeleteFunc(largeFiles, func(path string) bool { return copyCounts[filepath.Base(path)] < 4 })
		fragments, _ := filepath.Glob(filepath.Join(*runDirectory, "disks", "*", "*", "fragments", "*", "*"))
		largeFiles = append(largeFiles, fragments...)
		sleepSeconds(1)
		return len(largeFiles) == 0
	})
	promiseReclamation.verify(isReclaimed, "%d fragments and replicas over 1 MiB remain 3 min after the deletion of all objects: %v", len(largeFiles), largeFiles)
	logProgress("%d KiB of extents remain after the deletion of all objects", totalBytes>>10)
}
