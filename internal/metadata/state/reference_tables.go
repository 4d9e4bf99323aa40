package state

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// referenceTable is a table whose rows reference bytes in extents.
type referenceTable struct {
	table  journal.Table
	newRow func() referenceRow
	// hasOneRowPerKey is true if the row's key is the object's. Otherwise the rows are in its keys.GetRowSpan.
	hasOneRowPerKey bool
	// getMoveScope returns the rows that one move examines, and the most that it may. If it is nil, a move examines all.
	getMoveScope func(*metadata.Command) (span keys.Span, maxRows int)
}

// referenceTables drives liveness, the reference scan and moves. Compaction deletes the bytes of a table that is missing here.
//
// Commands pass segments between tables, so a reader needs a snapshot. A move uses the reverse order, and so reads the parts
// of uploads only if it must.
var referenceTables = [...]referenceTable{
	{table: metadata.PartTable, newRow: newPartRow, getMoveScope: getPartMoveScope},
	{table: metadata.MainTable, newRow: newObjectRow, hasOneRowPerKey: true},
}

// layoutReferences has the rows that count only behind a row with external parts. They are visited right after it.
var layoutReferences = referenceTable{table: metadata.LayoutTable, newRow: newPartRow}

// contentReferences has the parts of noncurrent versions. A key can have millions, so readers page through them or look them
// up by write ID, and only a move that names a row changes one.
var contentReferences = referenceTable{table: metadata.ContentTable, newRow: newPartRow}

// referenceRow is a decoded row of a referenceTable.
type referenceRow interface {
	metadata.Message
	GetParts() []*metadata.Part
	GetExternalPartCount() uint32
	// recordMove is called before a row with a moved segment is stored.
	recordMove()
}

type objectRow struct{ metadata.Object }

func newObjectRow() referenceRow { return &objectRow{} }
func (r *objectRow) recordMove() { r.Revision++ }

func (r *objectRow) GetExternalPartCount() uint32 { return countLayoutRows(&r.Object) }

// GetParts omits a copy of the parts in the content table.
func (r *objectRow) GetParts() []*metadata.Part {
	if len(r.ContentId) > 0 {
		return nil
	}
	return r.Parts
}

type partRow struct{ metadata.Part }

func newPartRow() referenceRow                { return &partRow{} }
func (r *partRow) GetParts() []*metadata.Part { return []*metadata.Part{&r.Part} }
func (*partRow) GetExternalPartCount() uint32 { return 0 }
func (*partRow) recordMove()                  {}

func (t *referenceTable) getSpan(objectKey []byte) keys.Span {
	if t.hasOneRowPerKey {
		return keys.Span{Start: objectKey, End: keys.GetSuccessor(objectKey)}
	}
	return keys.GetRowSpan(objectKey)
}

// scanRows visits the rows in span, one at a time. The arguments of visit are valid only during the visit.
func (t *referenceTable) scanRows(reader journal.Reader, span keys.Span, visit func(key []byte, row referenceRow) error) error {
	decodeRow := func(key, value []byte) error {
		row := t.newRow()
		if err := metadata.DecodeRecord(value, row); err != nil {
			return err
		}
		return visit(key, row)
	}
	if !t.hasOneRowPerKey {
		return scanRows(reader, t.table, span, decodeRow)
	}
	value, found, err := reader.Get(t.table, span.Start)
	if err != nil || !found {
		return err
	}
	return decodeRow(span.Start, value)
}

// referenceReader answers for keys in ascending order, from one iterator on each of scannedTables.
type referenceReader struct {
	reader    journal.Reader
	iterators []journal.Iterator
}

// scannedTables has the tables in which a key can have a reference without having a row in another.
var scannedTables = append(referenceTables[:], contentReferences)

func (r *referenceReader) getIterator(table journal.Table) journal.Iterator {
	return r.iterators[slices.IndexFunc(scannedTables, func(t referenceTable) bool { return t.table == table })]
}

