package object

import (
	"bytes"
	"io"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
)

func TestRanges(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		const size = 3*extent.BlockSize + 5
		data := generateBytes(size)
		require.NoError(f, f.tryPut("key", Payload{Data: data, Checksum: computeChecksum(ChecksumCRC32, data)}))
		// The second pass is served from the cache.
		for range 2 {
			for byteRange, expected := range map[Range][]byte{
				{Kind: RangeBounded}: data[:1],
				{Kind: RangeBounded, First: extent.BlockSize - 1, Last: extent.BlockSize}: data[extent.BlockSize-1:][:2],
				{Kind: RangeBounded, First: 7, Last: math.MaxInt64}:                       data[7:],
				{Kind: RangeFrom, First: size - 1}:                                        data[size-1:],
				{Kind: RangeSuffix, SuffixLength: 8}:                                      data[size-8:],
				{Kind: RangeSuffix, SuffixLength: size + 1}:                               data,
			} {
				actual := f.requireBytes(GetInput{Key: "key", Range: byteRange}, expected)
				require.True(f, actual.IsPartial)
				require.Zero(f, actual.Checksum, "the checksum covers the whole object")
			}
		}
		for _, byteRange := range []Range{{Kind: RangeFrom, First: size}, {Kind: RangeBounded, First: size, Last: size}, {Kind: RangeSuffix}} {
			actual, err := f.get(GetInput{Key: "key", Range: byteRange})
			require.ErrorIs(f, err, ErrInvalidRange)
			require.EqualValues(f, size, actual.Size)
		}
		f.put("empty", nil)
		require.False(f, f.requireBytes(GetInput{Key: "empty", Range: Range{Kind: RangeSuffix, SuffixLength: 1}}, nil).IsPartial)
	})
}

func TestReadConditions(t *testing.T) {
	info := &Info{ETag: ETag{MD5: [16]byte{1}, PartCount: 2}, ModificationTime: time.UnixMilli(100_500)}
	etag, other := info.ETag.String(), ETag{MD5: info.ETag.MD5}.String()
	before, same := time.Unix(99, 0), time.Unix(100, 0)
	for conditions, expected := range map[Conditions]error{
		{IfMatch: other + ", " + etag}:              nil,
		{IfMatch: other}:                            ErrPreconditionFailed,
		{IfMatch: "W/" + etag}:                      ErrPreconditionFailed,
		{IfMatch: etag, IfUnmodifiedSince: before}:  nil,
		{IfMatch: other, IfNoneMatch: etag}:         ErrPreconditionFailed,
		{IfUnmodifiedSince: before}:                 ErrPreconditionFailed,
		{IfUnmodifiedSince: same}:                   nil,
		{IfNoneMatch: "*"}:                          ErrNotModified,
		{IfNoneMatch: "W/" + etag}:                  ErrNotModified,
		{IfNoneMatch: other, IfModifiedSince: same}: nil,
		{IfModifiedSince: same}:                     ErrNotModified,
		{IfModifiedSince: before}:                   nil,
	} {
		require.ErrorIs(t, conditions.checkRead(info), expected, "%+v", conditions)
	}
}

// obtainLease reads a key often enough, and for long enough after its last write, to be granted a lease.
func (f *fixture) obtainLease(key string, expected []byte) {
	for range 300 {
		f.requireBytes(GetInput{Key: key}, expected)
		time.Sleep(10 * time.Millisecond)
	}
}

func TestCachedGetDoesNotAllocate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, coherence.ModeLease) // Any other mode makes an RPC for each read.
		f.trustsClocks = true                   // A clock probe allocates.
		f.reader = f.addGateway()
		data := generateBytes(4096)
		input := GetInput{Bucket: testBucket, Key: "key", Conditions: Conditions{IfMatch: f.put("key", data).ETag.String()}}
		f.obtainLease("key", data)
		var output GetOutput
		require.Zero(f, testing.AllocsPerRun(1000, func() { output, _ = f.reader.GetObject(background, input) }))
		require.Equal(f, data, output.Data)
	})
}

