package object

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// copyOntoItself adds a checksum to "key", and calls onTransferStart between its read and its commit.
func (f *fixture) copyOntoItself(conditions Conditions, onTransferStart func()) error {
	source := CopySource{Bucket: testBucket, Key: "key", Conditions: conditions, OnTransferStart: onTransferStart}
	return getError(f.writer.CopyObject(background, CopyInput{
		Source: source, Bucket: testBucket, Key: "key", ChecksumAlgorithm: ChecksumSHA256,
	}))
}

func TestSelfCopyWithChecksumKeepsConcurrentWrite(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		oldData, newData := generateBytes(300_000), generateBytes(300_001)
		f.put("key", oldData)
		callCount := 0
		require.NoError(f, f.copyOntoItself(Conditions{}, func() {
			callCount++
			f.put("key", newData)
		}))
		require.Equal(f, computeChecksum(ChecksumSHA256, newData), f.requireBytes(GetInput{Key: "key"}, newData).Checksum)
		require.Equal(f, 1, callCount)

		require.NoError(f, f.copyOntoItself(Conditions{}, func() {
			require.NoError(f, f.reader.SetObjectTags(background, testBucket, "key", "", generateTags(1)))
		}))
		current := f.requireBytes(GetInput{Key: "key"}, newData)
		require.Equal(f, generateTags(1), current.Tags)

		require.ErrorIs(f, f.copyOntoItself(Conditions{IfMatch: current.ETag.String()}, func() { f.put("key", oldData) }), ErrPreconditionFailed)
		f.requireBytes(GetInput{Key: "key"}, oldData)

		require.ErrorIs(f, f.copyOntoItself(Conditions{}, func() {
			require.NoError(f, f.reader.DeleteObject(background, testBucket, Deletion{Key: "key"}).Err)
		}), ErrNoSuchKey)
		require.ErrorIs(f, getError(f.get(GetInput{Key: "key"})), ErrNoSuchKey)
	})
}

func TestLostRacesAreRetriedUntilShortlyBeforeTheDeadline(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.put("key", nil)
		loseRaces := func(raceCount int) error {
			return f.writer.readVersion(background, testBucket, "key", "", coherence.Range{}, func(context.Context, *metadata.Object) error {
				time.Sleep(5 * time.Millisecond)
				if raceCount--; raceCount >= 0 {
					return metadata.ErrObjectReplaced
				}
				return nil
			})
		}
		require.NoError(f, loseRaces(10*maxAttempts))

		start := time.Now()
		err := loseRaces(1 << 30)
		require.Less(f, time.Since(start), stepTimeout-time.Second)
		require.ErrorIs(f, err, ErrOverloaded)
		require.ErrorIs(f, translateWriteRace(err), ErrConflict)
	})
}

func TestSelfCopyOfANoncurrentVersionSeesItsChanges(t *testing.T) {
	runInQuorumMode(t, func(f *fixture) {
		oldData, newData := generateBytes(300_000), generateBytes(300_001)
		// copyNullVersion runs change between the read of the version and the commit.
		copyNullVersion := func(key string, change func()) error {
			source := CopySource{Bucket: testBucket, Key: key, VersionID: NullVersionID, OnTransferStart: change}
			return getError(f.writer.CopyObject(background, CopyInput{
				Source: source, Bucket: testBucket, Key: key, ChecksumAlgorithm: ChecksumSHA256,
			}))
		}
		keys := []string{"replaced", "tagged", "removed", "unsupported"}
		for _, key := range keys {
			f.put(key, oldData)
		}
		f.setVersioning(VersioningEnabled)
		for _, key := range keys {
			f.put(key, nil)
		}
		f.setVersioning(VersioningSuspended)

		require.NoError(f, copyNullVersion("replaced", func() { f.put("replaced", newData) }))
		f.requireBytes(GetInput{Key: "replaced"}, newData)
		require.NoError(f, copyNullVersion("tagged", func() {
			require.NoError(f, f.reader.SetObjectTags(background, testBucket, "tagged", NullVersionID, generateTags(1)))
		}))
		require.Equal(f, generateTags(1), f.requireBytes(GetInput{Key: "tagged"}, oldData).Tags)
		require.ErrorIs(f, copyNullVersion("removed", func() { f.deleteVersion("removed", NullVersionID) }), ErrNoSuchVersion)
		f.requireBytes(GetInput{Key: "removed"}, nil)
		f.setProtocolVersion(4)
		require.ErrorIs(f, copyNullVersion("unsupported", nil), ErrUnavailable)
	})
}

