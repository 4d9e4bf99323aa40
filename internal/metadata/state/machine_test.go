package state

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

const testBucketID = 7

func encodeTestKey(key string) []byte { return keys.EncodeObject(testBucketID, key) }

func makeTestPart(extentID extent.ID) *metadata.Part {
	return &metadata.Part{WriteId: []byte("write"), Number: 1, Size: 10, Segments: []*extent.Segment{{ExtentId: uint64(extentID), Offset: 4096, Length: 10}}}
}

// makePut returns a command whose object has content as its MD5.
func makePut(sequence uint64, key, content string, parts ...*metadata.Part) *metadata.Command {
	return &metadata.Command{
		Sequence: sequence, Operation: metadata.Operation_OPERATION_PUT_OBJECT, Key: encodeTestKey(key),
		Value: metadata.EncodeRecord(&metadata.Object{Md5: []byte(content), Parts: parts}), ExtentIds: metadata.GetExtentIDs(parts...),
	}
}

func makeFence(sequence uint64, id extent.ID, oldestActiveEpoch uint32) *metadata.Command {
	return &metadata.Command{
		Sequence: sequence, Operation: metadata.Operation_OPERATION_FENCE_EXTENTS, Key: encodeTestKey("a"),
		ExtentIds: []uint64{uint64(id)}, OldestActiveEpoch: oldestActiveEpoch,
	}
}

func makeMove(sequence uint64, key string, source, destination extent.ID) *metadata.Command {
	return &metadata.Command{
		Sequence: sequence, Operation: metadata.Operation_OPERATION_MOVE_SEGMENTS, Key: encodeTestKey(key), ExtentIds: []uint64{uint64(destination)},
		Moves: []*metadata.SegmentMove{{OldExtentId: uint64(source), OldOffset: 4096, Segment: makeTestPart(destination).Segments[0]}},
	}
}

// makeUploadCommands returns the creation, the only part and the completion of an upload.
func makeUploadCommands(firstSequence uint64, key string, part *metadata.Part) []*metadata.Command {
	commands := []*metadata.Command{
		{Operation: metadata.Operation_OPERATION_CREATE_UPLOAD, Value: metadata.EncodeRecord(&metadata.Upload{Id: []byte("id")})},
		{Operation: metadata.Operation_OPERATION_PUT_PART, Value: metadata.EncodeRecord(part), PartNumber: part.Number, ExtentIds: metadata.GetExtentIDs(part)},
		{Operation: metadata.Operation_OPERATION_COMPLETE_UPLOAD, Value: metadata.EncodeRecord(&metadata.Object{}), Parts: []*metadata.Part{{Number: part.Number, WriteId: part.WriteId}}},
	}
	for index, command := range commands {
		command.Sequence, command.Key, command.UploadId = firstSequence+uint64(index), encodeTestKey(key), []byte("id")
	}
	return commands
}

func (m *memoryShard) requireStatus(expected metadata.Status, commands ...*metadata.Command) {
	m.t.Helper()
	for _, command := range commands {
		require.Equal(m.t, expected, m.apply(command))
	}
}

func (m *memoryShard) getObject(key string) *metadata.Object {
	object, err := getRecord[metadata.Object](m, metadata.MainTable, encodeTestKey(key))
	require.NoError(m.t, err)
	return object
}

func (m *memoryShard) checkLiveness(key string, id extent.ID, requiresFence bool) *metadata.ReadResponse {
	return m.read(&metadata.ReadRequest{
		Query: metadata.Query_QUERY_LIVENESS, Key: encodeTestKey(key), ExtentId: uint64(id), RequiresFence: requiresFence,
		Frames: []*metadata.FrameQuery{{Key: encodeTestKey(key), Offset: 4096}},
	})
}

// runAcrossHandovers runs test once for each way in which key "z" can reach another state machine.
func runAcrossHandovers(t *testing.T, test func(shard *memoryShard, handOver func() *memoryShard)) {
	for name, handOver := range map[string]func(*memoryShard) *memoryShard{
		"none":    func(shard *memoryShard) *memoryShard { return shard },
		"restart": func(shard *memoryShard) *memoryShard { shard.reopen(); return shard },
		"split":   func(shard *memoryShard) *memoryShard { return shard.split(encodeTestKey("m")) },
		"merge":   (*memoryShard).mergeIntoEmptyShard,
	} {
		t.Run(name, func(t *testing.T) {
			shard := newMemoryShard(t)
			test(shard, func() *memoryShard { return handOver(shard) })
		})
	}
}

