package object

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/metadata"
)

func TestPutRoundTripsEveryPayloadForm(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		headers := AppendPair(nil, "Content-Type", "text/csv")
		var previousSecond int64
		for index, size := range []int{0, 1, extent.BlockSize, extent.BlockSize + 1, 1<<20 + 1} {
			data := generateBytes(size)
			checksum := computeChecksum(ChecksumCRC32+ChecksumAlgorithm(index), data)
			digest := md5.Sum(data)
			for _, payload := range []Payload{
				{Data: data, ContentMD5: digest[:], Checksum: checksum},
				{Reader: bytes.NewReader(data), Size: int64(size), Checksum: Checksum{Algorithm: checksum.Algorithm}},
				{
					Reader: iotest.DataErrReader(bytes.NewReader(data)), Size: UnknownSize, Checksum: Checksum{Algorithm: checksum.Algorithm},
					GetTrailingChecksum: func() (Checksum, error) { return checksum, nil },
				},
			} {
				written, err := f.writer.PutObject(background, PutInput{Bucket: testBucket, Key: "key", Headers: headers, Tags: generateTags(2), Payload: payload})
				require.NoError(f, err)
				expected := Info{
					Size: int64(size), ETag: ETag{MD5: digest}, ModificationTime: written.ModificationTime,
					Checksum: checksum, Headers: headers, Tags: generateTags(2), IsDateShared: written.ModificationTime.Unix() == previousSecond,
				}
				previousSecond = written.ModificationTime.Unix()
				require.Equal(f, expected, f.requireBytes(GetInput{Key: "key"}, data).Info)
				require.Equal(f, expected.ETag, written.ETag)
			}
		}
	})
}

func TestRefusedPayloadLeavesOldVersion(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.put("key", []byte("old"))
		data := generateBytes(200_000)
		size, wrongChecksum := int64(len(data)), computeChecksum(ChecksumSHA256, nil)
		errSignature := errors.New("bad signature")
		failAfterData := func(err error) io.Reader { return io.MultiReader(bytes.NewReader(data), iotest.ErrReader(err)) }
		for index, testCase := range []struct {
			payload  Payload
			expected error
		}{
			{Payload{Data: data, ContentMD5: make([]byte, md5.Size)}, ErrBadDigest},
			{Payload{Data: data, Checksum: wrongChecksum}, ErrBadDigest},
			{Payload{Reader: bytes.NewReader(data), Size: size, ContentMD5: make([]byte, md5.Size)}, ErrBadDigest},
			{Payload{
				Reader: bytes.NewReader(data), Size: size, Checksum: Checksum{Algorithm: ChecksumSHA256},
				GetTrailingChecksum: func() (Checksum, error) { return wrongChecksum, nil },
			}, ErrBadDigest},
			{Payload{Reader: bytes.NewReader(data), Size: size + 1}, ErrIncompleteBody},
			{Payload{Reader: bytes.NewReader(data), Size: size - 1}, ErrIncompleteBody},
			{Payload{Reader: bytes.NewReader(data), Size: MaxPayloadSize + 1}, ErrEntityTooLarge},
			{Payload{Reader: failAfterData(errSignature), Size: size}, errSignature},
			{Payload{Reader: failAfterData(io.ErrUnexpectedEOF), Size: UnknownSize}, io.ErrUnexpectedEOF},
			{Payload{Reader: iotest.ErrReader(errSignature)}, errSignature},
		} {
			require.ErrorIs(f, f.tryPut("key", testCase.payload), testCase.expected, "case %d", index)
			f.requireBytes(GetInput{Key: "key"}, []byte("old"))
		}
	})
}

