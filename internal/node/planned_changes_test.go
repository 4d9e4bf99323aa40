package node

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

var (
	plannedNodeCountFlag = flag.Int("planned-nodes", 12, "number of nodes in the tests of planned changes")
	plannedDelayFlag     = flag.Duration("planned-delay", 2*time.Millisecond, "one-way network delay, and its jitter, in the tests of planned changes")
)

// plannedLoad sends requests through every node. Time is virtual, so a stall of the machine cannot fail one.
type plannedLoad struct {
	*testCluster
	stopClient map[string]func()

	mutex        sync.Mutex
	requestCount int
	maxLatency   time.Duration
}

// runWithPlannedLoad starts the first initialCount of names, and fails t if any request fails.
func runWithPlannedLoad(t *testing.T, initialCount int, test func(load *plannedLoad, names []string)) {
	t.Parallel()
	runWithNetwork(t, func(t *testing.T, cluster *testCluster) {
		cluster.network.SetDefaultConditions(rpc.Conditions{Delay: *plannedDelayFlag, Jitter: *plannedDelayFlag})
		load := &plannedLoad{testCluster: cluster, stopClient: map[string]func(){}}
		defer func() {
			for _, stop := range load.stopClient {
				stop()
			}
			t.Logf("%d requests, the slowest in %v; %d shards", load.requestCount, load.maxLatency, len(cluster.getView("c3").Snapshot().Shards))
		}()
		var names []string
		for index := range *plannedNodeCountFlag {
			names = append(names, fmt.Sprintf("%c%d", 'a'+index%3, 1+index/3))
		}
		load.startNewNodes(names[:initialCount])
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		load.startClients(names[:initialCount]...)
		test(load, names)
	})
}

func (l *plannedLoad) startNewNodes(names []string) {
	for _, name := range names {
		config := l.newConfig(name)
		// Followers then hold read leases, and the bucket splits.
		config.RosterReadRate, config.ShardResizing.SplitLoad = 1, float64(5**plannedNodeCountFlag)
		config.Tune = func(componentConfig any) {
			if storeConfig, isStore := componentConfig.(*store.Config); isStore {
				storeConfig.RecentBytes = 64 << 10
			}
		}
		l.startNode(config)
	}
	l.waitUntilHealthy()
}

func (l *plannedLoad) startClients(names ...string) {
	for _, name := range names {
		l.waitUntil(l.nodes[name].CheckReady)
		ctx, cancel := context.WithCancel(l.t.Context())
		objects := l.getObjects(name)
		var client sync.WaitGroup
		client.Go(func() {
			for clock.Sleep(ctx, 400*time.Millisecond) {
				if err := l.writeAndRead(objects, name, []byte(time.Now().String())); err != nil {
					l.t.Errorf("request through %s: %v", name, err)
				}
			}
		})
		l.stopClient[name] = func() { cancel(); client.Wait() }
	}
}

func (l *plannedLoad) writeAndRead(objects *object.Service, key string, body []byte) error {
	ctx, start := l.t.Context(), time.Now()
	recordLatency := func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.requestCount++
		l.maxLatency, start = max(l.maxLatency, time.Since(start)), time.Now()
	}
	_, putErr := objects.PutObject(ctx, object.PutInput{Bucket: "bucket", Key: key, Payload: object.Payload{Data: body, Size: int64(len(body))}})
	recordLatency()
	output, getErr := objects.GetObject(ctx, object.GetInput{Bucket: "bucket", Key: key})
	recordLatency()
	_, listErr := objects.ListObjects(ctx, object.ListInput{Bucket: "bucket", Prefix: key, MaxKeys: 10})
	recordLatency()
	if err := errors.Join(putErr, getErr, listErr); err != nil || slices.Equal(output.Data, body) {
		return err
	}
	return fmt.Errorf("GET returned %q, expected %q", output.Data, body)
}

// waitForVoters waits until each of names has a voter, or until none has.
func (l *plannedLoad) waitForVoters(names []string, isExpected bool) {
	for _, name := range names {
		id := l.nodes[name].GetStore().ID()
		l.waitUntil(func() error {
			shards := l.getView("c3").Snapshot().Shards
			if isVoter := slices.ContainsFunc(shards, func(shard *topology.Shard) bool { return slices.Contains(shard.Voters, id) }); isVoter != isExpected {
				return fmt.Errorf("node %s has a voter: %t, expected %t", name, isVoter, isExpected)
			}
			return nil
		})
	}
}

func TestVoterMovesFailNoRequest(t *testing.T) {
	runWithPlannedLoad(t, len(nineNodes), func(load *plannedLoad, names []string) {
		added := names[len(nineNodes):]
		load.startNewNodes(added)
		load.startClients(added...)
		load.waitForVoters(added, true)
		drained := names[:len(added)]
		for _, name := range drained {
			load.changeMap("c3", &control.ChangeRequest{Change: &control.ChangeRequest_DrainNode{DrainNode: load.getView(name).SelfID()}})
		}
		load.waitForVoters(drained, false)
	})
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	runWithPlannedLoad(t, *plannedNodeCountFlag, func(load *plannedLoad, names []string) {
		for _, name := range names {
			load.stopClient[name]()
			load.nodes[name].Stop(load.t.Context())
			load.startNode(load.configs[name])
			load.startClients(name)
			load.waitUntilHealthy()
		}
	})
}
