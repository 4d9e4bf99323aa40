package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/node/journalstore"
	"github.com/tyto-store/tyto/internal/rpc"
)

func TestDiskInAStoreDirectoryOfAnotherDiskIsRefused(t *testing.T) {
	for _, name := range []string{"obsolete-store", "incoming-store" + "/disk", "journal-1-ab/disk"} {
		for outerIndex := range 2 {
			outerPath, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
			cluster := &testCluster{t: t, network: rpc.NewMemoryNetwork()}
			config := cluster.newConfig("a1")
			require.NoError(t, os.MkdirAll(filepath.Join(outerPath, name), 0o700))
			require.NoError(t, os.Symlink(filepath.Join(outerPath, name), link))
			for index, path := range map[int]string{outerIndex: outerPath, 1 - outerIndex: link} {
				device, err := disk.Open(path)
				require.NoError(t, err)
				require.NoError(t, (&nodeDisk{Disk: device, label: diskLabel{FormatVersion: labelFormatVersion, Label: path}}).writeLabel())
				config.Disks[index] = device
			}
			started, err := cluster.tryStartNode(config)
			if err == nil {
				started.Close()
			}
			require.FileExists(t, filepath.Join(link, "label"))
			require.ErrorContains(t, err, "which the node may delete")
		}
	}
}

func TestDiskMayBeNestedOutsideTheStoreDirectories(t *testing.T) {
	outerPath := t.TempDir()
	for _, name := range []string{"disk2", "journal", "journal-ssd", "disk2/" + "obsolete-store"} {
		require.NoError(t, os.MkdirAll(filepath.Join(outerPath, name), 0o700))
		require.False(t, journalstore.IsInDirectory(filepath.Join(outerPath, name), outerPath), name)
	}
}
