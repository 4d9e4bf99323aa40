package object

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/lifecycle"
	"github.com/tyto-store/tyto/internal/metadata"
)

// setVersioning uses the reader, so that the writer has the earlier configuration in its cache.
func (f *fixture) setVersioning(expected Versioning) {
	f.Helper()
	require.NoError(f, f.reader.SetVersioning(background, testBucket, expected))
}

func (f *fixture) deleteVersion(key, versionID string) (markerID string) {
	f.Helper()
	result := f.writer.DeleteObject(background, testBucket, Deletion{Key: key, VersionID: versionID})
	require.NoError(f, result.Err)
	return result.MarkerID
}

// listVersions follows the markers of pages with pageSize entries, and calls afterPage, if set, after each.
func (f *fixture) listVersions(input ListInput, pageSize int, afterPage func(ListVersionsOutput)) (entries []string) {
	f.Helper()
	input.Bucket, input.MaxKeys = testBucket, pageSize
	for request := (ListVersionsInput{ListInput: input}); ; {
		page, err := f.reader.ListVersions(background, request)
		require.NoError(f, err)
		for _, version := range page.Versions {
			entries = append(entries, version.Key+" "+version.VersionID)
		}
		if entries = append(entries, page.CommonPrefixes...); afterPage != nil {
			afterPage(page)
		}
		if !page.IsTruncated {
			return entries
		}
		request.StartAfter, request.VersionIDMarker = page.NextKeyMarker, page.NextVersionIDMarker
	}
}

// cacheRecord reads key often enough for the reader to get a lease, in the modes that have them.
func (f *fixture) cacheRecord(key string, expected []byte) {
	f.Helper()
	for range 20 {
		f.requireBytes(GetInput{Key: key}, expected)
	}
}

func TestVersionsOfAKeyFollowS3(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		first, second, third := generateBytes(10), generateBytes(20), generateBytes(30)
		require.Empty(f, f.put("key", first).VersionID)
		f.cacheRecord("key", first)
		require.NoError(f, f.addGateway().SetVersioning(background, testBucket, VersioningEnabled))
		secondID := f.put("key", second).VersionID
		require.Equal(f, secondID, f.requireBytes(GetInput{Key: "key"}, second).VersionID)
		require.Equal(f, NullVersionID, f.requireBytes(GetInput{Key: "key", VersionID: NullVersionID}, first).VersionID)

		f.cacheRecord("key", second)
		markerID := f.deleteVersion("key", "")
		for versionID, expected := range map[string]error{"": ErrNoSuchKey, markerID: ErrVersionIsMarker} {
			_, err := f.get(GetInput{Key: "key", VersionID: versionID})
			require.ErrorIs(f, err, expected)
			failure, _ := errors.AsType[*Error](err)
			require.Equal(f, markerID, failure.DeleteMarker.VersionID)
			require.ErrorIs(f, f.writer.SetObjectTags(background, testBucket, "key", versionID, nil), expected)
		}
		require.ErrorIs(f, f.reader.DeleteBucket(background, testBucket), ErrBucketNotEmpty)
		overMarker := PutInput{Bucket: testBucket, Key: "key", Payload: Payload{Data: third}, Conditions: Conditions{IfMatch: "*"}}
		require.ErrorIs(f, getError(f.writer.PutObject(background, overMarker)), ErrNoSuchKey)
		overMarker.Conditions = Conditions{IfNoneMatch: "*"}
		written, err := f.writer.PutObject(background, overMarker)
		require.NoError(f, err)

		require.NoError(f, f.writer.SetObjectTags(background, testBucket, "key", secondID, generateTags(1)))
		f.cacheRecord("key", third)
		require.Empty(f, f.deleteVersion("key", written.VersionID))
		require.ErrorIs(f, getError(f.get(GetInput{Key: "key", VersionID: written.VersionID})), ErrNoSuchVersion)
		require.ErrorIs(f, getError(f.get(GetInput{Key: "key"})), ErrNoSuchKey)
		require.Equal(f, markerID, f.deleteVersion("key", markerID))
		require.Equal(f, generateTags(1), f.requireBytes(GetInput{Key: "key"}, second).Tags)

		f.setVersioning(VersioningSuspended)
		require.Equal(f, NullVersionID, f.put("key", third).VersionID)
		f.requireBytes(GetInput{Key: "key", VersionID: NullVersionID}, third)
		require.Equal(f, NullVersionID, f.deleteVersion("key", ""))
		require.Equal(f, []string{"key null", "key " + secondID}, f.listVersions(ListInput{}, 1, nil))
		require.Equal(f, NullVersionID, f.deleteVersion("key", NullVersionID))
		f.cacheRecord("key", second)
		f.deleteVersion("key", secondID)
		require.ErrorIs(f, getError(f.get(GetInput{Key: "key"})), ErrNoSuchKey)
		require.NoError(f, f.reader.DeleteBucket(background, testBucket))
	})
}

