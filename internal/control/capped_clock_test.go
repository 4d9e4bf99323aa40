package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestClockFarAheadInABareMajorityDoesNotSetItsTime(t *testing.T) {
	membership := &topology.Membership{Zones: []*topology.ZoneMembership{
		{StorageNodes: []topology.NodeID{1, 2, 3}}, {StorageNodes: []topology.NodeID{4, 5, 6}}, {StorageNodes: []topology.NodeID{7, 8, 9}},
	}}
	const correct, ahead = 1000, 1 << 40
	expected := &wallReading{wall: time.UnixMilli(correct)}
	nodeTimes := map[topology.NodeID]int64{1: ahead, 2: correct, 4: correct, 5: correct}
	require.Nil(t, findMajorityTime(membership, nodeTimes, true, 0))
	nodeTimes[7] = correct
	require.Nil(t, findMajorityTime(membership, nodeTimes, false, 0))
	require.Equal(t, expected, findMajorityTime(membership, nodeTimes, true, 0))
	nodeTimes[8] = correct
	require.Equal(t, expected, findMajorityTime(membership, nodeTimes, false, 0))
}
