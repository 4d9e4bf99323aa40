package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/control/incarnation"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/node/journalstore"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var firstGroup, secondGroup = []string{"a1", "a2", "b1"}, []string{"b3", "c2", "c3"}

func (c *testCluster) tryRecovery(ctx context.Context, name string, options admin.RecoverOptions) error {
	recoverer, err := c.nodes[name].GetRecoverer()
	require.NoError(c.t, err)
	recovery, err := recoverer.Recover(ctx, options)
	for _, shard := range recovery.Shards {
		if !shard.IsRebuilt {
			err = errors.Join(err, fmt.Errorf("shard %d was not rebuilt: %s", shard.ID, shard.Error))
		}
	}
	return err
}

// tryForcedRecovery is 'tyto recover --confirm --accept-data-loss' on the named node.
func (c *testCluster) tryForcedRecovery(ctx context.Context, name string) error {
	return c.tryRecovery(ctx, name, admin.RecoverOptions{Confirm: true, AcceptDataLoss: true})
}

// forceRecovery waits until the shards of the named node count as lost, and rebuilds them.
func (c *testCluster) forceRecovery(name string) {
	c.runFor(2 * journal.LostShardDelay)
	require.NoError(c.t, c.tryForcedRecovery(c.t.Context(), name))
}

func (c *testCluster) isolate(group []string) { c.network.Partition(group, c.listOtherNodes(group...)) }

// buildChildIncarnation returns a child of the incarnation of group[0] whose members are the open stores of group.
func (c *testCluster) buildChildIncarnation(group []string) *topology.ClusterIncarnation {
	var stores []topology.StoreID
	for _, name := range group {
		stores = append(stores, c.nodes[name].GetStore().ID())
	}
	return incarnation.NewChild(c.getView(group[0]), nil, stores, time.Now())
}

// recoveryScenario has the object "key" in the bucket "bucket", whose content names the history that wrote it last.
type recoveryScenario struct {
	*testCluster
	// loserCopyCount is the number of replicas that had the version of "key" that only excluded stores reference.
	loserCopyCount int
}

// padContent makes an object too large for its record.
func padContent(content string) string { return fmt.Sprintf("%-20000s", content) }

// write stores content in an extent of its own.
func (s *recoveryScenario) write(name, content string) {
	s.waitUntil(func() error {
		if _, err := s.nodes[name].GetObjects(); err != nil {
			return err
		}
		return s.putObject(name, "bucket", "key", padContent(content))
	})
	s.nodes[name].services.Load().extentWriter.RotateExtents()
	s.runFor(2 * time.Second)
}

// writeToLoser is write for a history that a forced recovery will exclude.
func (s *recoveryScenario) writeToLoser(name string) {
	s.write(name, "loser")
	s.loserCopyCount = s.countCopies("loser")
	require.Positive(s.t, s.loserCopyCount)
}

// countCopies searches the files of the running nodes, since the history that has content may move it to another extent.
func (s *recoveryScenario) countCopies(content string) (count int) {
	for _, running := range s.nodes {
		for _, device := range running.dataDisks {
			names, _ := device.FS().List(device.Join(store.DirectoryName))
			for _, name := range names {
				if stored, _ := device.ReadFile(device.Join(store.DirectoryName, name)); bytes.Contains(stored, []byte(padContent(content))) {
					count++
				}
			}
		}
	}
	return count
}

// reclaimSpace lets the scrub of every running node, and two passes of compaction, delete what they can.
func (s *recoveryScenario) reclaimSpace(name string) {
	for range 2 {
		_, err := s.nodes[name].services.Load().repair.Scrub(s.t.Context(), s.getView(name).Snapshot().Nodes)
		require.NoError(s.t, err)
		s.runFor(11 * time.Second)
	}
}