func TestI2RetryDoesNotResurrectAnOverwrittenVersion(t *testing.T) {
	runAcrossHandovers(t, func(shard *memoryShard, handOver func() *memoryShard) {
		shard.requireStatus(metadata.Status_STATUS_OK, makePut(0, "z", "first"), makePut(1, "z", "second"))
		shard = handOver()
		shard.requireStatus(metadata.Status_STATUS_OK, makePut(0, "z", "first"))
		require.Equal(shard.t, "second", string(shard.getObject("z").Md5))
	})
}

func TestI2RetryOfAConditionalPutReturnsItsFirstResult(t *testing.T) {
	runAcrossHandovers(t, func(shard *memoryShard, handOver func() *memoryShard) {
		winner, loser := makePut(0, "z", "winner"), makePut(1, "z", "loser")
		winner.Conditions = &metadata.Conditions{IfNoneMatch: []*metadata.ETag{{Any: true}}}
		loser.Conditions = winner.Conditions
		shard.requireStatus(metadata.Status_STATUS_OK, winner)
		shard.requireStatus(metadata.Status_STATUS_PRECONDITION_FAILED, loser)
		shard = handOver()
		shard.requireStatus(metadata.Status_STATUS_OK, winner, &metadata.Command{Sequence: 2, Operation: metadata.Operation_OPERATION_DELETE_OBJECT, Key: winner.Key})
		shard.requireStatus(metadata.Status_STATUS_PRECONDITION_FAILED, loser)
		require.Nil(shard.t, shard.getObject("z"))
	})
}

func TestI2CommandBelowTheWatermarkIsRefused(t *testing.T) {
	runAcrossHandovers(t, func(shard *memoryShard, handOver func() *memoryShard) {
		shard.applyBatch(&metadata.CommandBatch{SessionId: 1, Watermark: 200}, makePut(200, "z", "new"))
		shard = handOver()
		shard.requireStatus(metadata.Status_STATUS_SEQUENCE_EXPIRED, makePut(0, "z", "old"))
		require.Equal(shard.t, "new", string(shard.getObject("z").Md5))
	})
}

func TestI2EvictedSessionIsRefused(t *testing.T) {
	runAcrossHandovers(t, func(shard *memoryShard, handOver func() *memoryShard) {
		shard.requireStatus(metadata.Status_STATUS_OK, makePut(0, "z", "old"))
		for id := range uint64(MaxSessionsPerShard) {
			shard.applyBatch(&metadata.CommandBatch{SessionId: 2 + id}, makePut(0, "z", "new"))
		}
		shard = handOver()
		shard.requireStatus(metadata.Status_STATUS_SESSION_EXPIRED, makePut(0, "z", "old"))
		require.Equal(shard.t, "new", string(shard.getObject("z").Md5))
		require.Len(shard.t, shard.tables[localTable], MaxSessionsPerShard+1)
	})
}

func TestCommandForTheOtherHalfOfASplitIsNotRecorded(t *testing.T) {
	left := newMemoryShard(t)
	right := left.split(encodeTestKey("m"))
	header, commands := &metadata.CommandBatch{SessionId: 1}, []*metadata.Command{makePut(0, "a", "left"), makePut(1, "z", "right")}
	require.Equal(t, []metadata.Status{metadata.Status_STATUS_OK, metadata.Status_STATUS_WRONG_SHARD}, left.applyBatch(header, commands...).Statuses)
	require.Equal(t, []metadata.Status{metadata.Status_STATUS_WRONG_SHARD, metadata.Status_STATUS_OK}, right.applyBatch(header, commands...).Statuses)
	require.Equal(t, "right", string(right.getObject("z").Md5))
}

func TestBatchOfPlainPutsReadsNothingAndWritesOneSessionRow(t *testing.T) {
	shard := newMemoryShard(t)
	var commands []*metadata.Command
	for sequence := range uint64(100) {
		commands = append(commands, makePut(sequence, "key", "content", makeTestPart(1)))
	}
	shard.readCount, shard.writeCount = 0, 0
	shard.applyBatch(&metadata.CommandBatch{SessionId: 1}, commands...)
	require.Zero(t, shard.readCount)
	require.Equal(t, 101, shard.writeCount)
}

func TestOnePartUploadReadsNothing(t *testing.T) {
	shard := newMemoryShard(t)
	shard.readCount = 0
	shard.requireStatus(metadata.Status_STATUS_OK, makeUploadCommands(0, "key", makeTestPart(1))...)
	require.Zero(t, shard.readCount)
}

