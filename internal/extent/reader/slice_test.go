package reader_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/blockcache"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/extent/reader"
	"github.com/tyto-store/tyto/internal/rpc"
)

// rangeReader is a caching reader on a node without a replica of object.
type rangeReader struct {
	t       *testing.T
	cluster *extenttest.Cluster
	node    *extenttest.Node
	reader  *reader.Reader
	object  *extenttest.Object
}

func newRangeReader(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) *rangeReader {
	r := &rangeReader{t: t, cluster: cluster, node: cluster.Nodes[1], object: extenttest.WriteFiveCopies(gateway, 8*extent.BlockSize+20_000)}
	r.reader = reader.New(reader.Config{Transport: r.node.Transport, View: r.node.View, Table: cluster.Table, Cache: blockcache.New(4 << 20)})
	r.node.RequireReadable(r.object) // The handshakes precede the measurements.
	r.readRange(len(r.object.Data)-1, 1)
	return r
}

// readRange checks the range, and returns the bytes that the node has sent and received for it.
func (r *rangeReader) readRange(offset, length int) (transferredBytes int) {
	takeBytes := func() (total int) {
		for _, other := range r.cluster.Nodes {
			total += int(r.node.Transport.TakeTransferredBytes(other.Name))
		}
		return total
	}
	takeBytes()
	actual, err := extenttest.ReadStream(r.reader.Open(r.t.Context(), r.object.Owner.WriteID, r.object.Segments, int64(offset), int64(length)))
	require.NoError(r.t, err)
	require.True(r.t, bytes.Equal(r.object.Data[offset:offset+length], actual), "%d bytes at offset %d", length, offset)
	return takeBytes()
}

func TestShortRangeTransfersOnlyItsSlices(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		r := newRangeReader(t, cluster, gateway)
		for _, offset := range []int{0, 1, extent.BlockSize - 256, 2*extent.BlockSize - 100, len(r.object.Data) - 256} {
			require.InDelta(t, 600, r.readRange(offset, 256), 340, "offset %d", offset)
			require.Zero(t, r.readRange(offset, 256), "offset %d is cached", offset)
		}
		require.Positive(t, r.readRange(0, 255), "a slice serves only its own range")
		require.Less(t, r.readRange(5, extent.MaxSliceSize), 8<<10)
	})
}

func TestBlockWithManySlicesIsCachedWhole(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		r := newRangeReader(t, cluster, gateway)
		for offset := range 16 {
			require.Less(t, r.readRange(offset, 100), 1000)
		}
		require.Greater(t, r.readRange(16, 100), extent.BlockSize)
		require.Zero(t, r.readRange(30_000, 100))
	})
}

func TestLongRangeIsCachedAtItsSecondMiss(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		r, length := newRangeReader(t, cluster, gateway), 5*extent.BlockSize
		require.Greater(t, r.readRange(100, length), length)
		require.Greater(t, r.readRange(100, length), length)
		require.Zero(t, r.readRange(100, length))
	})
}

func TestI11SliceComesFromAnIntactBlock(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		object := extenttest.WriteFiveCopies(gateway, 2*extent.BlockSize)
		readSlice := func(writeID extent.WriteID) ([]byte, error) {
			return gateway.Reader.FetchRange(t.Context(), writeID, object.Segments, 900, 256, time.Hour)
		}
		_, err := readSlice(extent.NewWriteID())
		require.ErrorIs(t, err, extent.ErrCorrupt, "the bytes of another write")
		disks := object.Segments[0].Disks
		for _, disk := range disks[1:] {
			extenttest.FlipPayloadBit(t, cluster, object, disk, 0)
		}
		actual, err := readSlice(object.Owner.WriteID)
		require.NoError(t, err)
		require.Equal(t, object.Data[900:1156], actual)
		extenttest.FlipPayloadBit(t, cluster, object, disks[0], 0)
		_, err = readSlice(object.Owner.WriteID)
		require.ErrorIs(t, err, extent.ErrCorrupt)
	})
}

func TestSliceIsCutFromTheWholeBlockOfAnOlderNode(t *testing.T) {
	extenttest.RunCluster(t, func(t *testing.T, cluster *extenttest.Cluster, gateway *extenttest.Node) {
		r := newRangeReader(t, cluster, gateway)
		extent.ReadMethod.Handle(gateway.Transport, func(_ context.Context, _ rpc.Peer, request *extent.ReadRequest) (*extent.ReplicaResponse, error) {
			return &extent.ReplicaResponse{Data: cluster.ReadReplica(request.Disk, extent.ID(request.ExtentId))[request.Offset:][:request.Length]}, nil
		})
		require.Greater(t, r.readRange(70_000, 256), extent.BlockSize)
		require.Zero(t, r.readRange(70_000, 256))
	})
}
