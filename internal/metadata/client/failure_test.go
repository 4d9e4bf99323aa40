package client_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/knownissue"
	"github.com/tyto-store/tyto/internal/metadata"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/state"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// maxFailoverGap is the longest time for which a key may be unavailable after its leader fails.
const maxFailoverGap = 1500 * time.Millisecond

// runWriters runs inject while each of eight writers makes a chain of conditional PUTs to its own
// key. A command that was applied twice, or lost, breaks its chain. Each PUT is followed by a
// listing, which must have every writer's key once. It returns the longest time that a step took.
func (f *fixture) runWriters(inject func()) (longestStep time.Duration) {
	const writerCount = 8
	for writer := range writerCount {
		f.putObject(fmt.Sprint("key", writer), makeObject("0"))
	}
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	longestSteps := make([]time.Duration, writerCount)
	for writer := range writerCount {
		key := fmt.Sprint("key", writer)
		writers.Go(func() {
			for step := 1; !isStopped.Load(); step++ {
				start, object := time.Now(), makeObject(strconv.Itoa(step))
				if !assert.NoError(f.t, f.client.PutObject(f.ctx, f.bucket, key, object, makeIfMatch(strconv.Itoa(step-1)))) {
					return
				}
				page, err := f.other.ListObjects(f.ctx, bucketName, metadata.ListQuery{Limit: 100})
				if !assert.NoError(f.t, err) || !assert.Len(f.t, page.Entries, writerCount) || !assert.Equal(f.t, object.Md5, page.Entries[writer].MD5[:]) {
					return
				}
				longestSteps[writer] = max(longestSteps[writer], time.Since(start))
				time.Sleep(time.Duration(10+writer) * time.Millisecond)
			}
		})
	}
	defer func() {
		isStopped.Store(true)
		writers.Wait()
		for _, step := range longestSteps {
			longestStep = max(longestStep, step)
		}
	}()
	time.Sleep(200 * time.Millisecond)
	inject()
	time.Sleep(2 * time.Second)
	return 0
}

func (f *fixture) findLeader(key string) (*journaltest.Node, *journal.Replica) {
	return f.WaitForKeyLeader(keys.EncodeObject(bucketID, key))
}

func TestRequestsOutlastTheFailureOfTheLeader(t *testing.T) {
	for name, fail := range map[string]func(*fixture, *journaltest.Node){
		"killed": func(f *fixture, leader *journaltest.Node) { f.Crash(leader) },
		"silent": func(f *fixture, leader *journaltest.Node) { f.Network.SetPaused(leader.Name, true) },
		"reachable only from gateways": func(f *fixture, leader *journaltest.Node) {
			for _, node := range f.Nodes {
				if node != leader {
					f.Network.Partition([]string{leader.Name}, []string{node.Name})
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, nil, func(f *fixture) {
				f.Network.SetDefaultConditions(rpc.Conditions{Delay: time.Millisecond})
				longestStep := f.runWriters(func() {
					leader, _ := f.findLeader("key")
					fail(f, leader)
				})
				t.Logf("longest PUT and LIST: %v", longestStep)
				require.Less(t, longestStep, maxFailoverGap)
			})
		})
	}
}

func TestI2WritesApplyOnceOverALossyNetwork(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.runWriters(func() {
			for _, node := range f.Nodes {
				f.Network.SetConditions("gateway1", node.Name, rpc.Conditions{Loss: 0.1, Duplication: 0.3})
				f.Network.SetConditions(node.Name, "gateway1", rpc.Conditions{Loss: 0.3})
			}
		})
	})
}

// retryWhileBusy runs a change of the shard of key on its current leader, until the leader accepts it.
func (f *fixture) retryWhileBusy(key string, change func(*journal.Replica) error) {
	f.WaitUntil("the change succeeds", func() bool {
		_, replica := f.findLeader(key)
		var notLeader *journal.NotLeaderError
		err := change(replica)
		require.True(f.t, err == nil || errors.Is(err, journal.ErrBusy) || errors.As(err, &notLeader), "%v", err)
		return err == nil
	})
}

