package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// Times in Unix milliseconds.
const (
	testStartTime = int64(1_800_000_000_000)
	testYear      = int64(365 * 24 * 3600 * 1000)
)

// applyAt applies command as a gateway whose clock shows gatewayTime sends it, or one of protocol version 1 for 0.
func (m *memoryShard) applyAt(gatewayTime int64, command *metadata.Command) {
	m.t.Helper()
	m.lastSequence++
	command.Sequence, command.GatewayTime, command.ProtocolVersion = m.lastSequence, gatewayTime, m.protocolVersion
	response := m.applyBatch(&metadata.CommandBatch{SessionId: m.shard.Id, Watermark: command.Sequence}, command)
	require.Equal(m.t, metadata.Status_STATUS_OK, response.Statuses[0])
}

func makeDatedPut(key string, modifiedTime int64) *metadata.Command {
	return &metadata.Command{Operation: metadata.Operation_OPERATION_PUT_OBJECT, Key: encodeTestKey(key), Value: metadata.EncodeRecord(&metadata.Object{ModifiedTime: modifiedTime})}
}

type versionTime struct {
	modifiedTime int64
	isDateShared bool
}

func (m *memoryShard) getVersionTime(key string) versionTime {
	object := &metadata.Object{}
	require.NoError(m.t, metadata.DecodeRecord(m.tables[metadata.MainTable][string(encodeTestKey(key))], object))
	return versionTime{object.ModifiedTime, object.IsDateShared}
}

func (m *memoryShard) putAt(gatewayTime int64, key string) versionTime {
	m.applyAt(gatewayTime, makeDatedPut(key, gatewayTime))
	return m.getVersionTime(key)
}

func (m *memoryShard) deleteAt(gatewayTime int64, key string) {
	m.applyAt(gatewayTime, &metadata.Command{Operation: metadata.Operation_OPERATION_DELETE_OBJECT, Key: encodeTestKey(key)})
}

func TestVersionTimesMatchAModelAcrossRestartsSplitsAndMerges(t *testing.T) {
	rapid.Check(t, func(random *rapid.T) {
		shard, lastTimes := newMemoryShard(t), map[string]int64{}
		for step := range int64(40) {
			key := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(random, "key")
			now := testStartTime + 300*step + rapid.Int64Range(-3000, 3000).Draw(random, "skew")
			switch rapid.SampledFrom([]string{"put", "put", "delete", "reopen", "split", "merge"}).Draw(random, "action") {
			case "put":
				expected := versionTime{max(now, lastTimes[key]), lastTimes[key]/1000 >= now/1000}
				require.Equal(random, expected, shard.putAt(now, key))
				lastTimes[key] = expected.modifiedTime
			case "delete":
				shard.deleteAt(now, key)
			case "reopen":
				shard.reopen()
			case "split":
				shard = shard.split(encodeTestKey(""))
			case "merge":
				shard = shard.mergeIntoEmptyShard()
			}
		}
	})
}

func TestTimeOfAHotKeyDoesNotRunAhead(t *testing.T) {
	shard := newMemoryShard(t)
	for index := range int64(10_001) {
		now := testStartTime + index/5
		require.Equal(t, versionTime{now, index%5000 != 0}, shard.putAt(now, "manifest"))
	}
}

func TestPutsOfDistinctKeysRarelyRead(t *testing.T) {
	shard := newMemoryShard(t)
	shard.putAt(testStartTime+testYear, "ahead")
	const putsPerSecond = 5000
	for second := range int64(3) {
		shard.readCount = 0
		for index := range putsPerSecond {
			now := testStartTime + 1000*second
			require.Equal(t, versionTime{now, false}, shard.putAt(now, fmt.Sprint(index)))
		}
	}
	require.Less(t, shard.readCount, putsPerSecond/putsPerFalsePositive)
}

func TestCommandsWithoutAGatewayTimeApplyAsInProtocolVersion1(t *testing.T) {
	shard := newMemoryShard(t)
	shard.applyAt(0, makeDatedPut("key", testStartTime+9000))
	shard.deleteAt(0, "key")
	for _, modifiedTime := range []int64{testStartTime + 5000, testStartTime} {
		put := makeDatedPut("key", modifiedTime)
		shard.applyAt(0, put)
		require.Equal(t, put.Value, shard.tables[metadata.MainTable][string(put.Key)])
	}
	for key := range shard.mergeIntoEmptyShard().tables[localTable] {
		require.EqualValues(t, sessionPrefix, key[0])
	}
}

