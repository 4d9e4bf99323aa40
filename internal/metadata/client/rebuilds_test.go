package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
)

// The handler plays a leader that loses its term during one attempt, and then a leader with the rebuilds of the test case.
func TestWriteWithAnUnknownOutcomeMovesOnlyToADescendantHistory(t *testing.T) {
	for _, testCase := range []struct {
		rebuilds    journal.RebuildSet
		expectedErr error
	}{{journal.RebuildSet{10, 20}, nil}, {journal.RebuildSet{20}, metadata.ErrOutcomeUnknown}, {nil, metadata.ErrOutcomeUnknown}} {
		runInCluster(t, nil, func(f *fixture) {
			rebuilds, status := journal.RebuildSet{10}, metadata.Status_STATUS_OUTCOME_UNKNOWN
			handleCommit := func(_ context.Context, _ rpc.Peer, request *metadata.CommitRequest) (*metadata.CommitResponse, error) {
				if request.RebuildsHash != rebuilds.Hash() {
					return &metadata.CommitResponse{Statuses: []metadata.Status{metadata.Status_STATUS_NOT_LEADER}, Rebuilds: &metadata.ShardRebuilds{Ids: rebuilds}}, nil
				}
				response := &metadata.CommitResponse{Statuses: []metadata.Status{status}}
				rebuilds, status = testCase.rebuilds, metadata.Status_STATUS_OK
				return response, nil
			}
			for _, node := range f.Nodes {
				metadata.CommitMethod.Handle(node.Transport, handleCommit)
			}
			require.ErrorIs(t, f.client.DeleteObject(f.ctx, bucketName, "key", nil), testCase.expectedErr)
			require.NoError(t, f.client.DeleteObject(f.ctx, bucketName, "key", nil))
		})
	}
}

// refuseReads makes every ReadMethod call fail, and so every read of the root shard.
func (f *fixture) refuseReads() {
	for _, node := range f.Nodes {
		metadata.ReadMethod.Handle(node.Transport, func(context.Context, rpc.Peer, *metadata.ReadRequest) (*metadata.ReadResponse, error) {
			return &metadata.ReadResponse{Status: metadata.Status_STATUS_NOT_LEADER}, nil
		})
	}
}

// rebuildShards crashes one node more than a majority can lose, and rebuilds every shard on the others.
func (f *fixture) rebuildShards() {
	time.Sleep(time.Second)
	for _, node := range f.Nodes[:5] {
		f.Crash(node)
	}
	time.Sleep(2 * journal.LostShardDelay)
	survivor := f.Nodes[5]
	for _, outcome := range journaltest.PlanRecovery(f.ctx, survivor.Transport, survivor.View).Execute(f.ctx, func(journal.LostShard) bool { return true }) {
		require.NoError(f.t, outcome.Err)
	}
}

// The gateway has cached a bucket ID that no shard has seen, as after its creation in a superseded root shard.
func TestReadOfARebuiltShardConfirmsTheBucketOfAnAbsentRow(t *testing.T) {
	for name, read := range map[string]func(*fixture) (isFound bool, err error){
		"GetObject": func(f *fixture) (bool, error) {
			object, err := f.other.GetObject(f.ctx, bucketName, "key")
			return object != nil, err
		},
		"ReadObject": func(f *fixture) (bool, error) {
			object, err := f.other.ReadObject(f.ctx, bucketName, "key")
			return object != nil, err
		},
		"ListObjects": func(f *fixture) (bool, error) {
			page, err := f.other.ListObjects(f.ctx, bucketName, metadata.ListQuery{Limit: 1})
			return err == nil && len(page.Entries) == 1, err
		},
		"GetBucket": func(f *fixture) (bool, error) {
			bucket, err := f.other.GetBucket(f.ctx, bucketName)
			return bucket.GetId() == bucketID, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, nil, func(f *fixture) {
				f.putObject("key", makeObject("content"))
				f.rebuildShards()
				f.other.CacheBucket(&metadata.Bucket{Name: bucketName, Id: bucketID + 1})
				isFound, err := read(f)
				require.NoError(f.t, err)
				require.True(f.t, isFound)
			})
		})
	}
}

// The handlers play the leaders of two shards that were rebuilt before the gateway first read the bucket.
// The writes need no read other than that of the root shard.
func TestKnownIssueFirstWriteToEachRebuiltShardNeedsTheRootShard(t *testing.T) {
	runInCluster(t, []string{"m"}, func(f *fixture) {
		handleCommits := func(rebuilds journal.RebuildSet) {
			for _, node := range f.Nodes {
				metadata.CommitMethod.Handle(node.Transport, func(_ context.Context, _ rpc.Peer, request *metadata.CommitRequest) (*metadata.CommitResponse, error) {
					if request.RebuildsHash != rebuilds.Hash() {
						return &metadata.CommitResponse{Statuses: []metadata.Status{metadata.Status_STATUS_NOT_LEADER}, Rebuilds: &metadata.ShardRebuilds{Ids: rebuilds}}, nil
					}
					return &metadata.CommitResponse{Statuses: []metadata.Status{metadata.Status_STATUS_OK}}, nil
				})
			}
		}
		handleCommits(journal.RebuildSet{10})
		require.NoError(t, f.other.DeleteObject(f.ctx, bucketName, "a", nil))

		f.refuseReads()
		ctx, cancel := context.WithTimeout(f.ctx, requestTimeout)
		defer cancel()
		require.NoError(t, f.other.DeleteObject(ctx, bucketName, "a", nil))
		handleCommits(journal.RebuildSet{20})
		knownissue.ExpectFailure(t, f.other.DeleteObject(ctx, bucketName, "z", nil))
	})
}

// The reads teach the gateway the rebuilds of both shards, so one read of the root shard confirms the bucket for both.
func TestReadsOfRebuiltShardsNeedTheRootShardOnlyOnceAndOnlyForAbsentRows(t *testing.T) {
	runInCluster(t, []string{"m"}, func(f *fixture) {
		f.putObject("a", makeObject("content"))
		f.putObject("z", makeObject("content"))
		f.rebuildShards()
		for _, key := range []string{"a", "z"} {
			_, err := f.client.GetObject(f.ctx, bucketName, key)
			require.NoError(t, err)
		}
		f.readObject("a")
		_, err := f.client.GetObject(f.ctx, bucketName, "absent")
		require.ErrorIs(t, err, metadata.ErrNoSuchKey)

		f.refuseReads() // Unlike ReadObject, GetObject reads its key with another method.
		ctx, cancel := context.WithTimeout(f.ctx, requestTimeout)
		defer cancel()
		_, err = f.other.GetObject(ctx, bucketName, "z")
		require.NoError(t, err)
		require.NoError(t, f.client.DeleteObject(ctx, bucketName, "z", nil))
		_, err = f.client.GetObject(ctx, bucketName, "z")
		require.ErrorIs(t, err, metadata.ErrNoSuchKey)
		_, err = f.other.GetObject(ctx, bucketName, "z")
		require.ErrorIs(t, err, metadata.ErrUnavailable)
	})
}
