package object

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
)

// requireDateConditions checks all four date conditions of a read and of a copy.
func (f *fixture) requireDateConditions(key string, date time.Time, isModified bool) {
	f.Helper()
	for _, test := range []struct {
		conditions Conditions
		isMet      bool
		readErr    error
	}{
		{Conditions{IfModifiedSince: date.Truncate(time.Second)}, isModified, ErrNotModified},
		{Conditions{IfUnmodifiedSince: date.Truncate(time.Second)}, !isModified, ErrPreconditionFailed},
	} {
		var expectedReadErr, expectedCopyErr error
		if !test.isMet {
			expectedReadErr, expectedCopyErr = test.readErr, ErrPreconditionFailed
		}
		require.ErrorIs(f, getError(f.get(GetInput{Key: key, Conditions: test.conditions})), expectedReadErr, key)
		input := CopyInput{Source: CopySource{Bucket: testBucket, Key: key, Conditions: test.conditions}, Bucket: testBucket, Key: "destination"}
		require.ErrorIs(f, getError(f.reader.CopyObject(background, input)), expectedCopyErr, key)
	}
}

func TestDateConditionsSeeEveryKindOfNewerVersion(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		data := generateBytes(10)
		f.put("source", data)
		copyObject := func(source, key string) {
			output, err := f.writer.CopyObject(background, CopyInput{Source: CopySource{Bucket: testBucket, Key: source}, Bucket: testBucket, Key: key, ReplaceHeaders: true})
			require.NoError(f, err)
			require.Equal(f, f.requireBytes(GetInput{Key: key}, data).ModificationTime, output.ModificationTime, key)
		}
		writerClock := f.writer.host.Clock
		startTime := writerClock.Wall().Truncate(time.Second)
		setWriterTime := func(offset time.Duration) { writerClock.StepWall(startTime.Add(offset).Sub(writerClock.Wall())) }
		for name, overwrite := range map[string]func(key string){
			"put":              func(key string) { f.put(key, data) },
			"copy":             func(key string) { copyObject("source", key) },
			"copy onto itself": func(key string) { copyObject(key, key) },
			"multipart":        func(key string) { f.complete(f.uploadParts(CreateUploadInput{Key: key}, data)) },
			"delete and put": func(key string) {
				require.NoError(f, f.reader.DeleteObject(background, testBucket, Deletion{Key: key}).Err)
				f.put(key, data)
			},
			"batch delete and put": func(key string) {
				require.NoError(f, getError(f.reader.DeleteObjects(background, testBucket, []Deletion{{Key: key}})))
				f.put(key, data)
			},
		} {
			for _, offset := range []time.Duration{-5 * time.Minute, 300 * time.Millisecond} {
				key := name + " at " + offset.String()
				setWriterTime(0)
				firstTime := f.put(key, data).ModificationTime
				f.requireDateConditions(key, firstTime, false)

				setWriterTime(offset)
				overwrite(key)
				require.GreaterOrEqual(f, f.requireBytes(GetInput{Key: key}, data).ModificationTime, firstTime, key)
				f.requireDateConditions(key, firstTime, true)
				f.requireDateConditions(key, firstTime.Add(time.Second), false)

				setWriterTime(time.Minute)
				overwrite(key)
				f.requireDateConditions(key, startTime.Add(time.Minute), false)
			}
		}
	})
}

func TestCopyReturnsStoredTimeAlthoughTheKeyIsOverwritten(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.put("source", nil)
		f.writer.host.Clock.StepWall(time.Minute)
		expected := f.put("key", nil).ModificationTime
		f.writer.host.Clock.StepWall(-time.Minute)
		for _, node := range f.cluster.Nodes {
			f.cluster.Network.SetConditions(node.Name, f.reader.host.Name, rpc.Conditions{Delay: 200 * time.Millisecond})
		}
		for _, source := range []string{"source", "key"} {
			var copies errgroup.Group
			var actual WriteOutput
			headers := AppendPair(nil, "x-amz-meta-source", source)
			copies.Go(func() (err error) {
				input := CopyInput{Source: CopySource{Bucket: testBucket, Key: source}, Bucket: testBucket, Key: "key", ReplaceHeaders: true, Headers: headers}
				actual, err = f.reader.CopyObject(background, input)
				return err
			})
			require.Eventually(f, func() bool {
				record, err := f.writer.host.ReadObject(background, testBucket, "key")
				return err == nil && bytes.Equal(headers, record.Headers)
			}, stepTimeout, 10*time.Millisecond)
			f.put("key", nil)
			require.NoError(f, copies.Wait())
			require.Equal(f, expected, actual.ModificationTime, source)
		}
	})
}

func TestUnreportedStoredTimeIsProvenOrOmitted(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		expected := f.put("key", nil).ModificationTime
		current, err := f.writer.host.ReadObject(background, testBucket, "key")
		require.NoError(f, err)
		resolve := func(writeID []byte, proposedTime int64) time.Time {
			return f.writer.resolveStoredTime(background, testBucket, "key", &metadata.Object{WriteId: writeID, ModifiedTime: proposedTime}, 0)
		}
		require.Equal(f, expected, resolve(current.WriteId, current.ModifiedTime-5000))
		require.Equal(f, expected, resolve([]byte("replaced"), current.ModifiedTime))
		require.Zero(f, resolve([]byte("replaced"), current.ModifiedTime-5000))
		require.NoError(f, f.writer.DeleteObject(background, testBucket, Deletion{Key: "key"}).Err)
		require.Zero(f, resolve(current.WriteId, current.ModifiedTime))
	})
}
