package metadata

import (
	"slices"

	"github.com/tyto-store/tyto/internal/journal"
)

// RowLocator names one of a key's rows in the part, layout or content table: the table in one byte, and then what the
// row's key adds to the object's. It is empty for the object's own row.
type RowLocator []byte

// NewRowLocator copies its arguments.
func NewRowLocator(table journal.Table, objectKey, rowKey []byte) RowLocator {
	if table == MainTable {
		return nil
	}
	return append([]byte{table}, rowKey[len(objectKey):]...)
}

// IsValid reports whether the other methods may be called.
func (l RowLocator) IsValid() bool {
	return len(l) > 1 && (l.GetTable() == PartTable || l.GetTable() == LayoutTable || l.GetTable() == ContentTable)
}

// GetTable returns the table of the row.
func (l RowLocator) GetTable() journal.Table { return l[0] }

// GetKey returns the key of the row.
func (l RowLocator) GetKey(objectKey []byte) []byte { return slices.Concat(objectKey, l[1:]) }
