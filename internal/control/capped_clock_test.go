package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestClockFarAheadInABareMajorityDoesNotSetItsTime(t *testing.T) {
	membership := &topology.Membership{Zones: []*topology.ZoneMembership{
		{StorageNodes: []topology.NodeID{1, 2, 3}}, {StorageNodes: []topology.NodeID{4, 5, 6}}, {StorageNodes: []topology.NodeID{7, 8, 9}},
	}}
	const correct, ahead = 1000, 1 << 40
	expected := &wallReading{wall: time.UnixMilli(correct), confirmed: correct}
	nodeTimes := map[topology.NodeID]int64{1: ahead, 2: correct, 4: correct, 5: correct}
	require.Nil(t, findMajorityTime(membership, nodeTimes, true, 0))
	nodeTimes[7] = correct
	require.Nil(t, findMajorityTime(membership, nodeTimes, false, 0))
	require.Equal(t, expected, findMajorityTime(membership, nodeTimes, true, 0))
	nodeTimes[8] = correct
	require.Equal(t, expected, findMajorityTime(membership, nodeTimes, false, 0))
}

func TestSoleReportersOfTwoZonesDoNotSetTheMajorityTime(t *testing.T) {
	membership := &topology.Membership{Zones: []*topology.ZoneMembership{
		{StorageNodes: []topology.NodeID{1, 2, 3}}, {StorageNodes: []topology.NodeID{4, 5, 6}}, {StorageNodes: []topology.NodeID{7, 8, 9}},
	}}
	const correct = 1 << 40
	for _, wrong := range []int64{correct / 2, correct * 2} {
		nodeTimes := map[topology.NodeID]int64{1: correct, 2: correct, 3: correct, 4: wrong, 7: wrong}
		require.Equal(t, time.UnixMilli(correct), findMajorityTime(membership, nodeTimes, true, 0).wall)
	}
}

func TestOneOfTwoReportingZonesDoesNotLowerTheMajorityTime(t *testing.T) {
	membership := &topology.Membership{Zones: []*topology.ZoneMembership{
		{StorageNodes: []topology.NodeID{1, 2, 3}}, {StorageNodes: []topology.NodeID{4, 5, 6}}, {StorageNodes: []topology.NodeID{7, 8, 9}},
	}}
	const behind, correct, ahead = 1000, 1 << 40, 1 << 41
	for _, nodeTimes := range []map[topology.NodeID]int64{
		{1: behind, 2: behind, 3: behind, 4: correct, 5: correct},
		{1: correct, 2: correct, 3: correct, 4: correct, 5: ahead},
	} {
		require.Equal(t, time.UnixMilli(correct), findMajorityTime(membership, nodeTimes, true, 0).wall)
	}
}

func TestConfirmedTimeNeedsClocksOfTwoZones(t *testing.T) {
	membership := &topology.Membership{Zones: []*topology.ZoneMembership{
		{StorageNodes: []topology.NodeID{1, 2, 3}}, {StorageNodes: []topology.NodeID{4, 5, 6}}, {StorageNodes: []topology.NodeID{7, 8, 9}},
	}}
	const behind, correct, ahead = 1000, 1 << 40, 1 << 41
	for _, nodeTimes := range []map[topology.NodeID]int64{
		{1: ahead, 2: ahead, 3: ahead, 4: correct, 5: correct},
		{1: ahead, 2: ahead, 3: ahead, 4: correct, 5: correct, 6: behind, 7: correct, 8: correct, 9: correct},
		{1: ahead, 2: correct, 3: correct, 4: ahead, 5: correct, 6: correct, 7: ahead, 8: correct, 9: correct},
		{1: behind, 2: correct, 3: correct, 4: correct, 5: correct},
	} {
		require.EqualValues(t, correct, findMajorityTime(membership, nodeTimes, true, 0).confirmed, nodeTimes)
	}
}

func TestVotersConfirmTheMapOnlyWithTheirWallClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, err := rpc.NewTransport(rpc.Config{AdvertiseAddress: "voter", Token: "token"})
		require.NoError(t, err)
		defer transport.Close()
		response := &DiscoveryResponse{}
		discoveryMethod.Handle(transport, func(context.Context, rpc.Peer, *DiscoveryRequest) (*DiscoveryResponse, error) {
			return response.CloneVT(), nil
		})
		view := topology.NewView(1, &topology.Map{
			Version: 1, Shards: []*topology.Shard{{Id: 1, Voters: []topology.StoreID{topology.MakeStoreID(1, 1)}}},
			Nodes: []*topology.Node{{Id: 1, Address: "voter", Disks: []*topology.Disk{{Id: 1}}}},
		})
		source := clock.System{}
		discovery := &Discovery{config: Config{Transport: transport, View: view, KeyLease: NewKeyLease(source), CappedClock: &CappedClock{Clock: source}}}
		require.False(t, discovery.confirmMap(t.Context(), source.Now(), false))
		response.WallUnixMilliseconds = source.Wall().UnixMilli()
		require.True(t, discovery.confirmMap(t.Context(), source.Now(), false))
	})
}

func TestVotersOfTheSmallestZoneDoNotSetTheMajorityTime(t *testing.T) {
	membership := &topology.Membership{RootVoters: []topology.NodeID{1, 4, 7}, Zones: []*topology.ZoneMembership{
		{StorageNodes: []topology.NodeID{1, 2, 3}}, {StorageNodes: []topology.NodeID{4, 5, 6}}, {StorageNodes: []topology.NodeID{7}},
	}}
	const behind, correct = 1000, 1 << 40
	nodeTimes := map[topology.NodeID]int64{1: correct, 4: correct, 7: behind}
	actual := findMajorityTime(filterStorageNodes(membership, membership.RootVoters), nodeTimes, true, 0)
	require.Equal(t, &wallReading{wall: time.UnixMilli(correct), confirmed: correct}, actual)
}
