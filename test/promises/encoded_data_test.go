package promises_test

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/workload"
	"github.com/tyto-store/tyto/test/clustertest"
)

const largeObjectCount = 8

// checkEncodedData needs a new cluster, because the rounds leave extents that cannot be encoded yet. It reads objects that exist only as fragments
// after each fault that the rounds do not draw. No write is in flight, so even the forced recovery must keep them all.
func (s *scenario) checkEncodedData() {
	s.lossZone = s.drawNode().Zone
	s.loads = []*clustertest.Load{
		s.cluster.PrepareLoad(workload.Config{}),
		s.cluster.PrepareLoad(workload.Config{Workload: "large", Sizes: "5MiB", Objects: largeObjectCount, Connections: len(s.nodes)}),
	}
	s.waitUntilAllIsEncoded()
	otherZones := slices.DeleteFunc(slices.Clone(zones), func(zone string) bool { return zone == s.lossZone })

	s.countFault("zone and two data disks", s.lossZone)
	s.kill(devcluster.AllNodes)
	dataDisks := slices.DeleteFunc(s.listDisks(otherZones...), func(disk diskReference) bool { return disk.disk == admin.JournalDisk })
	shuffle(s.random, dataDisks)
	s.replaceDisk(dataDisks[0])
	s.replaceDisk(dataDisks[slices.IndexFunc(dataDisks, func(disk diskReference) bool { return disk.node != dataDisks[0].node })])
	for _, zone := range otherZones {
		s.heal(zone)
	}
	s.checkAllLoadsSurvive()
	s.healAll()
	s.waitForHealth()

	if nodes := s.cluster.GetNodes(otherZones[1]); len(nodes) > voterCount/len(zones) {
		s.decommissionNode(draw(s.random, nodes).Name)
	}
	s.runForcedRecovery(otherZones)
	s.checkAllLoadsSurvive()
}

func (s *scenario) checkAllLoadsSurvive() {
	for _, load := range s.loads {
		s.checkSurvival(load)
	}
}

func (s *scenario) waitUntilAllIsEncoded() {
	s.waitFor(promiseRepair, func() error {
		// A scrub closes the open extents.
		_, err := s.cluster.GetAdminClient(s.nodes[0]).Scrub(s.t.Context(), admin.ScrubRequest{Target: s.nodes[0].Name})
		status, statusError := s.cluster.GetStatus(s.t.Context())
		if err = errors.Join(err, statusError); err != nil {
			return err
		}
		if space := status.Redundancy; !status.Healthy || space.EncodedBytes < max(space.LogicalBytes, largeObjectCount*5<<20) || space.EncodingBacklogBytes > 0 {
			return fmt.Errorf("expected only fragments, actual %+v; problems: %q", space, status.Problems)
		}
		return nil
	})
}

// runForcedRecovery excludes lossZone and one voter of the root shard in each of otherZones, and then starts them again.
func (s *scenario) runForcedRecovery(otherZones []string) {
	s.waitForVoters()
	rootVoters, absent := s.cluster.WaitForStatus(func(*admin.Status) error { return nil }).Shards[0].Voters, []string{s.lossZone}
	for _, zone := range otherZones {
		absent = append(absent, draw(s.random, slices.DeleteFunc(s.cluster.GetNodes(rootVoters...), func(node devcluster.Node) bool { return node.Zone != zone })).Name)
	}
	for _, target := range absent {
		s.kill(target)
	}
	s.countFault("tyto recover --accept-data-loss", absent)
	client := s.cluster.GetAdminClient(s.cluster.GetOtherNodes(absent...)[0])
	s.waitFor(promiseRecovery, func() error {
		recovery, err := client.Recover(s.t.Context(), admin.RecoverOptions{Confirm: true, AcceptDataLoss: true})
		status, statusError := client.GetStatus(s.t.Context())
		if err = errors.Join(err, statusError); err != nil || status.DeletionHold == nil || slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return shard.Leader == "" }) {
			return errors.Join(fmt.Errorf("no node is excluded, or some shards have no leader; recovery reports %+v", recovery), err)
		}
		return nil
	})
	for _, target := range absent {
		s.heal(target)
	}
	s.waitForVoters()
}

func (s *scenario) decommissionNode(name string) {
	s.countFault("decommission", name)
	s.markStopped(name) // It exits once it is removed.
	client := s.cluster.GetAdminClient(s.nodes[0])
	s.waitFor(promiseRecovery, func() error {
		progress, err := client.Decommission(s.t.Context(), name, 0)
		if err == nil && !progress.Removed {
			return fmt.Errorf("node %s is not removed: %+v", name, progress)
		}
		return err
	})
}