// waitForOneHistory returns the status once every node serves expected in one incarnation, and every store has been judged.
func (s *recoveryScenario) waitForOneHistory(expected string) (status *admin.Status) {
	s.waitUntil(func() (err error) {
		for name, running := range s.nodes {
			if err := running.CheckReady(); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			if actual := strings.TrimSpace(s.getContentOrError(name, "bucket", "key")); actual != expected {
				return fmt.Errorf("%s returned %q, expected %q", name, actual, expected)
			}
			if !running.keeper.GetState().EqualVT(s.nodes["c3"].keeper.GetState()) {
				return fmt.Errorf("%s and c3 are in different incarnations", name)
			}
		}
		if status, err = admin.GetStatus(s.t.Context(), s.nodes["c3"]); err != nil {
			return err
		}
		if status.DeletionHold != nil && !slices.Equal(status.DeletionHold.Nodes, listDivergedNodes(status)) {
			return fmt.Errorf("the hold waits for %v, and %v have diverged", status.DeletionHold.Nodes, listDivergedNodes(status))
		}
		return nil
	})
	return status
}

func listDivergedNodes(status *admin.Status) (names []string) {
	for _, node := range status.Nodes {
		if len(node.DivergedShards) > 0 {
			names = append(names, node.Name)
		}
	}
	return names
}

// requireNoService fails if one of names acknowledges or answers a request, also after a restart without any contact.
func (s *recoveryScenario) requireNoService(names []string) {
	s.runFor(5 * time.Second)
	s.isolate(names)
	s.startNodes(s.stopNodes(names))
	s.runFor(10 * time.Second)
	for _, name := range names {
		require.ErrorContains(s.t, s.nodes[name].CheckReady(), "has excluded this node", name)
		require.Contains(s.t, s.getContentOrError(name, "bucket", "key"), "has excluded this node", name)
		_, err := s.nodes[name].findAccessKey("any")
		require.Error(s.t, err, name)
	}
	s.network.Heal()
}

// recoverTwoGroups stops the other nodes and returns them. The second group has the higher incarnation. The groups stay partitioned.
func (s *recoveryScenario) recoverTwoGroups() (others []Config) {
	others = s.stopNodes(s.listOtherNodes(slices.Concat(firstGroup, secondGroup)...))
	s.network.Partition(firstGroup, secondGroup)
	s.forceRecovery("a1")
	s.forceRecovery("c3")
	return others
}

var fourSurvivors, fiveOthers = []string{"a3", "b3", "c2", "c3"}, []string{"a1", "a2", "b1", "b2", "c1"}

