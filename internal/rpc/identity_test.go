package rpc

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var joinEchoMethod = NewMethod[blob, blob](4, ClassJoin)

// countDeliveries serves joinEchoMethod, and counts the requests of customMethod.
func countDeliveries(transport *Transport) *atomic.Int32 {
	var count atomic.Int32
	joinEchoMethod.Handle(transport, func(_ context.Context, _ Peer, request *blob) (*blob, error) { return request, nil })
	customMethod.HandleInline(transport, func(_ Peer, request *blob, reply func(*blob, error)) {
		count.Add(1)
		reply(request, nil)
	})
	return &count
}

func TestOnlyMembersOfOneClusterExchangeMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dialer, listener := startMemoryPair(t)
		deliveryCount := countDeliveries(listener)
		// Each step changes one identity, while the connections of the previous step are open.
		for _, step := range []struct {
			changed           *Transport
			identity          string
			isMember, canJoin bool
		}{
			{listener, "x", false, true}, {dialer, "x", true, true}, {listener, "y", false, false},
			{dialer, "y", true, true}, {dialer, "x", false, false}, {listener, "", false, true},
			{listener, "x/1", false, true}, {dialer, "x/1", true, true}, {dialer, "x/2", false, true}, {listener, "y/2", false, false},
		} {
			clusterID, incarnation, _ := strings.Cut(step.identity, incarnationSeparator)
			step.changed.SetIdentity(Identity{ClusterID: clusterID, Incarnation: incarnation})
			time.Sleep(time.Second)
			_, err := joinEchoMethod.Call(t.Context(), dialer, "b", &blob{})
			require.Equal(t, step.canJoin, err == nil, err)
			_ = customMethod.Send(dialer, "b", &blob{})
			_, err = customMethod.Call(t.Context(), dialer, "b", &blob{})
			_ = customMethod.WithClass(ClassJoin).Send(dialer, "b", &blob{})
			time.Sleep(time.Second)
			if step.isMember {
				require.EqualValues(t, 3, deliveryCount.Swap(0))
			} else {
				require.ErrorIs(t, err, ErrNotSent)
				require.Zero(t, deliveryCount.Load())
			}
		}
	})
}

func TestOlderPeerLacksANewJoinMethodWhicheverEndIsAMember(t *testing.T) {
	for _, clusterIDs := range [][2]string{{"", "x"}, {"x", ""}, {"x", "x"}, {"", ""}} {
		synctest.Test(t, func(t *testing.T) {
			_, dialer, listener := startMemoryPair(t)
			listener.helloVersion = MinProtocolVersion
			dialer.SetIdentity(Identity{ClusterID: clusterIDs[0]})
			listener.SetIdentity(Identity{ClusterID: clusterIDs[1]})
			countDeliveries(listener)
			_, err := NewMethod[blob, blob](0x7fff, ClassJoin).WithMinVersion(ProtocolVersion).Call(t.Context(), dialer, "b", &blob{})
			require.ErrorIs(t, err, ErrNoHandler, "cluster IDs %q", clusterIDs)
			_, err = joinEchoMethod.Call(t.Context(), dialer, "b", &blob{})
			require.NoError(t, err, "the join request that follows the probe")
		})
	}
}

func TestCallForOneNodeIsNotAnsweredByAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startMemoryPair(t)
		a.SetIdentity(Identity{ClusterID: "x", NodeID: 1})
		b.SetIdentity(Identity{ClusterID: "x", NodeID: 2})
		for address, node := range map[string]uint32{"a": 1, "b": 2} {
			_, err := echoMethod.CallNode(t.Context(), a, node, address, &blob{})
			require.NoError(t, err)
			_, err = echoMethod.CallNode(t.Context(), a, 3, address, &blob{})
			require.ErrorContains(t, err, "expected node 3")
		}
	})
}

func TestCallerCheckClosesADialedSharedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewMemoryNetwork()
		dialer, err := NewTransport(Config{Network: network.Host("a"), ListenAddress: "a", Token: testToken})
		require.NoError(t, err)
		defer dialer.Close()
		dialer.SetCallerCheck(func(context.Context, uint32, string) error { return errNotMember })
		deliveryCount := countDeliveries(dialer)
		dialer.Start()
		refused := startMemoryTransport(t, network, "b")
		require.NoError(t, callEcho(t, dialer, "b"))
		time.Sleep(2 * callerCheckInterval)
		_, err = customMethod.Call(t.Context(), refused, "a", &blob{})
		require.ErrorIs(t, err, ErrNotSent)
		require.Zero(t, deliveryCount.Load())
	})
}
