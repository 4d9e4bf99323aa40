package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestAppendNoticesAChangeOfItsOpenFile(t *testing.T) {
	const diskID, id = topology.DiskID(7), extent.ID(1)
	cases := map[string]struct {
		change         func(*testing.T, *extenttest.Cluster) error
		expectedStatus extent.Status
		expectedLength int
	}{
		"fence": {func(t *testing.T, c *extenttest.Cluster) error {
			_, err := c.Nodes[0].Client.Fence(t.Context(), diskID, id)
			return err
		}, extent.Status_STATUS_FENCED, extent.Alignment},
		"deletion": {func(_ *testing.T, c *extenttest.Cluster) error {
			return c.GetDisk(diskID).FS().Remove(c.GetPath(diskID, id))
		}, extent.Status_STATUS_MISSING, 0},
		"replacement by a copy": {func(_ *testing.T, c *extenttest.Cluster) error {
			return c.GetDisk(diskID).WriteFileAtomic(c.GetPath(diskID, id), c.ReadReplica(diskID, id))
		}, extent.Status_STATUS_OK, 2 * extent.Alignment},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
				appendAt := func(offset uint64) extent.Status {
					request := &extent.AppendRequest{Disk: diskID, ExtentId: uint64(id), Offset: offset, Data: make([]byte, extent.Alignment)}
					response, err := extent.AppendMethod.Call(t.Context(), gateway.Transport, gateway.Client.FindAddress(diskID), request)
					require.NoError(t, err)
					return response.Status
				}
				require.Equal(t, extent.Status_STATUS_OK, appendAt(0))
				require.NoError(t, test.change(t, cluster))
				require.Equal(t, test.expectedStatus, appendAt(extent.Alignment))
				require.Len(t, cluster.ReadReplica(diskID, id), test.expectedLength)
			})
		})
	}
}
