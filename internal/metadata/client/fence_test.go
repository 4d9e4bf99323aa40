package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

func TestI12FenceReachesShardsThatTheClientDoesNotKnow(t *testing.T) {
	id := extent.NewID(4)
	for name, fence := range map[string]func(*fixture) error{
		"extent": func(f *fixture) error { return f.other.FenceExtent(f.ctx, id) },
		"epochs": func(f *fixture) error { return f.other.FenceEpochs(f.ctx, nil, 5) },
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, []string{"g"}, func(f *fixture) {
				splitKey := keys.EncodeObject(bucketID, "p")
				_, replica := f.WaitForKeyLeader(splitKey)
				require.NoError(f.t, replica.Split(f.ctx, splitKey, 100))
				require.NoError(f.t, fence(f))
				for _, key := range []string{"a", "h", "z"} {
					require.ErrorIs(f.t, f.client.PutObject(f.ctx, f.bucket, key, makeObject(key, makePart(0, id, 1)), nil), metadata.ErrExtentFenced, key)
					f.putObject(key, makeObject(key, makePart(0, extent.NewID(5), 1)))
				}
			})
		})
	}
}
