package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestI12MoveFollowsAFrameOutOfItsLocatedRow(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		// After the completion, the segments are in the object's row, in a layout row and in a segment row.
		for key, segmentCount := range map[string]int{"inline": 1, "layout": 40, "long": 100} {
			part, moved := makePart(1, 1, segmentCount), makePart(1, 2, 1)
			f.createUpload(key, "id", part)
			frames := []*extent.Frame{{Owner: extent.Owner{BucketID: bucketID, Key: key}, Offset: part.Segments[0].Offset}}
			_, err := f.client.FindLiveFrames(f.ctx, 1, frames)
			require.NoError(t, err)
			require.NotEmpty(t, frames[0].RowLocator)
			require.NoError(t, f.completeUpload(key, "id", nil, part))
			require.NoError(t, f.client.MoveFrames(f.ctx, 1, frames, moved.Segments))
			require.False(t, f.isPartLive(key, part), key)
			parts, err := f.other.ReadParts(f.ctx, bucketName, key, f.readObject(key), 0, 1)
			require.NoError(t, err)
			require.True(t, moved.Segments[0].EqualVT(parts[0].Segments[0]), key)
		}
	})
}

func TestLongPartHasASegmentRowOnlyIfEveryNodeKnowsThem(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.createUpload("key", "id")
		for _, version := range []uint32{topology.FeatureLongLayouts.GetVersion() - 1, topology.ProtocolVersion} {
			f.publishProtocolVersion(version)
			require.NoError(t, f.AddGateway().PutPart(f.ctx, f.bucket, "key", []byte("id"), makePart(1, 1, metadata.MaxPartRowSize/20)))
			page, err := f.other.ListParts(f.ctx, bucketName, "key", []byte("id"), 0, 1)
			require.NoError(t, err)
			require.Equal(t, version == topology.ProtocolVersion, page.Parts[0].HasSegmentRow)
		}
	})
}

func TestExtentsOfAKeyAreListedAcrossPages(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		// The first two segment rows fill a page.
		f.createUpload("key", "id", makePart(1, 3, 17_000), makePart(2, 2, 17_000), makePart(3, 1, 100))
		f.putObject("key2", makeObject("other", makePart(1, 4, 1)))
		actual, err := f.other.ListExtentsOfKey(f.ctx, bucketID, "key")
		require.NoError(t, err)
		require.Equal(t, []uint64{1, 2, 3}, actual)
	})
}
