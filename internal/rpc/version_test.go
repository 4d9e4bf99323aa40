package rpc

import (
	"crypto/tls"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetiredPeerCanCallButIsNotCalled(t *testing.T) {
	for _, oldAddress := range []string{"a", "z"} {
		synctest.Test(t, func(t *testing.T) {
			network := NewMemoryNetwork()
			old, current := startMemoryTransport(t, network, oldAddress), startMemoryTransport(t, network, "new")
			old.helloVersion = MinProtocolVersion
			oldCount, currentCount := countDeliveries(old), countDeliveries(current)
			_, err := customMethod.Call(t.Context(), current, oldAddress, &blob{})
			require.NoError(t, err)

			current.SetMinCalleeVersion(ProtocolVersion)
			for range 3 {
				time.Sleep(time.Second)
				_ = customMethod.Send(current, oldAddress, &blob{})
				time.Sleep(2 * redialInterval)
				_, err = customMethod.Call(t.Context(), old, "new", &blob{})
				require.NoError(t, err)
				for _, class := range []Class{ClassControl, ClassBulk} {
					_, err = customMethod.WithClass(class).Call(t.Context(), current, oldAddress, &blob{})
					require.ErrorIs(t, err, ErrNotSent)
					require.ErrorIs(t, err, errRetiredVersion)
				}
			}
			require.EqualValues(t, 1, oldCount.Load())
			require.EqualValues(t, 3, currentCount.Load())

			current.SetMinCalleeVersion(MinProtocolVersion)
			time.Sleep(time.Second)
			_, err = customMethod.Call(t.Context(), current, oldAddress, &blob{})
			require.NoError(t, err, "the connection that the peer had dialed must not stay without clients")
		})
	}
}

// Releases 0.1 and 0.2 send version 0 in their hellos.
func TestPeerOfAnUnsupportedReleaseReceivesTheUpgradePath(t *testing.T) {
	for name, peer := range map[string]struct {
		protocolName string
		hello        frameHeader
		hasHello     bool
	}{
		"release 0.1":       {version1ProtocolName, frameHeader{kind: kindHello}, false},
		"release 0.2":       {protocolName, frameHeader{kind: kindHello}, true},
		"release 0.3":       {protocolName, frameHeader{kind: kindHello, callID: 3 << 32}, true},
		"release 0.2, join": {protocolName, frameHeader{kind: kindHello, status: uint8(ClassJoin)}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := NewMemoryNetwork()
			current := startMemoryTransport(t, network, "new")
			deliveryCount := countDeliveries(current)
			raw, err := network.Host("old").Dial(t.Context(), "new")
			require.NoError(t, err)
			defer raw.Close()
			tlsConfig := current.tlsConfig.Clone()
			tlsConfig.NextProtos = []string{peer.protocolName}
			stream := tls.Client(raw, tlsConfig)
			_, err = stream.Write(encodeFrames(t, peer.hello, frameHeader{kind: kindOneWay, method: customMethod.id},
				frameHeader{kind: kindRequest, method: customMethod.id, callID: 1}))
			require.NoError(t, err)
			reader := frameReader{source: stream}
			header, payload, err := reader.readFrame()
			require.Equal(t, peer.hasHello, header.kind == kindHello, name)
			for err == nil && header.kind != kindResponse {
				header, payload, err = reader.readFrame()
			}
			require.NoError(t, err, name)
			require.Equal(t, errUnsupportedVersion.Error(), string(payload), name)
			require.Zero(t, deliveryCount.Load(), name)
		})
	}
}

func TestPeerOfRelease2IsNeitherCalledNorServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, old, current := startMemoryPair(t)
		old.helloVersion = 0
		oldCount, currentCount := countDeliveries(old), countDeliveries(current)
		for _, class := range []Class{ClassControl, ClassBulk, ClassJoin} {
			_, err := customMethod.WithClass(class).Call(t.Context(), old, "b", &blob{})
			require.ErrorContains(t, err, errUnsupportedVersion.Error())
			_, err = customMethod.WithClass(class).Call(t.Context(), current, "a", &blob{})
			require.ErrorIs(t, err, ErrNotSent)
			require.ErrorIs(t, err, errUnsupportedVersion)
		}
		require.Zero(t, oldCount.Load()+currentCount.Load())
	})
}

func TestPeerOfRelease1IsNotCalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewMemoryNetwork()
		current := startMemoryTransport(t, network, "new")
		listener, err := network.Host("old").Listen("old")
		require.NoError(t, err)
		defer listener.Close()
		tlsConfig := current.tlsConfig.Clone()
		tlsConfig.NextProtos = []string{version1ProtocolName}
		receivedBytes := make(chan int64, 1)
		go func() {
			if raw, err := listener.Accept(); err == nil {
				defer raw.Close()
				count, _ := io.Copy(io.Discard, tls.Server(raw, tlsConfig))
				receivedBytes <- count
			}
		}()
		_, err = customMethod.Call(t.Context(), current, "old", &blob{})
		require.ErrorIs(t, err, errUnsupportedVersion)
		require.Zero(t, <-receivedBytes)
	})
}
