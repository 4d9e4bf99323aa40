package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/test/logdamage"
)

// scheduleLaggingZone takes one zone out, lets the other two commit writes, and then makes one of those two
// lose them. prepareDamage runs on each of its machines beforehand, and the result while the machine is down.
func scheduleLaggingZone(prepareDamage func(*simulation, *machine) func()) func(*simulation, time.Duration) {
	return func(s *simulation, start time.Duration) {
		otherZones := shuffle(s.random, slices.DeleteFunc(slices.Clone(zones), func(zone string) bool { return zone == s.clockZone }))
		lagging, damaged, intact := s.cluster.listZone(s.clockZone), s.cluster.listZone(otherZones[0]), s.cluster.listZone(otherZones[1])
		var damageFunctions []func()
		for _, target := range damaged {
			s.schedule(start+drawDuration(s.random, -2*time.Second, time.Second), func() {
				damageFunctions = append(damageFunctions, prepareDamage(s, target))
			})
		}
		s.schedule(start, func() { s.startFault(s.pickFault("kill", "power loss", "partition", "stop clocks"), lagging) })
		s.schedule(start+drawDuration(s.random, 1500*time.Millisecond, 6*time.Second), func() {
			s.writeLastEntry(pick(s.random, intact...))
			s.lostMachines = damaged
			s.pickFault("kill", "power loss").inject(s, damaged)
			for _, applyDamage := range damageFunctions {
				applyDamage()
			}
			if s.random.IntN(2) == 0 {
				s.startFault(s.pickFault("kill", "power loss", "pause"), intact)
			}
			s.scheduleAfter(drawDuration(s.random, 0, 3*time.Second), func() { s.returnDamagedZone(damaged, intact) })
		})
	}
}

// writeLastEntry tries to make an acknowledged write the last entry in the logs of its shard's voters.
func (s *simulation) writeLastEntry(gateway *machine) {
	ctx, cancel := context.WithTimeout(s.clientContext, 3*time.Second)
	defer cancel()
	_ = s.workload.put(ctx, gateway, forkRandom(s.random), history.Request{Key: fmt.Sprint(pick(s.random, buckets...), "/last-entry")})
}

// returnDamagedZone brings the damaged and the lagging zone back at once. In half of the runs, two or more
// machines of the only zone that has the writes stay away for longer than the absence timeout.
func (s *simulation) returnDamagedZone(damaged, intact []*machine) {
	s.cluster.logger.Warn("FAULT the damaged zone returns", "targets", getNames(damaged))
	s.endActiveFaults()
	var absence time.Duration
	if s.random.IntN(2) == 0 {
		absence = drawDuration(s.random, 18*time.Second, 25*time.Second)
		absent := shuffle(s.random, intact)[s.random.IntN(2):]
		s.scheduleAfter(absence, s.startFault(s.pickFault("kill", "power loss", "pause", "partition"), absent))
	}
	s.startLostMachines()
	// An intact zone that is further away loses the elections that do not require its log.
	conditions := s.cluster.getNormalConditions()
	conditions.Delay += pick(s.random, 0, 20*time.Millisecond, 60*time.Millisecond)
	s.scheduleAfter(4*time.Second, s.setConditions(intact, conditions))
	drawAnyFault := s.drawFault
	s.drawFault = func() (fault, []*machine) {
		if s.random.IntN(2) == 0 {
			return drawAnyFault()
		}
		return s.pickFault("kill", "power loss", "fill disk", "stall disk", "slow disk", "change clocks"), pickSubset(s.random, damaged)
	}
	s.extendFaultPhase(absence + 4*time.Second)
}

func (s *simulation) startLostMachines() {
	for _, target := range s.lostMachines {
		s.cluster.start(target)
	}
	s.lostMachines = nil
}

func (s *simulation) prepareFrameCorruption(target *machine) (corrupt func()) {
	return func() {
		s.cluster.logger.Warn("FAULT corrupt the last log frame", "target", target.name)
		for _, installed := range target.disks {
			for _, name := range listDirectories(installed) {
				if strings.HasPrefix(name, "journal") {
					require.NoError(s.t, logdamage.CorruptLastFrame(installed, name))
				}
			}
		}
	}
}