func TestConditionalPutAndDelete(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		putIf := func(conditions Conditions) error {
			_, err := f.writer.PutObject(background, PutInput{Bucket: testBucket, Key: "key", Conditions: conditions, Payload: Payload{Data: []byte("a")}})
			return err
		}
		require.ErrorIs(f, putIf(Conditions{IfMatch: "*"}), ErrNoSuchKey)
		require.NoError(f, putIf(Conditions{IfNoneMatch: "*"}))
		etag := ETag{MD5: md5.Sum([]byte("a"))}.String()
		for _, conditions := range []Conditions{{IfNoneMatch: "*"}, {IfNoneMatch: etag}, {IfNoneMatch: "W/" + etag}, {IfNoneMatch: `"*"`}, {IfMatch: `"*"`}, {IfMatch: "malformed"}, {IfMatch: ETag{}.String()}} {
			require.ErrorIs(f, putIf(conditions), ErrPreconditionFailed, "%+v", conditions)
		}
		for _, conditions := range []Conditions{{IfMatch: "*"}, {IfMatch: strings.Trim(etag, `"`)}, {IfMatch: `"other", ` + etag}, {IfNoneMatch: "malformed"}} {
			require.NoError(f, putIf(conditions), "%+v", conditions)
		}

		require.ErrorIs(f, f.writer.DeleteObject(background, testBucket, Deletion{Key: "key", IfMatch: "malformed"}).Err, ErrPreconditionFailed)
		f.put("other", nil)
		actual, err := f.writer.DeleteObjects(background, testBucket, []Deletion{
			{Key: strings.Repeat("k", MaxKeyLength+1)}, {Key: "other", IfMatch: etag}, {Key: "key", IfMatch: etag}, {Key: "absent", IfMatch: etag},
		})
		require.NoError(f, err)
		require.ErrorIs(f, actual[0].Err, ErrKeyTooLong)
		require.Equal(f, []DeletionResult{{Err: ErrPreconditionFailed}, {}, {Err: ErrNoSuchKey}}, actual[1:])
		_, err = f.get(GetInput{Key: "key"})
		require.ErrorIs(f, err, ErrNoSuchKey)
		f.requireBytes(GetInput{Key: "other"}, nil)
	})
}

func TestOneOfConcurrentConditionalDeletesSucceeds(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(f *fixture) {
		deletion := Deletion{Key: "lock", IfMatch: f.put("lock", nil).ETag.String()}
		results := make(chan error)
		for index := range 8 {
			go func() {
				if index%2 == 0 {
					results <- f.writer.DeleteObject(background, testBucket, deletion).Err
				} else {
					outcomes, err := f.reader.DeleteObjects(background, testBucket, []Deletion{deletion})
					results <- cmp.Or(err, append(outcomes, DeletionResult{})[0].Err)
				}
			}()
		}
		counts := map[error]int{}
		for range 8 {
			counts[<-results]++
		}
		require.Equal(f, map[error]int{nil: 1, ErrNoSuchKey: 7}, counts)
		require.ErrorIs(f, f.writer.DeleteObject(background, testBucket, Deletion{Key: "lock", IfMatch: "*"}).Err, ErrNoSuchKey)
		require.NoError(f, f.writer.DeleteObject(background, testBucket, Deletion{Key: "lock"}).Err)
	})
}

// I13: a gateway's cached bucket ID gives no stale answer, also when the payload cannot be read twice.
func TestPutAfterBucketIsCreatedAgain(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		data := generateBytes(1000)
		for _, payload := range []Payload{{Data: data}, streamPayload(data)} {
			require.NoError(f, f.writer.DeleteObject(background, testBucket, Deletion{Key: "key"}).Err)
			require.NoError(f, f.reader.DeleteBucket(background, testBucket))
			require.NoError(f, f.reader.CreateBucket(background, testBucket))
			require.NoError(f, f.tryPut("key", payload))
			f.requireBytes(GetInput{Key: "key"}, data)
			require.ErrorIs(f, f.reader.DeleteBucket(background, testBucket), ErrBucketNotEmpty)
		}
		require.NoError(f, f.writer.DeleteObject(background, testBucket, Deletion{Key: "key"}).Err)
		require.NoError(f, f.reader.DeleteBucket(background, testBucket))
		require.ErrorIs(f, f.tryPut("key", streamPayload(data)), ErrNoSuchBucket)
		require.ErrorIs(f, f.tryPut("key", Payload{Data: data}), ErrNoSuchBucket)
	})
}

