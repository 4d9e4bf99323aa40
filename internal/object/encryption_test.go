package object

import (
	"bytes"
	"context"
	"crypto/md5"
	"io"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
)

var (
	customerKey      = encryption.NewSecret(bytes.Repeat([]byte{1}, encryption.SecretSize))
	otherCustomerKey = encryption.NewSecret(bytes.Repeat([]byte{2}, encryption.SecretSize))
	withMasterKey    = Encryption{UsesMasterKey: true}
	withCustomerKey  = Encryption{CustomerKey: customerKey}
)

// silentAnnouncer leaves a cached bucket for the shards to refuse. Package node tests the announcements.
type silentAnnouncer struct{}

func (silentAnnouncer) AnnounceDefaultEncryption(context.Context) error { return nil }

func runWithMasterKey(t *testing.T, test func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, coherence.ModeQuorum)
		keyring, err := encryption.ParseKeyring(encryption.GenerateKeyLine())
		require.NoError(t, err)
		clusterMap := f.cluster.Map.CloneVT()
		clusterMap.Version, clusterMap.MasterKeyId = clusterMap.Version+1, keyring.ListIDs()[0]
		for _, gateway := range []*gateway{f.writer, f.reader} {
			gateway.masterKeys, gateway.announcer = keyring, silentAnnouncer{}
			gateway.host.View.Update(clusterMap)
		}
		test(f)
	})
}

func (f *fixture) putEncrypted(key string, payload Payload, requested Encryption) WriteOutput {
	f.Helper()
	output, err := f.writer.PutObject(background, PutInput{Bucket: testBucket, Key: key, Payload: payload, Encryption: requested})
	require.NoError(f, err)
	return output
}

func (f *fixture) getPartRecord(key string) *metadata.Part {
	record, err := f.writer.metadata.ReadObject(background, testBucket, key)
	require.NoError(f, err)
	return record.Parts[0]
}

// requireRanges reads around each boundary, and across all of them.
func (f *fixture) requireRanges(input GetInput, expected []byte, boundaries ...int64) {
	f.Helper()
	size := int64(len(expected))
	f.requireBytes(input, expected)
	for _, boundary := range append(boundaries, 0, size) {
		for _, bounds := range [][2]int64{{-1, -1}, {-1, 0}, {0, 0}, {1, 5000}, {-70_000, 70_000}} {
			if first, last := max(0, boundary+bounds[0]), min(size-1, boundary+bounds[1]); first <= last {
				input.Range = Range{Kind: RangeBounded, First: first, Last: last}
				f.requireBytes(input, expected[first:last+1])
			}
		}
	}
}

const plaintextBlockSize = extent.BlockSize / encryption.StoredChunkSize * encryption.ChunkSize

func TestEncryptedObjectsReturnEveryRange(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		for index, size := range []int{0, 1, encryption.ChunkSize, encryption.ChunkSize + 1, plaintextBlockSize, extent.BlockSize, extent.MaxSmallSize, 1<<20 + 1} {
			data := generateBytes(size)
			checksum := computeChecksum(ChecksumCRC32C, data)
			for variant, payload := range []Payload{{Data: data}, streamPayload(data), {Reader: bytes.NewReader(data), Size: UnknownSize}} {
				requested, digest := []Encryption{withMasterKey, withCustomerKey}[(index+variant)%2], md5.Sum(data)
				payload.Checksum, payload.ContentMD5 = checksum, digest[:]
				output := f.putEncrypted("key", payload, requested)
				require.Equal(f, requested.getMode(), output.Encryption)
				require.Equal(f, requested.UsesMasterKey, output.ETag.MD5 == digest, "only the ETag under a master key is the MD5")

				input := GetInput{Key: "key", CustomerKey: requested.CustomerKey}
				f.requireRanges(input, data, encryption.ChunkSize, plaintextBlockSize, extent.BlockSize)
				actual := f.requireBytes(input, data)
				require.Equal(f, []any{output.ETag, checksum, output.Encryption}, []any{actual.ETag, actual.Checksum, actual.Encryption})
			}
		}
	})
}

