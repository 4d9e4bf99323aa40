package usage

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/writelog"
)

// shardCounter has the sums of the rows of one state of a shard, up to a cursor. A scan advances the cursor, and
// applyWrites advances the state. So no state is needed for longer than one step, however large the shard is.
type shardCounter struct {
	span keys.Span
	// The cursor is cursorKey in writelog.Tables[tableIndex]. It is past the last table once the scan is complete.
	tableIndex int
	cursorKey  []byte
	buckets    map[uint64]*Counts
}

func newShardCounter(span keys.Span) *shardCounter {
	return &shardCounter{span: span, cursorKey: span.Start, buckets: map[uint64]*Counts{}}
}

func (c *shardCounter) isComplete() bool { return c.tableIndex == len(writelog.Tables) }

func (c *shardCounter) addRow(table journal.Table, key, value []byte, sign int64) {
	bucketID, _ := keys.GetBucketID(key)
	counts := c.buckets[bucketID]
	if counts == nil {
		counts = &Counts{}
		c.buckets[bucketID] = counts
	}
	if counts.addRow(table, value, sign); sign < 0 && counts.SizeVT() == 0 {
		delete(c.buckets, bucketID)
	}
}

// addRows adds up to maxRowCount rows of span. It returns their number, and the key of the next row or nil.
func (c *shardCounter) addRows(reader journal.Reader, table journal.Table, span keys.Span, sign int64, maxRowCount int) (rowCount int, nextKey []byte, err error) {
	iterator, err := reader.NewIterator(table, span.Start, span.End)
	if err != nil {
		return 0, nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if rowCount == maxRowCount {
			return rowCount, bytes.Clone(iterator.Key()), nil
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return rowCount, nil, err
		}
		c.addRow(table, iterator.Key(), value, sign)
		rowCount++
	}
	return rowCount, nil, nil
}

// advanceScan counts up to maxRowCount further rows of the current state, and returns their number.
func (c *shardCounter) advanceScan(current journal.Reader, maxRowCount int) (scannedCount int, _ error) {
	for !c.isComplete() {
		rowCount, nextKey, err := c.addRows(current, writelog.Tables[c.tableIndex], keys.Span{Start: c.cursorKey, End: c.span.End}, 1, maxRowCount-scannedCount)
		if scannedCount, c.cursorKey = scannedCount+rowCount, nextKey; err != nil || nextKey != nil {
			return scannedCount, err
		}
		c.tableIndex, c.cursorKey = c.tableIndex+1, c.span.Start
	}
	return scannedCount, nil
}

// getCountedSpan returns the part of table before the cursor.
func (c *shardCounter) getCountedSpan(table journal.Table) keys.Span {
	switch index := slices.Index(writelog.Tables[:], table); {
	case index < c.tableIndex || failpoint.IsEnabled("count-writes-after-cursor"):
		return c.span
	case index == c.tableIndex:
		return keys.Span{Start: c.span.Start, End: c.cursorKey}
	}
	return keys.Span{Start: c.span.Start, End: c.span.Start}
}

// applyWrites takes the counts from the previous state to the current one. writes must cover their differences, and may overlap.
func (c *shardCounter) applyWrites(previous, current journal.Reader, writes []writelog.Write) error {
	slices.SortFunc(writes, func(left, right writelog.Write) int {
		return cmp.Or(cmp.Compare(left.Table, right.Table), strings.Compare(left.Key, right.Key))
	})
	var remaining keys.Span
	for index, write := range writes {
		if index == 0 || write.Table != writes[index-1].Table {
			remaining = c.getCountedSpan(write.Table)
		}
		written := keys.Span{Start: []byte(write.Key), End: []byte(write.EndKey)}
		if write.EndKey == "" {
			written.End = keys.GetSuccessor(written.Start)
		}
		if written = written.Intersect(remaining); written.IsEmpty() {
			continue
		}
		remaining.Start = written.End
		if err := errors.Join(c.addWritten(previous, write, written, -1), c.addWritten(current, write, written, 1)); err != nil {
			return err
		}
	}
	return nil
}

// addWritten looks a single row up, because a seek would step over every deleted row that follows it.
func (c *shardCounter) addWritten(reader journal.Reader, write writelog.Write, span keys.Span, sign int64) error {
	if write.EndKey != "" {
		_, _, err := c.addRows(reader, write.Table, span, sign, -1)
		return err
	}
	value, found, err := reader.Get(write.Table, span.Start)
	if found {
		c.addRow(write.Table, span.Start, value, sign)
	}
	return err
}
