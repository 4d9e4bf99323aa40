package control

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// resizeFixture is a healthy object shard in a cluster of nine nodes and six shards.
type resizeFixture struct {
	shardHistory
	config   ResizeConfig
	snapshot *topology.Snapshot
	status   journal.Status
}

func newResizeFixture(t *testing.T) *resizeFixture {
	clusterMap, err := buildInitialMap(newRegistrations(3, "a", "b", "c"), keys.GetInitialSplits())
	require.NoError(t, err)
	f := &resizeFixture{snapshot: topology.NewSnapshot(clusterMap)}
	f.status = journal.Status{Shard: clusterMap.Shards[3], Followers: slices.Repeat([]journal.FollowerStatus{{IsCaughtUp: true}}, 8)}
	f.config.applyDefaults()
	return f
}

func (f *resizeFixture) plan(load journal.Load) resize {
	return f.planResize(f.config, f.snapshot, 1_000_000, f.status, load)
}

// makeHotLoad samples 100 keys, from firstKey in steps of step.
func makeHotLoad(firstKey, step int) journal.Load {
	load := journal.Load{KeyCount: 80_000}
	for index := range 100 {
		load.Keys = append(load.Keys, fmt.Appendf(nil, "%04d", firstKey+index*step))
	}
	return load
}

func makeKeys(names ...string) (keys [][]byte) {
	for _, name := range names {
		keys = append(keys, []byte(name))
	}
	return keys
}

func TestOverloadedShardSplitsIntoSeveralPartsAtOnce(t *testing.T) {
	sample := makeHotLoad(0, 1).Keys
	require.Equal(t, makeKeys("0025", "0050", "0075"), findSplitKeys(sample, sample, 3))
	require.Len(t, findSplitKeys(sample, sample, 100), maxPartCount-1)
	skewed := slices.Concat(sample[:20], slices.Repeat(sample[20:21], 50), sample[70:])
	require.Equal(t, makeKeys("0020", "0075"), findSplitKeys(skewed, skewed, 3), "a hot key is a boundary only once")
}

func TestSplitLoadFollowsTheLoadPerNode(t *testing.T) {
	for clusterLoad, expected := range map[float64]float64{0: 15_000, 540_000: 18_000, 2_000_000: 40_000} {
		require.Equal(t, expected, (&ResizeConfig{}).getSplitLoad(clusterSize{nodeCount: 120}, clusterLoad))
	}
	for nodeCount, expected := range map[int]float64{9: 30_000, 36: 20_000, 1000: minSplitLoad} {
		require.Equal(t, expected, (&ResizeConfig{}).getSplitLoad(clusterSize{nodeCount, true}, 0))
	}
	for isOneMachine, expected := range map[bool]float64{false: 28_000, true: 56_000} {
		require.Equal(t, expected, (&ResizeConfig{}).getSplitLoad(clusterSize{9, isOneMachine}, 126_000))
	}
}

func TestShardsSplitEarlierOnSeparateMachines(t *testing.T) {
	for expected, getAddress := range map[float64]func(index int) string{
		6000:   func(index int) string { return fmt.Sprintf("[fd00::%x]:9100", index) },
		20_000: func(index int) string { return fmt.Sprintf("127.0.0.1:%d", 9100+index) },
	} {
		registrations := newRegistrations(12, "a", "b", "c")
		for index, registration := range registrations {
			registration.Address = getAddress(index)
		}
		clusterMap, err := buildInitialMap(registrations, keys.GetInitialSplits())
		require.NoError(t, err)
		require.Equal(t, expected, (&ResizeConfig{}).getSplitLoad(measureCluster(topology.NewSnapshot(clusterMap)), 0))
	}
}

func TestHotShardSplitsOnlyIfThatDividesTheLoad(t *testing.T) {
	cases := map[string]struct {
		first, second journal.Load
		expected      [][]byte
	}{
		"stable keys":       {makeHotLoad(0, 1), makeHotLoad(0, 1), makeKeys("0050")},
		"time-ordered keys": {makeHotLoad(0, 1), makeHotLoad(100, 1), nil},
		"one key":           {makeHotLoad(7, 0), makeHotLoad(7, 0), nil},
		"one interval":      {makeHotLoad(0, 1), journal.Load{KeyCount: 10, Keys: makeHotLoad(0, 1).Keys}, nil},
	}
	for name, testCase := range cases {
		f := newResizeFixture(t)
		require.Equal(t, resize{}, f.plan(testCase.first), name)
		require.Equal(t, resize{splitKeys: testCase.expected}, f.plan(testCase.second), name)
	}
}

func TestBacklogAfterAStallSplitsNoShard(t *testing.T) {
	f, load := newResizeFixture(t), makeHotLoad(0, 1)
	for _, load.KeyCount = range []uint64{50_000, 50_000, 0, 75_000, 75_000, 50_000} {
		require.Equal(t, resize{}, f.plan(load))
	}
	load.KeyCount = 80_000
	f.plan(load)
	require.Equal(t, resize{splitKeys: makeKeys("0050")}, f.plan(load), "the split load is 60,000")
}

