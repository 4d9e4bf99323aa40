package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/history"
)

// runOnBalancedCluster runs check for each zone on a new cluster, and then checks the history.
func runOnBalancedCluster(t *testing.T, check func(s *simulation, zone string)) {
	for _, zone := range zones {
		t.Run(zone, func(t *testing.T) {
			var s *simulation
			synctest.Test(t, func(t *testing.T) {
				s = newSimulation(t, 1)
				defer s.cluster.stop()
				s.formCluster()
				time.Sleep(10 * time.Second) // The controller balances the leaders.
				s.checkProgress(progressTimeout)
				check(s, zone)
			})
			require.NoError(t, history.Check(s.workload.recorder.Operations(), checkTimeout))
		})
	}
}

func TestPartitionBetweenTwoZonesFailsNoRequest(t *testing.T) {
	runOnBalancedCluster(t, func(s *simulation, connectedZone string) {
		partitionedZones := slices.DeleteFunc(slices.Clone(zones), func(zone string) bool { return zone == connectedZone })
		s.blockBothWays(s.cluster.listZone(partitionedZones[0]), s.cluster.listZone(partitionedZones[1]))
		ctx := s.t.Context()
		clientContext, stopClients := context.WithCancel(ctx)
		defer s.workload.clients.Wait()
		defer stopClients()
		for _, gateway := range s.cluster.machines {
			s.workload.startClient(clientContext, s.random, time.Second, func(random *rand.Rand) {
				bucket := pick(random, buckets...)
				key := fmt.Sprint(bucket, "/progress/", pick(random, s.cluster.machines...).name)
				assert.NoError(s.t, s.workload.put(ctx, gateway, random, history.Request{Key: bucket + "/progress/" + gateway.name}), "PUT through %s", gateway.name)
				assert.NoError(s.t, s.workload.get(ctx, gateway, key, 0), "GET through %s", gateway.name)
				assert.NoError(s.t, s.workload.list(ctx, gateway, key, "", 1), "LIST through %s", gateway.name)
			})
		}

		// The controller must not balance the leaders back into the partitioned zones.
		time.Sleep(5 * time.Second)
		for range 200 {
			for _, leader := range s.cluster.findLeaders() {
				require.Equal(s.t, connectedZone, leader.zone, "zone of leader %s", leader.name)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestIsolationOfAZoneCausesNoHandoverInOtherZones(t *testing.T) {
	runOnBalancedCluster(t, func(s *simulation, isolatedZone string) {
		undo := s.partition(s.cluster.listZone(isolatedZone))
		time.Sleep(10 * time.Second)
		undo()
		time.Sleep(5 * time.Second)
		s.cluster.stop() // The log has no writer afterwards.
		require.NotContains(s.t, s.cluster.log.String(), "handing over leadership")
	})
}
