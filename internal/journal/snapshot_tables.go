package journal

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// An ingestion blocks every write to the database, and first flushes the memtables if one has a key within the bounds of a
// file. The spans of a shard lie between those of other shards, so the receiver of a snapshot ingests a separate table for
// each span. See journal/decisions/pauses-of-shard-changes.md.

// spanTable replaces the contents of bounds. data is an sstable, or nil if bounds is to be empty.
type spanTable struct {
	bounds span
	data   []byte
}

func (d *database) newTableWriter() (*sstable.Writer, *objstorage.MemObj) {
	file := &objstorage.MemObj{}
	return sstable.NewWriter(file, d.options.MakeWriterOptions(0, d.TableFormat())), file
}

// splitSnapshotFile returns one table for each range deletion of file. Those cover all its rows.
func (d *database) splitSnapshotFile(file []byte) ([]spanTable, error) {
	reader, err := sstable.NewMemReader(file, d.options.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	tables, err := listDeletedSpans(reader)
	if err != nil {
		return nil, err
	}
	if len(tables) == 1 {
		return []spanTable{{tables[0].bounds, file}}, nil
	}
	for index := range tables {
		if tables[index].data, err = d.copySpan(reader, tables[index].bounds); err != nil {
			return nil, err
		}
	}
	return tables, nil
}

func listDeletedSpans(reader *sstable.Reader) (tables []spanTable, err error) {
	deletions, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil {
		return nil, err
	}
	if deletions == nil {
		return nil, errors.New("journal: the snapshot file has no range deletion")
	}
	defer deletions.Close()
	deletion, err := deletions.First()
	for ; deletion != nil; deletion, err = deletions.Next() {
		tables = append(tables, spanTable{bounds: span{bytes.Clone(deletion.Start), bytes.Clone(deletion.End)}})
	}
	return tables, err
}

// copySpan returns an sstable that deletes bounds and sets the rows that reader has there, or nil if it has none.
func (d *database) copySpan(reader *sstable.Reader, bounds span) ([]byte, error) {
	rows, err := reader.NewIter(sstable.NoTransforms, bounds.lower, bounds.upper, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	row := rows.SeekGE(bounds.lower, 0)
	if row == nil {
		return nil, errors.Join(rows.Error(), rows.Close())
	}
	writer, file := d.newTableWriter()
	for ; row != nil && err == nil; row = rows.Next() {
		var value []byte
		if value, _, err = row.Value(nil); err == nil {
			err = writer.Set(row.K.UserKey, value)
		}
	}
	err = errors.Join(err, rows.Error(), rows.Close(), writer.DeleteRange(bounds.lower, bounds.upper), writer.Close())
	return file.Data(), err
}

// listDeletionTables returns a table for each of emptySpans in which the database has a row. Its deletions there must be durable.
func (d *database) listDeletionTables(emptySpans []span) (tables []spanTable, err error) {
	iterator, err := d.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	for _, bounds := range emptySpans {
		iterator.SetBounds(bounds.lower, bounds.upper)
		if iterator.First() {
			writer, file := d.newTableWriter()
			err = errors.Join(writer.DeleteRange(bounds.lower, bounds.upper), writer.Close())
			tables = append(tables, spanTable{bounds, file.Data()})
		}
		if err = errors.Join(err, iterator.Error()); err != nil {
			return nil, fmt.Errorf("check the span [%q, %q): %w", bounds.lower, bounds.upper, err)
		}
	}
	return tables, nil
}
