package routing

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const nodeCount = 9

func makeShard(id, generation uint64, start, end string) *topology.Shard {
	shard := &topology.Shard{Id: id, Generation: generation, StartKey: []byte(start), EndKey: []byte(end)}
	for node := range topology.NodeID(nodeCount) {
		shard.Voters = append(shard.Voters, topology.MakeStoreID(node+1, 1))
	}
	return shard
}

func makeView(shards ...*topology.Shard) *topology.View {
	clusterMap := &topology.Map{Version: 1, Shards: shards}
	for node := range topology.NodeID(nodeCount) {
		clusterMap.Nodes = append(clusterMap.Nodes, &topology.Node{Id: node + 1, Address: fmt.Sprint("node", node+1)})
	}
	return topology.NewView(1, clusterMap)
}

func TestHintsInAnyOrderGiveTheNewestShards(t *testing.T) {
	// Shard 1 splits at m, shard 2 splits at t, and shard 1 absorbs what is left of shard 2.
	history := []*topology.Shard{
		makeShard(1, 1, "", ""), makeShard(1, 2, "", "m"), makeShard(2, 2, "m", ""),
		makeShard(2, 3, "m", "t"), makeShard(3, 3, "t", ""), makeShard(1, 4, "", "t"),
	}
	rapid.Check(t, func(t *rapid.T) {
		router := New(nil, makeView(history[0]))
		defer router.Close()
		for _, shard := range rapid.Permutation(history).Draw(t, "order") {
			router.Observe(&Hint{Shard: shard, Leader: topology.NodeID(shard.Id), Term: shard.Generation})
			for _, key := range []string{"", "a", "m", "s", "t", "z"} {
				require.True(t, router.Find([]byte(key)).Route.Span.Contains([]byte(key)))
				require.False(t, router.Find([]byte(key)).IsReplaced())
			}
		}
		for key, expected := range map[string]topology.NodeID{"": 1, "s": 1, "t": 3, "z": 3} {
			require.EqualValues(t, expected, router.Find([]byte(key)).Route.Shard().Id)
			require.Equal(t, expected, router.Find([]byte(key)).Node)
		}
	})
}

func TestHintOfAnOlderTermIsIgnored(t *testing.T) {
	shard := makeShard(1, 1, "", "")
	router := New(nil, makeView(shard))
	defer router.Close()
	router.Observe(&Hint{Shard: shard, Leader: 2, Term: 5})
	leader := router.Find(nil)
	router.Observe(&Hint{Shard: shard, Leader: 3, Term: 4})
	router.Observe(&Hint{Shard: shard, Term: 6})
	require.Same(t, leader, router.Find(nil))
	router.Observe(&Hint{Shard: shard, Leader: 3, Term: 6})
	require.True(t, leader.IsReplaced())
	require.EqualValues(t, 3, router.Find(nil).Node)
}

// startVoters returns a router whose voters all answer with the current value of hint.
func startVoters(t *testing.T, hint *atomic.Pointer[Hint]) *Router {
	router := startNodes(t, makeView(hint.Load().Shard), func(topology.NodeID) *Hint { return hint.Load() })
	router.Observe(hint.Load())
	return router
}

// startNodes returns a router for view, whose nodes answer with the result of getHint.
func startNodes(t *testing.T, view *topology.View, getHint func(topology.NodeID) *Hint) *Router {
	network := rpc.NewMemoryNetwork()
	var transport *rpc.Transport
	for _, node := range view.Snapshot().Nodes {
		var err error
		transport, err = rpc.NewTransport(rpc.Config{Network: network.Host(node.Address), ListenAddress: node.Address, Token: "token"})
		require.NoError(t, err)
		LocateMethod.HandleInline(transport, func(_ rpc.Peer, _ *LocateRequest, reply func(*Hint, error)) { reply(getHint(node.Id), nil) })
		transport.Start()
		t.Cleanup(transport.Close)
	}
	router := New(transport, view)
	t.Cleanup(router.Close)
	return router
}

func TestCallLeavesASilentLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const electionTime = 700 * time.Millisecond
		shard, hint := makeShard(1, 1, "", ""), &atomic.Pointer[Hint]{}
		hint.Store(&Hint{Shard: shard, Leader: 1, Term: 1})
		router, start := startVoters(t, hint), time.Now()
		time.AfterFunc(electionTime, func() { hint.Store(&Hint{Shard: shard, Leader: 2, Term: 2}) })
		require.NoError(t, router.Call(t.Context(), nil, func(ctx context.Context, leader *Leader) error {
			if leader.Node == 1 {
				<-ctx.Done()
			}
			return ctx.Err()
		}))
		require.LessOrEqual(t, time.Since(start), electionTime+probeInterval)
	})
}

// A leader that has handed over and restarted is reachable, and knows no leader during its recovery.
func TestCallLeavesARefusingLeaderAfterOneProbeInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard, hint := makeShard(1, 1, "", ""), &atomic.Pointer[Hint]{}
		hint.Store(&Hint{Shard: shard, Leader: 1, Term: 1})
		router, start := startVoters(t, hint), time.Now()
		hint.Store(&Hint{Shard: shard, Leader: 2, Term: 2})
		require.NoError(t, router.Call(t.Context(), nil, func(_ context.Context, leader *Leader) error {
			if leader.Node == 1 {
				return errors.New("not the leader")
			}
			return nil
		}))
		require.LessOrEqual(t, time.Since(start), probeInterval)
	})
}

func TestCallLeavesAStoppedLeaderWithoutWaitingForTheProbeInterval(t *testing.T) {
	for firstProbeIndex := range uint32(nodeCount) {
		synctest.Test(t, func(t *testing.T) {
			shard := makeShard(1, 1, "", "")
			view := makeView(shard)
			router := startNodes(t, view, func(topology.NodeID) *Hint { return &Hint{Shard: shard, Leader: 4, Term: 2} })
			stoppedZone := view.Snapshot().CloneVT()
			stoppedZone.Version++
			for _, node := range stoppedZone.Nodes[:topology.VotersPerZone] {
				node.Address += "-stopped"
				_, err := LocateMethod.Call(t.Context(), router.transport, node.Address, &LocateRequest{})
				require.Error(t, err)
			}
			require.True(t, view.Update(stoppedZone))
			router.Observe(&Hint{Shard: shard, Leader: 1, Term: 1})
			router.Find(nil).Route.probeCursor.Store(firstProbeIndex)
			start := time.Now()
			require.NoError(t, router.Call(t.Context(), nil, func(ctx context.Context, leader *Leader) error {
				_, err := LocateMethod.Call(ctx, router.transport, leader.GetAddress(), &LocateRequest{})
				return err
			}))
			require.Less(t, time.Since(start), probeInterval/4)
		})
	}
}

func TestProbesAreFrequentOnlyWhileANewLeaderIsLikely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hint := &atomic.Pointer[Hint]{}
		hint.Store(&Hint{Shard: makeShard(1, 1, "", ""), Leader: 1, Term: 1})
		route := startVoters(t, hint).Find(nil).Route
		route.BeginCall()
		defer route.EndCall(true)
		time.Sleep(time.Millisecond)
		for _, step := range []struct {
			duration       time.Duration
			expectedRounds uint32
		}{{160 * time.Millisecond, 0}, {400 * time.Millisecond, 2}, {440 * time.Millisecond, 11}, {3 * time.Second, 15}} {
			cursor := route.probeCursor.Load()
			time.Sleep(step.duration)
			require.Equal(t, step.expectedRounds*probesPerInterval, route.probeCursor.Load()-cursor, "%+v", step)
		}
	})
}

