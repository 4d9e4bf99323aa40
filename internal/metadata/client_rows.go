package metadata

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

const rowsPerPage = 1000

var _ extent.Table = (*Client)(nil)

// getRow returns version 0 if the row is absent.
func (c *Client) getRow(ctx context.Context, table journal.Table, key []byte) (payload []byte, version uint64, err error) {
	response, err := c.read(ctx, &ReadRequest{Query: Query_QUERY_ROW, Table: uint32(table), Key: key})
	if err != nil {
		return nil, 0, err
	}
	version, payload, err = decodeNumbered(response.Value)
	return payload, version, err
}

// newRowDeletion returns a command that deletes a row, unless its NewVersion is set afterwards.
func newRowDeletion(key []byte, expectedVersion uint64) *Command {
	return &Command{Operation: Operation_OPERATION_SWAP_ROW, Key: key, ExpectedVersion: expectedVersion}
}

// newRowSwap stores record under a random version, because a counter would repeat after the row is
// deleted and created again.
func newRowSwap(key []byte, expectedVersion uint64, record message) *Command {
	command := newRowDeletion(key, expectedVersion)
	command.NewVersion, command.Value = rand.Uint64()|1, encodeMessage(record)
	return command
}

func newRowPageRequest(table journal.Table, span keys.Span) *ReadRequest {
	return &ReadRequest{Query: Query_QUERY_ROW_PAGE, Table: uint32(table), Key: span.Start, EndKey: span.End, Limit: rowsPerPage}
}

func (c *Client) scanVersionedRows(ctx context.Context, span keys.Span, visit func(payload []byte, version uint64) error) error {
	return c.readPages(ctx, newRowPageRequest(mainTable, span), func(response *ReadResponse) error {
		for _, row := range response.Rows {
			version, payload, err := decodeNumbered(row.Value)
			if err == nil {
				err = visit(payload, version)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// GetRootRow returns a row of the root shard. Version 0 means that it is absent.
func (c *Client) GetRootRow(ctx context.Context, name string) (value []byte, version uint64, err error) {
	return c.getRow(ctx, mainTable, keys.EncodeRootRow(name))
}

// SwapRootRow stores value if the row has expectedVersion, and otherwise returns ErrConflict.
func (c *Client) SwapRootRow(ctx context.Context, name string, expectedVersion uint64, value []byte) (newVersion uint64, err error) {
	command := newRowDeletion(keys.EncodeRootRow(name), expectedVersion)
	command.NewVersion, command.Value = expectedVersion+1, value
	if err := c.commit(ctx, command); err != nil {
		return 0, err
	}
	return command.NewVersion, nil
}

func decodeExtentRow(payload []byte, version uint64) (*extent.Row, error) {
	row := &extent.Row{}
	err := row.UnmarshalVT(payload)
	row.Version = version
	return row, err
}

// CreateExtent implements extent.Table.
func (c *Client) CreateExtent(ctx context.Context, row *extent.Row) error {
	err := c.commit(ctx, newExtentSwap(extent.ID(row.Id), 0, row))
	if errors.Is(err, ErrConflict) {
		return extent.ErrExists
	}
	return err
}

// GetExtent implements extent.Table.
func (c *Client) GetExtent(ctx context.Context, id extent.ID) (*extent.Row, error) {
	payload, version, err := c.getRow(ctx, mainTable, keys.EncodeExtent(uint64(id)))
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
		if err := c.commit(ctx, newExtentSwap(id, version, row)); !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// newExtentSwap deletes the row if row is nil. It keeps the sample out of the row, because repair
// scans the rows often.
func newExtentSwap(id extent.ID, expectedVersion uint64, row *extent.Row) *Command {
	key := keys.EncodeExtent(uint64(id))
	if row == nil {
		return newRowDeletion(key, expectedVersion)
	}
	stored := row.CloneVT()
	stored.Version, stored.Sample = 0, nil
	command := newRowSwap(key, expectedVersion, stored)
	command.Attachment = encodeMessage(row.Sample)
	return command
}

// GetExtentSample returns the last sample that was stored with an extent's row, or an empty one.
func (c *Client) GetExtentSample(ctx context.Context, id extent.ID) (*extent.Sample, error) {
	payload, _, err := c.getRow(ctx, attachmentTable, keys.EncodeExtent(uint64(id)))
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

// GetLedExtentShards returns the shards of the extent table that store, which may be nil, leads.
func GetLedExtentShards(store *journal.Store) []*topology.Shard {
	return getLedShards(store, keys.GetExtentSpan())
}

// GetLedObjectShards returns the shards of objects that store, which may be nil, leads.
func GetLedObjectShards(store *journal.Store) []*topology.Shard {
	return getLedShards(store, keys.GetObjectSpan())
}

func getLedShards(store *journal.Store, span keys.Span) (shards []*topology.Shard) {
	if store == nil {
		return nil
	}
	for _, replica := range store.Replicas() {
		if status := replica.Status(); status.IsLeader && !span.Intersect(routing.GetSpan(status.Shard)).IsEmpty() {
			shards = append(shards, status.Shard)
		}
	}
	return shards
}