func TestSelfCopyDoesNotShareBytesUnderAReplacedConfiguration(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		f.put("key", []byte("plaintext"))
		for _, node := range f.cluster.Nodes {
			f.cluster.Network.SetConditions(node.Name, f.writer.host.Name, rpc.Conditions{Delay: 200 * time.Millisecond})
		}
		var copies errgroup.Group
		copies.Go(func() error {
			input := CopyInput{Source: CopySource{Bucket: testBucket, Key: "key"}, Bucket: testBucket, Key: "key", ReplaceHeaders: true}
			return getError(f.writer.CopyObject(background, input))
		})
		time.Sleep(50 * time.Millisecond) // The shard has answered the read of the source.
		require.NoError(f, f.reader.SetDefaultEncryption(background, testBucket, true))
		require.NoError(f, copies.Wait())
		require.Equal(f, EncryptionMasterKey, f.requireBytes(GetInput{Key: "key"}, []byte("plaintext")).Encryption)
	})
}

// listMetadata returns that of the versions of key, from the newest to the oldest.
func (f *fixture) listMetadata(key string) (listed []*ListedMetadata) {
	input := ListInput{Bucket: testBucket, Prefix: key, MaxKeys: MaxPageSize, IncludesMetadata: true}
	page, err := f.reader.ListVersions(background, ListVersionsInput{ListInput: input})
	require.NoError(f, err)
	for _, version := range page.Versions {
		listed = append(listed, version.Metadata)
	}
	return listed
}

func TestRestoreCommitsOnlyIfTheListedVersionsAreUnchanged(t *testing.T) {
	runInQuorumMode(t, func(f *fixture) {
		setTags := func(key, versionID string) {
			require.NoError(f, f.reader.SetObjectTags(background, testBucket, key, versionID, generateTags(1)))
		}
		for key, test := range map[string]struct {
			change                   func(key, sourceID string)
			copyError, deletionError error
		}{
			"unchanged":      {func(string, string) {}, nil, ErrPreconditionFailed},
			"equal bytes":    {func(key, _ string) { f.put(key, nil) }, ErrPreconditionFailed, ErrPreconditionFailed},
			"newest tagged":  {func(key, _ string) { setTags(key, "") }, ErrPreconditionFailed, ErrPreconditionFailed},
			"source tagged":  {setTags, ErrPreconditionFailed, nil},
			"source removed": {func(key, sourceID string) { f.deleteVersion(key, sourceID) }, ErrNoSuchVersion, nil},
			"suspended": {
				func(string, string) { f.setVersioning(VersioningSuspended) }, ErrVersioningNotEnabled, ErrVersioningNotEnabled,
			},
		} {
			f.setVersioning(VersioningEnabled)
			sourceID := f.put(key, []byte("source")).VersionID
			f.put(key, nil)
			listed := f.listMetadata(key)
			test.change(key, sourceID)
			source := CopySource{Bucket: testBucket, Key: key, VersionID: sourceID, Fingerprint: listed[1].Fingerprint}
			_, err := f.writer.CopyObject(background, CopyInput{
				Source: source, Bucket: testBucket, Key: key, NewestFingerprint: listed[0].Fingerprint,
			})
			require.ErrorIs(f, err, test.copyError, key)
			result := f.writer.DeleteObject(background, testBucket, Deletion{Key: key, NewestFingerprint: listed[0].Fingerprint})
			require.ErrorIs(f, result.Err, test.deletionError, key)
		}
		f.setProtocolVersion(4)
		require.Empty(f, f.listMetadata("unchanged")[0].Fingerprint)
		require.ErrorIs(f, f.writer.DeleteObject(background, testBucket, Deletion{
			Key: "unchanged", NewestFingerprint: "0",
		}).Err, ErrUnavailable)
	})
}

func TestRestoreThatRepeatsAES256SharesTheBytesOfAFormerMasterKey(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		f.setVersioning(VersioningEnabled)
		sourceID := f.putEncrypted("key", Payload{Data: []byte("bytes")}, withMasterKey).VersionID
		f.putEncrypted("key", Payload{Data: []byte("bytes"), Checksum: Checksum{Algorithm: ChecksumCRC32}}, withCustomerKey)
		f.updateGatewayMaps(func(clusterMap *topology.Map) { clusterMap.MasterKeyId++ })
		source := CopySource{Bucket: testBucket, Key: "key", VersionID: sourceID, Fingerprint: f.listMetadata("key")[1].Fingerprint}
		require.NoError(f, getError(f.writer.CopyObject(background, CopyInput{
			Source: source, Bucket: testBucket, Key: "key", Encryption: withMasterKey,
		})))
		listed := f.listMetadata("key")
		require.NotEmpty(f, listed[0].MasterKeyID)
		require.Equal(f, listed[2].MasterKeyID, listed[0].MasterKeyID)
		require.Equal(f, &ListedMetadata{Fingerprint: listed[1].Fingerprint, Encryption: EncryptionCustomerKey}, listed[1])
	})
}
