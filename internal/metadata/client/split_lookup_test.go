package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/rpc"
)

func TestRecordReadDuringASplitIsNotValidatedByTheOldLeader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startLeaselessCluster(t)
		requireContent := func(expected string) {
			object, err := f.other.GetObject(f.ctx, bucketName, "7/")
			require.NoError(t, err)
			require.Equal(t, computeMD5(expected), object.Md5, "stale read")
		}
		time.Sleep(time.Second)
		leader, replica := f.findLeader("7/")
		leader.Disk.SetDelay(20 * time.Millisecond)
		splitErrors := make(chan error, 1)
		go func() { splitErrors <- replica.Split(f.ctx, keys.EncodeObject(bucketID, "4"), 1000) }()
		time.Sleep(5 * time.Millisecond)
		requireContent("old")
		require.Empty(t, splitErrors, "the read has waited for the split")
		require.NoError(t, <-splitErrors)
		leader.Disk.SetDelay(0)

		f.putObject("6/", makeObject("new")) // The writer learns the route, so the old leader sees no write to the key.
		f.putObject("7/", makeObject("new"))
		requireContent("new")
	})
}

func TestLookupFindsTheLastPartOfASplitWithoutVisitingTheOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startLeaselessCluster(t)
		_, err := f.other.GetObject(f.ctx, bucketName, "7/")
		require.NoError(t, err)
		time.Sleep(time.Second)
		modelChanges["split"](f)
		time.Sleep(time.Second)
		const roundTrip = 20 * time.Millisecond
		f.Network.SetDefaultConditions(rpc.Conditions{Delay: roundTrip / 2})
		start := time.Now()
		_, err = f.other.GetObject(f.ctx, bucketName, "7/")
		require.NoError(t, err)
		require.Less(t, time.Since(start), 8*roundTrip)
	})
}