func TestPopularPlaintextIsCachedOnlyForHoldersOfTheMasterKey(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		cache := f.reader.reader.GetCache()
		// The last version is the cached one.
		for index, requested := range []Encryption{withCustomerKey, withMasterKey, withMasterKey} {
			data := generateBytes(plaintextBlockSize)[index:]
			f.putEncrypted("key", Payload{Data: data}, requested)
			f.requireRanges(GetInput{Key: "key", CustomerKey: requested.CustomerKey}, data, encryption.ChunkSize)
			writeID := extent.WriteID(f.getPartRecord("key").WriteId)
			plaintext, _ := cache.GetPlaintext(writeID)
			require.Equal(f, requested.UsesMasterKey, bytes.Equal(data, plaintext))
			block, _ := cache.Get(writeID, 0)
			require.Len(f, block, int(encryption.GetStoredSize(int64(len(data)))), "other nodes must get the ciphertext")
		}
		f.reader.masterKeys = nil
		_, err := f.get(GetInput{Key: "key"})
		require.ErrorContains(f, err, "lacks the master key")
	})
}

func TestReleasedDataDoesNotChangeAnotherOutput(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		for _, requested := range []Encryption{withCustomerKey, withMasterKey} {
			var outputs []GetOutput
			for index := range 12 {
				key := strconv.Itoa(index % 2)
				if index < 2 {
					f.putEncrypted(key, Payload{Data: []byte(key)}, requested)
				}
				output, err := f.reader.GetObject(background, GetInput{Bucket: testBucket, Key: key, CustomerKey: requested.CustomerKey})
				require.NoError(f, err)
				if index%3 == 0 {
					output.ReleaseData()
					output.ReleaseData()
				}
				outputs = append(outputs, output)
			}
			for index, output := range outputs {
				if index%3 != 0 {
					require.Equal(f, strconv.Itoa(index%2), string(output.Data))
				}
			}
		}
	})
}

func TestSuspendedDownloadResumesInsideAChunk(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		data := generateBytes(300_000)
		f.putEncrypted("key", Payload{Data: data}, withMasterKey)
		output, err := f.reader.GetObject(background, GetInput{Bucket: testBucket, Key: "key"})
		require.NoError(f, err)
		defer output.Body.Close()
		var actual bytes.Buffer
		for err == nil {
			_, err = io.CopyN(&actual, output.Body, 70_001)
			output.Body.Suspend()
		}
		require.ErrorIs(f, err, io.EOF)
		require.True(f, bytes.Equal(data, actual.Bytes()))
	})
}

func TestEncryptedUploadTakesOnlyItsOwnKey(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		data := generateBytes(MinPartSize + 100_000)
		f.putEncrypted("source", Payload{Data: data[MinPartSize-7:]}, withMasterKey)
		upload, err := f.writer.CreateUpload(background, CreateUploadInput{Bucket: testBucket, Key: "key", Encryption: withCustomerKey})
		require.NoError(f, err)
		name := UploadName{Bucket: testBucket, Key: "key", UploadID: upload.UploadID}
		plainName := f.uploadParts(CreateUploadInput{Key: "key"}).UploadName
		for _, refused := range []UploadPartInput{
			{UploadName: name}, {UploadName: name, Encryption: withMasterKey}, {UploadName: name, Encryption: Encryption{CustomerKey: otherCustomerKey}},
			{UploadName: plainName, Encryption: withMasterKey}, {UploadName: plainName, Encryption: withCustomerKey},
		} {
			refused.PartNumber = 1
			require.ErrorContains(f, getError(f.writer.UploadPart(background, refused)), "upload", "%+v", refused)
		}
		stripped := UploadPartInput{UploadName: name, PartNumber: 1}
		stripped.UploadID = name.UploadID[:2*uploadIDSize]
		require.ErrorIs(f, getError(f.writer.UploadPart(background, stripped)), ErrNoSuchUpload)

		first, err := f.writer.UploadPart(background, UploadPartInput{UploadName: name, PartNumber: 1, Payload: streamPayload(data[:MinPartSize]), Encryption: withCustomerKey})
		require.NoError(f, err)
		second, err := f.writer.UploadPartCopy(background, CopyPartInput{
			UploadName: name, PartNumber: 2, Source: CopySource{Bucket: testBucket, Key: "source"}, Encryption: withCustomerKey,
			Range: Range{Kind: RangeBounded, First: 7, Last: 100_006},
		})
		require.NoError(f, err)
		request := CompleteUploadInput{UploadName: name, Parts: []CompletedPart{{PartNumber: 1, ETag: first.ETag.String()}, {PartNumber: 2, ETag: second.ETag.String()}}}
		request.Encryption.CustomerKey = otherCustomerKey
		require.ErrorIs(f, getError(f.writer.CompleteUpload(background, request)), ErrInvalidArgument)
		request.Encryption = Encryption{}
		for range 2 {
			require.Equal(f, EncryptionCustomerKey, f.complete(request).Encryption)
		}
		f.requireRanges(GetInput{Key: "key", CustomerKey: customerKey}, data, MinPartSize)
		f.requireBytes(GetInput{Key: "key", CustomerKey: customerKey, PartNumber: 2}, data[MinPartSize:])
	})
}

