package client

import (
	"context"
	"errors"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

var _ extent.Table = (*Client)(nil)

func decodeExtentRow(payload []byte, version uint64) (*extent.Row, error) {
	row := &extent.Row{}
	err := row.UnmarshalVT(payload)
	row.Version = version
	return row, err
}

// CreateExtent implements extent.Table.
func (c *Client) CreateExtent(ctx context.Context, row *extent.Row) error {
	err := c.commit(ctx, newExtentSwap(extent.ID(row.Id), 0, row))
	if errors.Is(err, metadata.ErrConflict) {
		return extent.ErrExists
	}
	return err
}

// GetExtent implements extent.Table.
func (c *Client) GetExtent(ctx context.Context, id extent.ID) (*extent.Row, error) {
	payload, version, err := c.getRow(ctx, metadata.MainTable, keys.EncodeExtent(uint64(id)))
	if err != nil {
		return nil, err
	}
	if version == 0 {
		return nil, extent.ErrNotFound
	}
	return decodeExtentRow(payload, version)
}

// UpdateExtent implements extent.Table.
func (c *Client) UpdateExtent(ctx context.Context, id extent.ID, update func(*extent.Row) (*extent.Row, error)) error {
	for {
		row, err := c.GetExtent(ctx, id)
		if err != nil {
			return err
		}
		version := row.Version
		if row, err = update(row); err != nil {
			return err
		}
		if err := c.commit(ctx, newExtentSwap(id, version, row)); !errors.Is(err, metadata.ErrConflict) {
			return err
		}
	}
}

// newExtentSwap deletes the row if row is nil. It keeps the sample out of the row, because repair
// scans the rows often.
func newExtentSwap(id extent.ID, expectedVersion uint64, row *extent.Row) *metadata.Command {
	key := keys.EncodeExtent(uint64(id))
	if row == nil {
		return newRowDeletion(key, expectedVersion)
	}
	stored := row.CloneVT()
	stored.Version, stored.Sample = 0, nil
	command := newRowSwap(key, expectedVersion, stored)
	command.Attachment = metadata.EncodeMessage(row.Sample)
	return command
}

// GetExtentSample returns the last sample that was stored with an extent's row, or an empty one.
func (c *Client) GetExtentSample(ctx context.Context, id extent.ID) (*extent.Sample, error) {
	payload, _, err := c.getRow(ctx, metadata.AttachmentTable, keys.EncodeExtent(uint64(id)))
	if err != nil {
		return nil, err
	}
	sample := &extent.Sample{}
	return sample, sample.UnmarshalVTUnsafe(payload)
}

// ScanExtents visits the extent rows in the range of shard, or all of them if shard is nil. It reads
// one page at a time, so visit may block and may use the client.
func (c *Client) ScanExtents(ctx context.Context, shard *topology.Shard, visit func(*extent.Row) error) error {
	span := keys.GetExtentSpan().Intersect(keys.Span{Start: shard.GetStartKey(), End: shard.GetEndKey()})
	return c.scanVersionedRows(ctx, span, func(payload []byte, version uint64) error {
		row, err := decodeExtentRow(payload, version)
		if err != nil {
			return err
		}
		return visit(row)
	})
}
