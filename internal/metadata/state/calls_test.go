package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

// makeCallAttempt is makeCreation for protocol version 5.
func makeCallAttempt(key, callID string, isRetry bool) *metadata.Command {
	command := makeCreation(key, callID, isRetry)
	command.Conditions.CallId, command.Conditions.StoresResult = []byte(callID), true
	return command
}

func makeKeyDeletion(key string) *metadata.Command {
	return &metadata.Command{Operation: metadata.Operation_OPERATION_DELETE_OBJECT, Key: encodeTestKey(key)}
}

func (m *memoryShard) readCallResult(key, callID string) *metadata.CallResult {
	request := &metadata.ReadRequest{Query: metadata.Query_QUERY_REQUEST_RESULT, Key: encodeTestKey(key), RequestId: []byte(callID)}
	return m.read(request).CallResult
}

// modelCall creates or deletes a key.
type modelCall struct {
	key, id    string
	isDeletion bool
	// outcomes has one status for each evaluation of the call. Only a repeated first attempt adds a second.
	outcomes          []metadata.Status
	firstAttemptCount int
}

// callModel applies the attempts of calls in any order, and predicts each status and each key's content.
type callModel struct {
	*memoryShard
	random       *rand.Rand
	calls        []*modelCall
	contentByKey map[string]string
}

func (m *callModel) sendAttempt(call *modelCall) {
	isRetry, isRefusedByGateway := m.random.IntN(4) > 0, m.random.IntN(5) == 0
	command := makeCallAttempt(call.key, call.id, isRetry)
	if isRefusedByGateway {
		command.Operation = metadata.Operation_OPERATION_STORE_CALL_RESULT
		command.Value = metadata.EncodeRecord(&metadata.CallResult{Status: metadata.Status_STATUS_INVALID_REQUEST})
	} else if call.isDeletion {
		command.Operation, command.Value = metadata.Operation_OPERATION_DELETE_OBJECT, nil
		command.Conditions.IfMatch, command.Conditions.IfNoneMatch = command.Conditions.IfNoneMatch, nil
	}
	if !isRetry {
		call.firstAttemptCount++
	}
	expected := metadata.Status_STATUS_CALL_DECIDED
	if len(call.outcomes) == 0 || !isRetry && call.firstAttemptCount > 1 {
		expected = m.evaluate(call, isRefusedByGateway)
	}
	require.Equal(m.t, expected, m.applyNext(command))

	result, isAmbiguous := m.readCallResult(call.key, call.id), false
	for _, outcome := range call.outcomes {
		isAmbiguous = isAmbiguous || (outcome == metadata.Status_STATUS_OK) != (call.outcomes[0] == metadata.Status_STATUS_OK)
	}
	require.Equal(m.t, isAmbiguous, result.IsAmbiguous)
	require.Equal(m.t, call.outcomes[len(call.outcomes)-1], result.Status)
}

func (m *callModel) evaluate(call *modelCall, isRefusedByGateway bool) (status metadata.Status) {
	_, isPresent := m.contentByKey[call.key]
	switch {
	case isRefusedByGateway:
		call.outcomes = append(call.outcomes, metadata.Status_STATUS_INVALID_REQUEST)
		return metadata.Status_STATUS_OK
	case call.isDeletion && isPresent:
		delete(m.contentByKey, call.key)
	case call.isDeletion:
		status = metadata.Status_STATUS_NO_SUCH_KEY
	case isPresent:
		status = metadata.Status_STATUS_PRECONDITION_FAILED
	default:
		m.contentByKey[call.key] = call.id
	}
	call.outcomes = append(call.outcomes, status)
	return status
}

func (m *callModel) runStep() {
	key := fmt.Sprint("key", m.random.IntN(3))
	switch choice := m.random.IntN(20); {
	case choice < 4 || len(m.calls) == 0:
		m.calls = append(m.calls, &modelCall{key: key, id: fmt.Sprint("call", len(m.calls)), isDeletion: m.random.IntN(2) == 0})
	case choice == 4:
		delete(m.contentByKey, key)
		require.Equal(m.t, metadata.Status_STATUS_OK, m.applyNext(makeKeyDeletion(key)))
	case choice == 5:
		m.reopen()
	case choice == 6:
		m.memoryShard = m.split(encodeTestKey("a")).mergeIntoEmptyShard()
	default:
		m.sendAttempt(m.calls[m.random.IntN(len(m.calls))])
	}
	require.Equal(m.t, m.contentByKey[key], string(m.getObject(key).GetMd5()))
}