// Every scenario must end with the history that wrote "winner", and with the bytes of each write to a loser intact.
func TestForcedRecoveriesEndWithOneHistory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		run func(*recoveryScenario)
		// diverged are the nodes whose excluded stores have entries that the winner lacks.
		diverged []string
	}{
		"AbsentNodesReturn": {run: func(s *recoveryScenario) {
			absent := s.stopNodes(fiveOthers)
			s.forceRecovery("c3")
			s.write("c3", "winner")
			s.startNodes(absent)
		}},
		"OneZoneSurvives": {run: func(s *recoveryScenario) {
			s.write("c3", "winner")
			absent := s.stopNodes(slices.Concat(zoneA, zoneB))
			s.forceRecovery("c3")
			s.startNodes(absent)
		}},
		"ExcludedMajorityKeepsServing": {diverged: fiveOthers, run: func(s *recoveryScenario) {
			s.addGateway("g1")
			s.addGateway("g2")
			s.isolate(append([]string{"g1"}, fourSurvivors...))
			s.forceRecovery("g1")
			s.write("g1", "winner")
			s.writeToLoser("g2")
			s.network.Heal()
		}},
		"MembersHoldTheBytesOfALostWrite": {diverged: fiveOthers, run: func(s *recoveryScenario) {
			backups := s.stopNodes(fourSurvivors)
			s.startNodes(backups)
			s.waitUntilHealthy()
			s.writeToLoser("c3")
			survivors, absent := s.stopNodes(fourSurvivors), s.stopNodes(fiveOthers)
			for index := range survivors {
				survivors[index].JournalDisk = backups[index].JournalDisk
			}
			s.startNodes(survivors)
			s.forceRecovery("c3")
			s.write("c3", "winner")
			s.reclaimSpace("c3")
			s.startNodes(absent)
		}},
		"CompetingRecoveries": {diverged: firstGroup, run: func(s *recoveryScenario) {
			splitKey := s.getSplitKey()
			others := s.recoverTwoGroups()
			// Both histories create a bucket of one name, and the loser has the higher generations and map version.
			for _, name := range []string{"a1", "c3"} {
				s.waitUntil(func() error { return s.getObjects(name).CreateBucket(s.t.Context(), "both") })
				s.waitUntil(func() error { return s.putObject(name, "both", "key", name) })
			}
			s.splitShardOn(firstGroup, splitKey, 1000)
			s.writeToLoser("a1")
			s.write("c3", "winner")
			s.network.Heal()
			s.startNodes(others)
			// A lookup of the loser's bucket ID in the winner's shard would find no key.
			s.waitUntil(func() error {
				content := s.getContentOrError("a1", "both", "key")
				require.NotContains(s.t, content, object.ErrNoSuchKey.Error())
				if content != "c3" {
					return fmt.Errorf("a1 returned %q, expected \"c3\"", content)
				}
				return nil
			})
			s.waitForOneHistory("winner")
			require.NoError(s.t, s.putObject("a1", "both", "key", "new"))
			require.Equal(s.t, "new", s.getContentOrError("c3", "both", "key"))
		}},
		"WinnerSplitsAShard": {diverged: firstGroup, run: func(s *recoveryScenario) {
			splitKey := s.getSplitKey()
			others := s.recoverTwoGroups()
			s.writeToLoser("a1")
			s.splitShardOn(secondGroup, splitKey, 1000)
			s.write("c3", "winner")
			s.network.Heal()
			s.startNodes(others)
			s.waitForOneHistory("winner")
			require.Equal(s.t, topology.ShardID(1000), s.getView("a1").Snapshot().FindShard(splitKey).Id)
		}},
		"RepeatedRecoveries": {diverged: []string{"a2", "a3", "b2", "b3", "c2", "c3"}, run: func(s *recoveryScenario) {
			absent := s.stopNodes(fiveOthers)
			s.forceRecovery("c3")
			s.startNodes(absent[:4]) // c1 misses both recoveries.
			s.waitForVoterCount(8)
			s.isolate([]string{"a1", "b1"})
			s.forceRecovery("a1")
			s.writeToLoser("c3")
			s.network.Heal()
			s.startNodes(absent[4:])
			s.startNode(s.newConfig("a4"))
			s.write("a4", "winner")
		}},
		"WinnerIsDownAndReturns": {diverged: firstGroup, run: func(s *recoveryScenario) {
			others := s.recoverTwoGroups()
			s.writeToLoser("a1")
			s.write("c3", "winner")
			winners := s.stopNodes(secondGroup[:2])
			s.runFor(5 * time.Second)
			s.network.Heal()
			s.requireNoService(firstGroup)
			s.startNodes(slices.Concat(winners, others))
		}},
		"SupersededSideIsKept": {diverged: secondGroup, run: func(s *recoveryScenario) {
			others := s.recoverTwoGroups()
			s.write("a1", "winner")
			s.writeToLoser("c3")
			others = append(others, s.stopNodes(secondGroup[:2])...)
			s.runFor(5 * time.Second)
			s.network.Heal()
			s.runFor(5 * time.Second)
			require.Error(s.t, s.nodes["a1"].checkSuperseded())
			others = append(others, s.stopNode("c3"))
			s.forceRecovery("a1")
			s.startNodes(others)
		}},
		"MistakenRecoveryIsUndoneAfterTheRejoin": {diverged: nineNodes, run: func(s *recoveryScenario) {
			s.isolate([]string{"c3"})
			s.forceRecovery("c3")
			s.write("a1", "winner")
			s.network.Heal()
			s.waitForVoterCount(len(nineNodes))
			s.writeToLoser("c3")
			configs := s.stopNodes(nineNodes)
			s.startWithKeptStores(configs[:8])
			s.forceRecovery("a1")
			s.startNodes(configs[8:])
		}},
		"AbandonedRecoveriesReturn": {diverged: []string{"a1"}, run: func(s *recoveryScenario) {
			s.isolate([]string{"a1"})
			s.forceRecovery("a1")
			s.adoptChildIncarnation([]string{"a1"})
			absent := s.stopNodes(fiveOthers)
			s.network.Heal()
			s.forceRecovery("c3")
			s.write("c3", "winner")
			s.startNodes(absent)
		}},
		"ForkOfAnEarlierRelease": {diverged: secondGroup, run: func(s *recoveryScenario) {
			others := s.stopNodes(s.listOtherNodes(slices.Concat(firstGroup, secondGroup)...))
			s.network.Partition(firstGroup, secondGroup)
			s.runFor(2 * journal.LostShardDelay)
			s.rebuildWithoutExclusion("a1")
			s.rebuildWithoutExclusion("c3")
			s.write("a1", "winner")
			s.writeToLoser("c3")
			s.network.Heal()
			s.runFor(10 * time.Second)
			others = append(others, s.stopNodes(secondGroup)...)
			s.startNodes(s.stopNodes(firstGroup))
			s.forceRecovery("a1")
			s.startNodes(others)
		}},
		"CrashDuringTheAdoption": {run: func(s *recoveryScenario) {
			absent := s.stopNodes(fiveOthers)
			s.runFor(5 * time.Second)
			require.NoError(s.t, s.nodes["c3"].stores.Adopt(s.buildChildIncarnation(fourSurvivors)))
			s.startNodes(s.stopNodes(fourSurvivors))
			s.runFor(3 * time.Second)
			for _, name := range fourSurvivors {
				require.EqualValues(s.t, 1, s.getView(name).GetIncarnation().GetId().GetNumber(), name)
			}
			s.forceRecovery("a3")
			s.write("c3", "winner")
			s.startNodes(absent)
		}},
		"CrashDuringTheRebuilds": {run: func(s *recoveryScenario) {
			absent := s.stopNodes(fiveOthers)
			s.runFor(2 * journal.LostShardDelay)
			s.interruptForcedRecovery("c3")
			s.startNodes(s.stopNodes(fourSurvivors))
			s.startNodes(absent)
			s.runFor(2 * journal.LostShardDelay)
			if len(journal.FindLostShards(s.t.Context(), s.nodes["c3"].transport, s.getView("c3"))) > 0 {
				require.NoError(s.t, s.tryForcedRecovery(s.t.Context(), "c3"))
			}
			s.write("c3", "winner")
		}},
		"ConcurrentCommands": {run: func(s *recoveryScenario) {
			absent := s.stopNodes(fiveOthers)
			s.network.Partition([]string{"a3"}, []string{"c3"})
			s.runFor(2 * journal.LostShardDelay)
			errs := make([]error, 2)
			var commands sync.WaitGroup
			for index, name := range []string{"a3", "c3"} {
				commands.Go(func() { errs[index] = s.tryForcedRecovery(s.t.Context(), name) })
			}
			commands.Wait()
			require.Len(s.t, slices.DeleteFunc(errs, func(err error) bool { return err == nil }), 1, errs)
			s.network.Heal()
			s.startNodes(absent)
			s.write("b3", "winner")
		}},
		"MemberIsRolledBackToBeforeTwoAdoptions": {run: func(s *recoveryScenario) {
			absent := s.stopNodes(fiveOthers)
			s.runFor(5 * time.Second)
			backup := s.stopNodes([]string{"a3"})
			s.startNodes(backup)
			s.forceRecovery("c3")
			s.adoptChildIncarnation(fourSurvivors)
			s.write("c3", "winner")
			expectedStore := s.nodes["a3"].GetStore().ID()
			s.stopNode("a3")
			s.startNodes(slices.Concat(backup, absent))
			s.waitForOneHistory("winner")
			require.Equal(s.t, expectedStore, s.nodes["a3"].GetStore().ID())
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				s := &recoveryScenario{testCluster: cluster}
				require.NoError(t, s.getObjects("c3").CreateBucket(t.Context(), "bucket"))
				s.write("c3", "initial")
				test.run(s)
				require.Equal(t, test.diverged, listDivergedNodes(s.waitForOneHistory("winner")))
				if len(test.diverged) > 0 {
					s.waitForVoterCount(len(nineNodes))
					s.reclaimSpace("c3")
					require.GreaterOrEqual(t, s.countCopies("loser"), s.loserCopyCount)
					s.setExcludedStoresAside(test.diverged)
				}
				s.waitUntilHealthy()
				require.Nil(t, s.waitForOneHistory("winner").DeletionHold)
				s.waitUntil(s.checkOneStorePerNode)
			})
		})
	}
}

