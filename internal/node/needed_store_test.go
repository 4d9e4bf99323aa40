package node

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// storeFaultScenario is a cluster with one object, and some nodes that hold voters of the object's shard.
// If the cluster has spare nodes, they hold no voter of the root shard.
type storeFaultScenario struct {
	*testCluster
	bucket  string
	victims []string
}

func runStoreFaultScenario(t *testing.T, nodeCount, victimCount int, test func(*testing.T, *storeFaultScenario)) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		for index := range nodeCount {
			cluster.startNode(cluster.newConfig(fmt.Sprintf("%c%d", 'a'+index%3, index/3+1)))
		}
		cluster.waitUntilHealthy()
		time.Sleep(time.Minute)
		snapshot, s := cluster.getView("a1").Snapshot(), &storeFaultScenario{testCluster: cluster}
		for index := 0; len(s.victims) < victimCount; index++ {
			require.Less(t, index, 50)
			s.bucket, s.victims = fmt.Sprint("bucket", index), nil
			bucket, err := cluster.nodes["a1"].services.Load().metadataClient.CreateBucket(t.Context(), s.bucket)
			require.NoError(t, err)
			for _, voter := range snapshot.FindShard(keys.EncodeObject(bucket.Id, "key")).Voters {
				if len(s.victims) < victimCount && (nodeCount == 9 || !slices.Contains(snapshot.Shards[0].Voters, voter)) {
					s.victims = append(s.victims, snapshot.FindNode(topology.GetStoreNode(voter)).Name)
				}
			}
		}
		require.NoError(t, cluster.putObject("a1", s.bucket, "key", "content"))
		test(t, s)
		require.Equal(t, "content", cluster.getContentOrError("b1", s.bucket, "key"))
		cluster.waitUntilHealthy()
	})
}

func (s *storeFaultScenario) setJournalDisksFull(isFull bool) {
	for _, name := range s.victims {
		s.configs[name].JournalDisk.SetFull(isFull)
	}
}

// No disk loses or damages a byte. Some journal disks are full for three minutes.
func TestShardRecoversAfterItsJournalDisksWereFull(t *testing.T) {
	t.Parallel()
	for _, counts := range [][2]int{{9, 5}, {18, 5}, {18, 9}} {
		t.Run(fmt.Sprint(counts[1], " of ", counts[0], " nodes"), func(t *testing.T) {
			runStoreFaultScenario(t, counts[0], counts[1], func(t *testing.T, s *storeFaultScenario) {
				s.setJournalDisksFull(true)
				require.Error(t, s.putObject("a1", s.bucket, "other", "content"))
				time.Sleep(3 * time.Minute)
				require.Equal(t, "content", s.getContentOrError("b1", s.bucket, "key"), "the stores must have moved to data disks")
				s.setJournalDisksFull(false)
				time.Sleep(time.Minute)
				s.startNodes(s.stopNodes(slices.Collect(maps.Keys(s.nodes))))
				time.Sleep(time.Minute)
			})
		})
	}
}

func TestNodesWithOnlyFullDisksKeepTheirStoresAndLoseTheReplaceableVoters(t *testing.T) {
	runStoreFaultScenario(t, 18, 5, func(t *testing.T, s *storeFaultScenario) {
		setFull := func(names []string, isFull bool) {
			for _, name := range names {
				for _, filled := range s.nodes[name].disks {
					filled.SetFull(isFull)
				}
			}
		}
		setFull(s.victims, true)
		require.Error(t, s.putObject("a1", s.bucket, "other", "content"))
		time.Sleep(3 * time.Minute)
		setFull(s.victims[1:], false)
		s.waitUntil(func() error {
			if view := s.getView(s.victims[0]); control.CountVoters(view.Snapshot().Map, view.SelfID()) > 0 {
				return errors.New("the full node still has voters")
			}
			return nil
		})
	})
}

func TestStoreOutlastsAShortageOfDescriptors(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		victim := cluster.nodes["b2"]
		expected := victim.stores.GetDirectory()
		expected.Disk.SetDescriptorShortage(true)
		require.Error(t, victim.services.Load().scrubJournal(t.Context()))
		time.Sleep(3 * time.Minute)
		require.Zero(t, cluster.getView("b2").Self().StoreId)
		expected.Disk.SetDescriptorShortage(false)
		cluster.waitUntilHealthy()
		require.Same(t, expected, victim.stores.GetDirectory())
	})
}

func TestShardRecoversAfterAStartWithoutItsJournalDisks(t *testing.T) {
	runStoreFaultScenario(t, 18, 5, func(_ *testing.T, s *storeFaultScenario) {
		mounted := s.stopNodes(s.victims)
		for _, config := range mounted {
			config.JournalDisk = disk.NewMemory()
			config.JournalDisk.Fail() // A new store would be on a data disk, and so outlast the mount.
			s.startNode(config)
		}
		time.Sleep(30 * time.Second)
		for index, config := range s.stopNodes(s.victims) {
			config.JournalDisk = mounted[index].JournalDisk
			s.startNode(config)
		}
		s.waitUntilHealthy()
	})
}

func TestShardRecoversWhenItsFailedDisksWorkAfterARestart(t *testing.T) {
	runStoreFaultScenario(t, 18, 5, func(_ *testing.T, s *storeFaultScenario) {
		for _, name := range s.victims {
			s.configs[name].JournalDisk.Fail()
		}
		time.Sleep(30 * time.Second)
		s.startNodes(s.stopNodes(s.victims))
		s.waitUntilHealthy()
	})
}

func TestShardOutlivesOneCorruptFileInMostOfItsStores(t *testing.T) {
	runStoreFaultScenario(t, 18, 5, func(t *testing.T, s *storeFaultScenario) {
		s.startNodes(s.stopNodes(s.victims)) // Flushes the databases, and starts new log segments.
		s.waitUntilHealthy()
		for _, name := range s.victims {
			store := s.nodes[name].stores.GetDirectory()
			segments, err := store.Disk.FS().List(store.GetPath() + "/log")
			require.NoError(t, err)
			require.NoError(t, store.Disk.FS().Remove(store.GetPath()+"/log/"+slices.Min(segments)))
			require.ErrorIs(t, s.nodes[name].services.Load().scrubJournal(t.Context()), journal.ErrCorrupt)
		}
		s.waitUntilHealthy()
	})
}

func TestNodesReturnToStoresThatAShardStillNeeds(t *testing.T) {
	runStoreFaultScenario(t, 18, 5, func(_ *testing.T, s *storeFaultScenario) {
		// Each node registers a new store, as it does if the shard loses its majority just after the survey.
		for _, name := range s.victims {
			victim := s.nodes[name]
			victim.stores.SelectNewStore()
			require.NoError(t, victim.GetStore().Close())
		}
		time.Sleep(5 * time.Second)
		s.startNodes(s.stopNodes(s.victims))
		s.waitUntilHealthy()
	})
}
