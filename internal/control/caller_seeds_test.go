package control

import (
	"testing"
	"testing/synctest"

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
