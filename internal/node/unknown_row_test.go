package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/extent"
)

// The extents are garbage and their rows list no disk, so compaction and the orphan check would each delete them.
func TestExtentsOfAnUnknownFormatAreReportedAndKept(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		client, content := cluster.nodes["c3"].services.Load().metadataClient, strings.Repeat("x", 20_000)
		ids := []extent.ID{cluster.putIntoClosedExtent("first", content), cluster.putIntoClosedExtent("second", content)}
		for index, update := range []func(*extent.Row){func(row *extent.Row) { row.FormatVersion++ }, func(row *extent.Row) { row.LayoutKind++ }} {
			require.NoError(t, client.UpdateExtent(t.Context(), ids[index], func(row *extent.Row) (*extent.Row, error) {
				update(row)
				row.Disks = nil
				return row, nil
			}))
		}
		for _, key := range []string{"first", "second"} {
			require.NoError(t, cluster.putObject("a1", "bucket", key, ""))
		}
		time.Sleep(time.Minute)

		status, err := admin.GetStatus(t.Context(), cluster.nodes["c3"])
		require.NoError(t, err)
		require.Contains(t, status.Problems, "2 extents have the format of a later release, and are not repaired: upgrade every node")
		for _, id := range ids {
			require.Equal(t, 5, cluster.countReplicasByExtent()[id])
			_, err := client.GetExtent(t.Context(), id)
			require.ErrorIs(t, err, extent.ErrUnknownFormat)
		}
	})
}
