package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/rpc"
)

// fault starts a fault on victims and returns the function that ends it.
type fault struct {
	name   string
	inject func(s *simulation, victims []*machine) (undo func())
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
	{"block sending", func(s *simulation, victims []*machine) func() { return s.block(victims, s.cluster.listOthers(victims)) }},
	{"block receiving", func(s *simulation, victims []*machine) func() { return s.block(s.cluster.listOthers(victims), victims) }},
	{"lose and duplicate messages", (*simulation).loseMessages},
	{"delay messages", (*simulation).delayMessages},
	{"change clocks", (*simulation).changeClocks},
	{"suspend", (*simulation).suspend},
	{"stall disk", (*simulation).stallDisks},
	{"slow disk", (*simulation).slowDisks},
}

func (s *simulation) crash(victims []*machine, getSurvivingDisk func(*disk.Disk) *disk.Disk) func() {
	for _, victim := range victims {
		s.cluster.crash(victim, getSurvivingDisk)
	}
	return func() {
		for _, victim := range victims {
			if !slices.Contains(s.lostMachines, victim) {
				s.cluster.start(victim)
			}
		}
	}
}

func (s *simulation) kill(victims []*machine) func() { return s.crash(victims, (*disk.Disk).Clone) }

func (s *simulation) cutPower(victims []*machine) func() {
	// The number of draws depends on the files, so they must not come from the schedule's source.
	random := forkRandom(s.random)
	return s.crash(victims, func(previous *disk.Disk) *disk.Disk { return previous.CloneAfterPowerLoss(random) })
}

// pause holds the victims' traffic, and delivers it late. Their goroutines cannot be stopped; suspend
// covers the timers that a stopped process misses.
func (s *simulation) pause(victims []*machine) func() {
	setPaused := func(isPaused bool) {
		for _, victim := range victims {
			s.cluster.network.SetPaused(victim.name, isPaused)
		}
	}
	setPaused(true)
	return func() { setPaused(false) }
}

// suspend cuts the victims off, and lets time pass on every clock without firing any timer.
func (s *simulation) suspend(victims []*machine) func() {
	undo := s.pause(victims)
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

func (s *simulation) partition(victims []*machine) func() {
	return s.blockBothWays(victims, s.cluster.listOthers(victims))
}

// partitionFromSome leaves machines that reach both sides, such as the gateways of a deposed leader.
func (s *simulation) partitionFromSome(victims []*machine) func() {
	others := shuffle(s.random, s.cluster.listOthers(victims))
	return s.blockBothWays(victims, others[min(len(others), 1+s.random.IntN(3)):])
}

// setConditions applies to what the victims send, to what they receive, or to both.
func (s *simulation) setConditions(victims []*machine, conditions rpc.Conditions) func() {
	direction := s.random.IntN(3)
	apply := func(conditions rpc.Conditions) {
		forEachRoute(victims, s.cluster.machines, func(victim, other string) {
			if direction != 0 {
				s.cluster.network.SetConditions(victim, other, conditions)
			}
			if direction != 1 {
				s.cluster.network.SetConditions(other, victim, conditions)
			}
		})
	}
	apply(conditions)
	return func() { apply(s.cluster.getNormalConditions()) }
}

func (s *simulation) loseMessages(victims []*machine) func() {
	conditions := s.cluster.getNormalConditions()
	conditions.Loss, conditions.Duplication = pick(s.random, 0, 0.05, 0.3), pick(s.random, 0.05, 0.5)
	return s.setConditions(victims, conditions)
}

func (s *simulation) delayMessages(victims []*machine) func() {
	delay := pick(s.random, 20*time.Millisecond, 150*time.Millisecond, 600*time.Millisecond)
	return s.setConditions(victims, rpc.Conditions{Delay: delay / 4, Jitter: delay})
}

// changeClocks is permanent: it stays within the assumptions of the leases.
func (s *simulation) changeClocks(victims []*machine) func() {
	for _, victim := range victims {
		victim.clock.SetDrift(pick(s.random, -clock.MaxDrift, 0, clock.MaxDrift))
		victim.clock.StepWall(pick(s.random, -1000*time.Hour, -time.Second, time.Minute, 24*time.Hour))
	}
	return func() {}
}

func (s *simulation) applyDiskFault(victims []*machine, inject func(*disk.Disk)) func() {
	var affected []*disk.Disk
	for _, victim := range victims {
		if len(victim.disks) > 0 {
			affected = append(affected, pick(s.random, victim.disks...))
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

func (s *simulation) stallDisks(victims []*machine) func() {
	return s.applyDiskFault(victims, (*disk.Disk).Stall)
}

func (s *simulation) slowDisks(victims []*machine) func() {
	delay := pick(s.random, 5*time.Millisecond, 100*time.Millisecond)
	return s.applyDiskFault(victims, func(target *disk.Disk) { target.SetDelay(delay) })
}

func (s *simulation) fillDisks(victims []*machine) func() {
	return s.applyDiskFault(victims, func(target *disk.Disk) { target.SetFull(true) })
}

func shuffle[T any](random *rand.Rand, values []T) []T {
	shuffled := slices.Clone(values)
	random.Shuffle(len(shuffled), func(left, right int) { shuffled[left], shuffled[right] = shuffled[right], shuffled[left] })
	return shuffled
}

// pickLeader returns the leader of a random shard, or any machine if no shard has one.
func (s *simulation) pickLeader() *machine {
	leaders := s.cluster.findLeaders()
	if len(leaders) == 0 {
		leaders = s.cluster.listStorageMachines()
	}
	return leaders[int(s.random.Float64()*float64(len(leaders)))]
}

func (s *simulation) pickVictims() []*machine {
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
