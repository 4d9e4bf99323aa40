package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
)

// damage destroys synced data. A run has at most one, and each stays within what the cluster promises
// to survive: one zone plus one disk, or the rollback of one machine or zone.
type damage struct {
	name string
	// schedule adds the damage's events, from the given time of the fault phase on.
	schedule func(s *simulation, start time.Duration)
	// isSilent is set if only a scrub is sure to find the damage.
	isSilent bool
	// excludesLongFaults is set if the damage ends all active faults.
	excludesLongFaults bool
	losesExtentRows    bool
}

var damages = []damage{
	{name: "none", schedule: func(*simulation, time.Duration) {}},
	{name: "rollback", schedule: (*simulation).scheduleRollback, isSilent: true},
	{name: "failed disks", schedule: scheduleDiskDamage((*simulation).failDisk)},
	{name: "empty disks", schedule: scheduleDiskDamage((*simulation).emptyDisk)},
	{name: "corrupt disks", schedule: scheduleDiskDamage((*simulation).corruptDisk), isSilent: true},
	{name: "lost zone and data disk", schedule: scheduleZoneLoss(false)},
	{name: "lost zone and journal disk", schedule: scheduleZoneLoss(true)},
	{name: "lagging zone and rolled-back zone", schedule: scheduleLaggingZone((*simulation).prepareRollback), isSilent: true, excludesLongFaults: true},
	{name: "lagging zone and corrupt last frames", schedule: scheduleLaggingZone((*simulation).prepareFrameCorruption), excludesLongFaults: true},
	{name: "rebuild while a zone returns", schedule: (*simulation).scheduleRebuild},
	{name: "lost extent rows", schedule: (*simulation).scheduleRowLoss, isSilent: true, losesExtentRows: true},
}

// scheduleRollback copies the disks of a running machine, and later restarts it on the copies.
func (s *simulation) scheduleRollback(start time.Duration) {
	s.schedule(start, func() {
		target := s.pickLeader()
		rollBack := s.prepareRollback(target)
		s.schedule(start+pick(s.random, 50*time.Millisecond, time.Second, 5*time.Second), func() {
			restart := s.pickFault("kill", "power loss").inject(s, []*machine{target})
			rollBack()
			restart()
		})
	})
}

// prepareRollback copies the disks of target. rollBack installs the copies, and requires that target is down.
func (s *simulation) prepareRollback(target *machine) (rollBack func()) {
	s.cluster.logger.Warn("FAULT copy disks", "target", target.name)
	var copies []*disk.Disk
	for _, original := range target.disks {
		copies = append(copies, original.CloneAfterPowerLoss(nil))
	}
	return func() {
		s.cluster.logger.Warn("FAULT roll back", "target", target.name)
		target.disks = copies
	}
}

// scheduleDiskDamage damages up to three disks, at different times.
func scheduleDiskDamage(inject func(s *simulation, target *machine, diskIndex int)) func(*simulation, time.Duration) {
	return func(s *simulation, start time.Duration) {
		for range 1 + s.random.IntN(3) {
			target, diskIndex := pick(s.random, s.cluster.listStorageMachines()...), s.random.IntN(2)
			s.schedule(start+drawDuration(s.random, 0, 3*time.Second), func() {
				s.cluster.logger.Warn("FAULT "+s.damage.name, "target", target.name, "disk", diskIndex)
				inject(s, target, diskIndex)
			})
		}
	}
}

func (m *machine) recordDiskDamage(diskIndex int) {
	m.hasLostJournalDisk = m.hasLostJournalDisk || holdsJournal(m.disks[diskIndex])
}

func (*simulation) failDisk(target *machine, diskIndex int) {
	target.recordDiskDamage(diskIndex)
	target.disks[diskIndex].Fail()
	target.injectedFailures |= 1 << diskIndex
}

func (s *simulation) emptyDisk(target *machine, diskIndex int) {
	restart := s.kill([]*machine{target})
	target.recordDiskDamage(diskIndex)
	target.disks[diskIndex] = disk.NewMemory()
	target.injectedFailures &^= 1 << diskIndex
	target.injectedLabelDamage &^= 1 << diskIndex
	restart()
}

