package object

import (
	"crypto/md5"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMultipartObjectIsReadByRangeAndPart(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		parts := [][]byte{generateBytes(MinPartSize + 3), generateBytes(MinPartSize), generateBytes(10)}
		data, headers := slices.Concat(parts...), AppendPair(nil, "Content-Type", "text/csv")
		request := f.uploadParts(CreateUploadInput{Key: "key", Headers: headers, ChecksumAlgorithm: ChecksumSHA256}, parts...)
		request.Parts[1].ETag = strings.Trim(request.Parts[1].ETag, `"`)
		written := f.complete(request)

		var md5s, digests []byte
		for index, part := range parts {
			digest, checksum := md5.Sum(part), computeChecksum(ChecksumSHA256, part)
			md5s, digests = append(md5s, digest[:]...), append(digests, checksum.Digest...)
			actual := f.requireBytes(GetInput{Key: "key", PartNumber: index + 1}, part)
			require.Equal(f, checksum, actual.Checksum)
			require.Equal(f, ChecksumTypeComposite, actual.ChecksumType)
		}
		composite := Checksum{ChecksumSHA256, computeChecksum(ChecksumSHA256, digests).Digest, 3}
		expected := Info{Size: int64(len(data)), ETag: ETag{md5.Sum(md5s), 3}, ModificationTime: written.ModificationTime, Checksum: composite, Headers: headers}
		require.Equal(f, expected, f.requireBytes(GetInput{Key: "key"}, data).Info)
		for _, boundary := range []int64{MinPartSize + 3, 2*MinPartSize + 3} {
			f.requireBytes(GetInput{Key: "key", Range: Range{Kind: RangeBounded, First: boundary - 1, Last: boundary}}, data[boundary-1:][:2])
			f.requireBytes(GetInput{Key: "key", Range: Range{Kind: RangeBounded, First: boundary, Last: boundary}}, data[boundary:][:1])
		}
		require.ErrorIs(f, getError(f.get(GetInput{Key: "key", PartNumber: 4})), ErrInvalidPart)

		attributes, err := f.reader.GetObjectAttributes(background, GetInput{Bucket: testBucket, Key: "key"}, PartPage{PartNumberMarker: 1, MaxParts: 1})
		require.NoError(f, err)
		secondPart := Part{2, WriteOutput{Size: MinPartSize, Checksum: computeChecksum(ChecksumSHA256, parts[1])}}
		require.Equal(f, AttributesOutput{expected, PartList{[]Part{secondPart}, true, 2}}, attributes)

		require.Equal(f, written, f.complete(request), "a repeated completion returns the first result")
		require.ErrorIs(f, getError(f.reader.ListParts(background, request.UploadName, PartPage{})), ErrNoSuchUpload)
		request.Parts = request.Parts[:1]
		require.ErrorIs(f, getError(f.writer.CompleteUpload(background, request)), ErrNoSuchUpload)
	})
}

func TestRefusedCompletionKeepsUpload(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.put("key", []byte("old"))
		parts := [][]byte{generateBytes(MinPartSize), generateBytes(1), generateBytes(2)}
		valid := f.uploadParts(CreateUploadInput{Key: "key", ChecksumAlgorithm: ChecksumCRC64NVME}, parts...)
		first, second, third := valid.Parts[0], valid.Parts[1], valid.Parts[2]
		valid.Parts = []CompletedPart{first, third}
		for index, testCase := range []struct {
			change   func(*CompleteUploadInput)
			expected error
		}{
			{func(input *CompleteUploadInput) { input.Parts = []CompletedPart{first, second, third} }, ErrEntityTooSmall},
			{func(input *CompleteUploadInput) { input.Parts = []CompletedPart{third, first} }, ErrInvalidPartOrder},
			{func(input *CompleteUploadInput) { input.Parts = []CompletedPart{first, first} }, ErrInvalidPartOrder},
			{func(input *CompleteUploadInput) { input.Parts = []CompletedPart{{2, second.ETag, Checksum{}}} }, ErrInvalidPart},
			{func(input *CompleteUploadInput) { input.Parts = []CompletedPart{{1, second.ETag, Checksum{}}} }, ErrInvalidPart},
			{func(input *CompleteUploadInput) { input.Parts = []CompletedPart{{1, first.ETag, second.Checksum}} }, ErrInvalidPart},
			{func(input *CompleteUploadInput) { input.Checksum = first.Checksum }, ErrBadDigest},
			{func(input *CompleteUploadInput) { input.ObjectSize = new(int64(1)) }, ErrInvalidRequest},
			{func(input *CompleteUploadInput) { input.Conditions.IfNoneMatch = "*" }, ErrPreconditionFailed},
			{func(input *CompleteUploadInput) { input.UploadID = "malformed" }, ErrNoSuchUpload},
			{func(input *CompleteUploadInput) { input.Key = "other" }, ErrNoSuchUpload},
		} {
			input := valid
			testCase.change(&input)
			require.ErrorIs(f, getError(f.writer.CompleteUpload(background, input)), testCase.expected, "case %d", index)
			f.requireBytes(GetInput{Key: "key"}, []byte("old"))
		}
		expected := slices.Concat(parts[0], parts[2])
		valid.Checksum = computeChecksum(ChecksumCRC64NVME, expected)
		f.complete(valid)
		require.Equal(f, valid.Checksum, f.requireBytes(GetInput{Key: "key"}, expected).Checksum)
	})
}