func TestCopyAndTags(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		data, headers := generateBytes(300_000), AppendPair(nil, "x-amz-meta-a", "b")
		checksum := computeChecksum(ChecksumCRC32C, data)
		source, err := f.writer.PutObject(background, PutInput{Bucket: testBucket, Key: "source", Headers: headers, Payload: Payload{Data: data, Checksum: checksum}})
		require.NoError(f, err)
		require.NoError(f, f.writer.SetObjectTags(background, testBucket, "source", "", generateTags(MaxTagCount)))
		require.ErrorIs(f, f.writer.SetObjectTags(background, testBucket, "source", "", generateTags(MaxTagCount+1)), ErrInvalidTag)
		require.ErrorIs(f, f.writer.SetObjectTags(background, testBucket, "absent", "", nil), ErrNoSuchKey)

		tryCopy := func(input CopyInput) error {
			input.Bucket, input.Source.Bucket, input.Source.Key = testBucket, testBucket, "source"
			_, err := f.writer.CopyObject(background, input)
			return err
		}
		transferCount := 0
		ifAbsent := CopyInput{Key: "copy", Conditions: Conditions{IfNoneMatch: "*"}, Source: CopySource{OnTransferStart: func() { transferCount++ }}}
		require.NoError(f, tryCopy(ifAbsent))
		require.ErrorIs(f, tryCopy(ifAbsent), ErrPreconditionFailed)
		require.Equal(f, 1, transferCount, "a failed condition starts no transfer")
		require.ErrorIs(f, tryCopy(CopyInput{Key: "source"}), ErrInvalidRequest)
		require.ErrorIs(f, tryCopy(CopyInput{Key: "copy", Conditions: Conditions{IfNoneMatch: "*"}}), ErrPreconditionFailed)
		require.ErrorIs(f, tryCopy(CopyInput{Key: "copy", Source: CopySource{Conditions: Conditions{IfNoneMatch: "*"}}}), ErrPreconditionFailed)
		require.NoError(f, tryCopy(CopyInput{Key: "source", ReplaceHeaders: true, ReplaceTags: true, ChecksumAlgorithm: ChecksumSHA1}))

		copied := f.requireBytes(GetInput{Key: "copy"}, data).Info
		require.Equal(f, Info{Size: source.Size, ETag: source.ETag, ModificationTime: copied.ModificationTime, Checksum: checksum, Headers: headers, Tags: generateTags(MaxTagCount)}, copied)
		replaced := f.requireBytes(GetInput{Key: "source"}, data).Info
		require.Equal(f, Info{
			Size: source.Size, ETag: source.ETag, ModificationTime: replaced.ModificationTime,
			IsDateShared: replaced.ModificationTime.Unix() == source.ModificationTime.Unix(), Checksum: computeChecksum(ChecksumSHA1, data),
		}, replaced)
	})
}