// A shard returns only the segments of an external layout that a range needs.
func TestRangesOfAnExternalEncryptedLayout(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		data := generateBytes(3 << 20)
		f.putEncrypted("key", streamPayload(data), withMasterKey)
		record, err := f.writer.metadata.ReadObject(background, testBucket, "key")
		require.NoError(f, err)
		bucket, err := f.writer.metadata.GetBucket(background, testBucket)
		require.NoError(f, err)
		part := record.Parts[0]
		part.Checksum = make([]byte, metadata.MaxInlineLayoutSize)
		require.NoError(f, f.writer.metadata.PutObject(background, bucket, "key", record, nil))
		record, err = f.writer.metadata.ReadObject(background, testBucket, "key")
		require.NoError(f, err)
		require.EqualValues(f, 1, record.ExternalPartCount)
		require.Greater(f, len(part.Segments), 1)
		for _, segment := range part.Segments {
			parts, err := f.reader.metadata.ReadParts(background, testBucket, "key", record, segment.Start/encryption.StoredChunkSize*encryption.ChunkSize, 1)
			require.NoError(f, err)
			require.True(f, slices.EqualFunc([]*extent.Segment{segment}, parts[0].Segments, (*extent.Segment).EqualVT))
		}
		f.requireRanges(GetInput{Key: "key"}, data, encryption.GetPlaintextSize(int64(part.Segments[1].Start)))
	})
}

func TestEveryReadChecksTheCustomerKey(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		etag := f.putEncrypted("key", Payload{Data: []byte("bytes")}, withCustomerKey).ETag.String()
		f.putEncrypted("empty", Payload{}, withCustomerKey)
		f.put("plain", []byte("bytes"))
		f.requireBytes(GetInput{Key: "key", CustomerKey: customerKey}, []byte("bytes")) // This fills the caches.
		for _, input := range []GetInput{
			{Key: "key"}, {Key: "key", CustomerKey: otherCustomerKey}, {Key: "empty"}, {Key: "empty", CustomerKey: otherCustomerKey},
			{Key: "key", Conditions: Conditions{IfNoneMatch: etag}}, {Key: "key", Range: Range{Kind: RangeFrom, First: 99}}, {Key: "plain", CustomerKey: customerKey},
		} {
			input.Bucket = testBucket
			source := CopySource{Bucket: testBucket, Key: input.Key, CustomerKey: input.CustomerKey}
			for _, err := range []error{
				getError(f.reader.GetObject(background, input)), getError(f.reader.HeadObject(background, input)),
				getError(f.reader.GetObjectAttributes(background, input, PartPage{})),
				getError(f.reader.CopyObject(background, CopyInput{Source: source, Bucket: testBucket, Key: "copy"})),
				getError(f.reader.CopyObject(background, CopyInput{Source: source, Bucket: testBucket, Key: input.Key, ReplaceHeaders: true})),
			} {
				require.ErrorContains(f, err, "customer's", "%+v", input)
			}
		}
	})
}

func TestListingWithMetadataNeedsNoKey(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		for key, requested := range map[string]Encryption{"customer": withCustomerKey, "master": withMasterKey, "plain": {}} {
			f.putEncrypted(key, Payload{Data: []byte(key)}, requested)
		}
		f.reader.masterKeys = nil
		output, err := f.reader.ListObjects(background, ListInput{Bucket: testBucket, MaxKeys: 10, IncludesMetadata: true})
		require.NoError(f, err)
		require.Len(f, output.Objects, 3)
	})
}

