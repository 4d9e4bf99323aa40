package simulation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/internal/object"
)

var spaceSeedCountFlag = flag.Uint64("space-seeds", 2, "the number of seeds of each test of space, from -first-seed on")

const (
	smallDiskBytes = 32 << 20
	smallReserve   = smallDiskBytes / 50
	// Five copies of the half that stays exceed the sum of all reserves.
	storedObjectCount, storedObjectBytes = 240, 32_000
	// spaceTimeout is much shorter than the default snapshot window.
	spaceTimeout = 8 * time.Minute
)

// runSpaceSeeds uses erasure coding and the default snapshot window. It skips the seeds with a large cluster or a long fault.
func runSpaceSeeds(t *testing.T, execute func(*simulation)) {
	t.Parallel()
	for seed, count := *firstSeedFlag, uint64(0); count < *spaceSeedCountFlag; seed++ {
		drawn := drawPlan(seed)
		if drawn.minNodesPerZone > 0 || drawn.longFault.inject != nil {
			continue
		}
		count++
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkSimulation(t, seed, func(s *simulation) {
				s.encodes, s.cluster.settings.Encodes, s.cluster.settings.HasDefaultWindow = true, true, true
				execute(s)
			})
		})
	}
}

// The retained files must neither delay a decommission, nor stay once the disks lack space.
func TestFaultsWithTheDefaultSnapshotWindow(t *testing.T) {
	runSpaceSeeds(t, func(s *simulation) {
		s.formCluster()
		s.runFaultPhase()
		s.recoverFromFaults()
		s.releaseHoldOfLostStores()
		s.replaceMachine()
		for _, device := range s.cluster.listDataDisks() {
			device.SetUsage(1<<40, 1<<40/25)
		}
		s.waitUntilEncoded()
		s.destroyZoneAndDisk(false)
		s.failSecondDataDisk()
		s.restartAndRead(false)
	})
}

func TestDeletionsFreeAFullClusterDespiteFaults(t *testing.T) {
	runSpaceSeeds(t, func(s *simulation) {
		lengths := s.fillSmallDisks(smallReserve - extent.Alignment)
		s.waitUntil("a write is refused", progressTimeout, func() error {
			if err := s.sendProbe(); !errors.Is(err, object.ErrClusterFull) {
				return fmt.Errorf("the result is %v", err) //nolint:errorlint // err may be nil.
			}
			return nil
		})
		s.deleteHalfOfTheObjects()
		s.runFaultPhase()
		s.recoverAfterReboots()
		s.waitUntilReclaimed(lengths, func() {})
		s.waitUntil("writes resume", progressTimeout, s.sendProbe)
		s.checkDecommissionOfSmallDisks()
	})
}

func TestDeletionsRefuseNoWriteInANearlyFullCluster(t *testing.T) {
	runSpaceSeeds(t, func(s *simulation) {
		lengths := s.fillSmallDisks(3 * smallReserve / 2)
		requireSpace := func() {
			s.runFor(3 * time.Second)
			require.NotErrorIs(s.t, s.sendProbe(), object.ErrClusterFull)
		}
		// The outage is shorter than repair's grace period.
		s.lostMachines = s.cluster.listZone(pick(s.random, zones...))
		s.lostMachines = s.lostMachines[:pick(s.random, 1, len(s.lostMachines))]
		restart := s.startFault(s.pickFault("kill"), s.lostMachines)
		s.deleteHalfOfTheObjects()
		for range 10 {
			requireSpace()
		}
		s.lostMachines = nil
		restart()
		s.waitUntilReclaimed(lengths, requireSpace)
		s.checkDecommissionOfSmallDisks()
	})
}

func (c *cluster) listDataDisks() (devices []*disk.Disk) {
	for _, target := range c.listStorageMachines() {
		if c.settings.HasJournalDisk {
			devices = append(devices, target.disks[1:]...)
		} else {
			devices = append(devices, target.disks...)
		}
	}
	return devices
}

// limitAvailableBytes lets other files take the space of each small disk that exceeds byteCount.
func (s *simulation) limitAvailableBytes(byteCount uint64) {
	for _, device := range s.cluster.listDataDisks() {
		usage, err := device.Usage()
		require.NoError(s.t, err)
		device.SetUsage(smallDiskBytes, min(usage.AvailableBytes, byteCount))
	}
}

func getStoredKey(index int) string {
	return fmt.Sprintf("%s/stored/%03d", buckets[index%len(buckets)], index)
}

