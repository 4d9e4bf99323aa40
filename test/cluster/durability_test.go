package cluster_test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/internal/workload"
	"github.com/tyto-store/tyto/test/clustertest"
)

func TestAcknowledgedWritesSurviveKillOfEveryNode(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	load := cluster.StartLoad(clustertest.WriteHeavy)
	for range 2 {
		cluster.Apply(cluster.Kill, devcluster.AllNodes)
		load.Stop()
		cluster.Apply(cluster.Restart, devcluster.AllNodes)
		load.Verify()
		load.Resume()
		load.WaitForProgress(cluster.GetNodes(devcluster.AllNodes))
	}
	load.Verify()
}

func restartNodes(cluster *clustertest.Cluster, nodes []devcluster.Node) {
	for _, node := range nodes {
		cluster.Apply(cluster.Restart, node.Name)
	}
}

func TestAcknowledgedWritesSurviveLossOfZoneAndDataDisk(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	load := cluster.StartLoad(clustertest.WriteHeavy)
	// All nodes stop at once, so that nothing is copied after the loss and no cache survives it.
	cluster.Apply(cluster.Kill, devcluster.AllNodes)
	load.Stop()
	require.NoError(t, os.RemoveAll(cluster.GetNodes("b2")[0].Disks[0]))
	restartNodes(cluster, cluster.GetOtherNodes("a"))
	load.Verify()

	load.Resume()
	load.WaitForProgress(cluster.GetOtherNodes("a"))
	load.Verify()
}

func TestAcknowledgedWritesSurviveLossOfZoneAndJournalDisk(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	load := cluster.StartLoad(clustertest.WriteHeavy)
	leader := cluster.GetNodes(cluster.GetObjectLeaders()...)[0]
	zone := cluster.GetOtherNodes(leader.Zone)[0].Zone
	cluster.Apply(cluster.Kill, leader.Name, zone)
	require.NoError(t, cluster.ReplaceDisk(t.Context(), leader.Name, admin.JournalDisk))
	load.WaitForProgress(cluster.GetOtherNodes(zone))
	load.Verify()

	cluster.WaitForStatus(func(status *admin.Status) error {
		for _, shard := range status.Shards {
			if shard.LiveVoters != 6 {
				return fmt.Errorf("shard %d has %d live voters, expected 6", shard.ID, shard.LiveVoters)
			}
		}
		return nil
	})
	cluster.Apply(cluster.Kill, devcluster.AllNodes)
	restartNodes(cluster, cluster.GetOtherNodes(zone))
	load.Verify()
}

// crashWithLossOfZoneAndJournalDisk leaves all nodes down, and returns those outside the lost zone.
func crashWithLossOfZoneAndJournalDisk(t *testing.T) (*clustertest.Cluster, *clustertest.Load, []devcluster.Node) {
	cluster := clustertest.Start(t, devcluster.Config{Nodes: 9}) // Only then is the lost disk a voter of every shard.
	load := cluster.StartLoad(clustertest.WriteHeavy)
	leader := cluster.GetNodes(cluster.GetObjectLeaders()...)[0]
	zone := cluster.GetOtherNodes(leader.Zone)[0].Zone
	survivors := cluster.GetOtherNodes(zone)
	cluster.Apply(cluster.Kill, devcluster.AllNodes)
	load.Stop()
	require.NoError(t, os.RemoveAll(leader.JournalDisk))
	return cluster, load, survivors
}

func TestAcknowledgedWritesSurviveCrashWithLossOfZoneAndJournalDisk(t *testing.T) {
	cluster, load, survivors := crashWithLossOfZoneAndJournalDisk(t)
	restartNodes(cluster, survivors)
	load.Verify()
	load.Resume()
	load.WaitForProgress(survivors)
	load.Verify()
}

func TestAcknowledgedWritesSurviveRebootWithLossOfZoneAndJournalDisk(t *testing.T) {
	cluster, load, survivors := crashWithLossOfZoneAndJournalDisk(t)
	cluster.DropMarkers(devcluster.AllNodes)
	restartNodes(cluster, survivors)

	t.Log("five rebooted voters cannot elect a leader (I3): every request gets 503")
	restartTime := time.Now()
	load.Resume()
	clustertest.WaitUntil(t, func() error {
		// Without --confirm, the command fails exactly when it lists a lost shard.
		if output, _ := runCommand(t, cluster, "recover"); !strings.Contains(output, "Writes may be missing, but only if the journal disk") {
			return fmt.Errorf("tyto recover lists no lost shard: %s", output)
		}
		return nil
	})
	output, err := runCommand(t, cluster, "status")
	require.Error(t, err)
	require.Contains(t, output, "tyto recover")
	require.Contains(t, output, "wait for their voters on")
	load.Stop()
	refusedKinds := map[history.Kind]bool{}
	for _, result := range load.GetResults(restartTime) {
		if result.Status != 0 {
			require.Equal(t, http.StatusServiceUnavailable, result.Status, result)
			refusedKinds[result.Kind] = true
		}
	}
	require.True(t, refusedKinds[history.Get] && refusedKinds[history.Put], "expected 503 for GET and PUT, actual %v", refusedKinds)

	t.Log("the rebuild needs the operator's consent, and loses nothing because no disk was rolled back")
	output, err = runCommand(t, cluster, "recover", "--confirm")
	require.Error(t, err, output)
	require.NotContains(t, output, "Rebuilt from")
	output, err = runCommand(t, cluster, "recover", "--confirm", "--assume-intact-disks")
	require.NoError(t, err, output)
	load.Verify()
	load.Resume()
	load.WaitForProgress(survivors)
	load.Verify()
}

func TestServiceContinuesWhenZoneAndDiskFailUnderLoad(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	load := cluster.StartLoad(clustertest.WriteHeavy)
	cluster.Apply(cluster.Kill, "b")
	cluster.InjectFault(admin.Fault{Action: admin.FaultFailDisk, Disk: admin.JournalDisk}, "a3")
	load.WaitForProgress(cluster.GetOtherNodes("b"))
	cluster.InjectFault(admin.Fault{Action: admin.FaultFailDisk, Disk: "1"}, "c1")
	load.WaitForProgress(cluster.GetOtherNodes("b"))
	load.Verify()
}

func TestCorruptReplicasAreNeverServed(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	load := cluster.PrepareLoad(workload.Config{Sizes: "full", Objects: 100, Mix: "1:0:0"})
	// The restart empties the caches, so that every read goes to a disk.
	corruptAndRestart := func(targets ...string) {
		for _, disk := range []string{"0", "1"} {
			cluster.InjectFault(admin.Fault{Action: admin.FaultCorruptDisk, Disk: disk}, targets...)
		}
		cluster.Apply(cluster.Restart, devcluster.AllNodes)
		cluster.Apply(cluster.WaitUntilReady, devcluster.AllNodes)
	}

	t.Log("up to three of the four first copies are corrupt: every object is readable")
	corruptAndRestart("a", "b1")
	load.Verify()

	t.Log("every copy is corrupt: reads fail")
	corruptAndRestart(devcluster.AllNodes)
	since := time.Now()
	load.Start(clustertest.GetDefaultRate())
	clustertest.WaitUntil(t, func() error {
		failureCount := 0
		for _, result := range load.GetResults(since) {
			if result.Kind == history.Get && result.Status >= 500 {
				failureCount++
			}
		}
		if failureCount < 100 && load.CheckAnswers() == nil {
			return fmt.Errorf("%d reads have failed, expected 100", failureCount)
		}
		return nil
	})
	load.Stop()
	require.NoError(t, load.CheckAnswers())
}
