package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/object"
)

// The gateway cannot reach the controller, so it does not learn of its removal.
func TestRemovedGatewayCommitsAndServesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.addGateway("g1")
		controller := cluster.getControllerName()
		bucket, gateway := cluster.findBucketOfOtherLeader(cluster.createBuckets(), controller), cluster.getObjects("g1")
		require.NoError(t, cluster.putObject("g1", bucket, "key", "original"))
		cluster.network.Partition([]string{"g1"}, []string{controller})
		require.Equal(t, "original", cluster.getContentOrError("g1", bucket, "key"))

		cluster.changeMap("a1", &control.ChangeRequest{Change: &control.ChangeRequest_DrainNode{DrainNode: cluster.getView("g1").SelfID()}})
		cluster.network.SetPaused("g1", true)
		cluster.changeMap("a1", cluster.buildRemoval("g1"))
		cluster.network.SetPaused("g1", false)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, gateway.DeleteObject(ctx, bucket, object.Deletion{Key: "key"}).Err, object.ErrUnavailable)
		_, err := gateway.GetObject(ctx, object.GetInput{Bucket: bucket, Key: "key"})
		require.ErrorIs(t, err, object.ErrUnavailable)
		require.Equal(t, "original", cluster.getContentOrError("a1", bucket, "key"))

		cluster.network.Heal()
		cluster.waitUntil(func() error {
			if cluster.nodes["g1"].Err() == nil {
				return errors.New("g1 still runs")
			}
			return nil
		})
		require.ErrorContains(t, cluster.nodes["g1"].Err(), "was decommissioned")
	})
}
