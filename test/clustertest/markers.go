package clustertest

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
)

// DropMarkers deletes the markers of the journal stores of targets, which must be down, as a reboot of their machines does.
func (c *Cluster) DropMarkers(targets ...string) {
	findPaths := func(elements ...string) []string {
		paths, err := filepath.Glob(filepath.Join(elements...))
		require.NoError(c.t, err)
		return paths
	}
	runtimeDirectory := cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), "/dev/shm")
	for _, node := range c.GetNodes(targets...) {
		for _, diskPath := range append(node.Disks, node.JournalDisk) {
			for _, storePath := range findPaths(diskPath, "journal-*") {
				for _, path := range findPaths(runtimeDirectory, "tyto-*", "*"+journal.GetMarkerSuffix(storePath)) {
					require.NoError(c.t, os.Remove(path))
				}
			}
		}
	}
}
