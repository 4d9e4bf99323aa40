package node

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/compaction"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/object"
)

func shortenReclamation(componentConfig any) {
	switch config := componentConfig.(type) {
	case *writer.Config:
		config.MaxExtentSize, config.MaxExtentAge = 1<<20, time.Second
	case *compaction.Config:
		config.Interval = time.Second
	}
}

func TestDownloadOutlastsItsBucketTheTableLeaderAndItsDisks(t *testing.T) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		for _, name := range nineNodes {
			config := cluster.newConfig(name)
			config.Tune, config.UnthrottledRepair = shortenReclamation, true
			cluster.startNode(config)
		}
		cluster.waitUntilHealthy()
		cluster.addGateway("a9")
		ctx, objects, table := t.Context(), cluster.getObjects("a9"), cluster.nodes["a9"].services.Load().metadataClient
		expected := extenttest.NewObject(10 << 20).Data
		require.NoError(t, objects.CreateBucket(ctx, "bucket"))
		require.NoError(t, cluster.putObject("a1", "bucket", "key", string(expected)))
		record, err := table.ReadObject(ctx, "bucket", "key")
		require.NoError(t, err)
		segments := record.Parts[0].Segments
		first, last := segments[0], segments[len(segments)-1]
		// One batch can take several segments, so first becomes the final segment of the first extent.
		for _, segment := range segments {
			if segment.ExtentId == first.ExtentId {
				first = segment
			}
		}
		require.NotEqual(t, first.ExtentId, last.ExtentId)
		waitUntilDeleted := func(segment *extent.Segment) {
			cluster.waitUntil(func() error {
				if _, err := table.GetExtent(ctx, extent.ID(segment.ExtentId)); !errors.Is(err, extent.ErrNotFound) {
					return fmt.Errorf("the extent of offset %d is not deleted", segment.Start)
				}
				return nil
			})
		}

		output, err := objects.GetObject(ctx, object.GetInput{Bucket: "bucket", Key: "key"})
		require.NoError(t, err)
		defer output.Body.Close()
		var actual bytes.Buffer
		_, err = io.CopyN(&actual, output.Body, int64(first.Start)+int64(first.Length))
		require.NoError(t, err)
		require.NoError(t, cluster.putObject("b1", "bucket", "key", "newer"))
		require.NoError(t, objects.DeleteObject(ctx, "bucket", object.Deletion{Key: "key"}).Err)
		require.NoError(t, objects.DeleteBucket(ctx, "bucket"))
		waitUntilDeleted(first)

		view := cluster.getView("a9")
		leader := view.GetLeaderHint(view.Snapshot().FindShard(keys.EncodeExtent(last.ExtentId)).Id)
		cluster.startNode(cluster.stopNode(view.Snapshot().FindNode(leader).Name))
		cluster.waitUntilHealthy()
		// Repair replaces each replica that the row no longer lists.
		for _, disk := range last.Disks[:2] {
			require.NoError(t, table.UpdateExtent(ctx, extent.ID(last.ExtentId), func(row *extent.Row) (*extent.Row, error) {
				row.Disks = slices.DeleteFunc(row.Disks, func(other uint32) bool { return other == disk })
				return row, nil
			}))
			err := extent.NewClient(cluster.nodes["a9"].transport, view).DeleteReplica(ctx, disk, extent.ID(last.ExtentId), uint64(len(expected)))
			require.True(t, err == nil || extent.HasStatus(err, extent.Status_STATUS_REFERENCED), err)
		}
		time.Sleep(10 * time.Second)

		_, err = output.Body.WriteTo(&actual)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual.Bytes()))
		waitUntilDeleted(last)
	})
}