func TestMalformedVersionIDChangesNothing(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.put("key", nil)
		for _, id := range []string{"3", "00", "Null", "0123456789ABCDEF0123456789ABCDEF"} {
			require.ErrorIs(f, f.writer.DeleteObject(background, testBucket, Deletion{Key: "key", VersionID: id}).Err, ErrInvalidArgument, id)
			require.ErrorIs(f, getError(f.get(GetInput{Key: "key", VersionID: id})), ErrInvalidArgument, id)
			listing := ListVersionsInput{ListInput{Bucket: testBucket, StartAfter: "key"}, "null." + id + "x"}
			require.ErrorIs(f, getError(f.reader.ListVersions(background, listing)), ErrInvalidArgument, id)
		}
		f.deleteVersion("key", "0123456789abcdef0123456789abcdef")
		f.requireBytes(GetInput{Key: "key"}, nil)
	})
}

func TestListingOfVersionsContinuesAfterItsEntriesAreDeleted(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.put("b", nil)
		f.setVersioning(VersioningEnabled)
		var expected []string
		for _, key := range []string{"d", "c/2", "c/1", "b", "b", "b", "a"} {
			expected = append([]string{key + " " + f.deleteVersion(key, ""), key + " " + f.put(key, nil).VersionID}, expected...)
			expected[0], expected[1] = expected[1], expected[0]
		}
		expected = append(expected[:8:8], append([]string{"b null"}, expected[8:]...)...)
		require.Equal(f, append(expected[:9:9], "c/", expected[13], expected[14]), f.listVersions(ListInput{Delimiter: "/"}, 1, nil))
		require.Equal(f, expected[9:13], f.listVersions(ListInput{Prefix: "c/", StartAfter: "a"}, 3, nil))

		afterID, err := f.reader.ListVersions(background, ListVersionsInput{ListInput{Bucket: testBucket, StartAfter: "b", MaxKeys: 1}, expected[4][len("b "):]})
		require.NoError(f, err)
		require.Equal(f, expected[5], "b "+afterID.Versions[0].VersionID)

		require.Equal(f, expected, f.listVersions(ListInput{}, 3, func(page ListVersionsOutput) {
			// Deleting only the last entry leaves newer versions, which must not be repeated.
			if last := page.Versions[len(page.Versions)-1]; last.Key != "d" {
				f.deleteVersion(last.Key, last.VersionID)
			}
		}))
		remaining := f.listVersions(ListInput{}, MaxPageSize, nil)
		require.Equal(f, remaining, f.listVersions(ListInput{}, 2, func(page ListVersionsOutput) {
			for _, version := range page.Versions {
				f.deleteVersion(version.Key, version.VersionID)
			}
		}))
		require.Empty(f, f.listVersions(ListInput{}, 1, nil))
	})
}

func TestDateConditionsSeeAPromotionAndARestore(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.setVersioning(VersioningEnabled)
		for _, gap := range []time.Duration{0, 5 * time.Second} {
			key := fmt.Sprint("key", gap)
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			first := f.put(key, generateBytes(1))
			time.Sleep(gap)
			second := f.put(key, generateBytes(2))
			f.deleteVersion(key, second.VersionID)
			require.Equal(f, first.ModificationTime, f.requireBytes(GetInput{Key: key}, generateBytes(1)).ModificationTime)
			f.requireDateConditions(key, second.ModificationTime, true)
			f.requireDateConditions(key, first.ModificationTime, gap == 0)
			f.requireDateConditions(key, time.Now().Add(time.Second), false)

			third := f.put(key, generateBytes(3))
			_, err := f.writer.CopyObject(background, CopyInput{Source: CopySource{Bucket: testBucket, Key: key, VersionID: first.VersionID}, Bucket: testBucket, Key: key})
			require.NoError(f, err)
			f.requireDateConditions(key, third.ModificationTime, true)
		}
	})
}

func TestCopyWithinAKeySharesTheBytes(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		data := generateBytes(200_000)
		f.setVersioning(VersioningEnabled)
		original := f.complete(f.uploadParts(CreateUploadInput{Key: "key", Tags: generateTags(2)}, data))
		download, err := f.reader.GetObject(background, GetInput{Bucket: testBucket, Key: "key"})
		require.NoError(f, err)
		defer download.Body.Close()
		markerID := f.deleteVersion("key", "")

		input := CopyInput{Source: CopySource{Bucket: testBucket, Key: "key", VersionID: markerID}, Bucket: testBucket, Key: "key", Conditions: Conditions{IfNoneMatch: "*"}}
		require.ErrorIs(f, getError(f.writer.CopyObject(background, input)), ErrInvalidRequest)
		input.Source.VersionID = original.VersionID
		restored, err := f.writer.CopyObject(background, input)
		require.NoError(f, err)
		require.Equal(f, original.VersionID, restored.SourceVersionID)
		require.ErrorIs(f, getError(f.writer.CopyObject(background, input)), ErrPreconditionFailed)

		f.deleteVersion("key", original.VersionID)
		actual := f.requireBytes(GetInput{Key: "key"}, data)
		require.Equal(f, []any{restored.VersionID, original.ETag, generateTags(2)}, []any{actual.VersionID, actual.ETag, actual.Tags})
		require.Equal(f, download.record.Parts[0].Segments[0].ExtentId, actual.record.Parts[0].Segments[0].ExtentId)
		require.Equal(f, download.record.Parts[0].WriteId, actual.record.Parts[0].WriteId)
		downloaded, err := io.ReadAll(download.Body)
		require.NoError(f, err)
		require.Equal(f, data, downloaded)
	})
}

