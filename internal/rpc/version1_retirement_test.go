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

func TestRetiredVersion2PeerCanCallButIsNotCalled(t *testing.T) {
	for _, oldAddress := range []string{"a", "z"} {
		synctest.Test(t, func(t *testing.T) {
			network := NewMemoryNetwork()
			old, current := startMemoryTransport(t, network, oldAddress), startMemoryTransport(t, network, "new")
			old.helloVersion = 0
			oldCount, currentCount := countDeliveries(old), countDeliveries(current)
			_, err := customMethod.Call(t.Context(), current, oldAddress, &blob{})
			require.NoError(t, err)

			current.RetireVersion2()
			for range 3 {
				time.Sleep(time.Second)
				_ = customMethod.Send(current, oldAddress, &blob{})
				time.Sleep(2 * redialInterval)
				_, err = customMethod.Call(t.Context(), old, "new", &blob{})
				require.NoError(t, err)
				for _, class := range []Class{ClassControl, ClassBulk} {
					_, err = customMethod.WithClass(class).Call(t.Context(), current, oldAddress, &blob{})
					require.ErrorIs(t, err, ErrNotSent)
					require.ErrorIs(t, err, errVersion2Retired)
				}
			}
			require.EqualValues(t, 1, oldCount.Load())
			require.EqualValues(t, 3, currentCount.Load())
		})
	}
}
