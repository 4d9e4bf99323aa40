package reclaim

import (
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

// DropUnusedLayouts deletes the layout rows that overwritten and deleted objects left in shard, and
// returns the number of keys that had any.
func (r *Reclaimer) DropUnusedLayouts(ctx context.Context, shard *topology.Shard) (keyCount int, err error) {
	span := keys.GetObjectSpan().Intersect(routing.GetSpan(shard))
	request := &metadata.ReadRequest{Query: metadata.Query_QUERY_UNUSED_LAYOUTS, Key: span.Start, EndKey: span.End, Limit: table.RowsPerPage}
	err = r.shards.ReadPages(ctx, request, func(response *metadata.ReadResponse) error {
		for _, row := range response.Rows {
			// One key can have 10,000 rows, so each gets its own journal entry.
			if err := r.shards.Commit(ctx, &metadata.Command{Operation: metadata.Operation_OPERATION_DROP_LAYOUT, Key: row.Key}); err != nil {
				return err
			}
			keyCount++
		}
		return nil
	})
	return keyCount, err
}