func TestEmptyAndCopiedParts(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.complete(f.uploadParts(CreateUploadInput{Key: "empty"}, nil))
		require.Equal(f, 1, f.requireBytes(GetInput{Key: "empty", PartNumber: 1}, nil).ETag.PartCount)

		f.put("source", []byte("0123456789"))
		request := f.uploadParts(CreateUploadInput{Key: "copy", ChecksumAlgorithm: ChecksumCRC32}, []byte("replaced"))
		input := CopyPartInput{UploadName: request.UploadName, PartNumber: 1, Source: CopySource{Bucket: testBucket, Key: "source"}, Range: Range{Kind: RangeBounded, First: 2, Last: 10}}
		require.ErrorIs(f, getError(f.writer.UploadPartCopy(background, input)), ErrInvalidRange)
		input.Range.Last = 4
		part, err := f.writer.UploadPartCopy(background, input)
		require.NoError(f, err)
		require.Equal(f, computeChecksum(ChecksumCRC32, []byte("234")), part.Checksum)
		request.Parts = []CompletedPart{{PartNumber: 1, ETag: part.ETag.String()}}
		f.complete(request)
		f.requireBytes(GetInput{Key: "copy"}, []byte("234"))
	})
}

func TestListAndAbortUploads(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		var expected []UploadName
		for _, key := range []string{"a", "a", "b"} {
			expected = append(expected, f.uploadParts(CreateUploadInput{Key: key}, []byte("1"), []byte("22")).UploadName)
		}
		var actual []UploadName
		for input := (ListUploadsInput{Bucket: testBucket, MaxUploads: 1}); len(actual) < len(expected); {
			page, err := f.reader.ListUploads(background, input)
			require.NoError(f, err)
			actual = append(actual, UploadName{testBucket, page.Uploads[0].Key, page.Uploads[0].UploadID})
			require.Equal(f, len(actual) < len(expected), page.IsTruncated)
			input.KeyMarker, input.UploadIDMarker = page.NextKeyMarker, page.NextUploadIDMarker
		}
		require.ElementsMatch(f, expected, actual)

		name, page := expected[0], PartPage{MaxParts: 1}
		for index, size := range []int64{1, 2} {
			listed, err := f.reader.ListParts(background, name, page)
			require.NoError(f, err)
			require.Equal(f, size, listed.Parts[0].Size)
			require.Equal(f, index == 0, listed.IsTruncated)
			page.PartNumberMarker = listed.NextPartNumberMarker
		}

		require.NoError(f, f.writer.AbortUpload(background, name))
		require.ErrorIs(f, f.reader.AbortUpload(background, name), ErrNoSuchUpload)
		for _, payload := range []Payload{{Data: []byte("late")}, streamPayload([]byte("late"))} {
			require.ErrorIs(f, getError(f.writer.UploadPart(background, UploadPartInput{UploadName: name, PartNumber: 1, Payload: payload})), ErrNoSuchUpload)
		}
	})
}

func TestRepeatedCompletionIsVerified(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		data := generateBytes(3)
		valid := f.uploadParts(CreateUploadInput{Key: "key", ChecksumAlgorithm: ChecksumCRC32, ChecksumType: ChecksumTypeFullObject}, data)
		valid.Checksum, valid.ChecksumType, valid.ObjectSize = computeChecksum(ChecksumCRC32, data), ChecksumTypeFullObject, new(int64(len(data)))
		valid.Conditions.IfNoneMatch = "*"
		written := f.complete(valid)
		part, wrongChecksum := valid.Parts[0], computeChecksum(ChecksumCRC32, nil)
		for index, testCase := range []struct {
			change   func(*CompleteUploadInput)
			expected error
		}{
			{func(input *CompleteUploadInput) { input.Checksum = wrongChecksum }, ErrBadDigest},
			{func(input *CompleteUploadInput) { input.ChecksumType = ChecksumTypeComposite }, ErrBadDigest},
			{func(input *CompleteUploadInput) { input.ObjectSize = new(int64(99)) }, ErrInvalidRequest},
			{func(input *CompleteUploadInput) { input.Parts = []CompletedPart{{1, part.ETag, wrongChecksum}} }, ErrInvalidPart},
			{func(input *CompleteUploadInput) { input.Parts = []CompletedPart{{2, part.ETag, part.Checksum}} }, ErrInvalidPart},
		} {
			input := valid
			testCase.change(&input)
			require.ErrorIs(f, getError(f.writer.CompleteUpload(background, input)), testCase.expected, "case %d", index)
		}
		require.Equal(f, written, f.complete(valid))

		empty := f.uploadParts(CreateUploadInput{Key: "empty", ChecksumAlgorithm: ChecksumSHA1}, nil)
		require.Equal(f, f.complete(empty), f.complete(empty))
	})
}
