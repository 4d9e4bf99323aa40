package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/rpc"
)

// fault starts a fault on targets and returns the function that ends it.
type fault struct {
	name   string
	inject func(s *simulation, targets []*machine) (undo func())
}

// The faults of this file destroy no synced data, so any number of them may overlap on any machines.

// restartingFaults make journal replicas run their restart recovery.
var restartingFaults = []fault{
	{"kill", (*simulation).kill},
	{"power loss", (*simulation).cutPower},
	{"fill disk", (*simulation).fillDisks},
}

var otherFaults = []fault{
	{"pause", (*simulation).pause},
	{"partition", (*simulation).partition},
	{"partition from some", (*simulation).partitionFromSome},
	{"block sending", func(s *simulation, targets []*machine) func() { return s.block(targets, s.cluster.listOthers(targets)) }},
	{"block receiving", func(s *simulation, targets []*machine) func() { return s.block(s.cluster.listOthers(targets), targets) }},
	{"lose and duplicate messages", (*simulation).loseMessages},
	{"delay messages", (*simulation).delayMessages},
	{"change clocks", (*simulation).changeClocks},
	{"suspend", (*simulation).suspend},
	{"stop clocks", (*simulation).stopClocks},
	{"stall disk", (*simulation).stallDisks},
	{"slow disk", (*simulation).slowDisks},
}

func (s *simulation) crash(targets []*machine, getSurvivingDisk func(*disk.Disk) *disk.Disk) func() {
	for _, target := range targets {
		s.cluster.crash(target, getSurvivingDisk)
	}
	return func() {
		for _, target := range targets {
			if !slices.Contains(s.lostMachines, target) {
				s.cluster.start(target)
			}
		}
	}
}

func (s *simulation) kill(targets []*machine) func() { return s.crash(targets, (*disk.Disk).Clone) }

func (s *simulation) cutPower(targets []*machine) func() {
	// The number of draws depends on the files, so they must not come from the schedule's source.
	random := forkRandom(s.random)
	restart := s.crash(targets, func(previous *disk.Disk) *disk.Disk { return previous.CloneAfterPowerLoss(random) })
	s.dropMarkers(targets)
	return restart
}

// dropMarkers makes the next start of each of targets, which are down, that of a rebooted machine.
func (s *simulation) dropMarkers(targets []*machine) {
	for _, target := range targets {
		target.markerDisk, target.hasRebooted = nil, true
	}
}

// pause holds the targets' traffic, and delivers it late. Their goroutines cannot be stopped; suspend
// covers the timers that a stopped process misses.
func (s *simulation) pause(targets []*machine) func() {
	addPauses := func(count int) {
		for _, target := range targets {
			target.pauseCount += count
			s.cluster.network.SetPaused(target.name, target.pauseCount > 0)
		}
	}
	addPauses(1)
	return func() { addPauses(-1) }
}

// suspend cuts the targets off, and lets time pass on every clock without firing any timer.
func (s *simulation) suspend(targets []*machine) func() {
	undo := s.pause(targets)
	duration := drawDuration(s.random, 100*time.Millisecond, 3*time.Second)
	for _, target := range s.cluster.machines {
		target.clock.Advance(duration)
	}
	return undo
}

func forEachRoute(senders, receivers []*machine, apply func(from, to string)) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			apply(sender.name, receiver.name)
		}
	}
}

func (s *simulation) block(senders, receivers []*machine) func() {
	forEachRoute(senders, receivers, func(from, to string) { s.cluster.network.SetBlocked(from, to, true) })
	return func() {
		forEachRoute(senders, receivers, func(from, to string) { s.cluster.network.SetBlocked(from, to, false) })
	}
}

func (s *simulation) blockBothWays(side, otherSide []*machine) func() {
	undoForward, undoBackward := s.block(side, otherSide), s.block(otherSide, side)
	return func() {
		undoForward()
		undoBackward()
	}
}

func (s *simulation) partition(targets []*machine) func() {
	return s.blockBothWays(targets, s.cluster.listOthers(targets))
}

// partitionFromSome leaves machines that reach both sides, such as the gateways of a deposed leader.
func (s *simulation) partitionFromSome(targets []*machine) func() {
	others := shuffle(s.random, s.cluster.listOthers(targets))
	return s.blockBothWays(targets, others[min(len(others), 1+s.random.IntN(3)):])
}

