package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

func TestKnownIssueGatewayThatCannotReachOneLeaderFails(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("key", makeObject("before"))
		leader, _ := f.WaitForKeyLeader(keys.EncodeObject(bucketID, "key"))
		f.Network.Partition([]string{"gateway1"}, []string{leader.Name})
		require.NoError(t, f.other.PutObject(f.ctx, f.bucket, "key", makeObject("through another gateway"), nil))

		ctx, cancel := context.WithTimeout(f.ctx, 4*requestTimeout)
		defer cancel()
		knownissue.ExpectFailure(t, f.client.PutObject(ctx, f.bucket, "key", makeObject("during"), nil))
	})
}
