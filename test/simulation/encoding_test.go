package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/compaction"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/encoder"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/repair"
)

const (
	// encodingSeedPeriod has no factor in common with the periods of the damages, the modes and the growth.
	encodingSeedPeriod = 7
	// immediateEncodeAfter makes every closed extent due, whatever the wall clocks say.
	immediateEncodeAfter = -100_000 * time.Hour
	snapshotWindow       = 3 * time.Second
)

// encodingStep is a step that the node with workerName has just finished.
type encodingStep struct {
	step       encoder.Step
	workerName string
}

func (s settings) tuneEncoding(componentConfig any) {
	switch config := componentConfig.(type) {
	case *compaction.Config:
		config.EncodeAfter, config.MinEncodedLength = immediateEncodeAfter, 32<<10
		if s.HasDefaultWindow {
			config.Retention.Window = compaction.DefaultSnapshotWindow
		} else if s.EpochInterval <= snapshotWindow {
			config.Retention.Window = snapshotWindow
		}
		// Each attempt waits after one of its steps, so that the faults of the schedule strike there.
		config.AfterEncodingStep = func(step encoder.Step, encoding *extent.Encoding) {
			select {
			case s.encodingSteps <- encodingStep{step, config.View.Self().GetName()}:
				time.Sleep(time.Millisecond) // The receiver acts before the next step.
			default:
			}
			if uint64(step) == encoding.Set.Attempt%uint64(encoder.StepSwitched+1) {
				time.Sleep(500 * time.Millisecond)
			}
		}
	case *repair.Config:
		config.EncodeAfter = immediateEncodeAfter
	}
}

// findEncodingSeed returns the first seed from -first-seed on that encodes on a small cluster.
func findEncodingSeed() uint64 {
	seed := *firstSeedFlag
	for !drawPlan(seed).encodes || drawPlan(seed).minNodesPerZone > 0 {
		seed++
	}
	return seed
}

func TestPowerLossAfterEachStepOfAnEncoding(t *testing.T) {
	t.Parallel()
	checkSimulation(t, findEncodingSeed(), func(s *simulation) {
		s.formCluster()
		stopClients := s.startClients()
		defer stopClients()
		for step := range encoder.StepSwitched + 1 {
			workerName := s.waitForEncodingStep(step)
			worker := s.cluster.listMachines(func(candidate *machine) bool { return candidate.name == workerName })[0]
			restart := s.startFault(s.pickFault("power loss"), pick(s.random, []*machine{worker}, s.cluster.listZone(worker.zone)))
			time.Sleep(500 * time.Millisecond)
			restart()
			s.waitUntilHealthy()
		}
		stopClients()
		s.waitUntilEncoded()
		s.destroyZoneAndDisk(false)
		s.failSecondDataDisk()
		s.restartAndRead(false)
	})
}

func (s *simulation) waitForEncodingStep(step encoder.Step) (workerName string) {
	for timeout := time.After(healthTimeout); ; {
		select {
		case reached := <-s.cluster.settings.encodingSteps:
			if reached.step == step {
				return reached.workerName
			}
		case <-timeout:
			s.t.Fatalf("no encoding has reached step %d within %v", step, healthTimeout)
		}
	}
}

// waitUntilEncoded returns when the cluster is healthy and has no closed extent with replicas.
func (s *simulation) waitUntilEncoded() {
	if !s.encodes {
		return
	}
	s.releaseHoldOfLostStores()
	s.waitUntil("every closed extent is encoded", healthTimeout, func() error {
		gateway := s.listGateways()[0]
		status, err := gateway.getStatus(s.t.Context())
		if err != nil {
			return err
		}
		isEncoded := status.Healthy && status.Redundancy.EncodedBytes > 0 && status.Redundancy.EncodingBacklogBytes == 0
		failure := fmt.Errorf("problems: %q, %+v, deletion hold: %+v", status.Problems, status.Redundancy, status.DeletionHold)
		inspector, err := gateway.getInspector()
		if err == nil {
			ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
			defer cancel()
			err = inspector.Metadata.ScanExtents(ctx, nil, func(row *extent.Row) error {
				if row.Length > 0 && len(row.Disks) > 0 {
					failure = fmt.Errorf("%w\n%v", failure, row)
					isEncoded = isEncoded && (row.Retention == nil || len(row.UnexaminedDisks) > 0) // The backlog omits retained replicas.
				}
				return nil
			})
		}
		if isEncoded {
			return err
		}
		return errors.Join(failure, err)
	})
}

// failSecondDataDisk follows destroyZoneAndDisk with a disk of the third zone, which leaves exactly enough fragments.
func (s *simulation) failSecondDataDisk() {
	if !s.encodes {
		return
	}
	survivors := slices.DeleteFunc(s.cluster.listStorageMachines(), func(other *machine) bool { return slices.Contains(s.lostMachines, other) })
	damaged := survivors[slices.IndexFunc(survivors, func(other *machine) bool { return other.injectedFailures != 0 })]
	target := pick(s.random, slices.DeleteFunc(survivors, func(other *machine) bool { return other.zone == damaged.zone })...)
	diskIndex := 1 - max(0, slices.IndexFunc(target.disks, holdsJournal))
	s.cluster.logger.Warn("FAULT destroy a second data disk", "target", target.name, "disk", diskIndex)
	s.failDisk(target, diskIndex)
}

// checkDecommission follows checkGrowth, and removes an older machine of the zone that has grown. With the code of the
// larger cluster, the remaining disks may be too few for some fragments.
func (s *simulation) checkDecommission() {
	if !s.encodes {
		return
	}
	s.waitUntilEncoded()
	s.decommissionOlderMachine(s.cluster.machines[len(s.cluster.machines)-1])
}

func (s *simulation) decommissionOlderMachine(added *machine) {
	removed := pick(s.random, slices.DeleteFunc(s.cluster.listStorageMachines(), func(other *machine) bool {
		return other.zone != added.zone || other == added
	})...)
	s.cluster.logger.Warn("PHASE decommission", "target", removed.name)
	s.waitUntil("the machine is removed", healthTimeout, func() error {
		var progress admin.DrainProgress
		if response := s.callAdmin(s.t.Context(), added, "decommission/"+removed.name, "{}"); json.Unmarshal(response, &progress) != nil || !progress.Removed {
			return fmt.Errorf("the response is %s", response)
		}
		return nil
	})
	stopped := removed.process.Swap(nil) // It may have stopped by itself, which crash would report.
	stopped.host.Crash()
	s.cluster.closing.Go(stopped.node.Close)
	s.cluster.machines = s.cluster.listOthers([]*machine{removed})
	s.readEverything()
}

// revertEncoding returns nil, for the loss of row. For some encoded rows it returns the state before the switch, whose replicas may be gone.
func revertEncoding(random *rand.Rand, row *extent.Row) *extent.Row {
	if !row.IsEncoded() || random.IntN(3) == 0 {
		return nil
	}
	row.LayoutKind, row.Disks, row.IncompleteDisks = extent.LayoutKind_LAYOUT_KIND_REPLICATED, row.WriteDisks, nil
	if random.IntN(2) == 0 {
		row.Encoding = nil
	}
	return row
}

func listFragmentFiles(installed *disk.Disk) (names []string) {
	directories, _ := installed.FS().Unwrap().List(installed.Join(store.FragmentDirectoryName)) // It is absent without a fragment.
	for _, directory := range directories {
		listed, _ := installed.FS().Unwrap().List(installed.Join(store.FragmentDirectoryName, directory))
		names = append(names, listed...)
	}
	return names
}