func (c *testCluster) waitForVoterCount(expected int) {
	c.waitUntil(func() error {
		for _, shard := range c.getView("c3").Snapshot().Shards {
			if len(shard.Voters) != expected {
				return fmt.Errorf("shard %d has %d voters, expected %d", shard.Id, len(shard.Voters), expected)
			}
		}
		return nil
	})
}

func (s *recoveryScenario) checkOneStorePerNode() error {
	for name, running := range s.nodes {
		if count := len(running.stores.ListDirectories()); count != min(1, len(running.disks)) {
			return fmt.Errorf("%s has %d journal stores", name, count)
		}
	}
	return nil
}

// listStoreNames returns the oldest store first.
func listStoreNames(t *testing.T, device *disk.Disk) []string {
	names, err := device.FS().List(device.Path())
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, journalstore.DirectoryPrefix) })
}

// startWithKeptStores starts each node with a file "keep" in its oldest store.
func (c *testCluster) startWithKeptStores(configs []Config) {
	for _, config := range configs {
		oldest := listStoreNames(c.t, config.JournalDisk)[0]
		require.NoError(c.t, config.JournalDisk.WriteFileAtomic(config.JournalDisk.Join(oldest, "keep"), nil))
	}
	c.startNodes(configs)
}

// setExcludedStoresAside restarts the named nodes with each store but the open one renamed.
func (c *testCluster) setExcludedStoresAside(names []string) {
	var openStores []string
	for _, name := range names {
		c.waitUntil(func() error { return c.nodes[name].services.Load().scrubJournal(c.t.Context()) })
		openStores = append(openStores, c.nodes[name].stores.GetDirectory().GetName())
	}
	configs := c.stopNodes(names)
	for index, config := range configs {
		device := config.JournalDisk
		for _, name := range listStoreNames(c.t, device) {
			if name != openStores[index] {
				require.NoError(c.t, device.FS().Rename(device.Join(name), device.Join("diverged-"+name)))
			}
		}
	}
	c.startNodes(configs)
}