func TestCopiesBetweenAllEncryptions(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		require.NoError(f, f.writer.SetVersioning(background, testBucket, VersioningEnabled))
		data := generateBytes(70_000)
		choices := []Encryption{{}, withMasterKey, withCustomerKey, {CustomerKey: otherCustomerKey}}
		for _, from := range choices {
			for _, to := range choices {
				versionID := f.putEncrypted("key", Payload{Data: data}, from).VersionID
				original, source := f.getPartRecord("key"), CopySource{Bucket: testBucket, Key: "key", CustomerKey: from.CustomerKey}
				for _, key := range []string{"copy", "key"} {
					expected := to
					if key == "key" && from == withMasterKey && to == (Encryption{}) {
						expected = from
					}
					output, err := f.writer.CopyObject(background, CopyInput{Source: source, Bucket: testBucket, Key: key, Encryption: to, ReplaceHeaders: true})
					require.NoError(f, err)
					actual, part := f.requireBytes(GetInput{Key: key, CustomerKey: to.CustomerKey}, data), f.getPartRecord(key)
					require.Equal(f, expected.getMode(), output.Encryption)
					require.Equal(f, expected.getMode(), actual.Encryption)
					require.Equal(f, expected != Encryption{}, part.IsEncrypted)
					require.Equal(f, key == "key" && expected == from, bytes.Equal(original.WriteId, part.WriteId), "the bytes are shared")
				}
				restore := CopyInput{Source: CopySource{Bucket: testBucket, Key: "key", VersionID: versionID}, Bucket: testBucket, Key: "key"}
				require.NoError(f, f.writer.SetDefaultEncryption(background, testBucket, true))
				require.NoError(f, getError(f.writer.CopyObject(background, restore)))
				require.NoError(f, f.writer.SetDefaultEncryption(background, testBucket, false))
				require.Equal(f, original.WriteId, f.getPartRecord("key").WriteId)
				for _, id := range []string{"", versionID} {
					require.Equal(f, from.getMode(), f.requireBytes(GetInput{Key: "key", VersionID: id, CustomerKey: from.CustomerKey}, data).Encryption)
				}
			}
		}
	})
}

// callbackReader is empty, and calls itself when it is read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestNoPlaintextIsCommittedUnderADefault(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		setDefault := func(isEnabled bool) {
			require.NoError(f, f.reader.SetDefaultEncryption(background, testBucket, isEnabled))
		}
		data := []byte("bytes")
		retried := PutInput{Bucket: testBucket, Key: "old", Payload: Payload{Data: data}, Conditions: Conditions{IfNoneMatch: "*"}, Attempt: Attempt{InvocationID: "1"}}
		require.NoError(f, getError(f.writer.PutObject(background, retried)))
		upload := f.uploadParts(CreateUploadInput{Key: "upload"})

		setDefault(true)
		require.Equal(f, EncryptionMasterKey, f.put("buffered", data).Encryption)
		require.True(f, f.getPartRecord("buffered").IsEncrypted)
		require.ErrorContains(f, getError(f.writer.UploadPart(background, UploadPartInput{UploadName: upload.UploadName, PartNumber: 1})), "Start a new upload")
		require.Equal(f, EncryptionMasterKey, f.complete(f.uploadParts(CreateUploadInput{Key: "upload"}, data)).Encryption)
		retried.Attempt.IsRetry = true
		output, err := f.writer.PutObject(background, retried)
		require.NoError(f, err)
		require.Equal(f, EncryptionNone, output.Encryption, "the first attempt has stored plaintext")
		require.NoError(f, getError(f.writer.CopyObject(background, CopyInput{Source: CopySource{Bucket: testBucket, Key: "old"}, Bucket: testBucket, Key: "old", ReplaceTags: true})))
		require.Equal(f, EncryptionMasterKey, f.requireBytes(GetInput{Key: "old"}, data).Encryption)

		setDefault(false)
		body := io.MultiReader(bytes.NewReader(data), callbackReader(func() { setDefault(true) }))
		require.ErrorIs(f, f.tryPut("streamed", Payload{Reader: body, Size: UnknownSize}), ErrUnavailable)
		require.ErrorIs(f, getError(f.get(GetInput{Key: "streamed"})), ErrNoSuchKey)
	})
}

func TestDefaultRefusesTheCompletionOfAPlaintextUpload(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		completed, pending := f.uploadParts(CreateUploadInput{Key: "completed"}, []byte("a")), f.uploadParts(CreateUploadInput{Key: "key"}, []byte("b"))
		f.complete(completed)
		id, err := pending.parse()
		require.NoError(f, err)
		page, err := f.writer.metadata.ListParts(background, testBucket, "key", id, 0, 1)
		require.NoError(f, err)
		require.NoError(f, f.reader.SetDefaultEncryption(background, testBucket, true))

		// The default falls between the listing of the parts and the commit.
		record := &metadata.Object{WriteId: page.Parts[0].WriteId, Size: 1}
		_, err = f.writer.metadata.CompleteUpload(background, testBucket, "key", id, record, page.Parts, nil)
		require.ErrorIs(f, err, metadata.ErrEncryptionRequired)
		require.ErrorContains(f, getError(f.writer.CompleteUpload(background, pending)), "Start a new upload")
		require.ErrorIs(f, getError(f.get(GetInput{Key: "key"})), ErrNoSuchKey)
		f.complete(completed)

		require.NoError(f, f.reader.SetDefaultEncryption(background, testBucket, false))
		f.complete(pending)
	})
}

