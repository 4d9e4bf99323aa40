package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/history"
)

// maxFailoverLatency is the longest that the loss of one machine or one zone may delay a request.
const maxFailoverLatency = 1500 * time.Millisecond

// checkFailover takes a leader or its zone out of a healthy cluster, and brings it back. Clients of
// the other machines must see a bounded delay and no error.
func (s *simulation) checkFailover() {
	leader := s.pickLeader()
	targets := pick(s.random, []*machine{leader}, s.cluster.listZone(leader.zone))
	chosen := pick(s.random, fault{"power loss", (*simulation).cutPower}, fault{"pause", (*simulation).pause})
	survivors := s.cluster.listOthers(targets)

	var mutex sync.Mutex
	measure := func(description string, request func() error) {
		start := time.Now()
		err := request()
		if latency := time.Since(start); err != nil || latency > maxFailoverLatency {
			s.cluster.logger.Warn("SLOW "+description, "latency", latency, "error", err)
			s.t.Errorf("%s took %v around the %s of %v, error: %v", description, latency, chosen.name, getNames(targets), err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		s.failoverLatency = max(s.failoverLatency, time.Since(start))
	}
	clientContext, stopClients := context.WithCancel(s.t.Context())
	for index := range 2 * len(buckets) {
		key := fmt.Sprint(buckets[index%len(buckets)], "/failover/", index)
		s.workload.startClient(clientContext, s.random, 300*time.Millisecond, func(random *rand.Rand) {
			writer, reader := pick(random, survivors...), pick(random, survivors...)
			measure(fmt.Sprint("PUT of ", key, " through ", writer.name), func() error {
				return s.workload.put(s.t.Context(), writer, random, history.Request{Key: key})
			})
			measure(fmt.Sprint("GET of ", key, " through ", reader.name), func() error { return s.workload.get(s.t.Context(), reader, key, 0) })
		})
	}

	time.Sleep(drawDuration(s.random, time.Second, 2*time.Second))
	s.cluster.logger.Warn("FAULT failover by "+chosen.name, "targets", getNames(targets))
	undo := chosen.inject(s, targets)
	time.Sleep(drawDuration(s.random, 2*time.Second, 4*time.Second))
	undo()
	s.waitUntilHealthy()
	stopClients()
	s.workload.clients.Wait()
}
