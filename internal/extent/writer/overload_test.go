package writer_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/rpc"
)

// ErrOverloaded becomes SlowDown, and ErrUnavailable becomes ServiceUnavailable.
func TestWriteThatFullQueuesRefuseReportsOverload(t *testing.T) {
	for name, refusal := range map[string]error{"disk queue": nil, "transport queue": rpc.ErrOverloaded} {
		t.Run(name, func(t *testing.T) {
			extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
				gateway.Write(100)
				for _, node := range cluster.Nodes {
					extent.AppendMethod.Handle(node.Transport, func(context.Context, rpc.Peer, *extent.AppendRequest) (*extent.ReplicaResponse, error) {
						return &extent.ReplicaResponse{Status: extent.Status_STATUS_OVERLOADED}, refusal
					})
				}
				for _, size := range []int{100, 2 * extent.MaxSmallSize} {
					object, startedAt := extenttest.NewObject(size), time.Now()
					_, err := gateway.Writer.WriteBytes(t.Context(), object.Owner, object.Data)
					require.ErrorIs(t, err, extent.ErrOverloaded)
					require.Less(t, time.Since(startedAt), 4*time.Second)
				}
			})
		})
	}
}
