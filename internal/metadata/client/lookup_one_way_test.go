package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// The values of LookupResponse.StampEpoch that identify the origin of a response.
const deliveredEpoch, hedgedEpoch = uint64(1), uint64(2)

// oneWayFixture has a voter that answers calls at once, and one-way lookups only through sendDelivery.
type oneWayFixture struct {
	t              *testing.T
	gateway, voter *rpc.Transport
	lookups        *oneWayLookups
	ids, epochs    chan uint64
}

func runWithOneWayLookups(t *testing.T, test func(*oneWayFixture)) {
	synctest.Test(t, func(t *testing.T) {
		network := rpc.NewMemoryNetwork()
		startTransport := func(name string) *rpc.Transport {
			transport, err := rpc.NewTransport(rpc.Config{Network: network.Host(name), ListenAddress: name, Token: "token of the test cluster"})
			require.NoError(t, err)
			t.Cleanup(transport.Close)
			transport.Start()
			return transport
		}
		f := &oneWayFixture{t: t, gateway: startTransport("gateway"), voter: startTransport("voter"), ids: make(chan uint64, 1), epochs: make(chan uint64, 2)}
		f.lookups = newOneWayLookups(f.gateway, nil)
		metadata.OneWayLookupMethod.HandleInline(f.voter, func(_ rpc.Peer, request *metadata.LookupRequest, _ func(*rpc.Empty, error)) {
			f.ids <- request.DeliveryId
		})
		metadata.LookupMethod.HandleInline(f.voter, func(_ rpc.Peer, request *metadata.LookupRequest, reply func(*metadata.LookupResponse, error)) {
			reply(&metadata.LookupResponse{StampEpoch: hedgedEpoch + request.DeliveryId}, nil) // A hedge must have no DeliveryId.
		})
		test(f)
	})
}

// startLookup returns the delivery ID. A failed lookup sends 0 to f.epochs.
func (f *oneWayFixture) startLookup() uint64 {
	f.lookups.startCall("voter", &metadata.LookupRequest{}, followerTimeout, func(response *metadata.LookupResponse, _ error) {
		f.epochs <- response.GetStampEpoch()
	})
	return <-f.ids
}

func (f *oneWayFixture) sendDelivery(id uint64) {
	delivery := &metadata.LookupDelivery{Id: id, Response: &metadata.LookupResponse{StampEpoch: deliveredEpoch}}
	require.NoError(f.t, metadata.DeliverLookupMethod.Send(f.voter, "gateway", delivery))
}

func TestDuplicateDeliveryCompletesALookupOnce(t *testing.T) {
	runWithOneWayLookups(t, func(f *oneWayFixture) {
		id := f.startLookup()
		f.sendDelivery(id)
		f.sendDelivery(id)
		time.Sleep(time.Second)
		require.Equal(f.t, deliveredEpoch, <-f.epochs)
		require.Empty(f.t, f.epochs)
	})
}

func TestLostDeliveriesDoNotRaiseTheHedgeDelay(t *testing.T) {
	runWithOneWayLookups(t, func(f *oneWayFixture) {
		for range 100 {
			start := time.Now()
			f.startLookup()
			require.Equal(f.t, hedgedEpoch, <-f.epochs)
			require.Equal(f.t, lookupHedgeMargin, time.Since(start))
		}
		require.Empty(f.t, f.lookups.pending)
	})
}

func TestI5LateDeliveryAnswersNoLaterLookup(t *testing.T) {
	runWithOneWayLookups(t, func(f *oneWayFixture) {
		firstID := f.startLookup()
		<-f.epochs
		for _, isRestarted := range []bool{false, true} {
			if isRestarted {
				f.lookups = newOneWayLookups(f.gateway, nil)
			}
			f.startLookup()
			f.sendDelivery(firstID)
			require.Equal(f.t, hedgedEpoch, <-f.epochs, "isRestarted=%v", isRestarted)
		}
	})
}

func TestVoterOfProtocolVersion1GetsNoOneWayLookup(t *testing.T) {
	request := &metadata.LookupRequest{Items: []*metadata.LookupItem{{RangeLength: 1}}}
	require.False(t, isForwardable(request, &topology.Node{ProtocolVersion: 1}))
	require.True(t, isForwardable(request, &topology.Node{ProtocolVersion: 2}))
}
