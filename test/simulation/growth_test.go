package simulation

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/extent/store"
)

// checkGrowth adds a machine to a healthy cluster, and cuts some power while replicas move to it. The
// moves must end, and leave the machine with replicas that are older than itself.
func (s *simulation) checkGrowth() {
	s.releaseHoldOfLostStores()
	s.waitUntilEncoded() // Replicas that are merged or encoded later would not stay on the new machine.
	s.cluster.logger.Warn("PHASE add a machine")
	var oldReplicas []string
	for _, existing := range s.cluster.machines {
		oldReplicas = append(oldReplicas, existing.listReplicaFiles()...)
	}
	added := s.cluster.addStorageMachine(pick(s.random, zones...), s.cluster.settings.NodesPerZone+1)
	s.cluster.start(added)
	for _, installed := range added.disks {
		installed.SetDelay(100 * time.Millisecond) // It makes a move last longer than a poll.
	}
	checkMoved := func(ignoredSuffix string) error {
		if !slices.ContainsFunc(added.listReplicaFiles(), func(name string) bool { return slices.Contains(oldReplicas, strings.TrimSuffix(name, ignoredSuffix)) }) {
			return errors.New("the new machine has no replica of an old extent")
		}
		return nil
	}
	s.waitUntil("a replica starts to move", healthTimeout, func() error { return checkMoved(".partial") })
	victims := pick(s.random, []*machine{added}, s.cluster.findLeaders(), s.cluster.listZone(added.zone))
	s.cluster.logger.Warn("FAULT power loss", "victims", getNames(victims))
	s.cutPower(victims)()
	s.readEverything()
	s.waitForStatus("the disks are level", func(status *admin.Status) bool {
		return status.Healthy && status.Redundancy.RebalancePendingBytes == 0 && checkMoved("") == nil
	})
}

func (m *machine) listReplicaFiles() (names []string) {
	for _, installed := range m.disks {
		listed, _ := installed.FS().Unwrap().List(installed.Join(store.DirectoryName)) // A journal disk has no such directory.
		names = slices.Concat(names, listed, listFragmentFiles(installed))
	}
	return names
}