// A replica that restarts after every command has no cached upload, and must not diverge.
func TestResultsDoNotDependOnTheStateInMemory(t *testing.T) {
	rapid.Check(t, func(random *rapid.T) {
		running, restarting := newMemoryShard(t), newMemoryShard(t)
		uploadIDs := [][]byte{[]byte("absent")}
		for sequence := range uint64(30) {
			part := makeTestPart(extent.ID(rapid.IntRange(1, 2).Draw(random, "extent")))
			part.Number = rapid.Uint32Range(1, 2).Draw(random, "number")
			command := rapid.SampledFrom(append(makeUploadCommands(0, "key", part),
				&metadata.Command{Operation: metadata.Operation_OPERATION_ABORT_UPLOAD}, makeMove(0, "key", 1, 2), makeMove(0, "key", 2, 3))).Draw(random, "command")
			command.UploadId = uploadIDs[max(0, len(uploadIDs)-rapid.IntRange(1, 2).Draw(random, "age"))]
			if command.Operation == metadata.Operation_OPERATION_CREATE_UPLOAD {
				command.UploadId = []byte{byte(sequence)}
				uploadIDs = append(uploadIDs, command.UploadId)
			}
			command.Sequence, command.Key = sequence, encodeTestKey("key")
			restarting.reopen()
			require.Equal(random, restarting.apply(command), running.apply(command))
			require.Equal(random, restarting.tables, running.tables)
		}
	})
}

func TestI12FenceRefusesLateCommitsAndMoves(t *testing.T) {
	fenced, sameEpoch, olderEpoch := extent.NewID(5), extent.NewID(5), extent.NewID(3)
	runAcrossHandovers(t, func(shard *memoryShard, handOver func() *memoryShard) {
		require.Equal(shard.t, metadata.Status_STATUS_EXTENT_NOT_FENCED, shard.checkLiveness("z", fenced, true).Status)
		shard.requireStatus(metadata.Status_STATUS_OK, makeFence(0, fenced, 4))
		shard = handOver()
		require.Equal(shard.t, []bool{false}, shard.checkLiveness("z", fenced, true).IsLive)
		require.Equal(shard.t, []bool{false}, shard.checkLiveness("z", olderEpoch, true).IsLive)

		upload := makeUploadCommands(1, "z", makeTestPart(fenced))
		shard.requireStatus(metadata.Status_STATUS_OK, upload[0])
		shard.requireStatus(metadata.Status_STATUS_EXTENT_FENCED, upload[1],
			makePut(4, "z", "late", makeTestPart(fenced)), makePut(5, "z", "late", makeTestPart(olderEpoch)),
			makeMove(6, "z", sameEpoch, fenced))
		shard.requireStatus(metadata.Status_STATUS_OK, makePut(7, "z", "active", makeTestPart(sameEpoch)))
	})
}

func TestI12WatermarkReplacesIndividualFences(t *testing.T) {
	shard, old := newMemoryShard(t), extent.NewID(1)
	shard.requireStatus(metadata.Status_STATUS_OK, makeFence(0, old, 1), makeFence(1, extent.NewID(1), 2), makeFence(2, extent.NewID(1), 0))
	shard.reopen()
	require.Empty(t, shard.state.fences.extents)
	shard.requireStatus(metadata.Status_STATUS_EXTENT_FENCED, makePut(3, "a", "late", makeTestPart(old)))
}

func TestI12CompletionDuringALivenessCheckHidesNoFrame(t *testing.T) {
	for readsBeforeCompletion := range 2 {
		shard, id := newMemoryShard(t), extent.NewID(1)
		upload := makeUploadCommands(0, "a", makeTestPart(id))
		shard.requireStatus(metadata.Status_STATUS_OK, upload[:2]...)
		shard.onRead, shard.onReadAt = func() { shard.requireStatus(metadata.Status_STATUS_OK, upload[2]) }, shard.readCount+1+readsBeforeCompletion
		require.Equal(t, []bool{true}, shard.checkLiveness("a", id, false).IsLive)
		require.Nil(t, shard.onRead)
	}
}

func TestI12CompletionUsesTheMovedLocation(t *testing.T) {
	shard, source, destination := newMemoryShard(t), extent.NewID(1), extent.NewID(1)
	upload := makeUploadCommands(0, "a", makeTestPart(source))
	shard.requireStatus(metadata.Status_STATUS_OK, upload[0], upload[1], makeFence(3, source, 0), makeMove(4, "a", source, destination), upload[2])
	require.Equal(t, []uint64{uint64(destination)}, metadata.GetExtentIDs(shard.getObject("a").Parts...))
}

func TestMoveChangesOnlyTheRecordThatReferencesTheFrame(t *testing.T) {
	shard := newMemoryShard(t)
	shard.requireStatus(metadata.Status_STATUS_OK, makePut(0, "a", "content", makeTestPart(1)), makeMove(1, "a", 1, 2), makeMove(2, "a", 1, 3))
	expected := &metadata.Object{Md5: []byte("content"), Revision: 1, Parts: []*metadata.Part{makeTestPart(2)}}
	require.True(t, expected.EqualVT(shard.getObject("a")))

	shard.requireStatus(metadata.Status_STATUS_OK, &metadata.Command{Sequence: 3, Operation: metadata.Operation_OPERATION_DELETE_OBJECT, Key: encodeTestKey("a")}, makeMove(4, "a", 2, 3))
	require.Nil(t, shard.getObject("a"))
}