func openReferenceReader(reader journal.Reader, startKey []byte) (*referenceReader, error) {
	r := &referenceReader{reader: reader}
	for _, table := range scannedTables {
		iterator, err := reader.NewIterator(table.table, startKey, nil)
		if err != nil {
			return nil, errors.Join(err, r.close())
		}
		r.iterators = append(r.iterators, iterator)
	}
	return r, nil
}

func (r *referenceReader) close() (err error) {
	for _, iterator := range slices.Backward(r.iterators) {
		err = errors.Join(err, iterator.Close())
	}
	return err
}

// findNextKey returns the first object key from position on that has a row in one of scannedTables, or nil.
func (r *referenceReader) findNextKey(position []byte) (objectKey []byte, err error) {
	for index, iterator := range r.iterators {
		isSkipped := scannedTables[index].table == metadata.PartTable && failpoint.IsEnabled("reference-scan-skips-uploads")
		if iterator.SeekGE(position) && !isSkipped {
			if key := keys.TrimSuffix(iterator.Key()); objectKey == nil || bytes.Compare(key, objectKey) < 0 {
				objectKey = key
			}
		}
		err = errors.Join(err, iterator.Error())
	}
	return bytes.Clone(objectKey), err
}

// partVisitor receives the parts that the rows of one key reference.
type partVisitor struct {
	// mayMatter, if not nil, returns false for the stored value of a Part that need not be decoded.
	mayMatter func(value []byte) bool
	// skipsSegmentRows leaves those to visitSegmentRows.
	skipsSegmentRows bool
	// writeIDs, if not nil, has the only write IDs that visitContent needs to find.
	writeIDs map[string]bool
	// visit's arguments are valid only during the call.
	visit func(table journal.Table, rowKey []byte, part *metadata.Part)
}

// visitParts visits every part that a row of objectKey references, except in the content table.
func (r *referenceReader) visitParts(objectKey []byte, visitor partVisitor) error {
	var visitRow func(*referenceTable, []byte, []byte) error
	visitRow = func(table *referenceTable, rowKey, value []byte) error {
		if !table.hasOneRowPerKey && visitor.mayMatter != nil && !visitor.mayMatter(value) {
			return nil
		}
		row := table.newRow()
		if err := metadata.DecodeRecord(value, row); err != nil {
			return err
		}
		for _, part := range row.GetParts() {
			visitor.visit(table.table, rowKey, part)
		}
		if row.GetExternalPartCount() == 0 {
			return nil
		}
		return scanRows(r.reader, layoutReferences.table, getLayoutSpan(objectKey, 0), func(key, value []byte) error {
			return visitRow(&layoutReferences, key, value)
		})
	}
	for index, iterator := range r.iterators[:len(referenceTables)] {
		table := &referenceTables[index]
		span := table.getSpan(objectKey)
		if table.table == metadata.PartTable && visitor.skipsSegmentRows {
			span.End = keys.GetSegmentRowSpan(objectKey).Start
		}
		for isValid := iterator.SeekGE(span.Start); isValid && span.IsBeforeEnd(iterator.Key()); isValid = !table.hasOneRowPerKey && iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err == nil {
				err = visitRow(table, iterator.Key(), value)
			}
			if err != nil {
				return err
			}
		}
		// A failed seek must not pass for an absent row, and the next seek would clear its error.
		if err := iterator.Error(); err != nil {
			return err
		}
	}
	return nil
}

// visitSegmentRows passes the segment rows in span, and then the content rows, which sort after them, to visit until that returns
// false. It returns the key to continue from, or span.End. No command takes a segment from these rows, so they can be read
// later than the key's others.
func (r *referenceReader) visitSegmentRows(span keys.Span, visit func(*metadata.Part) bool) (resumeKey []byte, err error) {
	for _, table := range [...]journal.Table{metadata.PartTable, metadata.ContentTable} {
		iterator := r.getIterator(table)
		if table == metadata.ContentTable && failpoint.IsEnabled("reference-scan-skips-versions") {
			continue
		}
		for isValid := iterator.SeekGE(span.Start); isValid && span.IsBeforeEnd(iterator.Key()); isValid = iterator.Next() {
			part := &metadata.Part{}
			if err := decodeCurrentRow(iterator, part); err != nil {
				return nil, err
			}
			if !visit(part) {
				return keys.GetSuccessor(iterator.Key()), nil
			}
		}
		if err := iterator.Error(); err != nil {
			return nil, err
		}
	}
	return span.End, nil
}

