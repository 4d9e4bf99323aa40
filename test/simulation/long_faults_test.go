package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/topology"
)

// longFault outlasts the timeouts after which the cluster gives up a store or a writer. It destroys no synced data.
type longFault struct {
	fault
	pickTargets              func(*simulation) []*machine
	minDuration, maxDuration time.Duration
}

var (
	longFullJournals = longFault{fault{"fill journal disks", (*simulation).fillJournalDisks}, (*simulation).pickVoters, 2 * time.Minute, 200 * time.Second}
	longClockStop    = longFault{fault{"stop clocks", (*simulation).stopClocks}, (*simulation).pickWriters, 7 * time.Minute, 8 * time.Minute}
)

// scheduleLongFault starts the long fault among the other faults, and ends it among further ones. The
// clients are idle in between, which keeps the seed cheap.
func (s *simulation) scheduleLongFault() {
	const margin = 3 * time.Second
	start := drawDuration(s.random, faultPhaseDuration/2, faultPhaseDuration)
	end := start + drawDuration(s.random, s.longFault.minDuration, s.longFault.maxDuration)
	s.schedule(start, func() { s.schedule(end, s.startFault(s.longFault.fault, s.longFault.pickTargets(s))) })
	s.schedule(faultPhaseDuration+margin, func() { s.workload.idleUntil.Store(s.startTime.Add(end - margin).UnixNano()) })
	s.scheduleFaults(end-margin, end+margin)
	s.schedule(end+margin, func() {})
}

// pickWriters mostly returns one machine. An extent with a replica on a stopped machine is not reclaimed,
// and every extent has one in each zone.
func (s *simulation) pickWriters() []*machine {
	candidates := pickSubset(s.random, s.cluster.listZone(s.clockZone))
	return candidates[:pick(s.random, 1, 1, len(candidates))]
}

// pickVoters returns four or more voters of a shard other than the root. It prefers machines without a
// replica of the root shard, so that the controller keeps running if the cluster is large enough.
func (s *simulation) pickVoters() []*machine {
	const minCount = 4
	random, owners := forkRandom(s.random), s.cluster.findReplicaOwners()
	hasRootReplica := func(candidate *machine) bool { return slices.Contains(owners[topology.RootShardID], candidate) }
	candidates := s.cluster.listStorageMachines()
	for _, shard := range shuffle(random, slices.Sorted(maps.Keys(owners))) {
		if others := slices.DeleteFunc(slices.Clone(owners[shard]), hasRootReplica); len(others) > minCount {
			candidates = others
		}
	}
	return shuffle(random, candidates)[:minCount+random.IntN(len(candidates)-minCount+1)]
}

// fillJournalDisks repeats the injection every second, because a crash or the end of another disk fault clears it.
func (s *simulation) fillJournalDisks(targets []*machine) func() {
	diskIndexes := map[*machine]int{}
	for _, target := range targets {
		diskIndexes[target] = max(0, slices.IndexFunc(target.disks, holdsJournal))
	}
	isFull := true
	var updateDisks func()
	updateDisks = func() {
		for target, diskIndex := range diskIndexes {
			target.disks[diskIndex].SetFull(isFull)
		}
		if isFull {
			s.scheduleAfter(time.Second, updateDisks)
		}
	}
	updateDisks()
	return func() { isFull = false }
}
