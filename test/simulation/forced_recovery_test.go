package simulation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/node"
	"github.com/tyto-store/tyto/internal/topology"
)

var forcedSeedCountFlag = flag.Uint64("forced-seeds", 2, "the number of seeds of TestForcedRecoveryWithReturningNodes, from -first-seed on")

// The members hold every acknowledged write, so the history must be linearizable although the command accepts a loss.
func TestForcedRecoveryWithReturningNodes(t *testing.T) {
	t.Parallel()
	var seeds []uint64
	for seed := *firstSeedFlag; uint64(len(seeds)) < *forcedSeedCountFlag; seed++ {
		if drawPlan(seed).minNodesPerZone == 0 { // The members of a large cluster can lack every replica of a range.
			seeds = append(seeds, seed)
		}
	}
	if !slices.Contains(seeds, findEncodingSeed()) {
		seeds = append(seeds, findEncodingSeed())
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkSimulation(t, seed, (*simulation).executeForcedRecovery)
		})
	}
}

func (s *simulation) executeForcedRecovery() {
	s.formCluster()
	stopClients := s.startClients()
	time.Sleep(3 * time.Second)
	stopClients()
	s.waitUntilHealthy()
	s.waitUntilEncoded()
	time.Sleep(2 * time.Second)

	// One zone is absent, and all but two nodes of each other one.
	var absent []*machine
	for index, zone := range shuffle(s.random, slices.Clone(zones)) {
		storage := slices.DeleteFunc(s.cluster.listZone(zone), func(other *machine) bool { return len(other.disks) == 0 })
		absent = append(absent, shuffle(s.random, storage)[2*min(index, 1):]...)
	}
	members := s.cluster.listOthers(absent)
	endAbsence := s.startFault(s.pickFault("kill", "power loss"), absent)
	time.Sleep(journal.LostShardDelay)
	stopClients = s.startClients()
	defer stopClients()
	ctx, stopOperator := context.WithCancel(s.t.Context())
	defer stopOperator()
	operatorMachine := members[0]
	s.workload.startClient(ctx, s.random, 2*time.Second, func(*rand.Rand) {
		s.callRecover(ctx, operatorMachine, `{"confirm": true, "accept_data_loss": true}`)
	})

	// Before the adoption the absent nodes would be a majority. After it they return during or after the rebuilds.
	s.waitUntil("the members have adopted an incarnation", progressTimeout, func() error {
		recoverer, err := operatorMachine.process.Load().node.GetRecoverer()
		if err == nil && recoverer.View.GetIncarnation() == nil {
			err = errors.New("the incarnation is 0")
		}
		return err
	})
	events := []func(){endAbsence, func() { s.startFault(s.pickFault("kill", "power loss"), []*machine{pick(s.random, members...)})() }}
	for _, event := range shuffle(s.random, events) {
		s.runFor(drawDuration(s.random, 0, 8*time.Second))
		event()
	}
	s.checkProgress(healthTimeout)
	stopOperator()
	stopClients()

	s.waitForStatus("the cluster is healthy, and holds no deletion", func(status *admin.Status) bool {
		s.setDivergedStoreAside(status)
		return status.Healthy && status.DeletionHold == nil
	})
	s.readEverything()
	s.clearReboots()
	s.waitUntilEncoded()
	s.destroyZoneAndDisk(false)
	s.failSecondDataDisk()
	s.restartAndRead(false)
}

// startClients returns a function that waits until the clients have stopped.
func (s *simulation) startClients() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	s.workload.startClients(ctx, s.random)
	return func() {
		cancel()
		s.workload.clients.Wait()
	}
}

// runFor is time.Sleep with restartExcludedMachines.
func (s *simulation) runFor(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(min(250*time.Millisecond, time.Until(deadline))) {
		s.restartExcludedMachines()
	}
}

// restartExcludedMachines restarts the processes that have learned of their exclusion, as `tyto server` does.
func (s *simulation) restartExcludedMachines() {
	s.kill(s.cluster.listMachines(func(candidate *machine) bool {
		running := candidate.process.Load()
		return running != nil && errors.Is(running.node.Err(), node.ErrRestartRequired)
	}))()
}

// setDivergedStoreAside gives up the excluded store of one diverged node, which holds only entries that were in flight.
func (s *simulation) setDivergedStoreAside(status *admin.Status) {
	index := slices.IndexFunc(status.Nodes, func(listed admin.NodeStatus) bool { return len(listed.DivergedShards) > 0 })
	if index < 0 {
		return
	}
	target := s.cluster.listMachines(func(candidate *machine) bool { return candidate.name == status.Nodes[index].Name })[0]
	store := target.process.Load().node.GetStore()
	if store == nil {
		return
	}
	openSuffix := fmt.Sprintf("-%x", store.ID()-topology.MakeStoreID(topology.GetStoreNode(store.ID()), 0))
	s.cluster.logger.Warn("OPERATOR set a store aside", "target", target.name)
	restart := s.kill([]*machine{target})
	for _, installed := range target.disks {
		for _, name := range listDirectories(installed) {
			if strings.HasPrefix(name, "journal-") && !strings.HasSuffix(name, openSuffix) {
				require.NoError(s.t, installed.FS().Rename(installed.Join(name), installed.Join("diverged-"+name)))
			}
		}
	}
	restart()
	s.runFor(5 * time.Second)
}