func TestVersionsFollowRecordsOfProtocolVersion1(t *testing.T) {
	const recordCount = 3 * timeScanStepRows
	// The counts cover a scan that has not begun, is in progress, and is complete.
	for earlierPutCount := range 6 {
		shard := newMemoryShard(t)
		shard.putAt(testStartTime, "before")
		for index := range recordCount {
			shard.applyAt(0, makeDatedPut(fmt.Sprint("key", index), testStartTime-testYear))
		}
		shard.applyAt(0, makeDatedPut("last", testStartTime+testYear))
		for range earlierPutCount {
			shard.putAt(testStartTime, "before")
		}
		left := newMemoryShard(t)
		left.lastSequence = shard.lastSequence
		left.putAt(testStartTime, "a")
		copy(left.tables[:localTable], shard.tables[:localTable])
		require.NoError(t, left.state.MergeLocal(left, shard))
		left.reopen()
		require.Equal(t, versionTime{testStartTime + testYear, true}, left.putAt(testStartTime+5000, "last"), "after %d PUTs", earlierPutCount)
	}
}

func TestEvictedTombstonesStillOrderTheirKeys(t *testing.T) {
	shard := newMemoryShard(t)
	for index := range int64(maxTombstones + 1) {
		shard.putAt(testStartTime+index, fmt.Sprint(index))
		shard.deleteAt(testStartTime+index, fmt.Sprint(index))
	}
	shard = shard.mergeIntoEmptyShard()
	require.Len(t, shard.state.tombstones.times, maxTombstones/2)
	for index := range int64(maxTombstones + 1) {
		actual := shard.putAt(testStartTime-60_000, fmt.Sprint(index))
		require.GreaterOrEqual(t, actual.modifiedTime, testStartTime+index)
		require.True(t, actual.isDateShared)
	}
}

func (m *memoryShard) putAndDeleteMany(gatewayTime int64, count int) {
	for index := range count {
		key := fmt.Sprint(gatewayTime, index)
		m.putAt(gatewayTime, key)
		m.deleteAt(gatewayTime, key)
	}
}

func TestClockFarAheadChangesNoOtherKeyInProtocolVersion2(t *testing.T) {
	shard := newMemoryShard(t)
	shard.protocolVersion = 0
	shard.putAndDeleteMany(testStartTime+testYear, maxTombstones+1)
	require.Equal(t, versionTime{testStartTime, false}, shard.putAt(testStartTime, "other"))

	shard.deleteAt(testStartTime, "other")
	shard.putAndDeleteMany(testStartTime, maxTombstones+1)
	require.Equal(t, versionTime{testStartTime, true}, shard.putAt(testStartTime-5000, "other"), "the floor is valid again")
}

func TestMinorityOfTombstonesFarAheadChangesNoOtherKey(t *testing.T) {
	for name, testCase := range map[string]struct {
		aheadCount, otherCount int
		// age is that of the other versions at their deletion, in milliseconds.
		age int64
	}{
		"small minority":                          {maxTombstones / 2, maxRecentTombstones, 0},
		"largest minority at maxTombstones":       {maxTombstones / 2, maxTombstones/2 + 1, 10_000},
		"largest minority at maxRecentTombstones": {maxRecentTombstones / 2, maxRecentTombstones/2 + 1, 0},
	} {
		shard := newMemoryShard(t)
		for index := range testCase.aheadCount + testCase.otherCount {
			modifiedTime := testStartTime - testCase.age
			if index < testCase.aheadCount {
				modifiedTime = testStartTime + testYear
			}
			shard.putAt(modifiedTime, fmt.Sprint(index))
			shard.deleteAt(testStartTime, fmt.Sprint(index))
		}
		require.Len(t, shard.state.tombstones.times, testCase.aheadCount, "%s: the other tombstones must have been evicted", name)
		require.Equal(t, versionTime{testStartTime + 1000, false}, shard.putAt(testStartTime+1000, "other"), name)
	}
}