func TestCopyOntoItselfChangesOnlyTheRecord(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		data, headers := generateBytes(1000), AppendPair(nil, "x-amz-meta-mtime", "1")
		written := f.complete(f.uploadParts(CreateUploadInput{Key: "key", Tags: generateTags(1)}, data))
		f.obtainLease("key", data)
		before, err := f.writer.host.ReadObject(background, testBucket, "key")
		require.NoError(f, err)

		input := CopyInput{Source: CopySource{Bucket: testBucket, Key: "key"}, Bucket: testBucket, Key: "key", ReplaceHeaders: true, Headers: headers}
		input.Conditions.IfNoneMatch = "*"
		require.ErrorIs(f, getError(f.writer.CopyObject(background, input)), ErrPreconditionFailed)
		input.Conditions = Conditions{IfMatch: written.ETag.String()}
		copied, err := f.writer.CopyObject(background, input)
		require.NoError(f, err)
		require.Greater(f, copied.ModificationTime, written.ModificationTime)
		expected := Info{
			Size: written.Size, ETag: written.ETag, ModificationTime: copied.ModificationTime,
			IsDateShared: copied.ModificationTime.Unix() == written.ModificationTime.Unix(), Headers: headers, Tags: generateTags(1),
		}
		require.Equal(f, expected, f.requireBytes(GetInput{Key: "key"}, data).Info)

		bucket, err := f.writer.host.ResolveBucket(background, testBucket)
		require.NoError(f, err)
		require.ErrorIs(f, getError(f.writer.host.SetAttributes(background, bucket, "key", nil, before, nil)), metadata.ErrObjectReplaced, "older revision")
		f.put("key", data)
		require.ErrorIs(f, getError(f.writer.host.SetAttributes(background, bucket, "key", nil, before, nil)), metadata.ErrObjectReplaced, "older version")
	})
}

func TestListObjectsPagesThroughPrefixes(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		for _, key := range []string{"a+", "a/x", "a/y", "a1", "b/"} {
			f.put(key, []byte(key))
		}
		var actual []string
		for input := (ListInput{Bucket: testBucket, Delimiter: "/", MaxKeys: 1}); ; {
			page, err := f.reader.ListObjects(background, input)
			require.NoError(f, err)
			for _, entry := range page.Objects {
				require.Equal(f, ETag{MD5: md5.Sum([]byte(entry.Key))}, entry.ETag)
				actual = append(actual, entry.Key)
			}
			if actual, input.StartAfter = append(actual, page.CommonPrefixes...), page.NextStartAfter; !page.IsTruncated {
				break
			}
		}
		require.Equal(f, []string{"a+", "a/", "a1", "b/"}, actual)

		page, err := f.reader.ListObjects(background, ListInput{Bucket: testBucket})
		require.NoError(f, err)
		require.Equal(f, ListOutput{Objects: []ListEntry{}}, page)
		_, err = f.reader.ListObjects(background, ListInput{Bucket: "absent"})
		require.ErrorIs(f, err, ErrNoSuchBucket)
	})
}

// fenceOpenExtents fences them only in the shards, as an orphan check does, so the disks still accept appends.
func (f *fixture) fenceOpenExtents() {
	f.put("key", []byte("old"))
	replicas := f.writer.writer.GetAcknowledgedLengths()
	require.NotEmpty(f, replicas)
	for replica := range replicas {
		require.NoError(f, f.reader.host.FenceExtent(background, replica.Extent))
	}
}

func TestKnownIssueStreamedPayloadInAFencedExtentIsRefused(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.fenceOpenExtents()
		knownissue.ExpectFailure(f, f.tryPut("key", streamPayload([]byte("streamed"))))
		f.requireBytes(GetInput{Key: "key"}, []byte("old"))
	})
}

func TestWriterLeavesAnExtentThatTheShardsHaveFenced(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.fenceOpenExtents()
		f.put("key", []byte("buffered"))
		f.requireBytes(GetInput{Key: "key"}, []byte("buffered"))

		// A streamed payload cannot be written again, so only the client's retry succeeds.
		f.fenceOpenExtents()
		require.ErrorIs(f, f.tryPut("key", streamPayload([]byte("streamed"))), metadata.ErrExtentFenced)
		require.NoError(f, f.tryPut("key", streamPayload([]byte("streamed"))))
		f.requireBytes(GetInput{Key: "key"}, []byte("streamed"))

		f.fenceOpenExtents()
		upload, err := f.writer.CreateUpload(background, CreateUploadInput{Bucket: testBucket, Key: "key"})
		require.NoError(f, err)
		name := UploadName{Bucket: testBucket, Key: "key", UploadID: upload.UploadID}
		_, err = f.writer.UploadPart(background, UploadPartInput{UploadName: name, PartNumber: 1, Payload: Payload{Data: []byte("part")}})
		require.NoError(f, err)
	})
}