func TestCallsMatchAModelInAnyOrderOfAttempts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		model := &callModel{memoryShard: newMemoryShard(t), random: rand.New(rand.NewPCG(seed, 0)), contentByKey: map[string]string{}}
		for range 300 {
			model.runStep()
		}
	}
}

func TestCallResultOutlastsAnyNumberOfOtherCallsWithoutLocalState(t *testing.T) {
	t.Parallel()
	shard := newMemoryShard(t)
	require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(makeCallAttempt("lock", "first", false)))
	require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(makeKeyDeletion("lock")))
	localRowCount := len(shard.tables[localTable])
	for index := range 2*minRequestResults + 1 {
		command := makeCallAttempt("manifest", fmt.Sprint(index), false)
		command.Conditions.IfNoneMatch = nil
		require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(command))
	}
	require.Len(t, shard.tables[localTable], localRowCount)
	require.Equal(t, metadata.Status_STATUS_CALL_DECIDED, shard.applyNext(makeCallAttempt("lock", "first", true)))
	require.Nil(t, shard.getObject("lock"))
}

func TestCallThatStraddlesTheUpgradeHasOneEffect(t *testing.T) {
	t.Parallel()
	shard := newMemoryShard(t)
	require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(makeCreation("key", "session", false)))
	require.Empty(t, shard.tables[metadata.CallTable], "a replica of protocol version 4 has no such row")
	require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(makeKeyDeletion("key")))
	retry := makeCallAttempt("key", "parent", true)
	retry.Conditions.RequestId = []byte("session")
	require.Equal(t, metadata.Status_STATUS_CALL_DECIDED, shard.applyNext(retry))

	require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(makeCallAttempt("key", "overtaken", true)))
	require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(makeKeyDeletion("key")))
	require.Equal(t, metadata.Status_STATUS_CALL_DECIDED, shard.applyNext(makeCreation("key", "overtaken", false)))
	require.Nil(t, shard.getObject("key"))
}

func TestCallResultExpiresOnlyByBothTimeAndEpoch(t *testing.T) {
	t.Parallel()
	shard := newMemoryShard(t)
	attempt := makeCallAttempt("key", "call", false)
	attempt.GatewayTime, attempt.Conditions.Epoch = 1000, 5
	require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(attempt))
	expire := func(unixMilliseconds int64, epoch uint32) {
		require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(&metadata.Command{
			Operation: metadata.Operation_OPERATION_EXPIRE_CALL_RESULTS, Key: attempt.Key,
			CallIds:   [][]byte{[]byte("absent"), []byte("call")},
			IdleSince: &metadata.ActivityTime{UnixMilliseconds: unixMilliseconds, Epoch: epoch},
		}))
	}
	expected := maps.Clone(shard.tables[metadata.CallTable])
	expire(999, 100)
	expire(100_000, 4)
	require.Equal(t, expected, shard.tables[metadata.CallTable])
	expire(1000, 5)
	require.Empty(t, shard.tables[metadata.CallTable])
	require.Equal(t, metadata.Status_STATUS_CALL_DECIDED, shard.applyNext(makeCallAttempt("key", "call", true)), "the record has the ID")
}

func TestCallResultReferencesNoBytes(t *testing.T) {
	t.Parallel()
	shard, version := newMemoryShard(t), &metadata.Object{Size: 10, Parts: []*metadata.Part{makeTestPart(1)}}
	put, repetition := makeCallAttempt("key", "put", false), makeCallAttempt("key", "repetition", false)
	put.Value = metadata.EncodeRecord(version)
	repetition.Operation = metadata.Operation_OPERATION_STORE_CALL_RESULT
	repetition.Value = metadata.EncodeRecord(&metadata.CallResult{Version: version})
	for _, command := range []*metadata.Command{put, repetition} {
		require.Equal(t, metadata.Status_STATUS_OK, shard.applyNext(command))
		actual := shard.readCallResult("key", string(command.Conditions.CallId)).Version
		require.Equal(t, version.Size, actual.Size)
		require.Empty(t, actual.Parts)
	}
}

func TestCallResultsAndFingerprintsNeedProtocolVersion5(t *testing.T) {
	t.Parallel()
	for _, conditions := range []*metadata.Conditions{{StoresResult: true}, {NewestFingerprint: "0"}, {SourceFingerprint: "0"}} {
		command := makeKeyDeletion("key")
		command.Conditions = conditions
		summary, err := InspectBatch(encodeTestBatch(command))
		require.NoError(t, err)
		require.Equal(t, topology.FeatureCallResults.GetVersion(), summary.MinProtocolVersion)
	}
}
