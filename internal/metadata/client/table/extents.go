package table

import (
	"context"
	"errors"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// Extents is the table of all extents.
type Extents struct{ shards Shards }

var _ extent.Table = (*Extents)(nil)

// NewExtents returns the extent table behind shards.
func NewExtents(shards Shards) *Extents { return &Extents{shards} }

func decodeExtentRow(payload []byte, version uint64) (*extent.Row, error) {
	row := &extent.Row{}
	err := row.UnmarshalVT(payload)
	row.Version = version
	return row, err
}

// CreateExtent implements extent.Table.
func (e *Extents) CreateExtent(ctx context.Context, row *extent.Row) error {
	err := e.shards.Commit(ctx, newExtentSwap(extent.ID(row.Id), 0, row))
	if errors.Is(err, metadata.ErrConflict) {
		return extent.ErrExists
	}
	return err
}

// GetExtent implements extent.Table.
func (e *Extents) GetExtent(ctx context.Context, id extent.ID) (*extent.Row, error) {
	payload, version, err := GetRow(ctx, e.shards, metadata.MainTable, keys.EncodeExtent(uint64(id)))
	if err != nil {
		return nil, err
	}
	return DecodeExtent(payload, version)
}

// DecodeExtent returns the result of GetExtent for a stored row.
func DecodeExtent(payload []byte, version uint64) (*extent.Row, error) {
	if version == 0 {
		return nil, extent.ErrNotFound
	}
	row, err := decodeExtentRow(payload, version)
	if err == nil {
		err = row.CheckFormat()
	}
	if err != nil {
		return nil, err
	}
	return row, nil
}

// UpdateExtent implements extent.Table.
func (e *Extents) UpdateExtent(ctx context.Context, id extent.ID, update func(*extent.Row) (*extent.Row, error)) error {
	for {
		row, err := e.GetExtent(ctx, id)
		if err != nil {
			return err
		}
		version := row.Version
		if row, err = update(row); err != nil {
			return err
		}
		if err := e.shards.Commit(ctx, newExtentSwap(id, version, row)); !errors.Is(err, metadata.ErrConflict) {
			return err
		}
	}
}

// newExtentSwap deletes the row if row is nil. It keeps the sample out of the row, because repair
// scans the rows often.
func newExtentSwap(id extent.ID, expectedVersion uint64, row *extent.Row) *metadata.Command {
	key := keys.EncodeExtent(uint64(id))
	if row == nil {
		return NewDeletion(key, expectedVersion)
	}
	stored := row.CloneVT()
	stored.Version, stored.Sample = 0, nil
	command := NewSwap(key, expectedVersion, stored)
	command.Attachment = metadata.EncodeMessage(row.Sample)
	return command
}

// GetExtentSample returns the last sample that was stored with an extent's row, or an empty one.
func (e *Extents) GetExtentSample(ctx context.Context, id extent.ID) (*extent.Sample, error) {
	payload, _, err := GetRow(ctx, e.shards, metadata.AttachmentTable, keys.EncodeExtent(uint64(id)))
	if err != nil {
		return nil, err
	}
	sample := &extent.Sample{}
	return sample, sample.UnmarshalVTUnsafe(payload)
}

// ScanExtents visits the extent rows in the range of shard, or all of them if shard is nil. It reads
// one page at a time, so visit may block and may use the client. It must call Row.CheckFormat.
func (e *Extents) ScanExtents(ctx context.Context, shard *topology.Shard, visit func(*extent.Row) error) error {
	span := keys.GetExtentSpan().Intersect(keys.Span{Start: shard.GetStartKey(), End: shard.GetEndKey()})
	return ScanRows(ctx, e.shards, span, func(payload []byte, version uint64) error {
		row, err := decodeExtentRow(payload, version)
		if err != nil {
			return err
		}
		return visit(row)
	})
}
