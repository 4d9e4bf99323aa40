package reclaim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// FindLiveFrames reports for each frame of extent id whether a record references it now. A frame
// that is not live can still become so. If the frames have write IDs, it sets the Relocation of each.
func (r *Reclaimer) FindLiveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame) ([]bool, error) {
	return r.checkFrames(ctx, id, frames, false)
}

// FenceAndFindLiveFrames is like FindLiveFrames, but first makes each frame's shard refuse new
// references into the extent. So a frame that is not live never will be (I12).
func (r *Reclaimer) FenceAndFindLiveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame) ([]bool, error) {
	return r.checkFrames(ctx, id, frames, true)
}

func getOwnerKey(frame *extent.Frame) []byte {
	return keys.EncodeObject(frame.Owner.BucketID, frame.Owner.Key)
}

func (r *Reclaimer) checkFrames(ctx context.Context, id extent.ID, frames []*extent.Frame, requiresFence bool) ([]bool, error) {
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
		span := r.shards.FindShardSpan(queries[0].Key)
		count := sort.Search(len(queries), func(index int) bool { return !span.IsBeforeEnd(queries[index].Key) })
		request := &metadata.ReadRequest{Query: metadata.Query_QUERY_LIVENESS, ExtentId: uint64(id), RequiresFence: requiresFence, Frames: queries[:count]}
		queries = queries[count:]
		group.Go(func() error {
			return r.readLiveness(ctx, request, func(query *metadata.FrameQuery, isReferenced bool, relocation *extent.Segment) {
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

func (r *Reclaimer) readLiveness(ctx context.Context, request *metadata.ReadRequest, report func(*metadata.FrameQuery, bool, *extent.Segment)) error {
	for len(request.Frames) > 0 {
		request.Key = request.Frames[0].Key
		response, err := r.readWithFence(ctx, request, r.view.Snapshot().OldestActiveEpoch)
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
func (r *Reclaimer) MoveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame, segments []*extent.Segment) error {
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
	for index, err := range r.shards.CommitAll(ctx, commands) {
		if errors.Is(err, metadata.ErrConflict) {
			err = r.moveInEachUpload(ctx, commands[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// moveInEachUpload finishes a move in a key whose uploads have too many parts for one command.
func (r *Reclaimer) moveInEachUpload(ctx context.Context, move *metadata.Command) error {
	err := r.shards.ReadPages(ctx, table.NewPageRequest(metadata.UploadTable, keys.GetRowSpan(move.Key)), func(response *metadata.ReadResponse) error {
		for rows := range slices.Chunk(response.Rows, maxUploadsPerEntry) {
			var commands []*metadata.Command
			for _, row := range rows {
				command := move.CloneVT()
				command.UploadId = bytes.TrimPrefix(row.Key, keys.EncodeUpload(move.Key, nil))
				commands = append(commands, command)
			}
			if err := cmp.Or(r.shards.CommitAll(ctx, commands)...); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	// An upload that was completed before the listing has passed its frames to the object.
	if err := r.shards.Commit(ctx, move); !errors.Is(err, metadata.ErrConflict) {
		return err
	}
	return nil
}
