package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/rpc"
)

func TestDeleteObjectsReportsTheKeysThatEmptiedADeletedBucket(t *testing.T) {
	runInCluster(t, []string{"m"}, func(f *fixture) {
		f.putObject("z", makeObject("content"))
		require.NoError(t, f.other.CloseFirstShard(f.ctx, bucketName))
		var deleter sync.WaitGroup
		defer deleter.Wait()
		deleter.Go(func() {
			// The request waits 500 ms of virtual time before it cancels the deletion.
			time.Sleep(200 * time.Millisecond)
			assert.NoError(t, f.other.DeleteBucket(f.ctx, bucketName))
		})
		results, err := f.client.DeleteObjects(f.ctx, bucketName, []metadataclient.Deletion{{Key: "a"}, {Key: "b", Conditions: makeIfMatch("content")}, {Key: "z"}})
		require.NoError(t, err)
		require.Equal(t, []metadataclient.DeletionResult{{}, {Err: metadata.ErrNoSuchKey}, {}}, results)
	})
}

func TestReaderDoesNotCancelADeletionThatMakesProgress(t *testing.T) {
	var splitKeys []string
	for index := range 64 {
		splitKeys = append(splitKeys, fmt.Sprintf("key%03d", index))
	}
	for _, deleterCount := range []int{1, 2} {
		runInCluster(t, splitKeys, func(f *fixture) {
			_, err := f.client.ListObjects(f.ctx, bucketName, metadata.ListQuery{})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(f.ctx, 2*requestTimeout)
			defer cancel()
			var deleters sync.WaitGroup
			errs := make([]error, deleterCount)
			for index := range errs {
				deleter := f.AddGateway()
				// With this delay, even a parallel drain takes longer than a request waits for a silent one.
				for _, node := range f.Nodes {
					f.Network.SetConditions(deleter.Name, node.Name, rpc.Conditions{Delay: 50 * time.Millisecond})
				}
				deleters.Go(func() { errs[index] = deleter.DeleteBucket(ctx, bucketName) })
			}
			for err == nil {
				time.Sleep(10 * time.Millisecond)
				_, err = f.client.ListObjects(ctx, bucketName, metadata.ListQuery{Prefix: "a"})
			}
			deleters.Wait()
			require.ErrorIs(t, err, metadata.ErrNoSuchBucket)
			require.ElementsMatch(t, []error{nil, metadata.ErrNoSuchBucket}[:deleterCount], errs)
		})
	}
}
