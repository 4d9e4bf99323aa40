package node

import (
	"context"
	"io"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/node/journalstore"
)

func TestStoreMovesToDataDiskWhenJournalDiskFails(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		failed := cluster.nodes["b2"]
		require.NoError(t, failed.InjectFault(admin.Fault{Action: admin.FaultFailDisk, Disk: admin.JournalDisk}))
		cluster.waitUntil(func() error {
			if failed.stores.GetDirectory().Disk.Disk != failed.dataDisks[0].Disk {
				return io.ErrNoProgress
			}
			return nil
		})
		cluster.waitUntilHealthy()

		// The old store is readable again after a restart, but the node must stay with the new one.
		expected := failed.stores.GetDirectory().Nonce
		restarted := cluster.startNode(cluster.stopNode("b2"))
		cluster.waitUntilHealthy()
		require.Equal(t, expected, restarted.stores.GetDirectory().Nonce)
		require.Len(t, restarted.stores.ListDirectories(), 1, "the replaced store is deleted")
		require.Same(t, restarted.disks[0].Disk, restarted.stores.GetDirectory().Disk.Disk, "the store returns to the journal disk")
	})
}

func TestStoresOfAllNodesMoveToNewJournalDisksDespitePowerLoss(t *testing.T) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		names := []string{"a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"}
		for _, name := range names {
			config := cluster.newConfig(name)
			config.JournalDisk = nil
			cluster.startNode(config)
		}
		cluster.waitUntilHealthy()
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		require.NoError(t, cluster.putObject("a1", "bucket", "key", "content"))
		var configs []Config
		for _, name := range names {
			cluster.nodes[name].Close()
			configs = append(configs, cluster.configs[name])
		}
		// Each node loses power at another step of its move.
		for index, config := range configs {
			config.JournalDisk = disk.NewMemory()
			// Only the copy is slow: virtual time cannot advance while Pebble waits for a disk.
			config.JournalDisk.SetWaitExemption(func(path string) bool { return !strings.Contains(path, "incoming-store") })
			config.JournalDisk.SetDelay(time.Millisecond)
			cluster.startNode(config)
			time.Sleep(time.Duration(index*index) * time.Millisecond)
			synctest.Wait()
			configs[index].JournalDisk, configs[index].Disks = config.JournalDisk.CloneAfterPowerLoss(nil), nil
			for _, dataDisk := range config.Disks {
				configs[index].Disks = append(configs[index].Disks, dataDisk.CloneAfterPowerLoss(nil))
			}
			cluster.stopNode(config.Name)
		}
		for _, config := range configs {
			cluster.startNode(config)
		}
		cluster.waitUntilHealthy()
		_, actual := cluster.readObject("b1", "bucket", "key")
		require.Equal(t, "content", string(actual))
		for _, running := range cluster.nodes {
			require.Equal(t, []*journalstore.Directory{running.stores.GetDirectory()}, running.stores.ListDirectories())
			require.Same(t, running.disks[0].Disk, running.stores.GetDirectory().Disk.Disk)
		}
	})
}

func TestStoreIsKeptWhileItsDiskIsBrieflyFull(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		expected := cluster.nodes["b2"].stores.GetDirectory()
		cluster.configs["b2"].JournalDisk.SetFull(true)
		objects, err := cluster.nodes["a1"].GetObjects()
		require.NoError(t, err)
		require.NoError(t, objects.CreateBucket(t.Context(), "bucket"))
		time.Sleep(30 * time.Second)
		cluster.configs["b2"].JournalDisk.ClearFaults()
		cluster.waitUntilHealthy()
		require.Same(t, expected, cluster.nodes["b2"].stores.GetDirectory())
	})
}

func TestRunningNodeRepairsBothCopiesOfALabel(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		damaged := cluster.configs["b2"].JournalDisk
		for _, name := range labelFileNames {
			require.NoError(t, damaged.FlipBits(damaged.Join(name), 0))
		}
		time.Sleep(labelCheckInterval)
		config := cluster.stopNode("b2")
		cluster.startNode(config)
		require.NoError(t, config.JournalDisk.Err())
	})
}

