package reclaim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// maxMoveRounds exceeds what a move needs, because a frame changes its row twice at most: at the completion of its upload,
// and when a new version replaces its object.
const maxMoveRounds = 4

// frameMove is a move, with the frame that it leaves.
type frameMove struct {
	owner extent.Owner
	*metadata.SegmentMove
}

// MoveFrames makes every record that references frames[i] of extent id, or its Relocation, reference segments[i]. After
// a nil result none of the frames is referenced. Each changed object record gets a new revision.
func (r *Reclaimer) MoveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame, segments []*extent.Segment) (err error) {
	moves := make([]frameMove, len(frames))
	for index, frame := range frames {
		move := &metadata.SegmentMove{OldExtentId: uint64(id), OldOffset: frame.Offset, Segment: segments[index], Row: frame.RowLocator}
		if frame.Relocation != nil {
			move.OldExtentId, move.OldOffset = frame.Relocation.ExtentId, frame.Relocation.Offset
		}
		moves[index] = frameMove{frame.Owner, move}
	}
	for range maxMoveRounds {
		if moves, err = r.commitMoves(ctx, moves); err == nil {
			moves, err = r.locateMoves(ctx, moves)
		}
		if err != nil || len(moves) == 0 {
			return err
		}
	}
	return fmt.Errorf("%d frames of extent %v were not in their rows in %d rounds: %w", len(moves), id, maxMoveRounds, metadata.ErrConflict)
}

// commitMoves returns the moves of each command that may have missed a frame.
func (r *Reclaimer) commitMoves(ctx context.Context, moves []frameMove) (uncertain []frameMove, err error) {
	type commandKey struct {
		owner     extent.Owner
		operation metadata.Operation
	}
	var commands []*metadata.Command
	movesByCommand := make(map[*metadata.Command][]frameMove)
	commandsByKey, isSupported := make(map[commandKey]*metadata.Command), r.view.Snapshot().Supports(topology.FeatureLongLayouts)
	for _, move := range moves {
		key := commandKey{extent.Owner{BucketID: move.owner.BucketID, Key: move.owner.Key}, metadata.Operation_OPERATION_MOVE_SEGMENTS}
		if isSupported && len(move.Row) > 0 {
			key.operation = metadata.Operation_OPERATION_MOVE_LOCATED_SEGMENTS
		}
		command := commandsByKey[key]
		if command == nil {
			command = &metadata.Command{Operation: key.operation, Key: keys.EncodeObject(move.owner.BucketID, move.owner.Key)}
			commandsByKey[key], commands = command, append(commands, command)
		}
		movesByCommand[command] = append(movesByCommand[command], move)
		command.Moves = append(command.Moves, move.SegmentMove)
		command.ExtentIds = append(command.ExtentIds, move.Segment.ExtentId)
	}
	var failures []error
	for step := range slices.Chunk(commands, maxStepFrames) {
		failures = append(failures, r.shards.CommitAll(ctx, step)...)
	}
	for index, err := range failures {
		if command := commands[index]; errors.Is(err, metadata.ErrConflict) {
			for _, move := range movesByCommand[command] {
				uncertain = append(uncertain, frameMove{move.owner, move.CloneVT()})
			}
			if err = nil; command.Operation == metadata.Operation_OPERATION_MOVE_SEGMENTS {
				err = r.moveInEachUpload(ctx, command)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return uncertain, nil
}

// locateMoves returns those of moves whose frames are still referenced, with their present rows.
func (r *Reclaimer) locateMoves(ctx context.Context, moves []frameMove) (remaining []frameMove, err error) {
	movesByExtent := make(map[extent.ID][]frameMove)
	for _, move := range moves {
		movesByExtent[extent.ID(move.OldExtentId)] = append(movesByExtent[extent.ID(move.OldExtentId)], move)
	}
	for id, moves := range movesByExtent {
		frames := make([]*extent.Frame, len(moves))
		for index, move := range moves {
			frames[index] = &extent.Frame{Owner: move.owner, Offset: move.OldOffset}
		}
		isLive, err := r.FindLiveFrames(ctx, id, frames)
		if err != nil {
			return nil, err
		}
		for index, move := range moves {
			if move.Row = frames[index].RowLocator; isLive[index] {
				remaining = append(remaining, move)
			}
		}
	}
	return remaining, nil
}

// moveInEachUpload finishes a move in a key whose uploads have too many parts for one command. It does not reach segment rows.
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
