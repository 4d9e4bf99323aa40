package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetiredVersion1PeerCanCallButIsNotCalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewMemoryNetwork()
		old, current := startVersion1Peer(t, network), startMemoryTransport(t, network, "new")
		old.clusterID.Store("own")
		current.SetIdentity(Identity{"own", 1})
		deliveryCount := countDeliveries(current)
		_, err := customMethod.Call(t.Context(), current, "old", &blob{})
		require.NoError(t, err)

		current.RetireVersion1()
		time.Sleep(time.Millisecond)
		_, err = customMethod.Call(t.Context(), current, "old", &blob{})
		require.ErrorIs(t, err, errVersion1Retired)
		require.EqualValues(t, 1, old.deliveryCount.Load())
		require.NoError(t, old.callMethod(t, customMethod.id))
		require.EqualValues(t, 1, deliveryCount.Load())
	})
}