func TestRequestsFollowSplitsAndMergesWithoutTheDirectory(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.Network.SetDefaultConditions(rpc.Conditions{Delay: time.Millisecond})
		longestStep := f.runWriters(func() {
			for index, key := range []string{"key4", "key6", "key2"} {
				f.retryWhileBusy(key, func(replica *journal.Replica) error {
					return replica.Split(f.ctx, keys.EncodeObject(bucketID, key), topology.ShardID(100+index))
				})
				f.retryWhileBusy(key, func(replica *journal.Replica) error { return replica.TransferLeadership(f.ctx, 0) })
			}
			f.retryWhileBusy("key4", func(replica *journal.Replica) error { return replica.Merge(f.ctx, journal.MaxMergeBytes) })
			_, merged := f.findLeader("key4")
			require.True(t, merged.Shard().Contains(keys.EncodeObject(bucketID, "key2")))
		})
		t.Logf("longest PUT and LIST: %v", longestStep)
		require.Less(t, longestStep, maxFailoverGap)
	})
}

func TestRequestsFailByTheirDeadlineWithoutAMajority(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("key", makeObject("old"))
		f.readObject("key")
		leader, _ := f.findLeader("key")
		for _, node := range f.Nodes {
			if node.Name[0] != leader.Name[0] {
				f.Crash(node)
			}
		}
		ctx, cancel := context.WithTimeout(f.ctx, requestTimeout)
		defer cancel()
		start := time.Now()
		require.ErrorIs(t, f.client.PutObject(ctx, f.bucket, "key", makeObject("new"), nil), metadata.ErrOutcomeUnknown)
		require.Equal(t, requestTimeout, time.Since(start))

		ctx, cancel = context.WithTimeout(f.ctx, requestTimeout)
		defer cancel()
		_, err := f.other.ReadObject(ctx, bucketName, "key")
		require.ErrorIs(t, err, metadata.ErrUnavailable)
		require.Equal(t, 2*requestTimeout, time.Since(start))
	})
}

func TestKnownBucketNeedsNoRootShard(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("key", makeObject("old"))
		root := f.WaitForLeader(topology.RootShardID)
		if leader, _ := f.findLeader("key"); leader == root {
			f.retryWhileBusy("key", func(replica *journal.Replica) error { return replica.TransferLeadership(f.ctx, 0) })
		}
		f.putObject("key", makeObject("old"))
		f.Network.Partition([]string{"gateway1"}, []string{root.Name})
		f.putObject("key", makeObject("new"))
		_, err := f.client.GetBucket(f.ctx, bucketName)
		require.NoError(t, err)
		require.Same(t, root, f.FindLeader(topology.RootShardID))
	})
}

func TestClientReplacesAnEvictedSession(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("key", makeObject("old"))
		// Only a wrong clock makes a shard evict a session that is in use.
		fast := f.AddGateway()
		fast.Clock.StepWall(10 * time.Minute)
		f.fillSessionTable(fast.Client)
		require.NoError(t, f.client.PutObject(f.ctx, f.bucket, "key", makeObject("new"), makeIfMatch("old")))
	})
}

func (f *fixture) fillSessionTable(client *metadataclient.Client) {
	for range state.MaxSessionsPerShard + 1 {
		client.ForgetSession(f.bucket, "other")
		require.NoError(f.t, client.PutObject(f.ctx, f.bucket, "other", makeObject("content"), nil))
	}
}

func TestFirstWriteOutlastsAFailoverAfterManySessions(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("key", makeObject("old"))
		f.fillSessionTable(f.other)
		added := f.AddGateway().Client
		_, err := added.GetBucket(f.ctx, bucketName)
		require.NoError(t, err)
		leader, _ := f.findLeader("key")
		f.Network.SetPaused(leader.Name, true)

		var writes sync.WaitGroup
		writes.Go(func() { assert.NoError(t, added.PutObject(f.ctx, f.bucket, "new", makeObject("content"), nil)) })
		writes.Go(func() {
			assert.NoError(t, f.client.PutObject(f.ctx, f.bucket, "key", makeObject("new"), makeIfMatch("old")))
		})
		writes.Wait()
	})
}

