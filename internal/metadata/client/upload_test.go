package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
)

func (f *fixture) requireNoUpload(key, id string) {
	f.t.Helper()
	_, err := f.other.ListParts(f.ctx, bucketName, key, []byte(id), 0, 0)
	require.ErrorIs(f.t, err, metadata.ErrNoSuchUpload)
}

func (f *fixture) isPartLive(key string, part *metadata.Part) bool {
	segment := part.Segments[0]
	frame := &extent.Frame{Owner: extent.Owner{BucketID: bucketID, Key: key}, Offset: segment.Offset}
	isLive, err := f.other.FindLiveFrames(f.ctx, extent.ID(segment.ExtentId), []*extent.Frame{frame})
	require.NoError(f.t, err)
	return isLive[0]
}

func TestCompletionKeepsOnlyTheSelectedParts(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		first, replaced, second, omitted := makePart(1, 1, 2), makePart(5, 2, 1), makePart(5, 3, 1), makePart(3, 4, 1)
		f.createUpload("key", "id", first, replaced, second, omitted)
		page, err := f.other.ListParts(f.ctx, bucketName, "key", []byte("id"), 1, 1)
		require.NoError(t, err)
		require.Len(t, page.Parts, 1)
		require.Equal(t, omitted.WriteId, page.Parts[0].WriteId)
		require.True(t, page.IsTruncated)

		require.ErrorIs(t, f.completeUpload("key", "id", nil, first, replaced), metadata.ErrPartChanged)
		require.ErrorIs(t, f.completeUpload("key", "id", makeIfMatch("other"), first, second), metadata.ErrNoSuchKey)
		require.True(t, f.isPartLive("key", omitted))
		require.NoError(t, f.completeUpload("key", "id", ifAbsent, first, second))

		parts, err := f.other.ReadParts(f.ctx, bucketName, "key", f.readObject("key"), 200, 1)
		require.NoError(t, err)
		second.Offset = 200
		require.Len(t, parts, 1)
		require.True(t, second.EqualVT(parts[0]))
		for part, expected := range map[*metadata.Part]bool{first: true, second: true, replaced: false, omitted: false} {
			require.Equal(t, expected, f.isPartLive("key", part))
		}
	})
}

func TestRepeatedCompletionSucceedsWhileItsObjectIsCurrent(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		part := makePart(1, 1, 1)
		f.createUpload("key", "id", part)
		require.NoError(t, f.completeUpload("key", "id", ifAbsent, part))
		expected := f.readObject("key")
		require.NoError(t, f.completeUpload("key", "id", ifAbsent, part))
		page, err := f.other.ListParts(f.ctx, bucketName, "key", []byte("id"), 0, 10)
		require.NoError(t, err)
		require.True(t, expected.EqualVT(page.Completed))
		require.ErrorIs(t, f.client.PutPart(f.ctx, f.bucket, "key", []byte("id"), part), metadata.ErrNoSuchUpload)

		f.putObject("key", makeObject("newer"))
		require.ErrorIs(t, f.completeUpload("key", "id", nil, part), metadata.ErrNoSuchUpload)
		f.requireNoUpload("key", "id")
	})
}

func TestAbortLeavesOtherUploadsOfTheKey(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		aborted, kept := makePart(1, 1, 1), makePart(1, 2, 1)
		f.createUpload("key", "id", aborted)
		f.createUpload("key", "id\x00", kept)
		require.NoError(t, f.client.AbortUpload(f.ctx, bucketName, "key", []byte("id")))
		for _, id := range []string{"id", "", strings.Repeat("x", 300)} {
			require.ErrorIs(t, f.client.AbortUpload(f.ctx, bucketName, "key", []byte(id)), metadata.ErrNoSuchUpload)
			f.requireNoUpload("key", id)
		}
		require.False(t, f.isPartLive("key", aborted))
		require.True(t, f.isPartLive("key", kept))
	})
}

func TestUploadWithManyPartsIsReadInPages(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		const partCount, segmentCount = 60, 1000
		var expected []*metadata.Part
		for index := range uint32(partCount) {
			expected = append(expected, makePart(2*index+1, 1, segmentCount))
		}
		f.createUpload("key", "id", expected...)
		require.NoError(t, f.completeUpload("key", "id", nil, expected...))
		object := f.readObject("key")
		require.EqualValues(t, partCount, object.ExternalPartCount)

		byRange, err := f.other.ReadParts(f.ctx, bucketName, "key", object, expected[0].Size, object.Size)
		require.NoError(t, err)
		byIndex, err := f.other.ReadPartsByIndex(f.ctx, bucketName, "key", object, 1, 10000)
		require.NoError(t, err)
		require.Len(t, byRange, partCount-1)
		require.Len(t, byIndex, partCount-1)
		for index, part := range expected[1:] {
			part.Offset = uint64(index+1) * part.Size
			summary := part.CloneVT()
			summary.Segments, summary.HasSegmentRow = nil, true
			require.True(t, part.EqualVT(byRange[index]) && summary.EqualVT(byIndex[index]), "part %d", part.Number)
		}
		require.True(t, f.isPartLive("key", expected[partCount-1]))
	})
}

func TestFrameIsMovedBehindTheManyPartsOfOtherUploads(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		for _, id := range []string{"a", "b"} {
			f.createUpload("key", id)
			require.NoError(t, f.client.PutEmptyParts(f.ctx, f.bucket, "key", []byte(id), 6000))
		}
		part, moved := makePart(1, 1, 1), makePart(1, 2, 1)
		f.createUpload("key", "c", part)
		frame := &extent.Frame{Owner: extent.Owner{BucketID: bucketID, Key: "key"}, Offset: part.Segments[0].Offset}
		require.NoError(t, f.client.MoveFrames(f.ctx, 1, []*extent.Frame{frame}, moved.Segments))
		require.False(t, f.isPartLive("key", part))
		require.True(t, f.isPartLive("key", moved))
	})
}
