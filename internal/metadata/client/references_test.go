package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// scanAllReferences calls afterPage with the number of pages that it has read.
func (f *fixture) scanAllReferences(ids []extent.ID, afterPage func(pageCount int)) []uint64 {
	referenceEnds := make([]uint64, len(ids))
	var position []byte
	for pageCount := 1; pageCount == 1 || len(position) > 0; pageCount++ {
		pageEnds, resumeKey, err := f.other.FenceAndFindReferences(f.ctx, ids, position)
		require.NoError(f.t, err)
		for index, end := range pageEnds {
			referenceEnds[index] = max(referenceEnds[index], end)
		}
		position = resumeKey
		afterPage(pageCount)
	}
	return referenceEnds
}

func TestI12ReferenceScanCoversEveryTableAndFencesEveryShard(t *testing.T) {
	runInCluster(t, []string{"g"}, func(f *fixture) {
		f.putObject("a", makeObject("replaced", makePart(0, 4, 1)))
		f.putObject("a", makeObject("inline", makePart(0, 1, 2)))
		f.createUpload("h", "open", makePart(1, 2, 1))
		external := makePart(1, 3, 100)
		f.createUpload("z", "completed", external)
		require.NoError(f.t, f.completeUpload("z", "completed", nil, external))
		require.NotZero(f.t, f.readObject("z").ExternalPartCount)

		actual := f.scanAllReferences([]extent.ID{1, 2, 3, 4, 1}, func(pageCount int) {
			if splitKey := keys.EncodeObject(bucketID, "p"); pageCount == 1 {
				_, replica := f.WaitForKeyLeader(splitKey)
				require.NoError(f.t, replica.Split(f.ctx, splitKey, 100))
			}
		})
		require.Equal(f.t, []uint64{101, 1<<32 + 100, 1<<32 + 199, 0, 101}, actual)
		for _, key := range []string{"a", "h", "z"} {
			require.ErrorIs(f.t, f.client.PutObject(f.ctx, f.bucket, key, makeObject(key, makePart(0, 4, 1)), nil), metadata.ErrExtentFenced, key)
		}
	})
}

func TestI12ReferenceScanFindsUploadsThatCompleteBetweenPages(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		// The parts of key "a" exceed one page.
		last, next := makePart(4200, 1, 1), makePart(1, 2, 1)
		f.createUpload("a", "id", last)
		f.createUpload("a\x00", "id", next)
		var uploads errgroup.Group
		uploads.SetLimit(256)
		for number := uint32(1); number < last.Number; number++ {
			uploads.Go(func() error { return f.client.PutPart(f.ctx, f.bucket, "a", []byte("id"), makePart(number, 3, 1)) })
		}
		require.NoError(f.t, uploads.Wait())

		totalPageCount := 0
		actual := f.scanAllReferences([]extent.ID{1, 2}, func(pageCount int) {
			if totalPageCount = pageCount; pageCount == 1 {
				require.NoError(f.t, f.completeUpload("a", "id", nil, last))
				require.NoError(f.t, f.completeUpload("a\x00", "id", nil, next))
			}
		})
		require.Equal(f.t, []uint64{4200<<32 + 100, 1<<32 + 100}, actual)
		require.Equal(f.t, 2, totalPageCount)
	})
}
