package client_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/topology"
)

var ifAbsent = &metadata.Conditions{IfNoneMatch: []*metadata.ETag{{Any: true}}}

func makeIfMatch(content string) *metadata.Conditions {
	return &metadata.Conditions{IfMatch: []*metadata.ETag{{Md5: computeMD5(content)}}}
}

func TestObjectLifecycle(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.requireAbsent("key")
		require.ErrorIs(t, f.client.SetTags(f.ctx, bucketName, "key", nil, []byte("tags")), metadata.ErrNoSuchKey)
		expected := makeObject("content", makePart(0, 1, 1))
		f.putObject("key", expected)
		require.True(t, expected.EqualVT(f.readObject("key")))

		require.NoError(t, f.client.SetTags(f.ctx, bucketName, "key", nil, []byte("tags")))
		expected.Tags, expected.Revision = []byte("tags"), 1
		require.True(t, expected.EqualVT(f.readObject("key")))

		for range 2 {
			require.NoError(t, f.client.DeleteObject(f.ctx, bucketName, "key", nil))
			f.requireAbsent("key")
		}
	})
}

func TestConditions(t *testing.T) {
	ifOtherPartCount := &metadata.Conditions{IfMatch: []*metadata.ETag{{Md5: computeMD5("old"), PartCount: 1}}}
	cases := []struct {
		conditions            *metadata.Conditions
		whenAbsent, whenFound error
	}{
		{ifAbsent, nil, metadata.ErrPreconditionFailed},
		{makeIfMatch("old"), metadata.ErrNoSuchKey, nil},
		{makeIfMatch("other"), metadata.ErrNoSuchKey, metadata.ErrPreconditionFailed},
		{ifOtherPartCount, metadata.ErrNoSuchKey, metadata.ErrPreconditionFailed},
		{&metadata.Conditions{IfMatch: ifAbsent.IfNoneMatch}, metadata.ErrNoSuchKey, nil},
		{&metadata.Conditions{IfNoneMatch: makeIfMatch("old").IfMatch}, nil, metadata.ErrPreconditionFailed},
		{&metadata.Conditions{IfNoneMatch: makeIfMatch("other").IfMatch}, nil, nil},
	}
	runInCluster(t, nil, func(f *fixture) {
		for index, test := range cases {
			key := fmt.Sprint(index)
			require.ErrorIs(t, f.client.PutObject(f.ctx, f.bucket, key, makeObject("new"), test.conditions), test.whenAbsent, key)
			f.putObject(key, makeObject("old"))
			require.ErrorIs(t, f.client.PutObject(f.ctx, f.bucket, key, makeObject("new"), test.conditions), test.whenFound, key)
			require.Equal(t, test.whenFound == nil, slices.Equal(computeMD5("new"), f.readObject(key).Md5), key)
			f.putObject(key, makeObject("old"))
			require.ErrorIs(t, f.client.DeleteObject(f.ctx, bucketName, key, test.conditions), test.whenFound, key)
		}
	})
}

func TestConcurrentConditionalPutsHaveOneWinner(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		results := make([]error, 100)
		var writers sync.WaitGroup
		for index := range results {
			client := []*metadataclient.Client{f.client, f.other}[index%2]
			writers.Go(func() {
				results[index] = client.PutObject(f.ctx, f.bucket, "key", makeObject(fmt.Sprint(index)), ifAbsent)
			})
		}
		writers.Wait()
		winner := slices.Index(results, nil)
		require.Equal(t, computeMD5(fmt.Sprint(winner)), f.readObject("key").Md5)
		for _, result := range slices.Delete(results, winner, winner+1) {
			require.ErrorIs(t, result, metadata.ErrPreconditionFailed)
		}
	})
}