// compactExtents does the work of compaction on every extent of key: it calls beforeCompaction, moves
// the frames that are still live, and deletes the extents.
func (f *fixture) compactExtents(key string, beforeCompaction func()) {
	host := f.writer.host
	record, err := host.ReadObject(background, testBucket, key)
	require.NoError(f, err)
	parts, err := host.ReadParts(background, testBucket, key, record, 0, record.Size)
	require.NoError(f, err)
	f.writer.writer.RotateExtents()
	rows := map[extent.ID]*extent.Row{}
	for _, part := range parts {
		for _, segment := range part.Segments {
			id := extent.ID(segment.ExtentId)
			for rows[id].GetState() != extent.State_STATE_CLOSED {
				time.Sleep(time.Second)
				rows[id], err = host.GetExtent(background, id)
				require.NoError(f, err)
			}
		}
	}
	beforeCompaction()
	client := extent.NewClient(host.Transport, host.View)
	for id, row := range rows {
		var frames []*extent.Frame
		require.NoError(f, client.ScanFrames(background, row, func(frame *extent.Frame) error {
			frames = append(frames, frame)
			return nil
		}))
		written, err := f.writer.writer.Relocate(background, frames)
		require.NoError(f, err)
		require.NoError(f, host.MoveFrames(background, id, frames, written.Segments))
		written.Release()
		require.NoError(f, host.UpdateExtent(background, id, func(*extent.Row) (*extent.Row, error) { return nil, nil }))
		require.NoError(f, client.DeleteReplicas(background, row))
	}
}

// openMultipartObject returns a body that has opened only the first of two parts.
func (f *fixture) openMultipartObject() (expected []byte, body Body) {
	expected = generateBytes(2 * MinPartSize)
	f.complete(f.uploadParts(CreateUploadInput{Key: "key"}, expected[:MinPartSize], expected[MinPartSize:]))
	output, err := f.reader.GetObject(background, GetInput{Bucket: testBucket, Key: "key"})
	require.NoError(f, err)
	f.Cleanup(func() { output.Body.Close() })
	return expected, output.Body
}

// I12: a reader whose location is gone resolves the key again.
func TestBodyFollowsCompaction(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		expected, body := f.openMultipartObject()
		f.compactExtents("key", func() {})
		var actual bytes.Buffer
		_, err := body.WriteTo(&actual)
		require.NoError(f, err)
		require.True(f, bytes.Equal(expected, actual.Bytes()))
	})
}

// I12: a reader never mixes versions, and never reports a 404 for a response that has begun.
func TestBodyFailsWhenItsVersionIsReclaimed(t *testing.T) {
	for name, replace := range map[string]func(*fixture){
		"overwritten": func(f *fixture) { f.put("key", make([]byte, 2*MinPartSize)) },
		"deleted": func(f *fixture) {
			require.NoError(f, f.writer.DeleteObject(background, testBucket, Deletion{Key: "key"}).Err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(f *fixture) {
				expected, body := f.openMultipartObject()
				f.compactExtents("key", func() { replace(f) })
				actual, err := io.ReadAll(body)
				require.True(f, bytes.HasPrefix(expected, actual))
				require.ErrorIs(f, err, ErrUnavailable)
			})
		})
	}
}

// I11: with no good replica, the request fails before it returns a body.
func TestUnreadableObjectFailsBeforeBody(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.put("key", generateBytes(1000))
		for _, device := range f.disks {
			device.Fail()
		}
		output, err := f.reader.GetObject(background, GetInput{Bucket: testBucket, Key: "key"})
		require.ErrorIs(f, err, ErrUnavailable)
		require.True(f, output.Body == nil && output.Data == nil)
	})
}

func TestReadFinishesAlthoughLayoutRowsAreReplacedInEveryRoundTrip(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		const partCount = 100
		bucket, err := f.writer.host.ResolveBucket(background, testBucket)
		require.NoError(f, err)
		overwrite := func(partSize uint64) error {
			writeID := extent.NewWriteID()
			record := &metadata.Object{WriteId: writeID[:], Size: partCount * partSize, PartCount: partCount, ModifiedTime: 1}
			for index := range uint64(partCount) {
				record.Parts = append(record.Parts, &metadata.Part{WriteId: writeID[:], Size: partSize, Offset: index * partSize})
			}
			return f.writer.host.PutObject(background, bucket, "key", record, nil)
		}
		require.NoError(f, overwrite(1))
		for _, node := range f.cluster.Nodes {
			f.cluster.Network.SetConditions(node.Name, f.reader.host.Name, rpc.Conditions{Delay: 200 * time.Millisecond})
		}
		var isDone atomic.Bool
		var overwrites errgroup.Group
		overwrites.Go(func() (err error) {
			for partSize := uint64(2); err == nil && !isDone.Load(); partSize++ {
				time.Sleep(50 * time.Millisecond)
				err = overwrite(partSize)
			}
			return err
		})
		actual, err := f.reader.HeadObject(background, GetInput{Bucket: testBucket, Key: "key", PartNumber: partCount})
		isDone.Store(true)
		require.NoError(f, overwrites.Wait())
		require.NoError(f, err)
		require.Equal(f, []int64{actual.Size / partCount, actual.Size}, []int64{actual.Length, actual.Offset + actual.Length})
	})
}
