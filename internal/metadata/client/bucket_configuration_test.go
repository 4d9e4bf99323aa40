package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func appendToConfiguration(ctx context.Context, client *metadataclient.Client, suffix string) error {
	return client.UpdateBucketConfiguration(ctx, bucketName, func(current []byte) ([]byte, error) { return slices.Concat(current, []byte(suffix)), nil })
}

func (f *fixture) getBucket(client *metadataclient.Client) *metadata.Bucket {
	f.t.Helper()
	bucket, err := client.GetBucket(f.ctx, bucketName)
	require.NoError(f.t, err)
	return bucket
}

// requireRefusal sends a write with the generation of bucket to the shard of each key, without a retry.
func (f *fixture) requireRefusal(bucket *metadata.Bucket, objectKeys ...string) {
	f.t.Helper()
	for _, key := range objectKeys {
		command := &metadata.Command{Operation: metadata.Operation_OPERATION_DELETE_OBJECT, Key: keys.EncodeObject(bucket.Id, key), BucketGeneration: bucket.Generation}
		require.ErrorIs(f.t, f.client.Commit(f.ctx, command), metadata.ErrBucketClosed, key)
	}
}

func TestI13ConfigurationChangeClosesEveryShardThroughSplitsAndMerges(t *testing.T) {
	t.Parallel()
	runInCluster(t, []string{"g"}, func(f *fixture) {
		splitAt := func(key string, id topology.ShardID) {
			_, replica := f.WaitForKeyLeader(keys.EncodeObject(bucketID, key))
			require.NoError(f.t, replica.Split(f.ctx, keys.EncodeObject(bucketID, key), id))
		}
		splitAt("p", 100) // The gateways do not know this shard.
		require.NoError(f.t, appendToConfiguration(f.ctx, f.other, "1"))
		f.requireRefusal(f.bucket, "a", "h", "q")

		splitAt("x", 101)
		_, right := f.WaitForKeyLeader(keys.EncodeObject(bucketID, "p"))
		require.NoError(f.t, right.Merge(f.ctx, journal.MaxMergeBytes))
		f.requireRefusal(f.bucket, "a", "h", "q", "z")
	})
}

func TestRefusedGatewayRepeatsItsRequestUnderTheNewConfiguration(t *testing.T) {
	t.Parallel()
	runInCluster(t, nil, func(f *fixture) {
		expected := ""
		for name, request := range map[string]func() error{
			"PutObject":    func() error { return f.client.PutObject(f.ctx, f.bucket, "key", makeObject("content"), nil) },
			"DeleteObject": func() error { return f.client.DeleteObject(f.ctx, bucketName, "key", nil) },
			"CreateUpload": func() error {
				return f.client.CreateUpload(f.ctx, bucketName, "key", &metadata.Upload{Id: []byte("id")})
			},
			"DeleteObjects": func() error {
				results, err := f.client.DeleteObjects(f.ctx, bucketName, []metadataclient.Deletion{{Key: "key"}})
				if err != nil {
					return err
				}
				return results[0].Err
			},
			"GetBucket": func() error { _, err := f.client.GetBucket(f.ctx, bucketName); return err },
		} {
			require.NoError(f.t, appendToConfiguration(f.ctx, f.other, name))
			require.NoError(f.t, request(), name)
			cached, err := f.client.ResolveBucket(f.ctx, bucketName)
			require.NoError(f.t, err)
			expected += name
			require.Equal(f.t, expected, string(cached.Configuration))
		}
	})
}

func TestConcurrentConfigurationChangesAllApplyBesideWritesAndDeletions(t *testing.T) {
	t.Parallel()
	runInCluster(t, []string{"m"}, func(f *fixture) {
		f.Network.SetDefaultConditions(rpc.Conditions{Delay: time.Millisecond})
		f.putObject("z", makeObject("content"))
		var group errgroup.Group
		for _, suffix := range []string{"1", "2", "3"} {
			gateway := f.AddGateway()
			group.Go(func() error { return appendToConfiguration(f.ctx, gateway.Client, suffix) })
		}
		group.Go(func() error {
			for range 10 {
				assert.NoError(f.t, f.client.PutObject(f.ctx, f.bucket, "a", makeObject("content"), nil))
				assert.ErrorIs(f.t, f.other.DeleteBucket(f.ctx, bucketName), metadata.ErrBucketNotEmpty)
			}
			return nil
		})
		require.NoError(f.t, group.Wait())
		require.ElementsMatch(f.t, []byte("123"), f.getBucket(f.client).Configuration)
		f.requireRefusal(f.bucket, "a", "z")
	})
}

