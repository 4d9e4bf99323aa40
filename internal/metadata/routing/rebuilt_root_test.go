package routing

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

func TestCallFindsARootShardWithNoneOfItsListedVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listed, hint := makeShard(1, 1, "", ""), &atomic.Pointer[Hint]{}
		listed.Voters = []topology.StoreID{topology.MakeStoreID(nodeCount+1, 1)}
		hint.Store(&Hint{Shard: listed})
		router := startVoters(t, hint)
		hint.Store(&Hint{Shard: makeShard(1, 2, "", ""), Leader: 2, Term: 2})
		ctx, cancel := context.WithTimeout(t.Context(), outageDelay)
		defer cancel()
		require.NoError(t, router.Call(ctx, nil, func(_ context.Context, leader *Leader) error {
			if leader.Node != 2 {
				return errors.New("the node is not the leader")
			}
			return nil
		}))
	})
}
