package reclaim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

// ExpireUploads aborts the uploads of shard that have had no new part since idleSince, and those
// whose bucket was deleted. It returns their number.
func (r *Reclaimer) ExpireUploads(ctx context.Context, shard *topology.Shard, idleSince *metadata.ActivityTime) (abortedCount int, err error) {
	request := table.NewPageRequest(metadata.UploadTable, keys.GetObjectSpan().Intersect(routing.GetSpan(shard)))
	err = r.shards.ReadPages(ctx, request, func(response *metadata.ReadResponse) error {
		commands, err := r.buildAborts(ctx, response.Rows, idleSince)
		for chunk := range slices.Chunk(commands, maxUploadsPerEntry) {
			for _, result := range r.shards.CommitAll(ctx, chunk) {
				if result == nil {
					abortedCount++
				} else if !errors.Is(result, metadata.ErrConflict) && !errors.Is(result, metadata.ErrNoSuchUpload) {
					err = result
				}
			}
			if err != nil {
				break
			}
		}
		return err
	})
	return abortedCount, err
}

// buildAborts lists the buckets after the uploads were read, so a bucket that is absent was deleted.
func (r *Reclaimer) buildAborts(ctx context.Context, uploadRows []*metadata.KeyValue, idleSince *metadata.ActivityTime) (commands []*metadata.Command, err error) {
	if len(uploadRows) == 0 {
		return nil, nil
	}
	buckets, err := r.shards.ListBuckets(ctx)
	if err != nil {
		return nil, err
	}
	for _, row := range uploadRows {
		upload := &metadata.Upload{}
		if err := metadata.DecodeRecord(row.Value, upload); err != nil {
			return nil, fmt.Errorf("upload row %q: %w", row.Key, err)
		}
		command := &metadata.Command{Operation: metadata.Operation_OPERATION_ABORT_UPLOAD, Key: keys.TrimSuffix(row.Key), UploadId: upload.Id, IdleSince: idleSince}
		bucketID, _ := keys.GetBucketID(row.Key)
		if !slices.ContainsFunc(buckets, func(bucket *metadata.Bucket) bool { return bucket.Id == bucketID }) {
			command.IdleSince = &metadata.ActivityTime{UnixMilliseconds: math.MaxInt64, Epoch: math.MaxUint32}
		}
		if !command.IdleSince.IsBefore(upload.CreatedTime, upload.Epoch) {
			commands = append(commands, command)
		}
	}
	return commands, nil
}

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