// interruptForcedRecovery cancels the command as soon as it has rebuilt a shard.
func (c *testCluster) interruptForcedRecovery(name string) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	local := c.nodes[name].GetStore()
	isRebuilt := func(replica *journal.Replica) bool {
		return replica.Shard().GetGeneration() > journal.RebuildGenerationStep
	}
	go func() {
		for !slices.ContainsFunc(local.Replicas(), isRebuilt) && clock.Sleep(ctx, time.Millisecond) {
		}
		cancel()
	}()
	c.network.SetDefaultConditions(rpc.Conditions{Delay: 2 * time.Millisecond})
	defer c.network.SetDefaultConditions(rpc.Conditions{})
	require.Error(c.t, c.tryForcedRecovery(ctx, name))
}

func (s *recoveryScenario) getSplitKey() []byte {
	bucket, err := s.nodes["c3"].services.Load().metadataClient.GetBucket(s.t.Context(), "bucket")
	require.NoError(s.t, err)
	return keys.EncodeObject(bucket.Id, "k")
}

// splitShardOn splits the shard of splitKey in the history that group serves.
func (c *testCluster) splitShardOn(group []string, splitKey []byte, newShardID topology.ShardID) {
	c.waitUntil(func() error {
		for _, name := range group {
			for _, replica := range c.nodes[name].GetStore().Replicas() {
				if replica.LeaderTerm() != 0 && replica.Shard().Contains(splitKey) {
					return replica.Split(c.t.Context(), splitKey, newShardID)
				}
			}
		}
		return fmt.Errorf("no node of %v leads the shard of key %q", group, splitKey)
	})
}