func TestListingsWithFewKeyAccessesSplitNoShard(t *testing.T) {
	f, load := newResizeFixture(t), journal.Load{KeyCount: 10, ScanCount: 1_000_000, Keys: makeHotLoad(0, 1).Keys[:10]}
	f.plan(load)
	require.Equal(t, resize{}, f.plan(load))
	f.config.SplitLoad = 1
	f.plan(load)
	require.Equal(t, resize{splitKeys: makeKeys("0005")}, f.plan(load), "the key accesses alone exceed the split load")
}

func TestSplitLoadFallsWithTheNumberOfNodes(t *testing.T) {
	for nodeCount, expected := range map[int]float64{0: 60_000, 9: 60_000, 18: 30_000, 57: 10_000} {
		require.Equal(t, expected, (&ResizeConfig{}).getSplitLoad(clusterSize{nodeCount: nodeCount}, 10_000_000))
		require.Equal(t, 500.0, (&ResizeConfig{SplitLoad: 500}).getSplitLoad(clusterSize{nodeCount: nodeCount}, 10_000_000))
	}
}

func TestHotShardSplitsAmongManyOtherShards(t *testing.T) {
	f := newResizeFixture(t)
	f.snapshot.Shards = make([]*topology.Shard, 20*len(f.snapshot.Nodes))
	f.plan(makeHotLoad(0, 1))
	require.Equal(t, resize{splitKeys: makeKeys("0050")}, f.plan(makeHotLoad(0, 1)))
	require.EqualValues(t, 80_000, f.getReportedLoad())
	f.plan(journal.Load{})
	require.EqualValues(t, 1, f.getReportedLoad())
}

func TestLargeShardSplitsUnlessItIsTheRoot(t *testing.T) {
	f := newResizeFixture(t)
	f.status.SizeBytes = DefaultSplitBytes + 1
	require.Equal(t, resize{isSplitBySize: true}, f.plan(journal.Load{}))
	f.status.Shard = f.snapshot.Shards[0]
	require.Equal(t, resize{}, f.plan(journal.Load{}))
}

func TestShardMergesAfterBeingColdForTheWholeDelay(t *testing.T) {
	f := newResizeFixture(t)
	f.config.MergeDelay = 2 * f.config.Interval
	for _, load := range []journal.Load{{}, {ScanCount: 1000}, {}} {
		require.Equal(t, resize{}, f.plan(load))
	}
	require.Equal(t, resize{isMergeAttempt: true}, f.plan(journal.Load{}))
}

func TestExtentTableSplitsIntoEqualShards(t *testing.T) {
	for shardCount, expected := range map[int]int{0: 2, 1: 2, 4: 4, 15: 8, 125: 64} {
		shards := slices.Clone(newResizeFixture(t).snapshot.Shards[1:3])
		for index := 0; index < len(shards); {
			key := findExtentSplitKey(shards[index], shardCount)
			if key == nil {
				index++
				continue
			}
			require.True(t, shards[index].Contains(key))
			shards = append(shards, &topology.Shard{StartKey: key, EndKey: shards[index].EndKey})
			shards[index] = &topology.Shard{StartKey: shards[index].StartKey, EndKey: key}
		}
		require.Len(t, shards, expected, "for %d shards", shardCount)
	}
}

func TestPlannerRestoresNineVotersAfterARebuild(t *testing.T) {
	cluster := newPlannedCluster(t, 3, 1)
	shard := cluster.clusterMap.Shards[0]
	shard.Voters = shard.Voters[:4]
	require.Equal(t, 5, cluster.converge())
	cluster.requireThreeNodesPerZone(shard)
}

func TestHotShardSplitsWhileFollowersLag(t *testing.T) {
	f := newResizeFixture(t)
	f.status.Followers[0].IsCaughtUp, f.status.Followers[1].IsCaughtUp = false, false
	f.plan(makeHotLoad(0, 1))
	require.Equal(t, resize{splitKeys: makeKeys("0050")}, f.plan(makeHotLoad(0, 1)))
}

func TestMergeWaitsForALeaderOfTheLeftNeighbor(t *testing.T) {
	clusterMap := newResizeFixture(t).snapshot.Map
	view, left, right := topology.NewView(1, clusterMap), clusterMap.Shards[3], clusterMap.Shards[4]
	for leader, expected := range map[topology.NodeID]bool{0: false, 2: true} {
		view.SetLiveness(&topology.Liveness{Leaders: map[topology.ShardID]topology.NodeID{left.Id: leader, right.Id: 1}})
		require.Equal(t, expected, hasLedLeftNeighbor(view, right))
	}
}
