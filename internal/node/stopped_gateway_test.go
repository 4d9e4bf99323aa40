package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
)

func TestGatewayThatResumesWithAStoppedClockServesTheNewVersion(t *testing.T) {
	runWithClusterInMode(t, coherence.ModeLease, func(t *testing.T, cluster *testCluster) {
		cluster.addGateway("g1")
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		require.NoError(t, cluster.putObject("a1", "bucket", "manifest", "version 1"))
		for range 60 {
			time.Sleep(50 * time.Millisecond)
			cluster.readObject("g1", "bucket", "manifest")
		}
		cluster.getClock("g1").SetDrift(-1)
		cluster.network.SetPaused("g1", true)
		require.NoError(t, cluster.putObject("a1", "bucket", "manifest", "version 2"))
		time.Sleep(time.Second)
		cluster.getClock("g1").SetDrift(0)
		// The GET starts before the queued invalidation is read.
		time.AfterFunc(time.Millisecond, cluster.network.Heal)
		require.Equal(t, "version 2", cluster.getContentOrError("g1", "bucket", "manifest"))
	})
}
