package object

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoStorageClassOrBucketTagIsStoredBeforeEveryNodeIsUpgraded(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		clusterMap := f.cluster.Map.CloneVT()
		clusterMap.Version, clusterMap.Nodes[0].ProtocolVersion = clusterMap.Version+2, 3
		f.writer.host.View.Update(clusterMap)
		require.ErrorContains(f, f.writer.CreateBucketWithSettings(background, "tagged", BucketSettings{Tags: AppendPair(nil, "a", "b")}), "upgraded")
		require.NoError(f, f.writer.CreateBucket(background, "tagged"))
		headers := AppendPair(nil, StorageClassHeader, "STANDARD_IA")
		require.ErrorContains(f, getError(f.writer.PutObject(background, PutInput{Bucket: testBucket, Key: "key", Headers: headers})), "upgraded")
		require.ErrorContains(f, getError(f.writer.CopyObject(background, CopyInput{Bucket: testBucket, Key: "key", Headers: headers})), "upgraded")
		require.ErrorContains(f, getError(f.writer.CreateUpload(background, CreateUploadInput{Bucket: testBucket, Key: "key", Headers: headers})), "upgraded")
	})
}
