package state

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// rowTypesByTable has every message that a table stores.
var rowTypesByTable = map[journal.Table][]proto.Message{
	metadata.MainTable:       {&metadata.Object{}, &metadata.Bucket{}, &extent.Row{}},
	metadata.UploadTable:     {&metadata.Upload{}},
	metadata.PartTable:       {&metadata.Part{}},
	metadata.LayoutTable:     {&metadata.Part{}},
	metadata.AttachmentTable: {&extent.Sample{}},
	metadata.VersionTable:    {&metadata.Object{}},
	metadata.ContentTable:    {&metadata.Part{}},
	metadata.CallTable:       {&metadata.CallResult{}},
}

func getMessageName(message any) protoreflect.FullName {
	return message.(proto.Message).ProtoReflect().Descriptor().FullName()
}

// addSegments stores a segment of extent 1 in every field of message that can hold one, at any depth. The offsets count
// from firstOffset. It returns the number of segments.
func addSegments(message protoreflect.Message, firstOffset uint64) (segmentCount uint64) {
	if segment, isSegment := message.Interface().(*extent.Segment); isSegment {
		segment.ExtentId, segment.Offset, segment.Length = 1, firstOffset, 1
		return 1
	}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		var value protoreflect.Value
		switch field := fields.Get(index); {
		case field.Message() == nil, field.IsMap() && field.MapValue().Message() == nil:
			continue
		case field.IsMap():
			value = message.Mutable(field).Map().Mutable(field.MapKey().Default().MapKey())
		case field.IsList():
			value = message.Mutable(field).List().AppendMutable()
		default:
			value = message.Mutable(field)
		}
		segmentCount += addSegments(value.Message(), firstOffset+segmentCount)
	}
	return segmentCount
}

func TestEveryRowTypeThatCanHoldSegmentsIsRegistered(t *testing.T) {
	t.Parallel()
	var storedNames []protoreflect.FullName
	for table := range metadata.UsedTableCount {
		require.NotEmpty(t, rowTypesByTable[table], "row types of table %d", table)
		var expected, actual []protoreflect.FullName
		for _, rowType := range rowTypesByTable[table] {
			if storedNames = append(storedNames, getMessageName(rowType)); addSegments(rowType.ProtoReflect().New(), 0) > 0 {
				expected = append(expected, getMessageName(rowType))
			}
		}
		if table == metadata.VersionTable || table == metadata.CallTable {
			continue // versionModel.check and TestCallResultReferencesNoBytes require that their rows have no segment.
		}
		for _, registered := range slices.Concat(scannedTables, []referenceTable{layoutReferences}) {
			if registered.table == table {
				actual = append(actual, getMessageName(registered.newRow()))
			}
		}
		require.Equal(t, expected, actual, "registered row types of table %d", table)
	}
	// The first two occur only in commands, and the third only inside other records.
	storedNames = append(storedNames, getMessageName(&metadata.ETag{}), getMessageName(&metadata.Conditions{}), getMessageName(&metadata.Encryption{}))
	messages := metadata.File_internal_metadata_record_proto.Messages()
	for index := range messages.Len() {
		require.Contains(t, storedNames, messages.Get(index).FullName(), "message of record.proto without a table")
	}
}

func TestEverySegmentOfARegisteredRowIsLiveScannedAndMoved(t *testing.T) {
	t.Parallel()
	for _, table := range slices.Concat(scannedTables, []referenceTable{layoutReferences}) {
		shard, objectKey, row := newMemoryShard(t), encodeTestKey("a"), table.newRow()
		segmentCount := addSegments(row.(proto.Message).ProtoReflect(), 0)
		rowKey := keys.EncodeLayout(objectKey, 0)
		if table.hasOneRowPerKey {
			rowKey = objectKey
		} else if table.table == metadata.ContentTable {
			rowKey = keys.EncodeContentPart(objectKey, []byte("write ID"))
		}
		require.NoError(t, shard.Set(table.table, rowKey, metadata.EncodeRecord(row)))
		if table.table == layoutReferences.table {
			require.NoError(t, shard.Set(metadata.MainTable, objectKey, metadata.EncodeRecord(&metadata.Object{ExternalPartCount: 1})))
		}
		liveness := &metadata.ReadRequest{Query: metadata.Query_QUERY_LIVENESS, Key: objectKey, ExtentId: 1}
		move := &metadata.Command{Operation: metadata.Operation_OPERATION_MOVE_SEGMENTS, Key: objectKey, ProtocolVersion: metadata.CommandVersion}
		for offset := range segmentCount {
			liveness.Frames = append(liveness.Frames, &metadata.FrameQuery{Key: objectKey, Offset: offset})
			move.Moves = append(move.Moves, &metadata.SegmentMove{OldExtentId: 1, OldOffset: offset, Segment: &extent.Segment{ExtentId: 2}})
		}
		if table.table == metadata.ContentTable {
			move.Operation, move.Moves[0].Row = metadata.Operation_OPERATION_MOVE_LOCATED_SEGMENTS, shard.read(liveness).RowLocators[0]
		}
		scan := &metadata.ReadRequest{Query: metadata.Query_QUERY_REFERENCED_EXTENTS, Key: encodeTestKey(""), Limit: 10}

		require.Equal(t, slices.Repeat([]bool{true}, int(segmentCount)), shard.read(liveness).IsLive, "table %d", table.table)
		require.Equal(t, []uint64{1}, shard.read(scan).ExtentIds, "table %d", table.table)
		shard.requireStatus(metadata.Status_STATUS_OK, move)
		require.Equal(t, []uint64{2}, shard.read(scan).ExtentIds, "table %d", table.table)
	}
}
