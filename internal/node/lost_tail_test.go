package node

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/topology"
)

// truncateReplicas shortens the replicas of id on disks to at most length, and returns the greatest previous length.
func (c *testCluster) truncateReplicas(id extent.ID, disks []topology.DiskID, length int64) (previousLength int64) {
	for _, name := range nineNodes {
		for diskID, device := range c.nodes[name].services.Load().extentStore.ListDisks() {
			path := device.Join(store.DirectoryName, id.String())
			if info, err := device.FS().Stat(path); err == nil && slices.Contains(disks, diskID) {
				file, err := device.OpenFile(path, disk.ReadWrite)
				require.NoError(c.t, err)
				require.NoError(c.t, file.Truncate(min(length, info.Size())))
				require.NoError(c.t, file.Close())
				previousLength = max(previousLength, info.Size())
			}
		}
	}
	return previousLength
}

// Repair cannot cut off an end whose keys the row lacks, as after a batch with over 64 KiB of keys or a seal by an earlier release.
func TestClusterRecoversFromTheLossOfAnUnreferencedEndThatTheRowDoesNotDescribe(t *testing.T) {
	t.Parallel()
	for name, survivingBytes := range map[string]int64{"whole batches": 0, "partial frame": extent.Alignment} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				const committedLength = 196 << 10
				content := strings.Repeat("x", 200_000)
				cluster.addGateway("a9")
				require.NoError(t, cluster.getObjects("a9").CreateBucket(t.Context(), "bucket"))
				require.NoError(t, cluster.putObject("a9", "bucket", "key", content))
				var writes sync.WaitGroup
				for index := range 8 {
					writes.Go(func() {
						owner := extent.Owner{BucketID: 1, Key: fmt.Sprint("uncommitted", index), WriteID: extent.NewWriteID()}
						written, err := cluster.nodes["a9"].services.Load().extentWriter.WriteBytes(t.Context(), owner, make([]byte, 6000))
						if assert.NoError(t, err) {
							written.Release()
						}
					})
				}
				writes.Wait()
				counts := cluster.countReplicasByExtent()
				require.Len(t, counts, 1)
				cluster.nodes["a9"].services.Load().extentWriter.RotateExtents()
				time.Sleep(3 * time.Second)
				for id := range counts {
					row, err := cluster.nodes["c3"].services.Load().metadataClient.GetExtent(t.Context(), id)
					require.NoError(t, err)
					require.Greater(t, row.Length, uint64(committedLength+48_000))
					require.EqualValues(t, row.Length, cluster.truncateReplicas(id, row.Disks, committedLength+survivingBytes))
				}
				time.Sleep(time.Minute)
				cluster.waitUntilHealthy()
				_, actual := cluster.readObject("c3", "bucket", "key")
				require.Equal(t, content, string(actual))
				require.NoError(t, cluster.scrubAllNodes())
			})
		})
	}
}