func TestDeleteObjectsAcrossShards(t *testing.T) {
	runInCluster(t, []string{"m"}, func(f *fixture) {
		for _, key := range []string{"a", "b", "z"} {
			f.putObject(key, makeObject(key))
		}
		results, err := f.other.DeleteObjects(f.ctx, bucketName, []metadataclient.Deletion{
			{Key: "z"}, {Key: "b", Conditions: makeIfMatch("other")}, {Key: "absent"}, {Key: "a", Conditions: makeIfMatch("a")},
		})
		require.NoError(t, err)
		require.Equal(t, []metadataclient.DeletionResult{{}, {Err: metadata.ErrPreconditionFailed}, {}, {}}, results)
		f.requireAbsent("a")
		f.requireAbsent("z")
		require.Equal(t, computeMD5("b"), f.readObject("b").Md5)
	})
}

func TestLongLayoutIsReadByRangeAndDroppedAfterAnOverwrite(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("key", makeObject("large", makePart(0, 1, 1280)))
		object := f.readObject("key")
		require.Less(t, object.SizeVT(), 100)

		parts, err := f.other.ReadParts(f.ctx, bucketName, "key", object, 250, 150)
		require.NoError(t, err)
		require.Len(t, parts, 1)
		require.Len(t, parts[0].Segments, 2)
		require.EqualValues(t, 200, parts[0].Segments[0].Start)

		requireDropped := func(expected int) {
			actual, err := f.other.DropUnusedLayouts(f.ctx, &topology.Shard{})
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		requireDropped(0)
		f.putObject("key", makeObject("small"))
		_, err = f.other.ReadParts(f.ctx, bucketName, "key", object, 0, 1)
		require.ErrorIs(t, err, metadata.ErrObjectReplaced)
		requireDropped(1)
		requireDropped(0)
	})
}

func TestRootRowsAreComparedAndSet(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		_, version, err := f.client.GetRootRow(f.ctx, "map")
		require.NoError(t, err)
		require.Zero(t, version)
		version, err = f.client.SwapRootRow(f.ctx, "map", 0, []byte("first"))
		require.NoError(t, err)
		_, err = f.other.SwapRootRow(f.ctx, "map", 0, []byte("second"))
		require.ErrorIs(t, err, metadata.ErrConflict)
		value, actualVersion, err := f.other.GetRootRow(f.ctx, "map")
		require.NoError(t, err)
		require.Equal(t, "first", string(value))
		require.Equal(t, version, actualVersion)
	})
}

func TestExtentTable(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		const rowCount, updaterCount = 2500, 8
		var writers sync.WaitGroup
		for id := range uint64(rowCount) {
			writers.Go(func() { require.NoError(t, f.client.CreateExtent(f.ctx, &extent.Row{Id: id + 1})) })
		}
		writers.Wait()
		require.ErrorIs(t, f.client.CreateExtent(f.ctx, &extent.Row{Id: 1}), extent.ErrExists)
		scanned := make(map[uint64]int)
		require.NoError(t, f.other.ScanExtents(f.ctx, nil, func(row *extent.Row) error { scanned[row.Id]++; return nil }))
		require.Len(t, scanned, rowCount)

		sample := &extent.Sample{Frames: []*extent.SampledFrame{{Weight: 1}}}
		require.NoError(t, f.client.UpdateExtent(f.ctx, 1, func(row *extent.Row) (*extent.Row, error) { row.Sample = sample; return row, nil }))
		for range updaterCount {
			writers.Go(func() {
				require.NoError(t, f.client.UpdateExtent(f.ctx, 1, func(row *extent.Row) (*extent.Row, error) { row.Length++; return row, nil }))
			})
		}
		writers.Wait()
		row, err := f.other.GetExtent(f.ctx, 1)
		require.NoError(t, err)
		require.EqualValues(t, updaterCount, row.Length)
		require.Nil(t, row.Sample)
		actualSample, err := f.other.GetExtentSample(f.ctx, 1)
		require.NoError(t, err)
		require.True(t, sample.EqualVT(actualSample))

		require.NoError(t, f.client.UpdateExtent(f.ctx, 1, func(*extent.Row) (*extent.Row, error) { return nil, nil }))
		_, err = f.other.GetExtent(f.ctx, 1)
		require.ErrorIs(t, err, extent.ErrNotFound)
		actualSample, err = f.other.GetExtentSample(f.ctx, 1)
		require.NoError(t, err)
		require.Empty(t, actualSample.Frames)
	})
}
