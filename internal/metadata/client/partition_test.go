package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

func TestGatewayThatCannotReachALeaderGoesThroughAVoter(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		requireService := func(etag string) {
			start := time.Now()
			require.NoError(t, f.client.PutObject(f.ctx, f.bucket, "key", makeObject("replaced"), nil))
			require.Less(t, time.Since(start), time.Second)
			expected := makeObject(etag)
			require.NoError(t, f.other.PutObject(f.ctx, f.bucket, "key", expected, nil))
			for range 3 {
				actual, err := f.client.GetObject(f.ctx, bucketName, "key")
				require.NoError(t, err)
				require.Equal(t, expected.Md5, actual.Md5)
			}
			page, err := f.client.ListObjects(f.ctx, bucketName, metadata.ListQuery{Limit: 10})
			require.NoError(t, err)
			require.Len(t, page.Entries, 1)
		}
		requireService("before")
		time.Sleep(2 * time.Second) // The first write would otherwise also wait for the gateway's key lease.
		leader, replica := f.WaitForKeyLeader(keys.EncodeObject(bucketID, "key"))
		expectedTerm := replica.LeaderTerm()
		f.Network.Partition([]string{"gateway1"}, []string{leader.Name})
		requireService("during")
		requireService("later")

		t.Log("the gateway also loses one of the voters in turn, and so its proxy")
		for _, voter := range f.Nodes {
			if voter != leader {
				f.Network.Partition([]string{"gateway1"}, []string{voter.Name})
				require.NoError(t, f.client.PutObject(f.ctx, f.bucket, "key", makeObject("without "+voter.Name), nil))
				f.Network.SetBlocked("gateway1", voter.Name, false)
				f.Network.SetBlocked(voter.Name, "gateway1", false)
			}
		}
		f.Network.Heal()
		requireService("after")
		require.Equal(t, expectedTerm, replica.LeaderTerm())
	})
}