// visitContent visits the parts that objectKey has in the content table.
func (r *referenceReader) visitContent(objectKey []byte, visitor partVisitor) error {
	iterator, span := r.getIterator(metadata.ContentTable), keys.GetContentSpan(objectKey)
	if !iterator.SeekGE(span.Start) || !span.IsBeforeEnd(iterator.Key()) || failpoint.IsEnabled("liveness-skips-versions") {
		return iterator.Error()
	}
	visitRow := func(rowKey, value []byte) error {
		if !visitor.mayMatter(value) {
			return nil
		}
		part := &metadata.Part{}
		err := metadata.DecodeRecord(value, part)
		visitor.visit(metadata.ContentTable, rowKey, part)
		return err
	}
	for writeID := range visitor.writeIDs {
		rowKey := keys.EncodeContentPart(objectKey, []byte(writeID))
		value, found, err := r.reader.Get(metadata.ContentTable, rowKey)
		if found {
			err = errors.Join(err, visitRow(rowKey, value))
		}
		if err != nil {
			return err
		}
	}
	if visitor.writeIDs != nil {
		span.Start = keys.EncodeContentLayoutPrefix(objectKey, nil)
	}
	return scanRows(r.reader, metadata.ContentTable, span, visitRow)
}

// maxMoveScanRows is the most parts that an upload can have. Changing it needs a new protocol version.
const maxMoveScanRows = 10000

func getPartMoveScope(command *metadata.Command) (span keys.Span, maxRows int) {
	switch {
	case command.ProtocolVersion < metadata.BoundedMoveVersion:
		return keys.GetRowSpan(command.Key), math.MaxInt
	case len(command.UploadId) > 0:
		return getPartSpan(command), math.MaxInt
	}
	return keys.GetRowSpan(command.Key), maxMoveScanRows
}

// moveSegments is a compare-and-set on each location: a frame that is no longer referenced, or was
// already moved, is left alone.
func (s *Machine) moveSegments(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	s.uploads.remove(command)
	for _, table := range slices.Backward(referenceTables[:]) {
		isComplete, err := table.moveSegments(batch, command)
		if errors.Is(err, errMoveScopeExceeded) {
			return metadata.Status_STATUS_CONFLICT, nil
		}
		if err != nil || isComplete {
			return metadata.Status_STATUS_OK, err
		}
	}
	// A frame may have passed to the content table since the client located it.
	if len(command.UploadId) == 0 && s.keepsVersions(command) && !failpoint.IsEnabled("move-misses-replaced-version") {
		return metadata.Status_STATUS_CONFLICT, nil
	}
	return metadata.Status_STATUS_OK, nil
}

var errMoveScopeExceeded = errors.New("the key has more rows than one move examines")

// moveSegments returns true if the key's only row in t had every frame of command. A frame has one reference, so the
// other tables then need no reading.
func (t *referenceTable) moveSegments(batch journal.Batch, command *metadata.Command) (isComplete bool, err error) {
	span, maxRows := t.getSpan(command.Key), math.MaxInt
	if t.getMoveScope != nil {
		span, maxRows = t.getMoveScope(command)
	}
	err = t.scanRows(batch, span, func(key []byte, row referenceRow) error {
		if maxRows--; maxRows < 0 {
			return errStopScan
		}
		movedCount := 0
		for _, part := range row.GetParts() {
			movedCount += applyMoves(part, command.Moves)
		}
		if movedCount > 0 {
			row.recordMove()
			isComplete = t.hasOneRowPerKey && movedCount == len(command.Moves)
			if err := batch.Set(t.table, key, metadata.EncodeRecord(row)); err != nil || isComplete {
				return err
			}
		}
		if row.GetExternalPartCount() == 0 {
			return nil
		}
		_, err := layoutReferences.moveSegments(batch, command)
		return err
	})
	if err == nil && maxRows < 0 {
		err = errMoveScopeExceeded
	}
	return isComplete, err
}