func TestCallEndsAtItsDeadlineWithTheLastError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hint, expected := &atomic.Pointer[Hint]{}, errors.New("refused")
		hint.Store(&Hint{Shard: makeShard(1, 1, "", "")})
		router, start := startVoters(t, hint), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		require.ErrorIs(t, router.Call(ctx, nil, func(context.Context, *Leader) error { return expected }), expected)
		require.Equal(t, 3*time.Second, time.Since(start))
	})
}

func TestSilentShardsTogetherHoldABoundedNumberOfCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callsPerMillisecond, admissionLimit = 20, 16384
		hint := &atomic.Pointer[Hint]{}
		hint.Store(&Hint{Shard: makeShard(1, 1, "", ""), Leader: 1, Term: 1})
		router := startVoters(t, hint)
		shardKeys := []string{"", "b", "c", "d", "e"}
		var routes []*Route
		for index, start := range shardKeys[:4] {
			router.Observe(&Hint{Shard: makeShard(uint64(index+1), 2, start, shardKeys[index+1]), Leader: 1, Term: 1})
			routes = append(routes, router.Find([]byte(start)).Route)
		}
		silentRoutes, healthyRoute := routes[:3], routes[3]
		for range 2 * maxCallsInOutage {
			healthyRoute.BeginCall()
		}
		var waiting []*Route
		acceptedInFailover := 0
		for step := range 3000 {
			for range callsPerMillisecond {
				if route := silentRoutes[step%len(silentRoutes)]; !route.IsRefusingCalls() {
					route.BeginCall()
					waiting = append(waiting, route)
				}
			}
			if step == 1000 {
				acceptedInFailover = len(waiting)
			}
			require.False(t, healthyRoute.IsRefusingCalls())
			healthyRoute.BeginCall()
			healthyRoute.EndCall(true)
			time.Sleep(time.Millisecond)
		}
		require.Less(t, len(waiting), admissionLimit*7/8)
		require.GreaterOrEqual(t, acceptedInFailover, admissionLimit*13/16)

		for _, route := range waiting {
			route.EndCall(true)
		}
		time.Sleep(5 * probeInterval)
		require.False(t, healthyRoute.IsRefusingCalls(), "a short stall after the outage must refuse nothing")
	})
}

// The route has a generation, a term and voters of a group that another rebuild of the shard has stopped.
func TestStalledRouteFindsTheLeaderOfAnotherRebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopped, serving := makeShard(2, 1030, "m", ""), makeShard(2, 1025, "m", "")
		stopped.Voters, serving.Voters = stopped.Voters[:5], serving.Voters[5:]
		router := startNodes(t, makeView(makeShard(1, 1, "", "m"), stopped), func(node topology.NodeID) *Hint {
			if hasVoterOn(stopped, node) {
				return &Hint{Shard: stopped, Term: 7}
			}
			return &Hint{Shard: serving, Leader: 9, Term: 6}
		})
		router.Observe(&Hint{Shard: stopped, Leader: 1, Term: 7})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, router.Call(ctx, []byte("m"), func(_ context.Context, leader *Leader) error {
			if leader.Node != 9 {
				return errors.New("the node does not lead the shard")
			}
			return nil
		}))
	})
}

func TestOnlyAMapOfAnotherHistoryResetsTheRoutes(t *testing.T) {
	restored := &topology.Map{Shards: []*topology.Shard{makeShard(1, 1, "", "")}}
	restored.AdvanceVersion()
	view := topology.NewView(1, restored)
	router := New(nil, view)
	defer router.Close()
	router.Find(nil)
	router.Observe(&Hint{Shard: makeShard(2, 2, "m", "")})

	descendant := restored.CloneVT()
	descendant.AdvanceVersion()
	view.Update(descendant)
	leader := router.Find([]byte("z"))
	require.EqualValues(t, 2, leader.Route.Shard().Id)

	superseding := restored.CloneVT()
	superseding.AdvanceVersion()
	superseding.AdvanceVersion()
	view.Update(superseding)
	require.EqualValues(t, 1, router.Find([]byte("z")).Route.Shard().Id)
	require.True(t, leader.IsReplaced())
}
