package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/rpc"
)

func TestQueuedCommandIsPolledBeforeItIsSent(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("first", makeObject("value"))
		for _, node := range f.Nodes {
			f.Network.SetConditions("gateway1", node.Name, rpc.Conditions{Delay: 20 * time.Millisecond})
		}
		var isAbandoned atomic.Bool
		var writers sync.WaitGroup
		for index := range 3 * metadataclient.MaxBatchesInFlight {
			writers.Go(func() {
				ctx, cancel := context.WithCancel(f.ctx)
				defer cancel()
				_ = f.client.PutObject(metadataclient.WithCancellationPoll(ctx, func() {
					if isAbandoned.Load() {
						cancel()
					}
				}), f.bucket, fmt.Sprint("key", index), makeObject("value"), nil)
			})
		}
		synctest.Wait()
		isAbandoned.Store(true)
		writers.Wait()
		time.Sleep(time.Second)
		page, err := f.other.ListObjects(f.ctx, bucketName, metadata.ListQuery{Limit: 1000})
		require.NoError(f.t, err)
		require.Equal(f.t, 1+metadataclient.MaxBatchesInFlight, len(page.Entries))
	})
}