func TestKnownIssueSessionFloorStaysAheadAfterTheClocksAreCorrected(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		fast := f.AddGateway()
		for range 2 {
			fast.Clock.StepWall(24 * time.Hour)
			f.fillSessionTable(fast.Client)
		}
		fast.Clock.StepWall(-48 * time.Hour)
		added := f.AddGateway().Client
		_, err := added.GetBucket(f.ctx, bucketName)
		require.NoError(t, err)
		leader, _ := f.findLeader("key")
		f.Network.SetPaused(leader.Name, true)
		knownissue.ExpectFailure(t, added.PutObject(f.ctx, f.bucket, "key", makeObject("content"), nil))
	})
}

func TestFullQueueShedsWritesAtOnce(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		const excessCount = 100
		f.putObject("key", makeObject("content"))
		f.Network.SetPaused("gateway1", true)
		var overloadedCount atomic.Int64
		var writers sync.WaitGroup
		for range metadataclient.MaxAcceptedCommands + excessCount {
			writers.Go(func() {
				if err := f.client.DeleteObject(f.ctx, bucketName, "key", nil); errors.Is(err, metadata.ErrOverloaded) {
					overloadedCount.Add(1)
				} else {
					assert.NoError(t, err)
				}
			})
		}
		synctest.Wait()
		assert.EqualValues(t, excessCount, overloadedCount.Load())
		f.Network.Heal()
		writers.Wait()
	})
}

func TestShardWithoutAMajorityHoldsFewLookups(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("key", makeObject("before"))
		for _, node := range f.Nodes[:5] {
			f.Network.SetPaused(node.Name, true)
		}
		var waitingCount atomic.Int64
		var requests sync.WaitGroup
		for range 2400 {
			requests.Go(func() {
				ctx, cancel := context.WithTimeout(f.ctx, 4500*time.Millisecond)
				defer cancel()
				waitingCount.Add(1)
				_, _ = f.client.GetObject(ctx, bucketName, "key") // The leader's lease may still hold.
				waitingCount.Add(-1)
			})
			time.Sleep(3 * time.Millisecond)
		}
		actual := waitingCount.Load()
		requests.Wait()
		for _, node := range f.Nodes[:5] {
			f.Network.SetPaused(node.Name, false)
		}
		require.LessOrEqual(t, actual, int64(64))
		_, err := f.client.GetObject(f.ctx, bucketName, "key")
		require.NoError(t, err)
	})
}

func TestShardWithoutAMajorityHoldsFewRequests(t *testing.T) {
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("key", makeObject("before"))
		setPaused := func(isPaused bool) {
			for _, node := range f.Nodes[:5] {
				f.Network.SetPaused(node.Name, isPaused)
			}
		}
		setPaused(true)
		var waitingCount, endedCount atomic.Int64
		var requests sync.WaitGroup
		for index := range 2400 {
			requests.Go(func() {
				ctx, cancel := context.WithTimeout(f.ctx, 4500*time.Millisecond)
				defer cancel()
				waitingCount.Add(1)
				if index%2 == 0 {
					assert.Error(t, f.client.PutObject(ctx, f.bucket, "key", makeObject("during"), nil))
				} else {
					_, _ = f.client.ReadObject(ctx, bucketName, "key") // The leader's lease may still hold.
				}
				waitingCount.Add(-1)
				endedCount.Add(int64(1 - index%2))
			})
			if index == 600 {
				require.Zero(t, endedCount.Load(), "no write is refused within the time of a failover")
			}
			time.Sleep(3 * time.Millisecond)
		}
		actual := waitingCount.Load()
		requests.Wait()
		require.LessOrEqual(t, actual, int64(64))
		setPaused(false)
		f.putObject("key", makeObject("after"))
	})
}