func TestDeletedTimeOutlastsEvictionUnderAnyClocks(t *testing.T) {
	for name, offsets := range map[string]struct{ firstPut, otherKeys, secondPut int64 }{
		"first PUT ahead":      {firstPut: testYear},
		"all tombstones ahead": {firstPut: testYear, otherKeys: testYear},
		"deletions behind":     {otherKeys: -testYear},
		"second PUT behind":    {secondPut: -testYear},
	} {
		shard := newMemoryShard(t)
		deleted := shard.putAt(testStartTime+offsets.firstPut, "key")
		shard.deleteAt(testStartTime, "key")
		shard.putAndDeleteMany(testStartTime+offsets.otherKeys, maxRecentTombstones+1)
		require.LessOrEqual(t, len(shard.state.tombstones.times), maxRecentTombstones, name)
		shard.reopen()
		require.Equal(t, versionTime{deleted.modifiedTime, true}, shard.putAt(testStartTime+offsets.secondPut, "key"), name)
	}
}

func TestBucketIsNotCreatedWithAnOutdatedTimeFloor(t *testing.T) {
	shard, key := newMemoryShard(t), keys.EncodeBucket("lake")
	makeSwap := func(sequence, expectedVersion, newVersion uint64, timeFloor int64) *metadata.Command {
		return &metadata.Command{
			Sequence: sequence, Operation: metadata.Operation_OPERATION_SWAP_ROW, Key: key, ExpectedVersion: expectedVersion, NewVersion: newVersion,
			TimeFloor: timeFloor, ProtocolVersion: metadata.TimeFloorVersion,
		}
	}
	shard.requireStatus(metadata.Status_STATUS_OK, makeSwap(1, 0, 1, 0), makeSwap(2, 1, 0, testStartTime))
	shard.reopen()
	shard.requireStatus(metadata.Status_STATUS_CONFLICT, makeSwap(3, 0, 1, testStartTime-1))
	require.Equal(t, testStartTime, shard.read(&metadata.ReadRequest{Query: metadata.Query_QUERY_ROW, Key: key}).TimeFloor)
	shard.requireStatus(metadata.Status_STATUS_OK, makeSwap(4, 0, 1, testStartTime))
}

func TestDeletionsOfTheSameSecondDoNotMarkANewKey(t *testing.T) {
	shard := newMemoryShard(t)
	shard.putAndDeleteMany(testStartTime-10_000, maxTombstones/2)
	shard.putAndDeleteMany(testStartTime, 3*maxTombstones)
	require.Equal(t, versionTime{testStartTime, false}, shard.putAt(testStartTime, "new"))

	shard.reopen()
	shard.putAndDeleteMany(testStartTime+2000, maxTombstones/2)
	require.LessOrEqual(t, len(shard.state.tombstones.times), maxTombstones)
}

func TestMergeDoesNotMarkANewKey(t *testing.T) {
	for name, lead := range map[string]int64{"same second": 0, "clock ahead": 10 * 60 * 1000} {
		shard := newMemoryShard(t)
		for index := range maxTombstones + 1 {
			shard.putAt(testStartTime+lead, fmt.Sprint(index))
			shard.deleteAt(testStartTime, fmt.Sprint(index))
		}
		shard = shard.mergeIntoEmptyShard()
		require.Equal(t, versionTime{testStartTime, false}, shard.putAt(testStartTime, "new"), name)
		require.Equal(t, versionTime{testStartTime + lead, true}, shard.putAt(testStartTime, "0"), name)
	}
}

func TestMergeEvictsTombstonesBeyondTheLimitOfTheirProtocolVersion(t *testing.T) {
	for protocolVersion, limit := range map[uint32]int{0: maxTombstones, metadata.TimeFloorVersion: maxRecentTombstones} {
		left, right := newMemoryShard(t), newMemoryShard(t)
		left.protocolVersion, right.protocolVersion = protocolVersion, protocolVersion
		left.putAndDeleteMany(testStartTime, limit/2+1)
		right.putAndDeleteMany(testStartTime+1, limit/2)
		require.NoError(t, left.state.MergeLocal(left, right))
		require.Len(t, left.state.tombstones.times, limit/2)
		require.Equal(t, testStartTime, left.state.tombstones.floor)
	}
}

// The commands of release 0.1 have no gateway time, and must be replayed as that release applied them.
func TestVersionsOfTheFirstReleaseDoNotShareTheirDate(t *testing.T) {
	shard := newMemoryShard(t)
	shard.applyAt(0, makeDatedPut("key", testStartTime))
	shard.applyAt(0, makeDatedPut("key", testStartTime+1))
	require.False(t, shard.getVersionTime("key").isDateShared)
}
