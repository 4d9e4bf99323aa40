package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

func (f *fixture) enableVersioning() {
	require.NoError(f.t, f.other.ConfigureBucket(f.ctx, bucketName, func(configuration *metadata.BucketConfiguration) error {
		configuration.Versioning = metadata.Versioning_VERSIONING_ENABLED
		return nil
	}))
}

func TestI12MoveFollowsAFrameIntoANoncurrentVersion(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		// The segments are in the object's row, in a layout row and in a segment row.
		parts := map[string]*metadata.Part{"inline": makePart(1, 1, 1), "layout": makePart(1, 1, 40), "long": makePart(1, 1, 100)}
		for key, part := range parts {
			f.createUpload(key, "id", part)
			require.NoError(t, f.completeUpload(key, "id", nil, part))
		}
		f.enableVersioning()
		for key, part := range parts {
			moved := makePart(1, 2, 1)
			frames := []*extent.Frame{{Owner: extent.Owner{BucketID: bucketID, Key: key, WriteID: extent.WriteID(part.WriteId)}, Offset: part.Segments[0].Offset}}
			_, err := f.client.FindLiveFrames(f.ctx, 1, frames)
			require.NoError(t, err)
			f.putObject(key, makeObject("newer"))
			require.NoError(t, f.client.MoveFrames(f.ctx, 1, frames, moved.Segments))
			version, err := f.other.ReadVersion(f.ctx, bucketName, key, metadata.NullVersionID)
			require.NoError(t, err)
			actual, err := f.other.ReadParts(f.ctx, bucketName, key, version, 0, 1)
			require.NoError(t, err)
			require.True(t, moved.Segments[0].EqualVT(actual[0].Segments[0]), key)
		}
	})
}

func TestListingOfVersionsCrossesShards(t *testing.T) {
	runInCluster(t, []string{"a/2", "b", "c"}, func(f *fixture) {
		f.enableVersioning()
		for _, key := range []string{"a/1", "a/3", "b", "b", "d"} {
			require.NoError(t, f.client.DeleteObject(f.ctx, bucketName, key, nil))
		}
		page, err := f.other.ListVersions(f.ctx, bucketName, metadata.ListQuery{Delimiter: "/", Limit: 4}, nil)
		require.NoError(t, err)
		var actual []string
		for _, entry := range page.Entries {
			actual = append(actual, fmt.Sprint(entry.Key, " ", entry.Version.GetVersionSequence()))
		}
		require.Equal(t, []string{"a/ 0", "b 2", "b 1", "d 1"}, actual)
		require.False(t, page.IsTruncated)
	})
}

func TestShardWithOnlyDeleteMarkersHasAMedianKey(t *testing.T) {
	runInCluster(t, []string{""}, func(f *fixture) {
		f.enableVersioning()
		for _, key := range []string{"a", "a", "a", "a", "b", "c"} {
			require.NoError(t, f.client.DeleteObject(f.ctx, bucketName, key, nil))
		}
		shard := f.Map.Shards[len(f.Map.Shards)-1].Id
		actual, err := f.WaitForLeader(shard).Store.Replica(shard).FindMedianKey(f.ctx, metadata.VersionOwners)
		require.NoError(t, err)
		require.Equal(t, keys.EncodeObject(bucketID, "b"), actual)
	})
}

func TestNullVersionNeedsNoUpgrade(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("key", makeObject("content"))
		f.publishProtocolVersion(topology.FeatureVersioning.GetVersion() - 1)
		gateway, otherID := f.AddGateway(), make([]byte, metadata.ObjectIDSize)
		page, err := gateway.ListVersions(f.ctx, bucketName, metadata.ListQuery{Limit: 2}, nil)
		require.NoError(t, err)
		require.Equal(t, computeMD5("content"), page.Entries[0].Version.Md5)
		_, err = gateway.ReadVersion(f.ctx, bucketName, "key", otherID)
		require.ErrorIs(t, err, metadata.ErrNoSuchKey)
		require.ErrorIs(t, gateway.DeleteVersion(f.ctx, bucketName, metadataclient.Deletion{Key: "key", VersionID: otherID}).Err, metadata.ErrUpgradePending)
		_, err = gateway.ReadVersion(f.ctx, bucketName, "key", metadata.NullVersionID)
		require.NoError(t, err)
		require.NoError(t, gateway.DeleteVersion(f.ctx, bucketName, metadataclient.Deletion{Key: "key", VersionID: metadata.NullVersionID}).Err)
		f.requireAbsent("key")
	})
}
