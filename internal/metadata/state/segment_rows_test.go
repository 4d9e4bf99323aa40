package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// uploadScript applies commands to the key "key". The bytes of each part are in an extent of their own.
type uploadScript struct {
	*memoryShard
	sequence uint64
}

func (s *uploadScript) run(operation metadata.Operation, command *metadata.Command) {
	s.t.Helper()
	s.sequence++
	command.Sequence, command.Operation, command.Key = s.sequence, operation, encodeTestKey("key")
	s.requireStatus(metadata.Status_STATUS_OK, command)
}

func (s *uploadScript) createUpload(id string) {
	s.run(metadata.Operation_OPERATION_CREATE_UPLOAD, &metadata.Command{UploadId: []byte(id), Value: metadata.EncodeRecord(&metadata.Upload{Id: []byte(id)})})
}

func (s *uploadScript) putPart(operation metadata.Operation, uploadID string, number uint32, id extent.ID) *metadata.Part {
	part := makeTestPart(id)
	part.Number, part.WriteId = number, fmt.Append(nil, id)
	s.run(operation, &metadata.Command{UploadId: []byte(uploadID), PartNumber: number, Value: metadata.EncodeRecord(part)})
	return part
}

func (s *uploadScript) completeUpload(id string, parts ...*metadata.Part) {
	s.run(metadata.Operation_OPERATION_COMPLETE_UPLOAD, &metadata.Command{UploadId: []byte(id), Parts: parts, Value: metadata.EncodeRecord(&metadata.Object{WriteId: []byte(id)})})
}

func (s *uploadScript) requireReferencedExtents(expected ...uint64) {
	s.t.Helper()
	require.Equal(s.t, expected, s.read(&metadata.ReadRequest{Query: metadata.Query_QUERY_REFERENCED_EXTENTS, Key: encodeTestKey(""), Limit: 10}).ExtentIds)
}

func (s *uploadScript) readLayout(writeID string) *metadata.ReadResponse {
	return s.read(&metadata.ReadRequest{Query: metadata.Query_QUERY_LAYOUT, Key: encodeTestKey("key"), WriteId: []byte(writeID), Limit: 3, Length: 30})
}

func TestSegmentRowsLastAsLongAsTheirUploadOrLayout(t *testing.T) {
	const long, short = metadata.Operation_OPERATION_PUT_LONG_PART, metadata.Operation_OPERATION_PUT_PART
	s := &uploadScript{memoryShard: newMemoryShard(t)}
	s.createUpload("first")
	s.putPart(long, "first", 1, 11) // Omitted.
	s.putPart(long, "first", 2, 12) // Replaced by a long part.
	s.putPart(long, "first", 3, 13) // Replaced by a short part.
	s.putPart(long, "first", 9, 14) // Omitted.
	parts := []*metadata.Part{s.putPart(long, "first", 2, 1), s.putPart(short, "first", 3, 2), s.putPart(long, "first", 4, 3)}
	s.createUpload("aborted")
	s.putPart(long, "aborted", 2, 15)
	s.completeUpload("first", parts...)
	s.requireReferencedExtents(1, 2, 3, 15)
	s.run(metadata.Operation_OPERATION_ABORT_UPLOAD, &metadata.Command{UploadId: []byte("aborted")})
	s.run(metadata.Operation_OPERATION_DROP_LAYOUT, &metadata.Command{})
	s.requireReferencedExtents(1, 2, 3)

	withLayout := s.read(&metadata.ReadRequest{Query: metadata.Query_QUERY_OBJECT, Key: encodeTestKey("key"), Limit: 10})
	for index, expected := range parts {
		expected.Offset = uint64(10 * index)
		require.True(t, expected.EqualVT(s.readLayout("first").Parts[index]), "part %d by range", expected.Number)
		require.True(t, expected.EqualVT(withLayout.Parts[index]), "part %d with the object", expected.Number)
	}

	s.createUpload("second")
	s.completeUpload("second", s.putPart(long, "second", 1, 4))
	s.requireReferencedExtents(4)
	require.Equal(t, metadata.Status_STATUS_OBJECT_REPLACED, s.readLayout("first").Status)
	s.run(metadata.Operation_OPERATION_DELETE_OBJECT, &metadata.Command{})
	s.run(metadata.Operation_OPERATION_DROP_LAYOUT, &metadata.Command{})
	require.Empty(t, s.tables[metadata.PartTable])
	require.Empty(t, s.tables[metadata.LayoutTable])
}

func TestLocatedMoveReadsOnlyItsRow(t *testing.T) {
	s, key := &uploadScript{memoryShard: newMemoryShard(t)}, encodeTestKey("key")
	for index := range uint32(1000) {
		require.NoError(t, s.Set(metadata.PartTable, keys.EncodePart(key, []byte("other"), index), metadata.EncodeRecord(makeTestPart(9))))
	}
	s.createUpload("id")
	s.completeUpload("id", s.putPart(metadata.Operation_OPERATION_PUT_LONG_PART, "id", 1, 1), s.putPart(metadata.Operation_OPERATION_PUT_PART, "id", 2, 2))
	for _, id := range []extent.ID{1, 2} {
		move := makeMove(0, "key", id, id+2)
		move.Moves[0].Row = s.checkLiveness("key", id, false).RowLocators[0]
		s.stepCount = 0
		s.run(metadata.Operation_OPERATION_MOVE_LOCATED_SEGMENTS, move)
		require.Zero(t, s.stepCount)

		s.sequence++
		move.Sequence = s.sequence
		s.requireStatus(metadata.Status_STATUS_CONFLICT, move)
		for _, row := range [][]byte{nil, {metadata.MainTable, 0}, {metadata.PartTable, 'x'}} {
			s.sequence++
			move.Sequence, move.Moves[0].Row = s.sequence, row
			s.requireStatus(metadata.Status_STATUS_INVALID_REQUEST, move)
		}
	}
	s.requireReferencedExtents(3, 4, 9)
}

func TestReferencePageEndsAfterAnySegmentRow(t *testing.T) {
	s := &uploadScript{memoryShard: newMemoryShard(t)}
	s.createUpload("id")
	parts := []*metadata.Part{s.putPart(metadata.Operation_OPERATION_PUT_PART, "id", 1, 1)}
	for number := uint32(2); number <= 4; number++ {
		parts = append(parts, s.putPart(metadata.Operation_OPERATION_PUT_LONG_PART, "id", number, extent.ID(number)))
	}
	s.requireStatus(metadata.Status_STATUS_OK, makePut(100, "later", "content", makeTestPart(5)))
	var pages [][]uint64
	for position := encodeTestKey(""); len(position) > 0; {
		response := s.read(&metadata.ReadRequest{Query: metadata.Query_QUERY_REFERENCED_EXTENTS, Key: position, Limit: 1})
		if pages, position = append(pages, response.ExtentIds), response.ResumeKey; len(pages) == 1 {
			s.completeUpload("id", parts...)
		}
	}
	require.Equal(t, [][]uint64{{1, 2}, {3}, {4}, {5}, nil}, pages)
}
