package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// createOverlappingMap stores "a" and "q" in the last shard, and returns a map that gives the keys from "p" on to an absent, rebuilt shard.
func (f *fixture) createOverlappingMap() *topology.Map {
	f.putObject("a", makeObject("a"))
	f.putObject("q", makeObject("q"))
	clusterMap := f.Map.CloneVT()
	absorber := clusterMap.Shards[len(clusterMap.Shards)-1]
	rebuilt := absorber.CloneVT()
	rebuilt.Id, rebuilt.StartKey, rebuilt.Generation = 100, keys.EncodeObject(bucketID, "p"), absorber.Generation+journal.RebuildGenerationStep
	absorber.EndKey = rebuilt.StartKey
	clusterMap.Shards = append(clusterMap.Shards, rebuilt)
	clusterMap.Version++
	return clusterMap
}

func TestListingOmitsTheRowsThatTheDirectoryGivesToANewerShard(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		clusterMap := f.createOverlappingMap()
		for _, node := range f.Nodes {
			node.View.Update(clusterMap)
		}
		page, err := f.other.ListObjects(f.ctx, bucketName, metadata.ListQuery{Prefix: "a", Limit: 10})
		require.NoError(f.t, err)
		require.Len(f.t, page.Entries, 1)
		for _, prefix := range []string{"", "q"} {
			ctx, cancel := context.WithTimeout(f.ctx, requestTimeout)
			_, err = f.other.ListObjects(ctx, bucketName, metadata.ListQuery{Prefix: prefix, Limit: 10})
			cancel()
			require.ErrorIs(f.t, err, metadata.ErrUnavailable, "prefix %q", prefix)
		}
	})
}