// fillSmallDisks forms a cluster with encoded objects, and availableBytes on each data disk. It returns the lengths of their extents.
func (s *simulation) fillSmallDisks(availableBytes uint64) map[uint64]uint64 {
	s.damage = damages[0]
	s.cluster.settings.HasJournalDisk, s.cluster.settings.HasSmallDisks = true, true
	for _, target := range s.cluster.listStorageMachines() {
		s.installSmallDisks(target)
	}
	s.formCluster()
	for index := range storedObjectCount {
		request := history.Request{Key: getStoredKey(index)}
		require.NoError(s.t, s.workload.putBytes(s.t.Context(), s.cluster.machines[3*index/storedObjectCount], s.random, request, storedObjectBytes))
	}
	var lengths map[uint64]uint64
	s.waitUntil("the objects are encoded", spaceTimeout, func() (err error) {
		s.limitAvailableBytes(2 * smallReserve) // That ends every retention.
		lengths, err = s.listEncodedLengths()
		return err
	})
	s.runFor(time.Second) // A replica is deleted after it is unlisted.
	for _, device := range s.cluster.listDataDisks() {
		device.SetUsage(smallDiskBytes, availableBytes)
	}
	s.runFor(3 * time.Second)
	return lengths
}

// installSmallDisks gives a machine that has not started a journal disk, and one or two data disks.
func (s *simulation) installSmallDisks(target *machine) {
	if s.seed%2 == 1 {
		target.disks = append(target.disks, disk.NewMemory())
	}
	for _, device := range target.disks[1:] {
		device.SetUsage(smallDiskBytes, smallDiskBytes)
	}
}

// listEncodedLengths returns the length of each encoded extent by its ID. It fails while the replicas of the stored objects may exist.
func (s *simulation) listEncodedLengths() (map[uint64]uint64, error) {
	inspector, err := s.listGateways()[0].getInspector()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Second)
	defer cancel()
	lengths, encodedBytes, replicatedBytes := map[uint64]uint64{}, uint64(0), uint64(0)
	err = inspector.Metadata.ScanExtents(ctx, nil, func(row *extent.Row) error {
		if len(row.Disks) > 0 {
			replicatedBytes += row.Length
		} else {
			lengths[row.Id] = row.Length
			encodedBytes += row.Length
		}
		return nil
	})
	// The probes add a few small extents.
	if err == nil && (replicatedBytes >= storedObjectBytes || encodedBytes < s.countStoredBytes()) {
		err = fmt.Errorf("%d bytes are encoded, and %d have replicas", encodedBytes, replicatedBytes)
	}
	return lengths, err
}

func (s *simulation) countStoredBytes() uint64 {
	return uint64(storedObjectCount-s.deletedObjectCount) * storedObjectBytes
}

func (s *simulation) sendProbe() error {
	return s.workload.putBytes(s.t.Context(), pick(s.random, s.listGateways()...), s.random, history.Request{Key: buckets[0] + "/probe"}, 100)
}

func (s *simulation) deleteHalfOfTheObjects() {
	for index := 0; index < storedObjectCount; index += 2 {
		s.waitUntil("the object is deleted", progressTimeout, func() error {
			return s.workload.delete(s.t.Context(), s.listGateways()[0], getStoredKey(index), "")
		})
		s.deletedObjectCount++
	}
}

// waitUntilReclaimed calls step until the extents in lengths are gone, and their live bytes are encoded. A tenth may stay,
// because an extent with few objects can have had no deletion.
func (s *simulation) waitUntilReclaimed(lengths map[uint64]uint64, step func()) {
	s.cluster.logger.Warn("PHASE reclaim")
	s.waitUntil("the deleted objects take no space", spaceTimeout, func() error {
		step()
		s.limitAvailableBytes(2 * smallReserve)
		current, err := s.listEncodedLengths()
		remainingBytes := uint64(0)
		for id := range current {
			remainingBytes += lengths[id]
		}
		if remainingBytes > storedObjectCount*storedObjectBytes/10 {
			return errors.Join(err, fmt.Errorf("%d bytes of the former extents remain", remainingBytes))
		}
		return err
	})
	s.readEverything()
}

// checkDecommissionOfSmallDisks leaves so much space that the default snapshot window applies.
func (s *simulation) checkDecommissionOfSmallDisks() {
	for _, device := range s.cluster.listDataDisks() {
		device.SetUsage(smallDiskBytes, smallDiskBytes/4)
	}
	s.waitUntilHealthy()
	s.replaceMachine()
	s.restartAndRead(false)
}

// replaceMachine adds a machine, and decommissions an older one of its zone.
func (s *simulation) replaceMachine() {
	added := s.cluster.addStorageMachine(pick(s.random, zones...), s.cluster.settings.NodesPerZone+1)
	if s.cluster.settings.HasSmallDisks {
		s.installSmallDisks(added)
	}
	s.waitUntilHealthy()
	s.decommissionOlderMachine(added)
}
