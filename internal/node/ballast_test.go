package node

import (
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/node/journalstore"
	"github.com/tyto-store/tyto/internal/object"
)

const smallDiskBytes = 96 << 20

func newSmallDisk() *disk.Disk {
	device := disk.NewMemory()
	device.SetUsage(smallDiskBytes, smallDiskBytes)
	device.EnforceCapacity()
	return device
}

// runWithSmallDisks gives each node one data disk, whose writes fail with ENOSPC at smallDiskBytes.
func runWithSmallDisks(t *testing.T, hasJournalDisk bool, test func(*testing.T, *testCluster)) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		for _, name := range nineNodes {
			config := cluster.newConfig(name)
			config.Disks, config.JournalDisk, config.KeepsBallast = []*disk.Disk{newSmallDisk()}, nil, true
			if hasJournalDisk {
				config.JournalDisk = newSmallDisk()
			}
			cluster.startNode(config)
		}
		cluster.waitUntilHealthy()
		cluster.createOneObject()
		test(t, cluster)
	})
}

func (c *testCluster) takeAllFreeSpace() {
	for _, running := range c.nodes {
		for _, device := range running.disks {
			device.TakeFreeSpace()
		}
	}
}

func (c *testCluster) deleteKey(name, key string) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	return c.getObjects(name).DeleteObject(ctx, "bucket", object.Deletion{Key: key}).Err
}

// deleteAbsentKeys writes about 4 KiB to every log for each key.
func (c *testCluster) deleteAbsentKeys(keyCount int, afterDeletion func()) {
	for range keyCount {
		require.NoError(c.t, c.deleteKey("a1", strings.Repeat(rand.Text(), 10)))
		afterDeletion()
		time.Sleep(5 * time.Millisecond)
	}
}

func (c *testCluster) requireReadsSucceed() {
	require.Equal(c.t, "content", c.getContentOrError("c3", "bucket", "key"))
	output, err := c.getObjects("b1").ListObjects(c.t.Context(), object.ListInput{Bucket: "bucket", Prefix: "key", MaxKeys: 10})
	require.NoError(c.t, err)
	require.Len(c.t, output.Objects, 1)
}

func TestDisksWithoutFreeBytesServeReadsAndDeletionsAcrossARestart(t *testing.T) {
	for _, hasJournalDisk := range []bool{false, true} {
		t.Run(fmt.Sprintf("journal disk %t", hasJournalDisk), func(t *testing.T) {
			runWithSmallDisks(t, hasJournalDisk, func(t *testing.T, cluster *testCluster) {
				cluster.takeAllFreeSpace()
				cluster.runFor(3 * time.Second)
				require.ErrorIs(t, cluster.putObject("c3", "bucket", "other", "content"), object.ErrClusterFull)
				// The logs take more than the ballast, while the other program takes every byte that becomes free.
				cluster.deleteAbsentKeys(1200, cluster.takeAllFreeSpace)
				cluster.requireReadsSucceed()

				for _, name := range nineNodes {
					cluster.nodes[name].Close()
				}
				cluster.takeAllFreeSpace()
				for _, name := range nineNodes {
					cluster.startNode(cluster.configs[name])
				}
				cluster.runFor(10 * time.Second)
				cluster.requireReadsSucceed()
				require.NoError(t, cluster.deleteKey("c3", "key"))
			})
		})
	}
}

func TestWritesResumeAfterEachFillingOnceMostOfEveryExtentIsDeleted(t *testing.T) {
	runWithSmallDisks(t, false, func(t *testing.T, cluster *testCluster) {
		const objectCount = 240
		content := strings.Repeat("x", 32<<10)
		for round := range 2 {
			for index := range objectCount {
				require.NoError(t, cluster.putObject("a1", "bucket", fmt.Sprint(round, "/", index), content))
			}
			cluster.runFor(time.Second)
			// The journals give up their large segments meanwhile, whose space would otherwise suffice for compaction.
			cluster.deleteAbsentKeys(300, cluster.takeAllFreeSpace)
			for range 20 {
				cluster.runFor(time.Second)
				cluster.takeAllFreeSpace()
			}
			require.ErrorIs(t, cluster.putObject("c3", "bucket", "other", "content"), object.ErrClusterFull)
			for index := range objectCount {
				if index%4 != 0 {
					require.NoError(t, cluster.deleteKey("a1", fmt.Sprint(round, "/", index)))
				}
				cluster.takeAllFreeSpace()
			}
			cluster.waitUntil(func() error { return cluster.putObject("c3", "bucket", "other", "content") })
			require.Equal(t, content, cluster.getContentOrError("c3", "bucket", fmt.Sprint(round, "/", 0)))
			for _, running := range cluster.nodes {
				running.disks[0].SetUsage(smallDiskBytes, smallDiskBytes/3)
			}
			cluster.runFor(10 * time.Second)
		}
	})
}

