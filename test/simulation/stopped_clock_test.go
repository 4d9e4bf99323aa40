package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/history"
)

// stopClocks pauses machines as a hypervisor does: they resume with the clock reading at which they
// stopped. It applies to the targets in clockZone, or to random machines of that zone if there are none.
func (s *simulation) stopClocks(targets []*machine) func() {
	fallback := pickSubset(s.random, s.cluster.listZone(s.clockZone))
	if targets = slices.DeleteFunc(slices.Clone(targets), func(target *machine) bool { return target.zone != s.clockZone }); len(targets) == 0 {
		targets = fallback
	}
	addStops := func(count int32) {
		s.cluster.logger.Warn("FAULT clocks", "is_stopped", count > 0, "targets", getNames(targets))
		for _, target := range targets {
			target.clock.SetStopped(target.clockStopCount.Add(count) > 0)
		}
	}
	releaseTraffic := s.pause(targets)
	addStops(1)
	return func() {
		addStops(-1)
		for _, target := range targets {
			s.sendQueuedRequests(target)
		}
		// A process that resumes may read its clients' sockets before those of its peers.
		time.Sleep(pick(s.random, 0, time.Microsecond, time.Millisecond))
		releaseTraffic()
	}
}

// sendQueuedRequests sends the requests that wait in the sockets of a gateway when it resumes.
func (s *simulation) sendQueuedRequests(gateway *machine) {
	ctx, w := s.clientContext, s.workload
	for _, bucket := range buckets {
		random, contendedKey := forkRandom(s.random), fmt.Sprint(bucket, "/keys/", s.random.IntN(contendedKeyCount))
		w.clients.Go(func() { _ = w.get(ctx, gateway, bucket+"/manifest", 0) })
		w.clients.Go(func() { _, _ = w.head(ctx, gateway, contendedKey) })
		w.clients.Go(func() { _ = w.list(ctx, gateway, bucket+"/keys/", "", 1000) })
		w.clients.Go(func() {
			key := fmt.Sprint(bucket, "/resumed/", random.Uint32())
			if w.put(ctx, gateway, random, history.Request{Key: key}) == nil && !s.damage.losesExtentRows {
				s.checkExtentRows(ctx, gateway, key)
			}
		})
	}
}
