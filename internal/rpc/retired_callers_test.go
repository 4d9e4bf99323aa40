package rpc

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestRetiredCallerReachesOnlyTheMethodsThatStopIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, old, current := startMemoryPair(t)
		old.helloVersion = MinProtocolVersion
		deliveryCount := countDeliveries(current)
		exemptMethod := NewMethod[blob, blob](0x7ffe, ClassControl).WithRetiredCallers()
		exemptMethod.Handle(current, func(_ context.Context, _ Peer, request *blob) (*blob, error) { return request, nil })
		_, err := customMethod.Call(t.Context(), old, "b", &blob{})
		require.NoError(t, err)

		current.SetRetiredCallers(func(_, protocolVersion uint32) bool { return protocolVersion < ProtocolVersion })
		require.NoError(t, customMethod.Send(old, "b", &blob{}))
		for _, class := range []Class{ClassControl, ClassBulk, ClassJoin} {
			_, err = customMethod.WithClass(class).Call(t.Context(), old, "b", &blob{})
			require.ErrorContains(t, err, errRetiredCaller.Error())
		}
		require.EqualValues(t, 1, deliveryCount.Load())
		_, err = exemptMethod.Call(t.Context(), old, "b", &blob{})
		require.NoError(t, err)
		_, err = customMethod.Call(t.Context(), current, "b", &blob{})
		require.NoError(t, err, "a node's calls to itself have no hello")
	})
}