func TestI13ConfigurationOfACrashedGatewayIsNeverVisible(t *testing.T) {
	t.Parallel()
	runInCluster(t, []string{"m"}, func(f *fixture) {
		f.putObject("z", makeObject("content"))
		// Each round ends the change one message later, until it completes.
		for duration, isConfigured := time.Millisecond, false; !isConfigured; duration += 2 * time.Millisecond {
			gateway, previous := f.AddGateway(), f.getBucket(f.client)
			f.getBucket(gateway.Client)
			_, err := gateway.ReadObject(f.ctx, bucketName, "z")
			require.NoError(f.t, err)
			for _, node := range f.Nodes {
				f.Network.SetConditions(gateway.Name, node.Name, rpc.Conditions{Delay: 2 * time.Millisecond})
			}
			ctx, cancel := context.WithTimeout(f.ctx, duration)
			err = appendToConfiguration(ctx, gateway.Client, "1")
			cancel()
			time.Sleep(10 * time.Millisecond)

			if isConfigured = len(f.getBucket(f.AddGateway().Client).Configuration) > 0; isConfigured {
				require.Greater(f.t, duration, 8*time.Millisecond, "the rounds interrupted no step")
				f.requireRefusal(previous, "a", "z")
			} else {
				require.Error(f.t, err)
			}
			f.putObject("a", makeObject("content"))
			f.putObject("z", makeObject("content"))
		}
	})
}

// The handlers play a leader whose rebuild has lost the marker, and so accepts every generation.
func TestI13WriteToARebuiltShardUsesTheCurrentConfiguration(t *testing.T) {
	t.Parallel()
	runInCluster(t, nil, func(f *fixture) {
		require.NoError(f.t, appendToConfiguration(f.ctx, f.other, "1"))
		expected, rebuilds := f.getBucket(f.other).Generation, journal.RebuildSet{10}
		for _, node := range f.Nodes {
			metadata.CommitMethod.Handle(node.Transport, func(_ context.Context, _ rpc.Peer, request *metadata.CommitRequest) (*metadata.CommitResponse, error) {
				if request.RebuildsHash != rebuilds.Hash() {
					return &metadata.CommitResponse{Statuses: []metadata.Status{metadata.Status_STATUS_NOT_LEADER}, Rebuilds: &metadata.ShardRebuilds{Ids: rebuilds}}, nil
				}
				return &metadata.CommitResponse{Statuses: []metadata.Status{metadata.Status_STATUS_OK}}, metadata.VisitCommands(request.Batch, func(command *metadata.Command) error {
					assert.Equal(f.t, expected, command.BucketGeneration)
					return nil
				})
			})
		}
		// The second write holds the old bucket although the cache has been confirmed, as one whose body took long.
		f.putObject("first", makeObject("content"))
		f.putObject("second", makeObject("content"))
	})
}

func TestI13ConfigurationChangeClosesAGenerationThatTheRootShardHasLost(t *testing.T) {
	t.Parallel()
	runInCluster(t, nil, func(f *fixture) {
		require.NoError(f.t, appendToConfiguration(f.ctx, f.other, "lost"))
		lost, rowKey := f.getBucket(f.client), keys.EncodeBucket(bucketName)

		// A rebuild of the root shard restores an earlier row, and its first map skips epochs.
		_, version, err := table.GetRow(f.ctx, f.other, metadata.MainTable, rowKey)
		require.NoError(f.t, err)
		require.NoError(f.t, f.other.Commit(f.ctx, table.NewSwap(rowKey, version, f.bucket)))
		gateway, clusterMap := f.AddGateway(), f.Map.CloneVT()
		clusterMap.Version, clusterMap.Epoch = clusterMap.Version+1, clusterMap.Epoch+1
		gateway.View.Update(clusterMap)

		require.NoError(f.t, appendToConfiguration(f.ctx, gateway.Client, "new"))
		f.requireRefusal(lost, "a")
		require.Equal(f.t, "new", string(f.getBucket(f.client).Configuration))
	})
}

func TestRefusedConfigurationChangeLeavesTheBucketOpen(t *testing.T) {
	t.Parallel()
	runInCluster(t, nil, func(f *fixture) {
		errUpdate := errors.New("invalid configuration")
		require.ErrorIs(f.t, f.client.UpdateBucketConfiguration(f.ctx, bucketName, func([]byte) ([]byte, error) { return nil, errUpdate }), errUpdate)
		require.ErrorIs(f.t, f.client.UpdateBucketConfiguration(f.ctx, "absent", nil), metadata.ErrNoSuchBucket)
		require.ErrorIs(f.t, appendToConfiguration(f.ctx, f.client, string(make([]byte, metadata.MaxBucketConfigurationSize+1))), metadata.ErrConfigurationTooLarge)
		require.NoError(f.t, appendToConfiguration(f.ctx, f.client, ""))
		f.publishProtocolVersion(topology.FeatureBucketConfiguration.GetVersion() - 1)
		require.ErrorIs(f.t, appendToConfiguration(f.ctx, f.AddGateway().Client, "1"), metadata.ErrUpgradePending)
		require.True(f.t, f.bucket.EqualVT(f.getBucket(f.other)))
	})
}

func TestGatewayForgetsTheConfigurationThatItHasReplaced(t *testing.T) {
	t.Parallel()
	runInCluster(t, nil, func(f *fixture) {
		f.getBucket(f.client)
		require.NoError(f.t, appendToConfiguration(f.ctx, f.client, "new"))
		resolved, err := f.client.ResolveBucket(f.ctx, bucketName)
		require.NoError(f.t, err)
		require.Equal(f.t, "new", string(resolved.Configuration))
	})
}