func TestDefaultRefusesALargePlaintextSelfCopy(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		f.put("key", generateBytes(1<<20))
		bucket, err := f.writer.metadata.GetBucket(background, testBucket)
		require.NoError(f, err)
		part := f.getPartRecord("key")
		part.Size = MaxPayloadSize + 1
		record := &metadata.Object{Size: part.Size, Md5: make([]byte, md5.Size), WriteId: part.WriteId, Parts: []*metadata.Part{part}}
		require.NoError(f, f.writer.metadata.PutObject(background, bucket, "key", record, nil))
		input := CopyInput{Source: CopySource{Bucket: testBucket, Key: "key"}, Bucket: testBucket, Key: "key", ReplaceTags: true}
		require.NoError(f, getError(f.writer.CopyObject(background, input)))

		require.NoError(f, f.reader.SetDefaultEncryption(background, testBucket, true))
		require.ErrorContains(f, getError(f.writer.CopyObject(background, input)), "use UploadPartCopy")
	})
}

func TestNothingIsEncryptedBeforeEveryNodeIsUpgraded(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		clusterMap := f.cluster.Map.CloneVT()
		clusterMap.Version, clusterMap.Nodes[0].ProtocolVersion = clusterMap.Version+2, 3
		f.writer.host.View.Update(clusterMap)
		for _, requested := range []Encryption{withMasterKey, withCustomerKey} {
			require.ErrorContains(f, getError(f.writer.PutObject(background, PutInput{Bucket: testBucket, Key: "key", Encryption: requested})), "upgraded")
			require.ErrorContains(f, getError(f.writer.CreateUpload(background, CreateUploadInput{Bucket: testBucket, Key: "key", Encryption: requested})), "upgraded")
		}
		require.ErrorIs(f, f.writer.SetDefaultEncryption(background, testBucket, true), ErrInvalidRequest)
	})
}

func TestChecksumUnderACustomerKeyNeedsThatKey(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		data := []byte("1234")
		checksum := computeChecksum(ChecksumSHA256, data)
		f.putEncrypted("pin", Payload{Data: data, Checksum: checksum}, withCustomerKey)
		source := CopySource{Bucket: testBucket, Key: "pin", VersionID: NullVersionID}
		restored, err := f.writer.CopyObject(background, CopyInput{Bucket: testBucket, Key: "pin", Source: source})
		require.NoError(f, err)
		require.Zero(f, restored.Checksum)
		require.Equal(f, "AccessDenied", findRefusal(getError(f.get(GetInput{Key: "pin", CustomerKey: otherCustomerKey}))).Code)

		creation := CreateUploadInput{Key: "upload", ChecksumAlgorithm: ChecksumSHA256, Encryption: withCustomerKey}
		request := f.uploadParts(creation)
		upload := UploadPartInput{UploadName: request.UploadName, PartNumber: 1, Payload: Payload{Data: data}, Encryption: withCustomerKey}
		part, err := f.writer.UploadPart(background, upload)
		require.NoError(f, err)
		for key, expected := range map[*encryption.Secret]Checksum{nil: {}, customerKey: checksum} {
			listed, err := f.writer.ListParts(background, request.UploadName, PartPage{MaxParts: 1, CustomerKey: key})
			require.NoError(f, err)
			require.Equal(f, expected, listed.Parts[0].Checksum)
		}
		_, err = f.writer.ListParts(background, request.UploadName, PartPage{CustomerKey: otherCustomerKey})
		require.ErrorIs(f, err, ErrInvalidArgument)

		// The first completion and its repetition must both refuse to verify a guess.
		for range 2 {
			request.Parts = []CompletedPart{{PartNumber: 1, ETag: part.ETag.String(), Checksum: checksum}}
			require.ErrorIs(f, getError(f.writer.CompleteUpload(background, request)), ErrInvalidRequest)
			request.Parts[0].Checksum = Checksum{}
			require.Zero(f, f.complete(request).Checksum)
		}
		request.Encryption = withCustomerKey
		require.NotZero(f, f.complete(request).Checksum)
	})
}
