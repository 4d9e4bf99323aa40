package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// scanLocalRows visits the shard-local rows under prefix. value is valid only during the visit.
func scanLocalRows(reader localReader, prefix byte, visit func(id uint64, value []byte) error) error {
	return reader.ScanLocal([]byte{prefix}, func(key, value []byte) error {
		if len(key) != 9 {
			return fmt.Errorf("shard-local key %x has %d bytes, expected 9", key, len(key))
		}
		return visit(binary.BigEndian.Uint64(key[1:]), value)
	})
}

// localReader is the part of journal.Reader that reads shard-local state.
type localReader interface {
	GetLocal(key []byte) (value []byte, found bool, err error)
	ScanLocal(prefix []byte, visit func(key, value []byte) error) error
}

// getLocalNumber returns 0 if the row is absent.
func getLocalNumber(reader localReader, prefix byte, id uint64) (uint64, error) {
	value, _, err := reader.GetLocal(encodeLocalKey(prefix, id))
	if err != nil {
		return 0, err
	}
	number, _, err := metadata.DecodeNumbered(value)
	return number, err
}

func setLocalNumber(batch journal.Batch, prefix byte, id, number uint64) error {
	return batch.SetLocal(encodeLocalKey(prefix, id), metadata.EncodeNumbered(number, nil))
}

// getRecord returns nil if the row is absent.
func getRecord[T any, P interface {
	*T
	metadata.Message
}](reader journal.Reader, table journal.Table, key []byte) (P, error) {
	value, found, err := reader.Get(table, key)
	if err != nil || !found {
		return nil, err
	}
	record := P(new(T))
	return record, metadata.DecodeRecord(value, record)
}

// errStopScan ends scanRows without an error.
var errStopScan = errors.New("scan stopped")

// scanRows visits the shard's rows in span. The slices are valid only during the visit.
func scanRows(reader journal.Reader, table journal.Table, span keys.Span, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIterator(table, span.Start, span.End)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
		if err != nil {
			break
		}
	}
	if errors.Is(err, errStopScan) {
		err = nil
	}
	return errors.Join(err, iterator.Close())
}

// scanParts visits the rows in span of the part table or the layout table. It holds one row at a time, because
// the uploads of one key can have millions. The arguments of visit are valid only during the visit.
func scanParts(reader journal.Reader, table journal.Table, span keys.Span, visit func(key []byte, part *metadata.Part) error) error {
	return scanRows(reader, table, span, func(key, value []byte) error {
		part := &metadata.Part{}
		if err := metadata.DecodeRecord(value, part); err != nil {
			return err
		}
		return visit(key, part)
	})
}

// maxPointDeletes is the most rows that deleteRows deletes one by one. A range tombstone slows down later reads.
const maxPointDeletes = 64

// deleteRows deletes the rows in span with a bounded number of reads and writes.
func deleteRows(batch journal.Batch, table journal.Table, span keys.Span) error {
	var rowKeys [][]byte
	err := scanRows(batch, table, span, func(key, _ []byte) error {
		if rowKeys = append(rowKeys, bytes.Clone(key)); len(rowKeys) > maxPointDeletes {
			return errStopScan
		}
		return nil
	})
	if err == nil && len(rowKeys) > maxPointDeletes {
		return batch.DeleteRange(table, span.Start, span.End)
	}
	for index := 0; index < len(rowKeys) && err == nil; index++ {
		err = batch.Delete(table, rowKeys[index])
	}
	return err
}

func (s *Machine) swapVersionedRow(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	if keys.IsBucket(command.Key) && command.ProtocolVersion >= metadata.TimeFloorVersion {
		return s.swapBucketRow(batch, command)
	}
	return swapRow(batch, command)
}

func swapRow(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	value, _, err := batch.Get(metadata.MainTable, command.Key)
	if err != nil {
		return 0, err
	}
	version, _, err := metadata.DecodeNumbered(value)
	switch {
	case err != nil || version != command.ExpectedVersion:
		return metadata.Status_STATUS_CONFLICT, err
	case command.NewVersion == 0:
		return metadata.Status_STATUS_OK, errors.Join(batch.Delete(metadata.MainTable, command.Key), batch.Delete(metadata.AttachmentTable, command.Key))
	case len(command.Attachment) > 0:
		if err := batch.Set(metadata.AttachmentTable, command.Key, metadata.EncodeNumbered(command.NewVersion, command.Attachment)); err != nil {
			return 0, err
		}
	}
	return metadata.Status_STATUS_OK, batch.Set(metadata.MainTable, command.Key, metadata.EncodeNumbered(command.NewVersion, command.Value))
}
