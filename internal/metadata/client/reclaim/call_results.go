package reclaim

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

// ExpireCallResults deletes the results of shard that were not stored after cutoff, with one journal entry for each page of rows.
func (r *Reclaimer) ExpireCallResults(ctx context.Context, shard *topology.Shard, cutoff *metadata.ActivityTime) error {
	request := table.NewPageRequest(metadata.CallTable, keys.GetObjectSpan().Intersect(routing.GetSpan(shard)))
	return r.shards.ReadPages(ctx, request, func(response *metadata.ReadResponse) error {
		var commands []*metadata.Command
		for _, row := range response.Rows {
			var result metadata.CallResult
			if err := metadata.DecodeRecord(row.Value, &result); err != nil {
				return fmt.Errorf("call result %q: %w", row.Key, err)
			}
			if cutoff.IsBefore(result.StoredTime, result.Epoch) {
				continue
			}
			objectKey, callID := keys.DecodeCallResult(row.Key)
			if len(commands) == 0 || !bytes.Equal(commands[len(commands)-1].Key, objectKey) {
				commands = append(commands, &metadata.Command{
					Operation: metadata.Operation_OPERATION_EXPIRE_CALL_RESULTS, Key: objectKey, IdleSince: cutoff,
				})
			}
			command := commands[len(commands)-1]
			command.CallIds = append(command.CallIds, callID)
		}
		return cmp.Or(r.shards.CommitAll(ctx, commands)...)
	})
}