func TestStoreLeavesAFullJournalDiskWhileWritesContinue(t *testing.T) {
	runWithSmallDisks(t, true, func(t *testing.T, cluster *testCluster) {
		cluster.shrinkJournalSpace(60, nineNodes...)
		cluster.waitUntil(func() error {
			for name, running := range cluster.nodes {
				if running.stores.GetDirectory().Disk.Disk == running.config.JournalDisk {
					return fmt.Errorf("the store of %s is on the journal disk", name)
				}
			}
			return nil
		})
		cluster.waitUntil(func() error { return cluster.putObject("c3", "bucket", "other", "content") })
		cluster.requireReadsSucceed()
	})
}

// shrinkJournalSpace leaves about percentage of the ballast on each journal disk, as if the stores had grown.
func (c *testCluster) shrinkJournalSpace(percentage uint64, names ...string) {
	for _, name := range names {
		device := c.configs[name].JournalDisk
		device.TakeFreeSpace()
		growth := make([]byte, device.GetJournalSpace().RequiredBytes*(100-percentage)/100)
		require.NoError(c.t, device.WriteFileAtomic(device.Join("growth"), growth))
	}
}

func TestJournalsThatCannotMoveRefuseGrowthAndAcceptDeletionsOfTheSameBatch(t *testing.T) {
	runWithSmallDisks(t, true, func(t *testing.T, cluster *testCluster) {
		for _, config := range cluster.configs {
			config.Disks[0].SetUsage(smallDiskBytes, 2<<20) // Enough for objects, but not for a store.
		}
		cluster.runFor(30 * time.Second) // A move of the leader would make the outcomes of the requests in flight unknown.
		_, leader := cluster.findLeader("key")
		followers := cluster.listOtherNodes(leader)[:5]
		cluster.shrinkJournalSpace(40, followers...)
		cluster.runFor(3 * time.Second)
		require.NoError(t, cluster.deleteKey("a1", "key0")) // The gateway learns the leader.

		var requests sync.WaitGroup
		for index := range 20 {
			requests.Go(func() {
				assert.ErrorIs(t, cluster.putObject("a1", "bucket", fmt.Sprint("key", index), ""), object.ErrClusterFull)
			})
			requests.Go(func() { assert.NoError(t, cluster.deleteKey("a1", fmt.Sprint("key", index))) })
		}
		requests.Wait()
		cluster.requireReadsSucceed()

		device := cluster.configs[followers[0]].JournalDisk
		require.NoError(t, device.FS().Remove(device.Join("growth")))
		cluster.waitUntil(func() error { return cluster.putObject("a1", "bucket", "key0", "content") })
	})
}

func TestBallastTakesNoSpaceUntilADowngradeIsRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		target, reserve := &nodeDisk{Disk: newSmallDisk()}, disk.GetReserve(smallDiskBytes)
		require.NoError(t, target.MakeDirectory(target.Join(store.DirectoryName)))
		require.NoError(t, target.WriteFileAtomic(target.Join(store.DirectoryName, "extent"), make([]byte, 2*reserve)))
		n := &Node{disks: []*nodeDisk{target}, dataDisks: []*nodeDisk{target}, stores: &journalstore.Manager{}}
		require.True(t, n.saveMap(target, buildMapWithVersions(5, 4)))
		target.SetUsage(smallDiskBytes, reserve*3/4)
		go n.keepBallast(t.Context(), target)
		time.Sleep(time.Second)
		_, err := target.FS().Stat(target.Join("reserved-space"))
		require.ErrorIs(t, err, fs.ErrNotExist)

		require.True(t, n.saveMap(target, buildMapWithVersions(5, 5)))
		time.Sleep(time.Second)
		info, err := target.FS().Stat(target.Join("reserved-space", "blocks"))
		require.NoError(t, err)
		require.Positive(t, info.Size())
	})
}
