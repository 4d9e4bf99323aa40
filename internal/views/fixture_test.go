package views

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const oneWayDelay = time.Millisecond

// newMap returns the nodes a1, b1, c1, a2 and so on, with IDs from 1.
func newMap(nodeCount int) *topology.Map {
	clusterMap := &topology.Map{LastNodeId: uint32(nodeCount)}
	for index := range nodeCount {
		zone := string(rune('a' + index%topology.ZoneCount))
		name := fmt.Sprint(zone, index/topology.ZoneCount+1)
		clusterMap.Nodes = append(clusterMap.Nodes, &topology.Node{
			Id: uint32(index + 1), Name: name, Zone: zone, Address: name, StoreId: 1, ProtocolVersion: topology.ProtocolVersion,
		})
	}
	return clusterMap
}

// fixture has twelve witnesses. The prover runs on a1, whose group also has b2 and c3, and the closer on a4.
type fixture struct {
	*testing.T
	network    *rpc.MemoryNetwork
	cluster    *topology.View
	transports map[string]*rpc.Transport
	prover     *Prover
	closer     *Closer
	view       *View
}

func runWithWitnesses(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, network: rpc.NewMemoryNetwork(), cluster: topology.NewView(1, newMap(12)), transports: map[string]*rpc.Transport{}}
		f.network.SetDefaultConditions(rpc.Conditions{Delay: oneWayDelay})
		witnesses := map[string]*Witness{}
		for _, node := range f.cluster.Snapshot().Nodes {
			transport, err := rpc.NewTransport(rpc.Config{Network: f.network.Host(node.Name), ListenAddress: node.Name, Token: "test", Logger: slog.New(slog.DiscardHandler)})
			require.NoError(t, err)
			transport.Start()
			t.Cleanup(transport.Close)
			f.transports[node.Name], witnesses[node.Name] = transport, NewWitness(transport, node.Id)
		}
		f.prover = NewProver(ProverConfig{Transport: f.transports["a1"], Cluster: f.cluster, Witness: witnesses["a1"]})
		f.closer = NewCloser(f.transports["a4"], f.cluster)
		require.True(t, f.closeView(NewGroup(1, 5, 9))) // Opens the connections.
		time.Sleep(time.Second)
		f.view = f.waitForView()
		require.Equal(t, NewGroup(1, 5, 9), f.view.Group)
		test(f)
	})
}

// waitForView returns a view that has been confirmed often enough to estimate the round trip.
func (f *fixture) waitForView() (view *View) {
	for confirmedCount, start := 0, time.Now(); confirmedCount < 20; time.Sleep(10 * time.Millisecond) {
		require.Less(f, time.Since(start), 10*time.Second, "no view is confirmed")
		if view = f.prover.GetView(); view != nil && f.prover.RequestConfirmation().Confirms(view.Number) {
			confirmedCount++
		}
	}
	return view
}

func (f *fixture) isViewConfirmed() bool {
	return f.prover.RequestConfirmation().Confirms(f.view.Number)
}

func (f *fixture) closeView(group Group) (isClosed bool) {
	ctx, cancel := context.WithTimeout(f.Context(), 2*time.Second)
	defer cancel()
	return len(f.closer.CloseViews(ctx, []Group{group})) == 0
}
