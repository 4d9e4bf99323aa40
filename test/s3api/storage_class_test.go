package s3api_test

import (
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// expectStorageClass checks every response that has the class of key, which is the bucket's only one with that prefix.
func (f *fixture) expectStorageClass(key string, expected types.StorageClass) {
	f.t.Helper()
	ctx, expectedHeader := f.t.Context(), expected
	if expected == types.StorageClassStandard {
		expectedHeader = ""
	}
	head, err := f.reader.HeadObject(ctx, &s3.HeadObjectInput{Bucket: f.bucket, Key: &key})
	require.NoError(f.t, err)
	require.Equal(f.t, expectedHeader, head.StorageClass, key)
	output, _, err := f.get(key, nil)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedHeader, output.StorageClass, key)
	attributes, err := f.reader.GetObjectAttributes(ctx, &s3.GetObjectAttributesInput{Bucket: f.bucket, Key: &key, ObjectAttributes: []types.ObjectAttributes{"StorageClass"}})
	require.NoError(f.t, err)
	require.Equal(f.t, expected, attributes.StorageClass, key)
	page, err := f.reader.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: f.bucket, Prefix: &key})
	require.NoError(f.t, err)
	require.EqualValues(f.t, expected, page.Contents[0].StorageClass, key)
	versions, err := f.reader.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: f.bucket, Prefix: &key})
	require.NoError(f.t, err)
	require.EqualValues(f.t, expected, versions.Versions[0].StorageClass, key)
}

func (f *fixture) putWithClass(key string, class types.StorageClass) error {
	_, err := f.writer.PutObject(f.t.Context(), &s3.PutObjectInput{
		Bucket: f.bucket, Key: &key, Body: strings.NewReader("content"), StorageClass: class, Metadata: map[string]string{"a": "b"},
	})
	return err
}

func checkStorageClasses(f *fixture) {
	ctx := f.t.Context()
	for _, class := range types.StorageClassStandard.Values() {
		switch err := f.putWithClass("put", class); class {
		case "STANDARD", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "REDUCED_REDUNDANCY", "GLACIER_IR":
			require.NoError(f.t, err)
			f.expectStorageClass("put", class)
		default:
			require.Equal(f.t, "NotImplemented", getErrorCode(err), class)
		}
	}
	require.Equal(f.t, "InvalidStorageClass", getErrorCode(f.putWithClass("put", "standard_ia")))

	for _, test := range []struct{ key, class, expected string }{
		{"copy", "", "STANDARD"}, {"copy", "ONEZONE_IA", "ONEZONE_IA"}, {"put", "STANDARD_IA", "STANDARD_IA"}, {"put", "STANDARD", "STANDARD"},
	} {
		_, err := f.writer.CopyObject(ctx, &s3.CopyObjectInput{Bucket: f.bucket, Key: &test.key, CopySource: new(*f.bucket + "/put"), StorageClass: types.StorageClass(test.class)})
		require.NoError(f.t, err)
		f.expectStorageClass(test.key, types.StorageClass(test.expected))
		output, _, err := f.get(test.key, nil)
		require.NoError(f.t, err)
		require.Equal(f.t, map[string]string{"a": "b"}, output.Metadata)
	}
	page, err := f.reader.ListObjects(ctx, &s3.ListObjectsInput{Bucket: f.bucket})
	require.NoError(f.t, err)
	require.Equal(f.t, []types.ObjectStorageClass{"ONEZONE_IA", "STANDARD"}, []types.ObjectStorageClass{page.Contents[0].StorageClass, page.Contents[1].StorageClass})

	key := new("multipart")
	upload, err := f.writer.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: key, StorageClass: "STANDARD_IA"})
	require.NoError(f.t, err)
	part, err := f.writer.UploadPart(ctx, &s3.UploadPartInput{Bucket: f.bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("content")})
	require.NoError(f.t, err)
	uploads, err := f.reader.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})
	require.NoError(f.t, err)
	require.Equal(f.t, types.StorageClassStandardIa, uploads.Uploads[0].StorageClass)
	parts, err := f.reader.ListParts(ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: key, UploadId: upload.UploadId})
	require.NoError(f.t, err)
	require.Equal(f.t, types.StorageClassStandardIa, parts.StorageClass)
	f.complete(&s3.CompleteMultipartUploadInput{
		Bucket: f.bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
	})
	f.expectStorageClass(*key, "STANDARD_IA")

	f.setVersioning(types.BucketVersioningStatusEnabled)
	restoreTime := endSecond()
	f.put(*key, nil)
	output, err := f.runRestore(*f.bucket, "--to", restoreTime)
	require.NoError(f.t, err, output)
	f.expectStorageClass(*key, "STANDARD_IA")
}
