package simulation

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

type event struct {
	time time.Duration
	run  func()
}

// faultPhase is the state of runFaultPhase. The times of events are relative to startTime.
type faultPhase struct {
	startTime time.Time
	// clientContext ends with the phase.
	clientContext context.Context
	// events have not run yet.
	events        []event
	enabledFaults []fault
	// drawFault chooses each fault of scheduleFaults when it starts. A damage may replace it.
	drawFault func() (fault, []*machine)
	// undoFunctions end the faults that have started. Only the first call of each has an effect.
	undoFunctions []func()
	// finishDamage, if a damage sets it, runs after the phase and before any check of progress.
	finishDamage func()
}

func (s *simulation) schedule(time time.Duration, run func()) {
	s.events = append(s.events, event{time, run})
}

func (s *simulation) getPhaseTime() time.Duration { return time.Since(s.startTime) }

func (s *simulation) scheduleAfter(delay time.Duration, run func()) {
	s.schedule(s.getPhaseTime()+delay, run)
}

// runFaultPhase runs the workload under overlapping faults. Each seed uses a random subset of the
// kinds of fault, which reaches states that the full set would always interrupt.
func (s *simulation) runFaultPhase() {
	ctx, stopClients := context.WithCancel(s.t.Context())
	defer s.workload.clients.Wait()
	defer stopClients()
	s.startTime, s.clientContext = time.Now(), ctx
	s.workload.startClients(ctx, s.random)

	s.enabledFaults = pickSubset(s.random, otherFaults)
	s.enabledFaults = append(s.enabledFaults, shuffle(s.random, restartingFaults)[:s.random.IntN(len(restartingFaults)+1)]...)
	s.drawFault = func() (fault, []*machine) { return pick(s.random, s.enabledFaults...), s.pickTargets() }
	s.scheduleFaults(time.Second, faultPhaseDuration)
	s.damage.schedule(s, drawDuration(s.random, 2*time.Second, faultPhaseDuration-5*time.Second))
	if s.longFault.inject != nil {
		s.scheduleLongFault()
	}
	if s.seed%3 != 0 {
		defer s.scheduleResizing(ctx, s.seed)()
	}

	for len(s.events) > 0 {
		slices.SortStableFunc(s.events, func(left, right event) int { return cmp.Compare(left.time, right.time) })
		next := s.events[0]
		s.events = s.events[1:]
		time.Sleep(next.time - s.getPhaseTime())
		next.run()
	}
	time.Sleep(time.Second)
}

// scheduleFaults starts random faults from firstStart until lastStart. Each lasts up to 6 s.
func (s *simulation) scheduleFaults(firstStart, lastStart time.Duration) {
	maxGap := pick(s.random, time.Second, 3*time.Second, 5*time.Second)
	for start := firstStart; start < lastStart; start += drawDuration(s.random, 0, maxGap) {
		duration := drawDuration(s.random, 0, pick(s.random, 300*time.Millisecond, 2*time.Second, 6*time.Second))
		s.schedule(start, func() { s.scheduleAfter(duration, s.startFault(s.drawFault())) })
	}
}

// extendFaultPhase keeps the clients and the random faults running for at least duration from now.
func (s *simulation) extendFaultPhase(duration time.Duration) {
	s.scheduleFaults(max(s.getPhaseTime(), faultPhaseDuration), s.getPhaseTime()+duration)
	s.scheduleAfter(duration, func() {})
}

// startFault injects a fault that lasts until undo or endActiveFaults is called.
func (s *simulation) startFault(chosen fault, targets []*machine) (undo func()) {
	s.cluster.logger.Warn("FAULT "+chosen.name, "targets", getNames(targets))
	endFault := chosen.inject(s, targets)
	var once sync.Once // sync.OnceFunc would turn a failed assertion into a panic without its message.
	undo = func() {
		once.Do(func() {
			s.cluster.logger.Warn("FAULT end of "+chosen.name, "targets", getNames(targets))
			endFault()
		})
	}
	s.undoFunctions = append(s.undoFunctions, undo)
	return undo
}

func (s *simulation) endActiveFaults() {
	for _, undo := range s.undoFunctions {
		undo()
	}
}
