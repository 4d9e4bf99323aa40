package node

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/store"
)

// listFenceFiles returns the extent ID of each fence file on every disk, in ascending order.
func (c *testCluster) listFenceFiles() (ids []extent.ID) {
	for _, config := range c.configs {
		for _, device := range config.Disks {
			names, err := device.FS().List(device.Join(store.DirectoryName))
			require.NoError(c.t, err)
			for _, name := range names {
				if digits, isFence := strings.CutSuffix(name, ".fence"); isFence {
					id, err := strconv.ParseUint(digits, 16, 64)
					require.NoError(c.t, err)
					ids = append(ids, extent.ID(id))
				}
			}
		}
	}
	slices.Sort(ids)
	return ids
}

// listFenceFilesOfSealedExtents omits the standbys that a restarted node creates while it is still reported
// down. Repair only stops those, and their writer deletes them.
func (c *testCluster) listFenceFilesOfSealedExtents() []extent.ID {
	return slices.DeleteFunc(c.listFenceFiles(), func(id extent.ID) bool {
		row, err := c.nodes["c3"].services.Load().metadataClient.GetExtent(c.t.Context(), id)
		if !errors.Is(err, extent.ErrNotFound) {
			require.NoError(c.t, err)
		}
		return row.GetState() != extent.State_STATE_SEALED
	})
}

func TestFenceFilesOutlastTheEpochOfTheirExtentAndAreThenRemoved(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		isolate := func(name string) {
			cluster.network.Partition([]string{name}, slices.DeleteFunc(slices.Clone(nineNodes), func(other string) bool { return other == name }))
			time.Sleep(10 * time.Second)
			require.NotEmpty(t, cluster.listFenceFiles())
		}
		requireRemoved := func(timeout time.Duration) {
			time.Sleep(timeout)
			require.Empty(t, cluster.listFenceFiles())
		}
		// A writer that returns deletes the rows of its standbys, which makes their fences orphans.
		isolate("a2")
		cluster.network.Heal()
		cluster.waitUntilHealthy()
		require.NoError(t, cluster.getObjects("a2").CreateBucket(t.Context(), "bucket"))
		require.NoError(t, cluster.putObject("a2", "bucket", "key", "content"))
		requireRemoved(time.Minute)

		// The standbys of a writer that has restarted are sealed, and compaction deletes them.
		isolate("b2")
		config, fencesBeforeRestart := cluster.stopNode("b2"), cluster.listFenceFiles()
		cluster.network.Heal()
		cluster.startNode(config)
		cluster.waitUntilHealthy()
		fences := cluster.listFenceFilesOfSealedExtents()
		require.Subset(t, fences, fencesBeforeRestart, "every extent that was fenced before the restart must be sealed and keep its fences")
		time.Sleep(control.DefaultEpochInterval / 2)
		require.Equal(t, fences, cluster.listFenceFilesOfSealedExtents())
		for _, name := range nineNodes {
			cluster.getClock(name).Advance(control.DefaultEpochInterval)
		}
		time.Sleep(3 * time.Minute) // The standbys of live writers keep the epoch active for their lifetime.
		requireRemoved(time.Minute)
	})
}
