package object

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
)

// putRepeatedPart makes key an object with external layout rows, whose parts all reference the bytes of source.
func (f *fixture) putRepeatedPart(key, source string, partCount int) *metadata.Object {
	host := f.writer.host
	record, err := host.ReadObject(background, testBucket, source)
	require.NoError(f, err)
	writeID := extent.NewWriteID()
	repeated := &metadata.Object{Md5: record.Md5, WriteId: writeID[:], PartCount: uint32(partCount)}
	for range partCount {
		part := record.Parts[0].CloneVT()
		part.Offset = repeated.Size
		repeated.Parts, repeated.Size = append(repeated.Parts, part), repeated.Size+part.Size
	}
	bucket, err := host.ResolveBucket(background, testBucket)
	require.NoError(f, err)
	require.NoError(f, host.PutObject(background, bucket, key, repeated, nil))
	return repeated
}

func TestBodyOfSeveralWindowsNeedsNoLayoutRowsAfterItBegins(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		data := generateBytes(MinPartSize)
		f.put("part", data)
		f.putRepeatedPart("key", "part", layoutWindow/MinPartSize+2)
		const start = 1000
		output, err := f.reader.GetObject(background, GetInput{Bucket: testBucket, Key: "key", Range: Range{Kind: RangeFrom, First: start}})
		require.NoError(f, err)
		f.putRepeatedPart("key", "part", 100)

		// Skip to the start of the part that crosses into the second window.
		opened := output.Body.(*body)
		opened.current.release()
		opened.chunk, opened.position = nil, layoutWindow/MinPartSize*MinPartSize
		actual, err := io.ReadAll(opened)
		require.NoError(f, err)
		require.True(f, bytes.Equal(bytes.Repeat(data, 2), actual))
		require.NoError(f, opened.Close())
		require.Zero(f, f.reader.encodedLayoutBytes.Load())
	})
}

func TestDownloadIsRefusedWhileOtherLayoutsExceedTheBudget(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.put("part", generateBytes(MinPartSize))
		f.putRepeatedPart("key", "part", layoutWindow/MinPartSize+1)
		f.reader.encodedLayoutBytes.Store(maxEncodedLayoutBytes + 1)
		_, err := f.reader.GetObject(background, GetInput{Bucket: testBucket, Key: "key"})
		require.ErrorIs(f, err, ErrOverloaded)
		require.EqualValues(f, maxEncodedLayoutBytes+1, f.reader.encodedLayoutBytes.Load())
	})
}

func TestCopiesAndAbandonedBodiesPinOnlyWhileTheyAreOpen(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		_, abandoned := f.openMultipartObject()
		record, err := f.writer.host.ReadObject(background, testBucket, "key")
		require.NoError(f, err)
		id := extent.ID(record.Parts[1].Segments[0].ExtentId)
		require.True(f, f.reader.reader.IsExtentPinned(id))
		require.NoError(f, abandoned.Close())
		require.False(f, f.reader.reader.IsExtentPinned(id))

		var actual []bool
		source := CopySource{Bucket: testBucket, Key: "key", OnTransferStart: func() { actual = append(actual, f.reader.reader.IsExtentPinned(id)) }}
		_, err = f.reader.CopyObject(background, CopyInput{Source: source, Bucket: testBucket, Key: "copy"})
		require.NoError(f, err)
		upload := f.uploadParts(CreateUploadInput{Key: "copy"})
		_, err = f.reader.UploadPartCopy(background, CopyPartInput{Source: source, UploadName: upload.UploadName, PartNumber: 1})
		require.NoError(f, err)
		require.Equal(f, []bool{true, true, false}, append(actual, f.reader.reader.IsExtentPinned(id)))
	})
}

func TestBodyResumesAfterAnOutage(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		expected, body := f.openMultipartObject()
		f.reader.host.Transport.SetIsolated(true)
		time.AfterFunc(2*stepTimeout, func() { f.reader.host.Transport.SetIsolated(false) })
		actual, err := io.ReadAll(body)
		require.NoError(f, err)
		require.True(f, bytes.Equal(expected, actual))
	})
}

func TestBodyStopsRetryingAtTheTimeoutOrAtShutdown(t *testing.T) {
	for name, maxDuration := range map[string]time.Duration{"timeout": resumeTimeout + 3*stepTimeout, "shutdown": 2 * stepTimeout} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(f *fixture) {
				_, body := f.openMultipartObject()
				stopped := make(chan struct{})
				if f.reader.stopped = stopped; name == "shutdown" {
					close(stopped)
				}
				f.reader.host.Transport.SetIsolated(true)
				startedAt := time.Now()
				_, err := io.ReadAll(body)
				require.ErrorIs(f, err, ErrUnavailable)
				require.Less(f, time.Since(startedAt), maxDuration)
			})
		})
	}
}

func TestSuspendedBodyKeepsItsPinsAndResumesAtTheSameByte(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		expected, body := f.openMultipartObject()
		record, err := f.writer.host.ReadObject(background, testBucket, "key")
		require.NoError(f, err)
		var actual bytes.Buffer
		for err == nil {
			_, err = io.CopyN(&actual, body, 700_001)
			body.Suspend()
			for _, part := range record.Parts {
				for _, segment := range part.Segments {
					if int(part.Offset+segment.Start)+int(segment.Length) > actual.Len() {
						require.True(f, f.reader.reader.IsExtentPinned(extent.ID(segment.ExtentId)), "offset %d", actual.Len())
					}
				}
			}
		}
		require.ErrorIs(f, err, io.EOF)
		require.True(f, bytes.Equal(expected, actual.Bytes()))
	})
}
