package compaction

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
)

const (
	maxRunningEvacuations = 2
	// An evacuation holds one batch of frames in memory.
	maxBatchBytes  = 8 << 20
	maxBatchFrames = 1024
)

var evacuateMethod = rpc.NewMethod[EvacuateRequest, rpc.Empty](0x0601, rpc.ClassBackground)

func (s *Service) serveEvacuate(ctx context.Context, _ rpc.Peer, request *EvacuateRequest) (*rpc.Empty, error) {
	if err := request.GetRow().CheckFormat(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	if request.IsExclusive {
		return &rpc.Empty{}, s.runExclusive(ctx, request)
	}
	return &rpc.Empty{}, s.runEvacuation(ctx, request)
}

func (s *Service) runEvacuation(ctx context.Context, request *EvacuateRequest) error {
	if err := s.workerSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.workerSlots.Release(1)
	// A sealed extent is evacuated without an estimate of its garbage, and usually during a repair.
	if request.IsMerge {
		s.config.Throttle.BeginEncoding()
		defer s.config.Throttle.EndEncoding()
	} else if request.Row.GetState() == extent.State_STATE_CLOSED {
		s.config.Throttle.BeginReclamation()
		defer s.config.Throttle.EndReclamation()
	}
	if request.IsMerge && request.Row != nil {
		request.Row.IsMerged = true
	}
	return s.evacuateExtent(ctx, request.Row)
}

// evacuateExtent returns nil once no record references the extent, none can come to, and s.guard allows its deletion.
// It moves the live frames in any case. Those of a merged or encoded extent are cold, and so due for encoding at once.
func (s *Service) evacuateExtent(ctx context.Context, row *extent.Row) error {
	var guardError error
	isMarked := make(map[uint64]bool)
	err := batchFrames(1,
		func(visit func(*extent.Frame) error) error { return s.extents.ScanFrames(ctx, row, visit) },
		func(frames []*extent.Frame) error {
			s.metrics.scannedBytes.Add(float64(countPayloadBytes(frames)))
			err := s.evacuateFrames(ctx, row, frames)
			if err == nil && (row.IsMerged || row.IsEncoded()) {
				s.markMerged(ctx, frames, row.IsExpanded || row.IsEncoded(), isMarked)
			}
			if err == nil && guardError == nil {
				guardError = s.guard.CheckFrames(ctx, frames)
			}
			return err
		})
	if errors.Is(err, extent.ErrCorrupt) || errors.Is(err, extent.ErrUnavailable) && s.lacksIntactReplica(row) {
		if damageError := s.evacuateDamagedExtent(ctx, row); damageError != nil {
			return errors.Join(err, damageError)
		}
		return nil
	}
	return cmp.Or(err, guardError)
}

// batchFrames passes the frames that scan visits to process, in batches of sizeFactor times maxBatchBytes or maxBatchFrames.
func batchFrames(sizeFactor int, scan func(visit func(*extent.Frame) error) error, process func([]*extent.Frame) error) error {
	var frames []*extent.Frame
	batchBytes := 0
	err := scan(func(frame *extent.Frame) error {
		frames, batchBytes = append(frames, frame), batchBytes+int(frame.Length)
		if batchBytes < sizeFactor*maxBatchBytes && len(frames) < sizeFactor*maxBatchFrames {
			return nil
		}
		batch := frames
		frames, batchBytes = nil, 0
		return process(batch)
	})
	if err != nil {
		return err
	}
	return process(frames)
}

func countPayloadBytes(frames []*extent.Frame) (byteCount int) {
	for _, frame := range frames {
		byteCount += int(frame.Length)
	}
	return byteCount
}

// fenceAndListLiveFrames returns those of frames that a record references, directly or through a lost copy.
// The others never will be.
func (s *Service) fenceAndListLiveFrames(ctx context.Context, id extent.ID, frames []*extent.Frame) (liveFrames []*extent.Frame, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	isLive, err := s.config.Metadata.FenceAndFindLiveFrames(ctx, id, frames)
	if err == nil {
		err = s.extents.MarkLostRelocations(ctx, s.config.Metadata.GetExtent, frames, isLive)
	}
	if err != nil {
		return nil, fmt.Errorf("check %d frames: %w", len(frames), err)
	}
	for index, frame := range frames {
		if isLive[index] {
			liveFrames = append(liveFrames, frame)
		}
	}
	return liveFrames, nil
}

// evacuateFrames sets the Relocation of the frames that it moves.
func (s *Service) evacuateFrames(ctx context.Context, row *extent.Row, frames []*extent.Frame) error {
	id := extent.ID(row.Id)
	liveFrames, err := s.fenceAndListLiveFrames(ctx, id, frames)
	if err != nil || len(liveFrames) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	written, err := s.config.Writer.Relocate(ctx, liveFrames)
	if err != nil {
		return fmt.Errorf("copy %d frames: %w", len(liveFrames), err)
	}
	defer written.Release()
	s.metrics.movedBytes.Add(float64(countPayloadBytes(liveFrames)))
	if err := s.retainSource(ctx, row); err != nil {
		return fmt.Errorf("record the retention: %w", err)
	}
	if err := s.config.Metadata.MoveFrames(ctx, id, liveFrames, written.Segments); err != nil {
		if errors.Is(err, metadata.ErrExtentFenced) {
			s.config.Writer.LeaveFencedExtents() // The disks may lack the shard's fence, and would accept the next copy too.
		}
		return fmt.Errorf("move %d frames: %w", len(liveFrames), err)
	}
	for index, frame := range liveFrames {
		frame.Relocation = written.Segments[index]
	}
	return nil
}
