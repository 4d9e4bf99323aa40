package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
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

		for _, node := range f.Nodes {
			metadata.ReadMethod.Handle(node.Transport, func(context.Context, rpc.Peer, *metadata.ReadRequest) (*metadata.ReadResponse, error) {
				return &metadata.ReadResponse{Status: metadata.Status_STATUS_NOT_LEADER}, nil
			})
		}
		ctx, cancel := context.WithTimeout(f.ctx, requestTimeout)
		defer cancel()
		require.NoError(t, f.other.DeleteObject(ctx, bucketName, "a", nil))
		handleCommits(journal.RebuildSet{20})
		knownissue.ExpectFailure(t, f.other.DeleteObject(ctx, bucketName, "z", nil))
	})
}
