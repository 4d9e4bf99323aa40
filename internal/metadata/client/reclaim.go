package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

// maxParallelShards bounds the concurrent requests of one liveness check or fence. A bucket deletion uses at least this limit.
const maxParallelShards = 16

// maxUploadsPerEntry bounds the work of one journal entry: an expiry or a move reads up to 10,000 rows of an upload.
const maxUploadsPerEntry = 8

// FindLiveFrames reports for each frame of extent id whether a record references it now. A frame
// that is not live can still become so. If the frames have write IDs, it sets the Relocation of each.
func (c *Client) FindLiveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame) ([]bool, error) {
	return c.checkFrames(ctx, id, frames, false)
}

// FenceAndFindLiveFrames is like FindLiveFrames, but first makes each frame's shard refuse new
// references into the extent. So a frame that is not live never will be (I12).
func (c *Client) FenceAndFindLiveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame) ([]bool, error) {
	return c.checkFrames(ctx, id, frames, true)
}

func getOwnerKey(frame *extent.Frame) []byte {
	return keys.EncodeObject(frame.Owner.BucketID, frame.Owner.Key)
}

func (c *Client) checkFrames(ctx context.Context, id extent.ID, frames []*extent.Frame, requiresFence bool) ([]bool, error) {
	queries, indexes := make([]*metadata.FrameQuery, len(frames)), make(map[*metadata.FrameQuery]int, len(frames))
	for index, frame := range frames {
		queries[index] = &metadata.FrameQuery{Key: getOwnerKey(frame), Offset: frame.Offset}
		if requiresFence || frame.Owner.WriteID != (extent.WriteID{}) {
			queries[index].WriteId, queries[index].Start = frame.Owner.WriteID[:], frame.Start
		}
		indexes[queries[index]] = index
	}
	slices.SortFunc(queries, func(left, right *metadata.FrameQuery) int { return bytes.Compare(left.Key, right.Key) })

	isLive := make([]bool, len(frames))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelShards)
	for len(queries) > 0 {
		span := c.router.Find(queries[0].Key).Route.Span
		count := sort.Search(len(queries), func(index int) bool { return !span.IsBeforeEnd(queries[index].Key) })
		request := &metadata.ReadRequest{Query: metadata.Query_QUERY_LIVENESS, ExtentId: uint64(id), RequiresFence: requiresFence, Frames: queries[:count]}
		queries = queries[count:]
		group.Go(func() error {
			return c.readLiveness(ctx, request, func(query *metadata.FrameQuery, isReferenced bool, relocation *extent.Segment) {
				index := indexes[query]
				if isReferenced || relocation.GetLength() != frames[index].Length {
					relocation = nil
				}
				isLive[index], frames[index].Relocation = isReferenced, relocation
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return isLive, nil
}

func (c *Client) readLiveness(ctx context.Context, request *metadata.ReadRequest, report func(*metadata.FrameQuery, bool, *extent.Segment)) error {
	for len(request.Frames) > 0 {
		request.Key = request.Frames[0].Key
		response, err := c.readWithFence(ctx, request, c.view.Snapshot().OldestActiveEpoch)
		if err != nil {
			return err
		}
		for index, isReferenced := range response.IsLive {
			report(request.Frames[0], isReferenced, response.Relocations[uint32(index)])
			request.Frames = request.Frames[1:]
		}
	}
	return nil
}

// MoveFrames makes every record that references frames[i] of extent id, or its Relocation, reference segments[i]. After
// a nil result none of the frames is referenced. Each changed object gets a new revision.
func (c *Client) MoveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame, segments []*extent.Segment) error {
	var commands []*metadata.Command
	commandsByKey := make(map[string]*metadata.Command)
	for index, frame := range frames {
		key := getOwnerKey(frame)
		command := commandsByKey[string(key)]
		if command == nil {
			command = &metadata.Command{Operation: metadata.Operation_OPERATION_MOVE_SEGMENTS, Key: key}
			commandsByKey[string(key)], commands = command, append(commands, command)
		}
		move := &metadata.SegmentMove{OldExtentId: uint64(id), OldOffset: frame.Offset, Segment: segments[index]}
		if frame.Relocation != nil {
			move.OldExtentId, move.OldOffset = frame.Relocation.ExtentId, frame.Relocation.Offset
		}
		command.Moves = append(command.Moves, move)
		command.ExtentIds = append(command.ExtentIds, segments[index].ExtentId)
	}
	for index, err := range c.commitAll(ctx, nil, commands) {
		if errors.Is(err, metadata.ErrConflict) {
			err = c.moveInEachUpload(ctx, commands[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// moveInEachUpload finishes a move in a key whose uploads have too many parts for one command.
func (c *Client) moveInEachUpload(ctx context.Context, move *metadata.Command) error {
	err := c.readPages(ctx, newRowPageRequest(metadata.UploadTable, keys.GetRowSpan(move.Key)), func(response *metadata.ReadResponse) error {
		for rows := range slices.Chunk(response.Rows, maxUploadsPerEntry) {
			var commands []*metadata.Command
			for _, row := range rows {
				command := move.CloneVT()
				command.UploadId = bytes.TrimPrefix(row.Key, keys.EncodeUpload(move.Key, nil))
				commands = append(commands, command)
			}
			if err := getFirstError(c.commitAll(ctx, nil, commands)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	// An upload that was completed before the listing has passed its frames to the object.
	if err := c.commit(ctx, move); !errors.Is(err, metadata.ErrConflict) {
		return err
	}
	return nil
}

func getFirstError(errs []error) error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// ExpireUploads aborts the uploads of shard that have had no new part since idleSince, and those
// whose bucket was deleted. It returns their number.
func (c *Client) ExpireUploads(ctx context.Context, shard *topology.Shard, idleSince *metadata.ActivityTime) (abortedCount int, err error) {
	request := newRowPageRequest(metadata.UploadTable, keys.GetObjectSpan().Intersect(routing.GetSpan(shard)))
	err = c.readPages(ctx, request, func(response *metadata.ReadResponse) error {
		commands, err := c.buildAborts(ctx, response.Rows, idleSince)
		for chunk := range slices.Chunk(commands, maxUploadsPerEntry) {
			for _, result := range c.commitAll(ctx, nil, chunk) {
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
func (c *Client) buildAborts(ctx context.Context, uploadRows []*metadata.KeyValue, idleSince *metadata.ActivityTime) (commands []*metadata.Command, err error) {
	if len(uploadRows) == 0 {
		return nil, nil
	}
	buckets, err := c.ListBuckets(ctx)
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
func (c *Client) DropUnusedLayouts(ctx context.Context, shard *topology.Shard) (keyCount int, err error) {
	span := keys.GetObjectSpan().Intersect(routing.GetSpan(shard))
	request := &metadata.ReadRequest{Query: metadata.Query_QUERY_UNUSED_LAYOUTS, Key: span.Start, EndKey: span.End, Limit: rowsPerPage}
	err = c.readPages(ctx, request, func(response *metadata.ReadResponse) error {
		for _, row := range response.Rows {
			// One key can have 10,000 rows, so each gets its own journal entry.
			if err := c.commit(ctx, &metadata.Command{Operation: metadata.Operation_OPERATION_DROP_LAYOUT, Key: row.Key}); err != nil {
				return err
			}
			keyCount++
		}
		return nil
	})
	return keyCount, err
}