func (s *simulation) corruptDisk(target *machine, diskIndex int) {
	target.recordDiskDamage(diskIndex)
	damaged := target.disks[diskIndex]
	path := damaged.Path()
	// Half the time the labels are spared, since the node refuses a disk without one at its next start.
	if choice, directories := s.random.Float64(), listDirectories(damaged); choice < 0.5 && len(directories) > 0 {
		path = damaged.Join(directories[int(2*choice*float64(len(directories)))])
	} else {
		target.injectedLabelDamage |= 1 << diskIndex
	}
	_, err := damaged.Corrupt(path, pick[int64](s.random, 2000, 50_000), s.random.Uint64())
	require.NoError(s.t, err)
}

// hasOnlyUnusableDisks reports whether the injected faults must make the node refuse to start. A running node may
// have rewritten damaged labels, so they are read again.
func (m *machine) hasOnlyUnusableDisks() bool {
	for diskIndex, installed := range m.disks {
		isIntact := func(name string) bool {
			_, err := installed.ReadChecksummedFile(installed.Join(name))
			return err == nil
		}
		hasLostLabels := m.injectedLabelDamage&(1<<diskIndex) != 0 && !isIntact("label") && !isIntact("label.copy")
		if m.injectedFailures&(1<<diskIndex) == 0 && !hasLostLabels {
			return false
		}
	}
	return len(m.disks) > 0
}

func listDirectories(target *disk.Disk) []string {
	backend := target.FS().Unwrap() // Injected faults must not affect the injector.
	names, _ := backend.List(target.Path())
	return slices.DeleteFunc(names, func(name string) bool {
		info, err := backend.Stat(target.Join(name))
		return err != nil || !info.IsDir()
	})
}

// scheduleZoneLoss destroys a zone and one disk elsewhere at once. The zone stays down until the
// data has been read back without it.
func scheduleZoneLoss(isJournalDisk bool) func(*simulation, time.Duration) {
	return func(s *simulation, start time.Duration) {
		s.schedule(start, func() { s.destroyZoneAndDisk(isJournalDisk) })
	}
}

func (s *simulation) destroyZoneAndDisk(isJournalDisk bool) {
	zone := pick(s.random, zones...)
	s.lostMachines = s.cluster.listZone(zone)
	target := pick(s.random, slices.DeleteFunc(s.cluster.listStorageMachines(), func(other *machine) bool { return other.zone == zone })...)
	diskIndex := max(0, slices.IndexFunc(target.disks, holdsJournal)) // A node without voters may have no store yet.
	if !isJournalDisk {
		diskIndex = 1 - diskIndex
	}
	s.cluster.logger.Warn("FAULT destroy a zone and a disk", "zone", zone, "target", target.name, "disk", diskIndex)
	for _, lost := range s.lostMachines {
		lost.hasLostJournalDisk = true
	}
	s.crash(s.lostMachines, func(*disk.Disk) *disk.Disk { return disk.NewMemory() })
	s.failDisk(target, diskIndex)
}

func holdsJournal(target *disk.Disk) bool {
	return slices.ContainsFunc(listDirectories(target), func(name string) bool { return strings.HasPrefix(name, "journal") })
}

// replaceHardware does an operator's work: it replaces failed disks and lost machines by empty ones.
func (s *simulation) replaceHardware() {
	s.lostMachines = nil
	for _, target := range s.cluster.machines {
		for diskIndex, installed := range target.disks {
			if installed.Err() != nil {
				s.cluster.logger.Warn("OPERATOR replace disk", "target", target.name, "disk", diskIndex, "error", installed.Err())
				s.emptyDisk(target, diskIndex)
			}
		}
		s.cluster.start(target)
	}
}

func TestNodeWithoutAUsableDiskStaysDownUntilItsDisksAreReplaced(t *testing.T) {
	runOnBalancedCluster(t, func(s *simulation, zone string) {
		target := s.cluster.listZone(zone)[0]
		for diskIndex := range target.disks {
			s.failDisk(target, diskIndex)
		}
		s.kill([]*machine{target})()
		require.Equal(s.t, s.cluster.listOthers([]*machine{target}), s.listGateways())
		s.checkProgress(progressTimeout)
		s.waitUntilHealthy()
		require.Equal(s.t, s.cluster.machines, s.listGateways())
		s.readEverything()
	})
}
