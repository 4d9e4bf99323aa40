package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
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
			clusterID         string
			isMember, canJoin bool
		}{
			{listener, "x", false, true}, {dialer, "x", true, true}, {listener, "y", false, false},
			{dialer, "y", true, true}, {dialer, "x", false, false}, {listener, "", false, true},
		} {
			step.changed.SetIdentity(Identity{ClusterID: step.clusterID})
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
			listener.helloVersion = 0
			dialer.SetIdentity(Identity{ClusterID: clusterIDs[0]})
			listener.SetIdentity(Identity{ClusterID: clusterIDs[1]})
			countDeliveries(listener)
			_, err := NewMethod[blob, blob](0x7fff, ClassJoin).WithMinVersion(3).Call(t.Context(), dialer, "b", &blob{})
			require.ErrorIs(t, err, ErrNoHandler, "cluster IDs %q", clusterIDs)
			_, err = joinEchoMethod.Call(t.Context(), dialer, "b", &blob{})
			require.NoError(t, err, "the join request that follows the probe")
		})
	}
}

func TestCallForOneNodeIsNotAnsweredByAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startMemoryPair(t)
		a.SetIdentity(Identity{"x", 1})
		b.SetIdentity(Identity{"x", 2})
		for address, node := range map[string]uint32{"a": 1, "b": 2} {
			_, err := echoMethod.CallNode(t.Context(), a, node, address, &blob{})
			require.NoError(t, err)
			_, err = echoMethod.CallNode(t.Context(), a, 3, address, &blob{})
			require.ErrorContains(t, err, "expected node 3")
		}
	})
}

// version1Peer speaks protocol version 1 at the address "old".
type version1Peer struct {
	network       Network
	tlsConfig     *tls.Config
	clusterID     atomic.Value
	deliveryCount atomic.Int32
}

func startVersion1Peer(t *testing.T, network *MemoryNetwork) *version1Peer {
	tlsConfig, err := newTLSConfig(testToken)
	require.NoError(t, err)
	tlsConfig.NextProtos = []string{"tyto/1"}
	p := &version1Peer{network: network.Host("old"), tlsConfig: tlsConfig}
	listener, err := p.network.Listen("old")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			go p.serveConnection(tls.Server(raw, tlsConfig))
		}
	}()
	return p
}

func (p *version1Peer) serveConnection(stream net.Conn) {
	defer stream.Close()
	reader := frameReader{source: stream}
	if hello, address, _ := reader.readFrame(); hello.status > uint8(ClassBackground) || string(address) != "new" {
		return
	}
	for header, _, err := reader.readFrame(); err == nil; header, _, err = reader.readFrame() {
		payload := noPayload
		switch clusterID := p.clusterID.Load(); {
		case header.method != 0x0420:
			p.deliveryCount.Add(1)
		case clusterID == "":
			header.status = statusNoHandler
		default:
			header.status, payload = statusError, text(fmt.Sprintf("the node belongs to cluster %s, not to cluster ", clusterID))
		}
		header.kind = kindResponse
		response, _ := appendFrame(nil, header, payload, len(payload))
		_, _ = stream.Write(response) // The next read fails too.
	}
}

func (p *version1Peer) callMethod(t *testing.T, method MethodID) error {
	raw, err := p.network.Dial(t.Context(), "new")
	require.NoError(t, err)
	defer raw.Close()
	stream := tls.Client(raw, p.tlsConfig)
	hello, _ := appendFrame(nil, frameHeader{kind: kindHello}, text("old"), len("old"))
	_, err = stream.Write(append(hello, encodeFrames(t, frameHeader{kind: kindRequest, method: method, callID: 1})...))
	for header := (frameHeader{}); err == nil && header.kind != kindResponse; {
		header, _, err = (&frameReader{source: stream}).readFrame()
	}
	return err
}

func TestClusterOfAVersion1PeerIsCheckedInBothDirections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewMemoryNetwork()
		old, current := startVersion1Peer(t, network), startMemoryTransport(t, network, "new")
		current.SetIdentity(Identity{"own", 1})
		deliveryCount := countDeliveries(current)
		for _, clusterID := range []string{"", "other", "own"} {
			old.clusterID.Store(clusterID)
			time.Sleep(time.Second)
			require.Equal(t, clusterID != "other", old.callMethod(t, joinEchoMethod.id) == nil, clusterID)
			require.Equal(t, clusterID == "own", old.callMethod(t, customMethod.id) == nil, clusterID)
			_, err := customMethod.CallNode(t.Context(), current, 2, "old", &blob{})
			require.Equal(t, clusterID == "own", err == nil, clusterID)
		}
		require.EqualValues(t, 1, deliveryCount.Load())
		require.EqualValues(t, 1, old.deliveryCount.Load())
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