func TestI13ClosedShardServesOnlyLaterGenerations(t *testing.T) {
	runAcrossHandovers(t, func(shard *memoryShard, handOver func() *memoryShard) {
		makeClose := func(sequence, generation uint64) *metadata.Command {
			return &metadata.Command{Sequence: sequence, Operation: metadata.Operation_OPERATION_CLOSE_BUCKET, Key: encodeTestKey(""), BucketGeneration: generation}
		}
		drained := &metadata.ReadRequest{Query: metadata.Query_QUERY_BUCKET_IS_DRAINED, Key: encodeTestKey("z"), BucketGeneration: 3}
		require.Equal(shard.t, metadata.Status_STATUS_CONFLICT, shard.read(drained).Status)
		shard.requireStatus(metadata.Status_STATUS_OK, makeClose(0, 3), makeClose(1, 1))
		shard = handOver()
		require.Equal(shard.t, metadata.Status_STATUS_OK, shard.read(drained).Status)

		stale, current := makePut(2, "z", "stale"), makePut(3, "z", "current")
		stale.BucketGeneration, current.BucketGeneration = 2, 4
		shard.requireStatus(metadata.Status_STATUS_BUCKET_CLOSED, stale)
		shard.requireStatus(metadata.Status_STATUS_OK, current)
		require.Equal(shard.t, metadata.Status_STATUS_BUCKET_CLOSED, shard.read(&metadata.ReadRequest{Query: metadata.Query_QUERY_OBJECT, Key: stale.Key, BucketGeneration: 2}).Status)
		require.Equal(shard.t, metadata.Status_STATUS_BUCKET_NOT_EMPTY, shard.read(drained).Status)
	})
}

func TestI13PrunedMarkersStillRefuseTheirBuckets(t *testing.T) {
	runAcrossHandovers(t, func(shard *memoryShard, handOver func() *memoryShard) {
		closeBucket := func(id uint64, mayPrune bool) {
			command := &metadata.Command{Sequence: id, Operation: metadata.Operation_OPERATION_CLOSE_BUCKET, Key: keys.EncodeObject(id, ""), BucketGeneration: 3, MayPruneMarkers: mayPrune}
			require.Equal(shard.t, metadata.Status_STATUS_OK, shard.applyBatch(&metadata.CommandBatch{SessionId: 2, Watermark: id}, command).Statuses[0])
		}
		for id := range uint64(MaxBucketMarkers + 1) {
			closeBucket(id, false)
		}
		require.Greater(shard.t, len(shard.tables[localTable]), MaxBucketMarkers, "a replica of an older build would not prune")
		closeBucket(MaxBucketMarkers+1, true)
		require.Less(shard.t, len(shard.tables[localTable]), 10)
		shard = handOver()
		require.Empty(shard.t, shard.state.closedBuckets.markers)

		require.Equal(shard.t, metadata.Status_STATUS_OK, shard.read(&metadata.ReadRequest{Query: metadata.Query_QUERY_BUCKET_IS_DRAINED, Key: encodeTestKey("z"), BucketGeneration: 3}).Status)
		require.Equal(shard.t, metadata.Status_STATUS_CONFLICT, shard.read(&metadata.ReadRequest{Query: metadata.Query_QUERY_BUCKET_IS_DRAINED, Key: encodeTestKey("z"), BucketGeneration: 5}).Status)
		stale, current := makePut(0, "z", "stale"), makePut(1, "z", "current")
		stale.BucketGeneration, current.BucketGeneration = 2, 4
		shard.requireStatus(metadata.Status_STATUS_BUCKET_CLOSED, stale)
		shard.requireStatus(metadata.Status_STATUS_OK, current)
	})
}

func TestMalformedCommandsChangeNothing(t *testing.T) {
	shard := newMemoryShard(t)
	shard.requireStatus(metadata.Status_STATUS_INVALID_REQUEST,
		&metadata.Command{Sequence: 0, Operation: metadata.Operation_OPERATION_PUT_OBJECT, Key: keys.EncodeBucket("name")},
		&metadata.Command{Sequence: 1, Key: encodeTestKey("a")},
		&metadata.Command{Sequence: 2, Operation: metadata.Operation_OPERATION_COMPLETE_UPLOAD, Key: encodeTestKey("a"), Value: []byte{metadata.FormatVersion, 0xff}})
	require.Empty(t, shard.tables[metadata.MainTable])
	_, err := metadata.DecodeCommandBatch(metadata.AppendCommand([]byte{0x08, metadata.FormatVersion + 1}, makePut(0, "a", "content")))
	require.ErrorContains(t, err, "format version 2")
}
