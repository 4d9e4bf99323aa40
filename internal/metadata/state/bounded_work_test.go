package state

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

func TestCommandDoesNotVisitEachRowThatItDeletes(t *testing.T) {
	const rowCount, maxOperationCount = 10000, 100
	key, uploadID := encodeTestKey("key"), []byte("id")
	completion := func(writeID string) *metadata.Command {
		return &metadata.Command{
			Operation: metadata.Operation_OPERATION_COMPLETE_UPLOAD, Value: metadata.EncodeRecord(&metadata.Object{}),
			Parts: []*metadata.Part{{Number: rowCount / 2, WriteId: []byte(writeID)}},
		}
	}
	for name, test := range map[string]struct {
		command                      *metadata.Command
		status                       metadata.Status
		partRowCount, layoutRowCount int
	}{
		"abort": {command: &metadata.Command{Operation: metadata.Operation_OPERATION_ABORT_UPLOAD}, layoutRowCount: rowCount},
		"abort in a deleted bucket": {
			command:        &metadata.Command{Operation: metadata.Operation_OPERATION_ABORT_UPLOAD, IdleSince: &metadata.ActivityTime{UnixMilliseconds: math.MaxInt64, Epoch: math.MaxUint32}},
			layoutRowCount: rowCount,
		},
		"completion with one part": {command: completion("write"), layoutRowCount: rowCount},
		"refused completion":       {command: completion("other"), status: metadata.Status_STATUS_PART_CHANGED, partRowCount: rowCount, layoutRowCount: rowCount},
		"unused layout":            {command: &metadata.Command{Operation: metadata.Operation_OPERATION_DROP_LAYOUT}, partRowCount: rowCount},
		"PUT with a shorter layout": {
			command:      &metadata.Command{Operation: metadata.Operation_OPERATION_PUT_OBJECT, Value: metadata.EncodeRecord(&metadata.Object{ExternalPartCount: 1}), Parts: []*metadata.Part{makeTestPart(1)}},
			partRowCount: rowCount, layoutRowCount: 1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newMemoryShard(t)
			require.NoError(t, shard.Set(metadata.UploadTable, keys.EncodeUpload(key, uploadID), metadata.EncodeRecord(&metadata.Upload{Id: uploadID})))
			part := makeTestPart(1)
			for index := range uint32(rowCount) {
				part.Number = index + 1
				require.NoError(t, shard.Set(metadata.PartTable, keys.EncodePart(key, uploadID, part.Number), metadata.EncodeRecord(part)))
				require.NoError(t, shard.Set(metadata.LayoutTable, keys.EncodeLayout(key, index), metadata.EncodeRecord(part)))
			}
			require.NoError(t, shard.Set(metadata.PartTable, keys.EncodePart(key, []byte("ie"), 1), metadata.EncodeRecord(part)))
			require.NoError(t, shard.Set(metadata.LayoutTable, keys.EncodeLayout(encodeTestKey("key\x00"), 0), metadata.EncodeRecord(part)))

			shard.writeCount = 0
			test.command.Sequence, test.command.Key, test.command.UploadId = 1, key, uploadID
			shard.requireStatus(test.status, test.command)
			require.Less(t, shard.writeCount, maxOperationCount)
			require.Less(t, shard.stepCount, maxOperationCount)
			require.Equal(t, test.partRowCount+1, len(shard.tables[metadata.PartTable]))
			require.Equal(t, test.layoutRowCount+1, len(shard.tables[metadata.LayoutTable]))
		})
	}
}

func TestMoveScansABoundedNumberOfParts(t *testing.T) {
	shard, key, part := newMemoryShard(t), encodeTestKey("key"), makeTestPart(1)
	for index := range uint32(3 * maxMoveScanRows) {
		require.NoError(t, shard.Set(metadata.PartTable, keys.EncodePart(key, []byte("a"), index), metadata.EncodeRecord(&metadata.Part{})))
	}
	require.NoError(t, shard.Set(metadata.PartTable, keys.EncodePart(key, []byte("b"), 1), metadata.EncodeRecord(part)))

	move := makeMove(1, "key", 1, 2)
	move.ProtocolVersion = metadata.BoundedMoveVersion
	shard.requireStatus(metadata.Status_STATUS_CONFLICT, move)
	move.Sequence, move.UploadId = 2, []byte("b")
	shard.requireStatus(metadata.Status_STATUS_OK, move)
	require.Less(t, shard.stepCount, maxMoveScanRows+10)
	require.Equal(t, []bool{true}, shard.checkLiveness("key", 2, false).IsLive)

	shard.requireStatus(metadata.Status_STATUS_OK, makeMove(3, "key", 2, 3))
	require.Equal(t, []bool{true}, shard.checkLiveness("key", 3, false).IsLive, "protocol version 2 scans every row")
}

// Pebble steps over every earlier write of a key when it reads a deleted one.
func TestHotKeyIsNotReadOrDeletedWhileItIsAbsent(t *testing.T) {
	shard := newMemoryShard(t)
	shard.putAt(testStartTime, "lock")
	shard.deleteAt(testStartTime, "lock")
	shard.readCount, shard.writeCount = 0, 0
	shard.deleteAt(testStartTime, "lock")
	require.Zero(t, shard.readCount)
	require.Equal(t, 1, shard.writeCount, "only the session's row")

	create := makeDatedPut("lock", testStartTime)
	create.Conditions = &metadata.Conditions{IfNoneMatch: []*metadata.ETag{{Any: true}}}
	shard.applyAt(testStartTime, create)
	require.Zero(t, shard.readCount)
	create.Sequence++
	shard.requireStatus(metadata.Status_STATUS_PRECONDITION_FAILED, create)
	shard.lastSequence++
	shard.deleteAt(testStartTime, "lock")
	require.Nil(t, shard.getObject("lock"))
}
