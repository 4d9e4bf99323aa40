package client

import (
	"context"
	"math/rand/v2"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

const rowsPerPage = 1000

// getRow returns version 0 if the row is absent.
func (c *Client) getRow(ctx context.Context, table journal.Table, key []byte) (payload []byte, version uint64, err error) {
	response, err := c.read(ctx, &metadata.ReadRequest{Query: metadata.Query_QUERY_ROW, Table: uint32(table), Key: key})
	if err != nil {
		return nil, 0, err
	}
	version, payload, err = metadata.DecodeNumbered(response.Value)
	return payload, version, err
}

// newRowDeletion returns a command that deletes a row, unless its NewVersion is set afterwards.
func newRowDeletion(key []byte, expectedVersion uint64) *metadata.Command {
	return &metadata.Command{Operation: metadata.Operation_OPERATION_SWAP_ROW, Key: key, ExpectedVersion: expectedVersion}
}

// newRowSwap stores record under a random version, because a counter would repeat after the row is
// deleted and created again.
func newRowSwap(key []byte, expectedVersion uint64, record metadata.Message) *metadata.Command {
	command := newRowDeletion(key, expectedVersion)
	command.NewVersion, command.Value = rand.Uint64()|1, metadata.EncodeMessage(record)
	return command
}

func newRowPageRequest(table journal.Table, span keys.Span) *metadata.ReadRequest {
	return &metadata.ReadRequest{Query: metadata.Query_QUERY_ROW_PAGE, Table: uint32(table), Key: span.Start, EndKey: span.End, Limit: rowsPerPage}
}

func (c *Client) scanVersionedRows(ctx context.Context, span keys.Span, visit func(payload []byte, version uint64) error) error {
	return c.readPages(ctx, newRowPageRequest(metadata.MainTable, span), func(response *metadata.ReadResponse) error {
		for _, row := range response.Rows {
			version, payload, err := metadata.DecodeNumbered(row.Value)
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
	return c.getRow(ctx, metadata.MainTable, keys.EncodeRootRow(name))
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

// encodeMapPageKey returns the key of a page of the cluster map. The row's value is the hash. The content is
// its attachment, so that a listing does not read it.
func encodeMapPageKey(hash string) []byte { return keys.EncodeRootRow("map-page/" + hash) }

// ListMapPages returns the row version of each stored page of the cluster map, by the page's hash.
func (c *Client) ListMapPages(ctx context.Context) (map[string]uint64, error) {
	versions := map[string]uint64{}
	span := keys.Span{Start: encodeMapPageKey(""), End: keys.AdvancePastPrefix(encodeMapPageKey(""))}
	return versions, c.scanVersionedRows(ctx, span, func(hash []byte, version uint64) error {
		versions[string(hash)] = version
		return nil
	})
}

// GetMapPage returns no bytes if the page is absent.
func (c *Client) GetMapPage(ctx context.Context, hash string) ([]byte, error) {
	content, _, err := c.getRow(ctx, metadata.AttachmentTable, encodeMapPageKey(hash))
	return content, err
}

// SwapMapPage stores a page if its row has expectedVersion, and otherwise returns ErrConflict. Version 0 stands
// for an absent row.
func (c *Client) SwapMapPage(ctx context.Context, hash string, expectedVersion, newVersion uint64, content []byte) error {
	command := newRowDeletion(encodeMapPageKey(hash), expectedVersion)
	command.NewVersion, command.Value, command.Attachment = newVersion, []byte(hash), content
	return c.commit(ctx, command)
}
