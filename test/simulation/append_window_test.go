package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tyto-store/tyto/internal/history"
)

// fullWindowDamage is not in damages, whose length must stay coprime to the other moduli of a seed.
var fullWindowDamage = damage{name: "full append window", schedule: (*simulation).scheduleFullWindow, isSilent: true, excludesLongFaults: true}

// TestFullAppendWindow runs the first seed with fullWindowDamage, which the default seeds of TestSeeds lack.
func TestFullAppendWindow(t *testing.T) {
	t.Parallel()
	seed := uint64(1)
	for drawPlan(seed).damage.name != fullWindowDamage.name {
		seed++
	}
	runSeedProcess(t, seed)
}

// scheduleFullWindow makes one gateway write in a burst. Then its responses are held back, so that its append
// window fills (I17), and every machine loses power. One of them returns with rolled-back disks.
func (s *simulation) scheduleFullWindow(start time.Duration) {
	const writeCount, writeInterval = 80, 5 * time.Millisecond
	s.schedule(start, func() {
		s.endActiveFaults()
		gateway := s.workload.pickGateway(s.random)
		key := buckets[0] + "/window/first"
		_ = s.workload.put(s.clientContext, gateway, forkRandom(s.random), history.Request{Key: key})
		rollBack := s.prepareRollback(s.pickWriteReplica(gateway, key))
		const counter = "tyto_extent_overlapping_appends_total"
		unblock, countBefore := func() {}, 0.0
		for index := range writeCount {
			if index == writeCount/2 {
				countBefore = s.cluster.sumCounters()[counter]
				unblock = s.block(s.cluster.listOthers([]*machine{gateway}), []*machine{gateway})
			}
			random := forkRandom(s.random)
			s.workload.clients.Go(func() {
				_ = s.workload.put(s.clientContext, gateway, random, history.Request{Key: fmt.Sprint(buckets[0], "/window/", index)})
			})
			time.Sleep(writeInterval)
		}
		s.cluster.logger.Warn("FAULT power loss with a full append window", "gateway", gateway.name)
		s.t.Logf("%.0f appends overlapped while %s received nothing", s.cluster.sumCounters()[counter]-countBefore, gateway.name)
		restart := s.cutPower(s.cluster.machines)
		unblock()
		rollBack()
		restart()
	})
}

// pickWriteReplica returns a machine with a write replica of the key, or any storage machine if the lookup fails.
func (s *simulation) pickWriteReplica(gateway *machine, historyKey string) *machine {
	candidates, random := s.cluster.listStorageMachines(), forkRandom(s.random)
	if inspector, err := gateway.getInspector(); err == nil {
		for _, id := range listReferencedExtents(s.clientContext, inspector.Metadata, historyKey) {
			if row, err := inspector.Metadata.GetExtent(s.clientContext, id); err == nil {
				_, owner := inspector.View.Snapshot().FindDisk(pick(random, row.WriteDisks...))
				return candidates[slices.IndexFunc(candidates, func(candidate *machine) bool { return candidate.name == owner.Name })]
			}
		}
	}
	return pick(random, candidates...)
}
