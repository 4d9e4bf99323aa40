package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

// makeCreation returns a PUT with If-None-Match: * and a request ID.
func makeCreation(key, requestID string, isRetry bool) *metadata.Command {
	command := makePut(0, key, "")
	command.Value = metadata.EncodeRecord(&metadata.Object{Md5: []byte(requestID), RequestId: []byte(requestID)})
	command.Conditions = &metadata.Conditions{IfNoneMatch: []*metadata.ETag{{Any: true}}, RequestId: []byte(requestID), IsRetry: isRetry}
	return command
}

// applyNext gives command a new sequence number, as another gateway's session would.
func (m *memoryShard) applyNext(command *metadata.Command) metadata.Status {
	m.lastSequence++
	command.Sequence = m.lastSequence
	return m.applyBatch(&metadata.CommandBatch{SessionId: 1, Watermark: m.lastSequence}, command).Statuses[0]
}

func (m *memoryShard) readRequestResult(key, requestID string) *metadata.Object {
	return m.read(&metadata.ReadRequest{Query: metadata.Query_QUERY_REQUEST_RESULT, Key: encodeTestKey(key), RequestId: []byte(requestID)}).Completed
}

// addRequestResults adds the results of the request IDs prefix+"0" to prefix+(count-1), without an eviction.
// Their gateway times are 1 ms apart, from firstTime.
func (m *memoryShard) addRequestResults(t *testing.T, prefix string, count int, firstTime int64) {
	t.Helper()
	for index := range count {
		require.NoError(t, m.state.requests.setResult(m, hashRoutingKey(fmt.Append(nil, prefix, index)), m.state.requests.getNextSequence(firstTime+int64(index)), nil))
	}
}

func (m *memoryShard) hasRequestResult(requestID string) bool {
	_, found := m.state.requests.sequenceByHash[hashRoutingKey([]byte(requestID))]
	return found
}

func TestRetriedRequestSucceedsWithoutAnEffect(t *testing.T) {
	t.Parallel()
	runAcrossHandovers(t, func(shard *memoryShard, handOver func() *memoryShard) {
		require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(makeCreation("z", "first", false)))
		require.Equal(t, metadata.Status_STATUS_PRECONDITION_FAILED, shard.applyNext(makeCreation("z", "first", false)), "a first attempt is no retry")
		require.Equal(t, metadata.Status_STATUS_PRECONDITION_FAILED, shard.applyNext(makeCreation("z", "second", true)))
		require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(&metadata.Command{Operation: metadata.Operation_OPERATION_DELETE_OBJECT, Key: encodeTestKey("z")}))

		shard = handOver()
		require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(makeCreation("z", "first", true)))
		require.Nil(t, shard.getObject("z"))
		require.Equal(t, "first", string(shard.readRequestResult("z", "first").Md5))
		require.Nil(t, shard.readRequestResult("z", "second"))
		require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(makeCreation("z", "second", true)))
		require.Equal(t, "second", string(shard.getObject("z").Md5))
	})
}

func TestRequestLogKeepsTheLatestResultsOfBothHalvesOfAMerge(t *testing.T) {
	t.Parallel()
	left, right := newMemoryShard(t), newMemoryShard(t)
	require.Equal(t, metadata.Status_STATUS_OK, left.applyNext(makeCreation("a", "current", false)))
	left.addRequestResults(t, "left", 2*minRequestResults-1, 1)
	require.Equal(t, metadata.Status_STATUS_OK, left.applyNext(makeCreation("b", "latest", false)))
	require.Len(t, left.state.requests.sequenceByHash, minRequestResults)
	require.False(t, left.hasRequestResult("current"))
	require.Equal(t, metadata.Status_STATUS_OK, left.applyNext(makeCreation("a", "current", true)), "the record has the ID")

	right.addRequestResults(t, "right", minRequestResults+1, minRequestResults-2)
	require.NoError(t, left.state.MergeLocal(left, right))
	inMemory := left.state.requests
	left.reopen()
	require.Equal(t, inMemory, left.state.requests)
	require.Len(t, inMemory.sequenceByHash, minRequestResults)
	for _, requestID := range []string{"latest", fmt.Sprint("left", 3*minRequestResults/2), fmt.Sprint("right", minRequestResults/2+3)} {
		require.True(t, left.hasRequestResult(requestID), requestID)
	}
}

func TestMergesOfIdleShardsEvictNoRecentRequestResult(t *testing.T) {
	t.Parallel()
	left := newMemoryShard(t)
	creation := makeCreation("a", "first", false)
	creation.GatewayTime = 1_000_000
	require.Equal(t, metadata.Status_STATUS_OK, left.applyNext(creation))
	left.addRequestResults(t, "left", minRequestResults-1, 0) // A clock that is behind does not make these older.
	for index := range 3 {
		idle := newMemoryShard(t)
		idle.addRequestResults(t, fmt.Sprint("idle", index, "-"), minRequestResults, 1)
		require.NoError(t, left.state.MergeLocal(left, idle))
	}
	require.True(t, left.hasRequestResult("first"))
	for index := range minRequestResults - 1 {
		require.True(t, left.hasRequestResult(fmt.Sprint("left", index)), index)
	}
}

func TestI2RetryOfAConditionalDeleteReturnsItsFirstResult(t *testing.T) {
	t.Parallel()
	runAcrossHandovers(t, func(shard *memoryShard, handOver func() *memoryShard) {
		makeDeletion := func(sequence uint64) *metadata.Command {
			conditions := &metadata.Conditions{IfMatch: []*metadata.ETag{{Any: true}}}
			return &metadata.Command{Sequence: sequence, Operation: metadata.Operation_OPERATION_DELETE_OBJECT, Key: encodeTestKey("z"), Conditions: conditions}
		}
		shard.requireStatus(metadata.Status_STATUS_OK, makePut(1, "z", "first"), makeDeletion(2))
		shard.requireStatus(metadata.Status_STATUS_NO_SUCH_KEY, makeDeletion(3))
		shard = handOver()
		shard.requireStatus(metadata.Status_STATUS_OK, makeDeletion(2), makePut(4, "z", "second"))
		shard.requireStatus(metadata.Status_STATUS_NO_SUCH_KEY, makeDeletion(3))
	})
}

func TestRequestIDNeedsItsProtocolVersion(t *testing.T) {
	t.Parallel()
	summary, err := InspectBatch(encodeTestBatch(makeCreation("key", "id", false)))
	require.NoError(t, err)
	require.Equal(t, topology.FeatureRequestIDs.GetVersion(), summary.MinProtocolVersion)
}