// setConditions applies to what the targets send, to what they receive, or to both.
func (s *simulation) setConditions(targets []*machine, conditions rpc.Conditions) func() {
	direction := s.random.IntN(3)
	apply := func(conditions rpc.Conditions) {
		forEachRoute(targets, s.cluster.machines, func(target, other string) {
			if direction != 0 {
				s.cluster.network.SetConditions(target, other, conditions)
			}
			if direction != 1 {
				s.cluster.network.SetConditions(other, target, conditions)
			}
		})
	}
	apply(conditions)
	return func() { apply(s.cluster.getNormalConditions()) }
}

func (s *simulation) loseMessages(targets []*machine) func() {
	conditions := s.cluster.getNormalConditions()
	conditions.Loss, conditions.Duplication = pick(s.random, 0, 0.05, 0.3), pick(s.random, 0.05, 0.5)
	return s.setConditions(targets, conditions)
}

func (s *simulation) delayMessages(targets []*machine) func() {
	delay := pick(s.random, 20*time.Millisecond, 150*time.Millisecond, 600*time.Millisecond)
	return s.setConditions(targets, rpc.Conditions{Delay: delay / 4, Jitter: delay})
}

// changeClocks is permanent: it stays within the assumptions of the leases.
func (s *simulation) changeClocks(targets []*machine) func() {
	for _, target := range targets {
		target.clock.SetDrift(pick(s.random, -clock.MaxDrift, 0, clock.MaxDrift))
		target.clock.StepWall(pick(s.random, -1000*time.Hour, -time.Second, time.Minute, 24*time.Hour))
	}
	return func() {}
}

func (s *simulation) applyDiskFault(targets []*machine, inject func(*disk.Disk)) func() {
	var affected []*disk.Disk
	for _, target := range targets {
		if len(target.disks) > 0 {
			affected = append(affected, pick(s.random, target.disks...))
			inject(affected[len(affected)-1])
		}
	}
	return func() {
		for _, target := range affected {
			target.ClearFaults()
			target.SetDelay(s.cluster.settings.DiskDelay)
		}
	}
}

func (s *simulation) stallDisks(targets []*machine) func() {
	return s.applyDiskFault(targets, (*disk.Disk).Stall)
}

func (s *simulation) slowDisks(targets []*machine) func() {
	delay := pick(s.random, 5*time.Millisecond, 100*time.Millisecond)
	return s.applyDiskFault(targets, func(target *disk.Disk) { target.SetDelay(delay) })
}

func (s *simulation) fillDisks(targets []*machine) func() {
	return s.applyDiskFault(targets, func(target *disk.Disk) { target.SetFull(true) })
}

func shuffle[T any](random *rand.Rand, values []T) []T {
	shuffled := slices.Clone(values)
	random.Shuffle(len(shuffled), func(left, right int) { shuffled[left], shuffled[right] = shuffled[right], shuffled[left] })
	return shuffled
}

// pickSubset returns at least one of values.
func pickSubset[T any](random *rand.Rand, values []T) []T {
	return shuffle(random, values)[:1+random.IntN(len(values))]
}

// pickFault returns the fault with one of names.
func (s *simulation) pickFault(names ...string) fault {
	name, faults := pick(s.random, names...), slices.Concat(restartingFaults, otherFaults)
	return faults[slices.IndexFunc(faults, func(candidate fault) bool { return candidate.name == name })]
}

// pickLeader returns the leader of a random shard, or any machine if no shard has one.
func (s *simulation) pickLeader() *machine {
	leaders := s.cluster.findLeaders()
	if len(leaders) == 0 {
		leaders = s.cluster.listStorageMachines()
	}
	return leaders[int(s.random.Float64()*float64(len(leaders)))]
}

func (s *simulation) pickTargets() []*machine {
	switch draw := s.random.IntN(20); {
	case draw < 9:
		return []*machine{s.pickLeader()}
	case draw < 13:
		return shuffle(s.random, s.cluster.machines)[:1]
	case draw < 16:
		return s.cluster.listZone(pick(s.random, zones...))
	case draw < 19:
		return shuffle(s.random, s.cluster.machines)[:2+s.random.IntN(4)]
	default:
		return s.cluster.machines
	}
}
