package witness

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const oneWayDelay = time.Millisecond

// fixture has two nodes in each zone. The gateway is a1.
type fixture struct {
	network    *rpc.MemoryNetwork
	transports map[string]*rpc.Transport
	clocks     map[string]*clock.Simulated
	view       *topology.View
	gateway    *Clock
}

func runWithNodes(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{network: rpc.NewMemoryNetwork(), transports: map[string]*rpc.Transport{}, clocks: map[string]*clock.Simulated{}}
		f.network.SetDefaultConditions(rpc.Conditions{Delay: oneWayDelay})
		clusterMap := &topology.Map{}
		for index, name := range strings.Fields("a1 a2 b1 b2 c1 c2") {
			transport, err := rpc.NewTransport(rpc.Config{Network: f.network.Host(name), ListenAddress: name, Token: "test", Logger: slog.New(slog.DiscardHandler)})
			require.NoError(t, err)
			transport.Start()
			t.Cleanup(transport.Close)
			node := &topology.Node{Id: uint32(index + 1), Name: name, Zone: name[:1], Address: name, StoreId: 1, ProtocolVersion: topology.ProtocolVersion}
			clusterMap.Nodes, f.transports[name], f.clocks[name] = append(clusterMap.Nodes, node), transport, clock.NewSimulated()
			NewSource(transport, node.Id, f.clocks[name])
		}
		f.view = topology.NewView(1, clusterMap)
		f.gateway = NewClock(Config{Transport: f.transports["a1"], View: f.view, Local: f.clocks["a1"]})
		f.confirmRepeatedly()
		test(t, f)
	})
}

func (f *fixture) confirmRepeatedly() {
	for range 20 {
		f.gateway.RequestConfirmation().Wait()
		time.Sleep(50 * time.Millisecond)
	}
}

func (f *fixture) stopZone(zone string, duration time.Duration) {
	for name, stopped := range f.clocks {
		if strings.HasPrefix(name, zone) {
			stopped.SetDrift(-1)
			defer stopped.SetDrift(0)
		}
	}
	time.Sleep(duration)
}

func TestConfirmationIncludesTheTimeThatTheZoneLost(t *testing.T) {
	const lostTime = 10 * time.Second
	for name, prepare := range map[string]func(*fixture){
		"steady": func(*fixture) {},
		"restarted witnesses": func(f *fixture) {
			for _, node := range f.view.Snapshot().Nodes[2:] {
				restarted := clock.NewSimulated()
				restarted.Advance(-lostTime)
				NewSource(f.transports[node.Name], node.Id, restarted)
			}
		},
		"witnesses that stopped earlier": func(f *fixture) {
			f.stopZone("b", 2*lostTime)
			f.stopZone("c", 2*lostTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithNodes(t, func(t *testing.T, f *fixture) {
				prepare(f)
				start := f.gateway.Now()
				f.stopZone("a", lostTime)
				confirmed := f.gateway.RequestConfirmation().Wait()
				require.NotEqual(t, Unconfirmed, confirmed)
				require.GreaterOrEqual(t, confirmed.Sub(start), lostTime)
			})
		})
	}
}

func TestConfirmationDoesNotJoinAProbeInFlight(t *testing.T) {
	runWithNodes(t, func(t *testing.T, f *fixture) {
		const lostTime = 200 * time.Millisecond
		for name := range f.clocks {
			f.network.SetConditions(name, "a1", rpc.Conditions{Delay: 2 * lostTime})
		}
		start := f.gateway.Now()
		f.gateway.RequestConfirmation()
		f.stopZone("a", lostTime)
		require.GreaterOrEqual(t, f.gateway.RequestConfirmation().Wait().Sub(start), 2*lostTime)
	})
}

func TestClockIsAtMostATenthFastAndConcurrentReadsShareProbes(t *testing.T) {
	runWithNodes(t, func(t *testing.T, f *fixture) {
		start, probeCount := f.gateway.Now(), testutil.ToFloat64(f.gateway.probeCount)
		for range 10_000 {
			f.gateway.RequestConfirmation()
			time.Sleep(100 * time.Microsecond)
		}
		require.Less(t, f.gateway.Now().Sub(start), 1100*time.Millisecond)
		require.InDelta(t, 255, testutil.ToFloat64(f.gateway.probeCount)-probeCount, 10)
	})
}

func TestPausedZoneDelaysAConfirmationByOneInterval(t *testing.T) {
	for _, zone := range []string{"b", "c"} {
		runWithNodes(t, func(t *testing.T, f *fixture) {
			f.network.SetPaused(zone+"1", true)
			f.network.SetPaused(zone+"2", true)
			for range 1000 {
				start := time.Now()
				require.NotEqual(t, Unconfirmed, f.gateway.RequestConfirmation().Wait())
				require.LessOrEqual(t, time.Since(start), maxProbeInterval)
			}
		})
	}
}

func TestIsolatedZoneConfirmsNothingUntilItReturns(t *testing.T) {
	runWithNodes(t, func(t *testing.T, f *fixture) {
		f.network.Partition([]string{"a1", "a2"}, []string{"b1", "b2", "c1", "c2"})
		require.Equal(t, Unconfirmed, f.gateway.RequestConfirmation().Wait())
		f.network.Heal()
		f.confirmRepeatedly()
		require.NotEqual(t, Unconfirmed, f.gateway.RequestConfirmation().Wait())
	})
}
