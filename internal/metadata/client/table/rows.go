// Package table reads and replaces the versioned rows of the journal: buckets, extents and the cluster map. Each
// change is a compare-and-set on the version of one row.
package table

import (
	"context"
	"math/rand/v2"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// Shards sends requests to the leader of their key, and retries them until the context ends.
type Shards interface {
	Read(ctx context.Context, request *metadata.ReadRequest) (*metadata.ReadResponse, error)
	// ReadPages repeats request from each reply's resume key.
	ReadPages(ctx context.Context, request *metadata.ReadRequest, visit func(*metadata.ReadResponse) error) error
	Commit(ctx context.Context, command *metadata.Command) error
}

// RowsPerPage is the limit of a request for a page.
const RowsPerPage = 1000

// GetRow returns version 0 if the row is absent.
func GetRow(ctx context.Context, shards Shards, table journal.Table, key []byte) (payload []byte, version uint64, err error) {
	response, err := shards.Read(ctx, &metadata.ReadRequest{Query: metadata.Query_QUERY_ROW, Table: uint32(table), Key: key})
	if err != nil {
		return nil, 0, err
	}
	version, payload, err = metadata.DecodeNumbered(response.Value)
	return payload, version, err
}

// NewDeletion returns a command that deletes a row, unless its NewVersion is set afterwards.
func NewDeletion(key []byte, expectedVersion uint64) *metadata.Command {
	return &metadata.Command{Operation: metadata.Operation_OPERATION_SWAP_ROW, Key: key, ExpectedVersion: expectedVersion}
}

// NewSwap stores record under a random version, because a counter would repeat after the row is
// deleted and created again.
func NewSwap(key []byte, expectedVersion uint64, record metadata.Message) *metadata.Command {
	command := NewDeletion(key, expectedVersion)
	command.NewVersion, command.Value = rand.Uint64()|1, metadata.EncodeMessage(record)
	return command
}

// NewPageRequest returns the request for the first page of span.
func NewPageRequest(table journal.Table, span keys.Span) *metadata.ReadRequest {
	return &metadata.ReadRequest{Query: metadata.Query_QUERY_ROW_PAGE, Table: uint32(table), Key: span.Start, EndKey: span.End, Limit: RowsPerPage}
}

// ScanRows visits the rows in span, one page at a time.
func ScanRows(ctx context.Context, shards Shards, span keys.Span, visit func(payload []byte, version uint64) error) error {
	return shards.ReadPages(ctx, NewPageRequest(metadata.MainTable, span), func(response *metadata.ReadResponse) error {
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