func TestStoresSurviveAllJournalDisksFilling(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		for _, config := range cluster.configs {
			config.JournalDisk.SetFull(true)
		}
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
		defer cancel()
		objects, err := cluster.nodes["a1"].GetObjects()
		require.NoError(t, err)
		require.Error(t, objects.CreateBucket(ctx, "bucket"))
		time.Sleep(30 * time.Second)
		for _, config := range cluster.configs {
			config.JournalDisk.SetFull(false)
		}
		cluster.waitUntilHealthy()
	})
}

func TestFirstSeedWithEmptyDisksRejoinsItsCluster(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		expected := cluster.waitUntilHealthy().ClusterID
		for _, name := range []string{"a1", "a2", "a3"} {
			cluster.stopNode(name)
		}
		for _, name := range []string{"a1", "a2", "a3"} {
			cluster.startNode(cluster.newConfig(name))
		}
		status := cluster.waitUntilHealthy()
		require.Len(t, status.Nodes, 9)
		require.Equal(t, expected, cluster.nodes["a1"].services.Load().view.Snapshot().ClusterId)
	})
}

func TestVotersLeaveLostNodeForNewOne(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.stopNode("a2")
		cluster.startNode(cluster.newConfig("a4"))
		for _, shard := range cluster.waitUntilHealthy().Shards {
			require.Equal(t, []string{"a1", "a3", "a4"}, shard.Voters[:3])
		}
	})
}

func TestStartRefusesForeignDisksAndChangesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		own, other := cluster.stopNode("a2"), cluster.stopNode("a3")
		newer := own.Disks[1].Clone()
		require.NoError(t, (&nodeDisk{Disk: newer, label: diskLabel{FormatVersion: 3, Label: "x"}}).writeLabel())
		for expected, change := range map[string]func(*Config){
			`belongs to node "a3"`: func(config *Config) { config.Disks[1] = other.Disks[1] },
			`belongs to zone "a"`:  func(config *Config) { config.Zone = "b" },
			"it is a copy":         func(config *Config) { config.Disks[1] = own.Disks[0].Clone() },
			"format version 3":     func(config *Config) { config.Disks[1] = newer },
		} {
			config, empty := own, disk.NewMemory()
			config.Disks = append(slices.Clone(own.Disks), empty)
			change(&config)
			_, err := cluster.tryStartNode(config)
			require.ErrorContains(t, err, expected)
			names, err := empty.FS().List(empty.Path())
			require.NoError(t, err)
			require.Empty(t, names)
		}
		cluster.startNode(own)
		own.ListenAddress = "second process"
		_, err := cluster.tryStartNode(own)
		require.ErrorContains(t, err, "in use by another process")
	})
}

func TestClusterRefusesDuplicateNameAndUnknownZone(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		duplicate := cluster.newConfig("a9")
		duplicate.Name = "a2"
		for expected, config := range map[string]Config{"in use by the running node": duplicate, "the zones of the cluster": cluster.newConfig("d1")} {
			refused := cluster.startNode(config)
			cluster.waitUntil(func() error {
				if refused.Err() == nil {
					return io.ErrNoProgress
				}
				return nil
			})
			require.ErrorContains(t, refused.Err(), expected)
		}
		require.Len(t, cluster.waitUntilHealthy().Nodes, 9)
	})
}

func TestAddedDiskJoinsAtRestart(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		config := cluster.stopNode("a1")
		config.Disks = append(config.Disks, disk.NewMemory())
		cluster.startNode(config)
		disks := cluster.waitUntilHealthy().Nodes[0].Disks
		require.Len(t, disks, 3)
		for _, added := range disks {
			require.Equal(t, "active", added.State)
		}
	})
}

func TestDamagedStoreOfTheControllerIsReplaced(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		controller := cluster.nodes[cluster.waitUntilHealthy().Shards[0].Leader]
		damaged := controller.stores.GetDirectory()
		// A store without its log opens, like one whose disk was rolled back.
		logDirectory := damaged.Disk.Join(damaged.GetName(), "log")
		names, err := damaged.Disk.FS().List(logDirectory)
		require.NoError(t, err)
		for _, name := range names {
			if strings.HasSuffix(name, ".log") {
				require.NoError(t, damaged.Disk.FS().Remove(path.Join(logDirectory, name)))
			}
		}
		require.ErrorIs(t, controller.services.Load().scrubJournal(t.Context()), journal.ErrCorrupt)
		cluster.waitUntilHealthy()
		require.NotEqual(t, damaged.Nonce, controller.stores.GetDirectory().Nonce)
	})
}