func TestRetryReportsTheVersionOfTheFirstAttempt(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.setVersioning(VersioningEnabled)
		var versionIDs, markerIDs []string
		for _, isRetry := range []bool{false, true} {
			attempt := Attempt{InvocationID: "invocation", IsRetry: isRetry}
			written, err := f.writer.PutObject(background, PutInput{Bucket: testBucket, Key: "key", Conditions: Conditions{IfNoneMatch: "*"}, Attempt: attempt})
			require.NoError(f, err)
			deleted := f.writer.DeleteObject(background, testBucket, Deletion{Key: "key", IfMatch: "*", Attempt: attempt})
			require.NoError(f, deleted.Err)
			versionIDs, markerIDs = append(versionIDs, written.VersionID), append(markerIDs, deleted.MarkerID)
		}
		for index := range versionIDs {
			require.Equal(f, []string{"key " + markerIDs[index], "key " + versionIDs[index]}, f.listVersions(ListInput{}, MaxPageSize, nil))
		}
		completion := f.uploadParts(CreateUploadInput{Key: "key"}, generateBytes(1))
		require.Equal(f, f.complete(completion).VersionID, f.complete(completion).VersionID)
	})
}

// A gateway forgets its buckets when it has missed many maps, also between two steps of a request.
func TestResultsDoNotDependOnTheCacheOfBuckets(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		require.NoError(f, f.writer.SetLifecycle(background, testBucket, &lifecycle.Configuration{Rules: []*lifecycle.Rule{
			{Id: "rule", IsEnabled: true, Prefix: new(""), Expiration: &lifecycle.Expiration{Days: new(int32(1))}},
		}}))
		f.reader.metadata.ForgetBuckets()
		require.Equal(f, "rule", f.reader.findExpiration(background, testBucket, "key", &metadata.Object{}).RuleID)

		f.deleteVersion("key", "") // The writer caches the bucket without versioning.
		f.setVersioning(VersioningSuspended)
		require.NoError(f, f.reader.DeleteObject(background, testBucket, Deletion{Key: "key"}).Err)
		require.Equal(f, NullVersionID, f.deleteVersion("key", NullVersionID))

		f.reader.metadata.ForgetBuckets()
		_, err := f.reader.selectVersion(background, testBucket, "key", metadata.NullVersionID, nil, metadata.ErrNoSuchKey)
		require.ErrorIs(f, err, ErrNoSuchVersion)
		f.deleteVersion("key", "")
		f.reader.metadata.ForgetBuckets()
		_, err = f.reader.selectVersion(background, testBucket, "key", nil, nil, metadata.ErrNoSuchKey)
		failure, isClassified := errors.AsType[*Error](err)
		require.True(f, isClassified && failure.DeleteMarker != nil, err)
	})
}

func TestTextThatIsNoETagMatchesNoDeleteMarker(t *testing.T) {
	runInQuorumMode(t, func(f *fixture) {
		f.setVersioning(VersioningEnabled)
		deletion := Deletion{Key: "key", VersionID: f.deleteVersion("key", ""), IfMatch: "None"}
		require.ErrorIs(f, f.writer.DeleteObject(background, testBucket, deletion).Err, ErrPreconditionFailed)
	})
}

func TestRemovedNullMarkerIsReportedByBatchesAndRetries(t *testing.T) {
	runInQuorumMode(t, func(f *fixture) {
		f.put("object", nil)
		f.setVersioning(VersioningSuspended)
		var deletions []Deletion
		for _, key := range []string{"first", "object", "last"} {
			if key != "object" {
				require.NoError(f, f.reader.DeleteObject(background, testBucket, Deletion{Key: key}).Err)
			}
			deletions = append(deletions, Deletion{Key: key, VersionID: NullVersionID, IfMatch: "*"})
		}
		for _, attempt := range []Attempt{firstAttempt, retryAttempt} {
			for index := range deletions {
				deletions[index].Attempt = attempt
			}
			actual, err := f.writer.DeleteObjects(background, testBucket, deletions)
			require.NoError(f, err)
			require.Equal(f, []DeletionResult{{MarkerID: NullVersionID}, {}, {MarkerID: NullVersionID}}, actual)
		}
	})
}
