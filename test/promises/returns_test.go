package promises_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/test/logdamage"
)

// In the episodes of this file, nodes return with a state that the rest of the cluster has superseded.

// runStoppedClocks pauses nodes with their clocks while the leased manifest changes. The loads' requests
// wait in those nodes' sockets, and are read at the resume.
func (s *scenario) runStoppedClocks() {
	s.keepFaults(200*time.Millisecond, time.Second)
	s.stopClocks()
	s.keepFaults(3*time.Second, 4*time.Second)
	s.heal(s.clockZone)
}

// runLaggingZone takes one zone out while the others commit writes. lossZone then loses those writes, and
// returns together with the lagging zone. The third zone has every write, and may be paused meanwhile.
func (s *scenario) runLaggingZone() {
	s.waitForVoters()
	laggingZone := draw(s.random, s.cluster.GetOtherNodes(s.lossZone)).Zone
	journalDisks := slices.DeleteFunc(s.listDisks(s.lossZone), func(candidate diskReference) bool { return candidate.disk != admin.JournalDisk })
	damage := s.corruptLastFrame
	if s.random.IntN(3) != 0 {
		backups := map[diskReference]string{}
		for _, journalDisk := range journalDisks {
			backups[journalDisk] = s.takeBackup(journalDisk)
		}
		damage = func(journalDisk diskReference) {
			s.restoreBackup(journalDisk, backups[journalDisk])
			require.NoError(s.t, os.RemoveAll(backups[journalDisk]))
		}
	}
	s.kill(laggingZone)
	s.waitFor(promiseAvailability, s.expectProgress(s.cluster.GetOtherNodes(laggingZone)))
	s.keepFaults(time.Second, 2*time.Second)
	s.kill(s.lossZone)
	for _, journalDisk := range journalDisks {
		damage(journalDisk)
	}
	// A third zone that is further away loses the elections that do not require its log.
	intactZone := s.cluster.GetOtherNodes(s.lossZone, laggingZone)[0].Zone
	s.inject(admin.Fault{Action: admin.FaultSlowZoneLinks, DelayMilliseconds: 1 + s.random.IntN(50)}, intactZone)
	if s.random.IntN(2) == 0 {
		s.reboot(s.lossZone)
	}
	isHolderAbsent := s.random.IntN(2) == 0
	if isHolderAbsent {
		s.pause(intactZone)
	}
	var restarts errgroup.Group
	for _, zone := range []string{laggingZone, s.lossZone} {
		restarts.Go(func() error { return s.cluster.Restart(s.t.Context(), zone) })
	}
	require.NoError(s.t, restarts.Wait())
	for _, node := range s.cluster.GetOtherNodes(intactZone) {
		*s.states[node.Name] = nodeState{}
	}
	if isHolderAbsent {
		s.keepFaults(19*time.Second, 21*time.Second) // Longer than the restart wait and the absence timeout.
		s.heal(intactZone)
	}
	s.waitFor(promiseRecovery, s.expectProgress(s.nodes))
}

func (s *scenario) corruptLastFrame(journalDisk diskReference) {
	s.countFault("corrupt last log frame", journalDisk)
	opened, err := disk.Open(s.getDiskPath(journalDisk))
	require.NoError(s.t, err)
	for _, path := range s.listJournals(journalDisk) {
		require.NoError(s.t, logdamage.CorruptLastFrame(opened, filepath.Base(path)))
	}
}

// runRebuildDuringReturn reboots the cluster without lossZone and the node of lossDisk, which return
// intact while `tyto recover` runs.
func (s *scenario) runRebuildDuringReturn() {
	s.waitForVoters()
	s.kill(devcluster.AllNodes)
	s.reboot(devcluster.AllNodes)
	survivors := s.cluster.GetOtherNodes(s.lossZone, s.lossDisk.node)
	for _, node := range survivors {
		s.heal(node.Name)
	}
	client := s.cluster.GetAdminClient(survivors[0])
	var origin string
	s.waitFor(promiseRecovery, func() error {
		recovery, err := client.Recover(s.t.Context(), admin.RecoverOptions{})
		lost := recovery.Shards
		if len(lost) == 0 || slices.ContainsFunc(lost, func(shard admin.LostShard) bool { return shard.Error != "" }) {
			return errors.Join(fmt.Errorf("expected shards that can be rebuilt, actual %+v", lost), err)
		}
		origin = lost[0].Survivors[0]
		return nil
	})
	// The shards are small, so only slow links and disks make their rebuild last as long as that of a large one.
	for _, node := range survivors {
		s.inject(admin.Fault{Action: admin.FaultSlowZoneLinks, DelayMilliseconds: 20 + s.random.IntN(150)}, node.Name)
		if node.JournalDisk != "" {
			s.inject(admin.Fault{Action: admin.FaultSlowDisk, Disk: admin.JournalDisk, DelayMilliseconds: 10 + s.random.IntN(60)}, node.Name)
		}
	}
	var command sync.WaitGroup
	defer command.Wait()
	command.Go(func() {
		lost, err := client.Recover(s.t.Context(), admin.RecoverOptions{Confirm: true, AssumeIntactDisks: true})
		s.t.Logf("tyto recover during the return: %+v, error: %v", lost, err)
	})
	s.keepFaults(0, 3*time.Second)
	if s.random.IntN(3) != 0 {
		s.stopNodes(origin)
	}
	s.heal(s.lossZone)
	s.heal(s.lossDisk.node)
	s.keepFaults(4*time.Second, 6*time.Second)
	s.healAll()
	command.Wait()
	s.recoverShards()
}

// runFullJournals fills, for minutes, the journal disks of a majority of one shard. It prefers nodes
// that are no voters of the root shard, so that the controller keeps running if the cluster is large enough.
func (s *scenario) runFullJournals() {
	s.waitForVoters()
	shards := s.cluster.WaitForStatus(func(*admin.Status) error { return nil }).Shards
	isRootVoter := func(name string) bool { return slices.Contains(shards[0].Voters, name) }
	targets := shards[0].Voters
	for _, shard := range shards[1:] {
		if others := slices.DeleteFunc(shard.Voters, isRootVoter); len(others) > voterCount/2 {
			targets = others
		}
	}
	count := min(len(targets), voterCount-s.random.IntN(voterCount/2+1))
	for _, name := range shuffle(s.random, targets)[:count] {
		s.injectDiskFault(admin.FaultFillDisk, diskReference{name, admin.JournalDisk})
	}
	s.keepFaults(detectionLimit, 2*detectionLimit)
	// Minutes of writes with unknown outcomes would make the check of the history too slow.
	for _, load := range s.loads {
		load.Stop()
	}
	s.keepFaults(150*time.Second, 3*time.Minute)
	for _, load := range s.loads {
		load.Resume()
	}
	s.keepFaults(0, time.Second)
}
