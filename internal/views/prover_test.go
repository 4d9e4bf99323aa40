package views

import (
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestV1ViewEndsWithAnyChangeOfAWitness(t *testing.T) {
	changes := map[string]func(*fixture){
		"closure at the gateway":  func(f *fixture) { require.True(f, f.closeView(NewGroup(1))) },
		"closure at another node": func(f *fixture) { require.True(f, f.closeView(NewGroup(9))) },
		"closure that a restart forgets": func(f *fixture) {
			require.True(f, f.closeView(NewGroup(9)))
			NewWitness(f.transports["c3"], 9).closeCount.Store(f.view.states[2].closeCount)
		},
		"forced recovery": func(f *fixture) { f.cluster.SetIncarnation(&topology.ClusterIncarnation{}, false) },
		"new group": func(f *fixture) {
			f.cluster.SetLiveness(&topology.Liveness{DownMilliseconds: map[uint32]int64{9: 1000}})
			time.Sleep(planLifetime)
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			runWithWitnesses(t, func(f *fixture) {
				change(f)
				require.False(f, f.isViewConfirmed())
				require.Equal(f, f.view.Number+1, f.waitForView().Number)
				require.False(f, f.isViewConfirmed())
			})
		})
	}
}

func TestV1ReadJoinsNoProbeThatIsAlreadySent(t *testing.T) {
	runWithWitnesses(t, func(f *fixture) {
		f.network.SetConditions("c3", "a1", rpc.Conditions{Delay: 4 * oneWayDelay})
		earlier := f.prover.RequestConfirmation()
		time.Sleep(oneWayDelay / 2)
		require.True(f, f.closeView(NewGroup(9)))
		require.False(f, f.isViewConfirmed())
		require.True(f, earlier.Confirms(f.view.Number))
	})
}

func TestV1SilentWitnessConfirmsNothingAndKeepsTheView(t *testing.T) {
	runWithWitnesses(t, func(f *fixture) {
		f.network.SetPaused("c3", true)
		start := time.Now()
		require.False(f, f.isViewConfirmed())
		require.Less(f, time.Since(start), 15*oneWayDelay)
		require.Nil(f, f.prover.GetView())
		time.Sleep(callTimeout / 2)
		f.network.SetPaused("c3", false)
		require.Same(f, f.view, f.waitForView())
	})
}

func TestConcurrentReadsShareProbes(t *testing.T) {
	runWithWitnesses(t, func(f *fixture) {
		const readCount, readInterval = 2000, 100 * time.Microsecond
		before := testutil.ToFloat64(f.prover.probeCount)
		var reads sync.WaitGroup
		for range readCount {
			reads.Go(func() { assert.True(f, f.isViewConfirmed()) })
			time.Sleep(readInterval)
		}
		reads.Wait()
		require.InEpsilon(f, 2*float64(readCount*readInterval/maxRoundInterval), testutil.ToFloat64(f.prover.probeCount)-before, 0.1)
	})
}

func TestGatewayLeavesTheGroupOfASlowOrUnreachableWitness(t *testing.T) {
	for name, delay := range map[string]time.Duration{"slow": 10 * oneWayDelay, "unreachable": time.Hour} {
		t.Run(name, func(t *testing.T) {
			runWithWitnesses(t, func(f *fixture) {
				f.network.SetConditions("c3", "a1", rpc.Conditions{Delay: delay})
				for range 10 {
					f.waitForView()
				}
				require.NotContains(f, f.waitForView().Group.ListWitnesses(), topology.NodeID(9))
				require.Equal(f, f.view.Number+1, f.waitForView().Number)
			})
		})
	}
}

func TestGatewayKeepsItsGroupWhileAllWitnessesAreSlow(t *testing.T) {
	runWithWitnesses(t, func(f *fixture) {
		f.network.SetDefaultConditions(rpc.Conditions{Delay: 10 * oneWayDelay})
		for range 10 {
			require.Same(f, f.view, f.waitForView())
		}
	})
}
