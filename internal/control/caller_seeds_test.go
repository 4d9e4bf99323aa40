package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestSeedIsKnownByItsProcessUnderAnotherAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpc.NewMemoryNetwork()
		var joiners []*Joiner
		for index, address := range []string{"receiver", "alias", "copy"} {
			transport, err := rpc.NewTransport(rpc.Config{Network: network.Host(address), ListenAddress: address, Token: "token"})
			require.NoError(t, err)
			t.Cleanup(func() { transport.Close() })
			joiners = append(joiners, NewJoiner(transport, address, "cluster", uint64(index+1), []string{"receiver"}))
			transport.Start()
		}
		nodes, seeds := []*topology.Node{{Address: "member", Incarnation: joiners[1].incarnation}}, []string{"absent", "alias", "copy"}
		require.Equal(t, []string{"absent", "copy"}, joiners[0].findUnknownSeeds(t.Context(), nodes, seeds, 0))
		require.Empty(t, joiners[0].findUnknownSeeds(t.Context(), nodes, seeds, 2))
	})
}

// startMemberTransport starts the transport of node id, which listens at address.
func startMemberTransport(t *testing.T, network *rpc.MemoryNetwork, id topology.NodeID, address, advertisedAddress string) *rpc.Transport {
	transport, err := rpc.NewTransport(rpc.Config{Network: network.Host(address), ListenAddress: address, AdvertiseAddress: advertisedAddress, Token: "token"})
	require.NoError(t, err)
	t.Cleanup(func() { transport.Close() })
	transport.SetIdentity(rpc.Identity{ClusterID: "cluster", NodeID: id})
	transport.Start()
	return transport
}

func TestLaterProcessAtAVerifiedAddressIsChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpc.NewMemoryNetwork()
		receiver := NewJoiner(startMemberTransport(t, network, 1, "receiver", ""), "receiver", "cluster", 1, []string{"receiver"})
		first := startMemberTransport(t, network, 2, "caller", "")
		NewJoiner(first, "caller", "cluster", 2, []string{"receiver"})
		require.NoError(t, receiver.checkCallerSeeds(t.Context(), nil, 2, "caller"))
		first.Close()
		time.Sleep(time.Second)
		NewJoiner(startMemberTransport(t, network, 2, "caller", ""), "caller", "cluster", 3, []string{"caller"})
		require.ErrorContains(t, receiver.checkCallerSeeds(t.Context(), nil, 2, "caller"), "restored copy")
	})
}
