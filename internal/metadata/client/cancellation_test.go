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

// testCaller can be verified only by blocking if isHalfClosed is set.
type testCaller struct {
	isAbandoned  *atomic.Bool
	isHalfClosed bool
	cancel       context.CancelFunc
}

func (testCaller) Authorize() (uint64, error) { return 0, nil }

func (c testCaller) IsConnected() bool { return !c.isHalfClosed && !c.isAbandoned.Load() }

func (c testCaller) VerifyConnection() {
	if c.isHalfClosed {
		time.Sleep(time.Second)
	}
	if c.isAbandoned.Load() {
		c.cancel()
	}
}

func TestVerificationOfACallerDelaysOnlyItsOwnCommit(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("first", makeObject("value"))
		started, result := time.Now(), make(chan error)
		go func() {
			ctx := metadataclient.WithCaller(f.ctx, testCaller{isAbandoned: new(atomic.Bool), isHalfClosed: true})
			result <- f.client.PutObject(ctx, f.bucket, "half-closed", makeObject("value"), nil)
		}()
		synctest.Wait()
		f.putObject("other", makeObject("value"))
		require.Less(f.t, time.Since(started), time.Second)
		require.NoError(f.t, <-result)
		require.GreaterOrEqual(f.t, time.Since(started), time.Second)
	})
}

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
				ctx = metadataclient.WithCaller(ctx, testCaller{isAbandoned: &isAbandoned, cancel: cancel})
				_ = f.client.PutObject(ctx, f.bucket, fmt.Sprint("key", index), makeObject("value"), nil)
			})
			synctest.Wait() // Commands that arrive together would share a batch.
		}
		isAbandoned.Store(true)
		writers.Wait()
		time.Sleep(time.Second)
		page, err := f.other.ListObjects(f.ctx, bucketName, metadata.ListQuery{Limit: 1000})
		require.NoError(f.t, err)
		require.Equal(f.t, 1+metadataclient.MaxBatchesInFlight, len(page.Entries))
	})
}
