package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/blockcache"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/metadatatest"
	metadataserver "github.com/tyto-store/tyto/internal/metadata/server"
	"github.com/tyto-store/tyto/internal/rpc"
)

const (
	manifestKey   = "manifest"
	leaseDuration = 800 * time.Millisecond
	oneWayDelay   = 250 * time.Microsecond
)

// lookupFixture is a cluster with one manifest, whose ModifiedTime is its version number.
type lookupFixture struct {
	*metadatatest.Cluster
	t              *testing.T
	writer, reader *metadatatest.Gateway
	bucket         *metadata.Bucket
	registries     []*prometheus.Registry
	blocks         *blockcache.Cache
	// trustsClocks, gatewayMode and relayReadRate apply to the gateways that are added later.
	trustsClocks  bool
	gatewayMode   coherence.Mode
	relayReadRate float64
	// visibleVersion is the newest version that was acknowledged or read.
	visibleVersion atomic.Int64
}

func runWithManifest(t *testing.T, mode coherence.Mode, test func(f *lookupFixture)) {
	runWithSpareNodes(t, mode, 0, test)
}

func runWithSpareNodes(t *testing.T, mode coherence.Mode, spareNodeCount int, test func(f *lookupFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &lookupFixture{t: t, blocks: blockcache.New(1 << 20), gatewayMode: mode}
		addRegistry := func() prometheus.Registerer {
			f.registries = append(f.registries, prometheus.NewRegistry())
			return f.registries[len(f.registries)-1]
		}
		f.Cluster = metadatatest.Start(t, metadatatest.Config{
			SplitKeys: metadata.InitialSplitKeys()[:3], Coherence: mode, SpareNodeCount: spareNodeCount,
			ConfigureStore:  func(_ *journaltest.Node, config *journal.Config) { config.RosterReadRate = 200 },
			ConfigureServer: func(_ *journaltest.Node, config *metadataserver.Config) { config.Registerer = addRegistry() },
			ConfigureClient: func(config *metadataclient.Config) {
				config.Registerer, config.BlockCache, config.TrustsClocks = addRegistry(), f.blocks, f.trustsClocks
				config.Coherence, config.RelayReadRate = f.gatewayMode, f.relayReadRate
			},
		})
		f.Network.SetDefaultConditions(rpc.Conditions{Delay: oneWayDelay})
		f.writer, f.reader = f.AddGateway(), f.AddGateway()
		var err error
		f.bucket, err = f.writer.CreateBucket(t.Context(), bucketName)
		require.NoError(t, err)
		f.overwrite()
		test(f)
	})
}

// getCount returns the sum of a coherence counter over all nodes and gateways.
func (f *lookupFixture) getCount(name string) (count int) {
	for _, registry := range f.registries {
		families, err := registry.Gather()
		require.NoError(f.t, err)
		for _, family := range families {
			if family.GetName() == "tyto_coherence_"+name+"_total" {
				count += int(family.Metric[0].Counter.GetValue())
			}
		}
	}
	return count
}

func (f *lookupFixture) findLeader() (*journaltest.Node, *journal.Replica) {
	return f.WaitForKeyLeader(keys.EncodeObject(f.bucket.Id, manifestKey))
}

func (f *lookupFixture) observeVersion(version int64) {
	for previous := f.visibleVersion.Load(); previous < version && !f.visibleVersion.CompareAndSwap(previous, version); {
		previous = f.visibleVersion.Load()
	}
}

// overwrite writes the next version and returns how long that took. Calls must not overlap.
func (f *lookupFixture) overwrite() time.Duration {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	start, object := time.Now(), makeObject("")
	object.ModifiedTime = f.visibleVersion.Load() + 1
	assert.NoError(f.t, f.writer.PutObject(ctx, f.bucket, manifestKey, object, nil))
	f.observeVersion(object.ModifiedTime)
	return time.Since(start)
}

// read fails the test if gateway returns a superseded version.
func (f *lookupFixture) read(gateway *metadatatest.Gateway) error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	expected := f.visibleVersion.Load()
	object, err := gateway.GetObject(ctx, bucketName, manifestKey)
	if err == nil {
		assert.GreaterOrEqual(f.t, object.ModifiedTime, expected, "stale read at %s", gateway.Name)
		f.observeVersion(object.ModifiedTime)
	}
	return err
}

// acquireLease reads until a read is a leased hit.
func (f *lookupFixture) acquireLease(gateway *metadatatest.Gateway) {
	hitCount := f.getCount("lease_hits")
	f.WaitUntil(gateway.Name+" holds a lease", func() bool {
		require.NoError(f.t, f.read(gateway))
		return f.getCount("lease_hits") > hitCount
	})
}

// runLoops calls each step repeatedly, with interval between its calls, until stop is called.
func (f *lookupFixture) runLoops(interval time.Duration, steps ...func()) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	for index, step := range steps {
		group.Go(func() {
			for delay := interval * time.Duration(index) / time.Duration(len(steps)); clock.Sleep(ctx, delay); delay = interval {
				step()
			}
		})
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}
