package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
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
