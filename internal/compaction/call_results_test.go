package compaction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestCallResultExpiresAfterItsLifetimeAndTwoEpochs(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(t *testing.T, f *fixture) {
		services := f.newServices()
		conditions := &metadata.Conditions{RequestId: []byte("call"), CallId: []byte("call"), StoresResult: true}
		conditions.Epoch = f.extents.Nodes[0].View.Snapshot().Epoch
		require.NoError(t, f.gateway.StoreCallResult(t.Context(), bucketName, "key", conditions, &metadata.CallResult{}))
		isKeptAfter := func(clockStep time.Duration, epochCount uint32) bool {
			f.extents.UpdateMap(func(snapshot *topology.Snapshot) { snapshot.Epoch += epochCount })
			for index, node := range f.extents.Nodes {
				node.Clock.StepWall(clockStep)
				services[index].expireCallResults()
			}
			result, err := f.gateway.ReadCallResult(t.Context(), bucketName, "key", conditions)
			require.NoError(t, err)
			return result != nil
		}
		require.True(t, isKeptAfter(callResultLifetime, callResultEpochs-1))
		require.True(t, isKeptAfter(-time.Minute, 1))
		require.False(t, isKeptAfter(time.Minute, 0))
	})
}
