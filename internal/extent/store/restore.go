package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// restoreStepDuration is the time after which a request reports its progress, at the next batch that no read has passed.
	restoreStepDuration = 2 * time.Second
	restoreWriteBytes   = 1 << 20
	localWindowSize     = 512 << 10
	// maxLastBatchBytes bounds the description of a batch, which a row of the extent table may store.
	maxLastBatchBytes = 64 << 10
)

// restorer assembles verified units, and writes the runs that the local replica did not supply.
// Writing over a damaged replica in place is safe, because an offset has only one content (I10).
type restorer struct {
	target *volume
	id     extent.ID
	local  *extent.ScanSource
	// localLength is the length of the file before the step. Writes below it need no space.
	localLength uint64
	// isFenced lets the file grow into the reserve: a seal must equalize the write replicas before compaction can free them.
	isFenced bool
	// toleratesFailedOverwrite makes an error of verifyOverwrite set hasFailedOverwrite instead of ending the step.
	toleratesFailedOverwrite, hasFailedOverwrite bool

	buffer []byte // Verified bytes from offset on.
	offset uint64
	// dirtyEnd is the end of the last unit that came from another replica.
	dirtyEnd uint64

	restoredBytes uint64
}

// serveRestore is one step of copying a new replica, completing a short one, or scrubbing one.
func (s *Store) serveRestore(ctx context.Context, target *volume, request *extent.RestoreRequest, response *extent.ReplicaResponse) error {
	if failpoint.IsEnabled("never-copy-replicas") {
		return extent.ErrUnavailable
	}
	id := extent.ID(request.ExtentId)
	if err := errors.Join(checkAligned(request.Offset, request.Length), target.checkPrefix(id, request.Offset)); err != nil {
		return err
	}
	localLength, err := target.getLength(id)
	if err != nil {
		return err
	}
	isFenced, err := target.hasFence(id)
	if err != nil {
		return err
	}
	local := &extent.ScanSource{GetWindowSize: func() int { return localWindowSize }}
	local.Read = func(ctx context.Context, offset uint64, length int) (data []byte, err error) {
		if offset < localLength {
			err = s.readBackground(ctx, target, id, int64(offset), length, request.IsRepair, func(read []byte, hasUnreadableSector bool) {
				data, local.HasUnreadableSector = bytes.Clone(read), local.HasUnreadableSector || hasUnreadableSector
			})
		}
		return data, err
	}
	remoteDisks := slices.DeleteFunc(request.Sources, func(source topology.DiskID) bool { return source == request.Disk })
	sources := append([]*extent.ScanSource{local}, s.client.WithRepairRate(request.IsRepair).OpenSources(id, remoteDisks)...)
	r := &restorer{
		target: target, id: id, local: local, localLength: localLength, isFenced: isFenced, offset: request.Offset,
		toleratesFailedOverwrite: request.ToleratesFailedOverwrite,
	}
	frames := &extent.Scanner{ID: id, Sources: sources, Offset: request.Offset, Limit: request.Length, SkipBelow: request.SkipBelow, OnUnit: func(unit []byte, sourceIndex int) error {
		return r.addUnit(ctx, unit, sourceIndex > 0)
	}}
	defer frames.Close()
	scanContext, cancel := context.WithCancel(ctx)
	defer cancel()
	// Every batch starts with a frame at an aligned offset, so the next step can start there too.
	intactLength := request.Offset
	var scanError, skipError error
	isBatchSkipped := false // A unit has been skipped since the last verified padding.
	// batchFrames are the data frames since the last padding, and intactFrames those up to intactLength.
	var batchFrames, intactFrames []*extent.Frame
	deadline := time.Now().Add(restoreStepDuration)
	frames.ReadAheadDeadline = deadline
	for scanError == nil && intactLength < request.Length {
		var frame *extent.Frame
		frames.SkipError = nil
		if frame, scanError = frames.ScanFrame(scanContext, false); frame != nil {
			batchFrames = append(batchFrames, frame)
		}
		if frames.SkipError != nil {
			skipError, isBatchSkipped = frames.SkipError, true
		}
		if scanError == nil && frames.Offset%extent.Alignment == 0 {
			if intactFrames = batchFrames; isBatchSkipped {
				intactFrames = nil
			}
			if frame == nil && frames.SkipError == nil {
				batchFrames, isBatchSkipped = nil, false
			}
			if intactLength = frames.Offset; time.Now().After(deadline) && !frames.HasReadsAhead() {
				break
			}
		}
	}
	defer func() { response.HasDamage, response.HasFailedOverwrite = local.HasDamage, r.hasFailedOverwrite }()
	if intactLength > request.Offset {
		// Bytes that were already there may never have been synced, so this syncs in any case.
		if err := r.flush(ctx, syncLevel{data: true, name: true}); err != nil {
			return err
		}
	}
	s.restoredBytes.Add(float64(r.restoredBytes))
	response.Length, response.RestoredBytes, response.SkipStatus = intactLength, r.restoredBytes, getStatus(skipError)
	response.LastBatch = describeBatch(intactFrames, intactLength)
	return scanError
}

// describeBatch returns nil without frames, or beyond maxLastBatchBytes.
func describeBatch(frames []*extent.Frame, end uint64) *extent.Batch {
	batch := &extent.Batch{End: end}
	for _, frame := range frames {
		batch.Frames = append(batch.Frames, &extent.SampledFrame{BucketId: frame.Owner.BucketID, Key: []byte(frame.Owner.Key), Offset: frame.Offset})
	}
	if len(frames) == 0 || batch.SizeVT() > maxLastBatchBytes {
		return nil
	}
	return batch
}

func (r *restorer) addUnit(ctx context.Context, unit []byte, isRemote bool) error {
	r.buffer = append(r.buffer, unit...)
	if isRemote {
		r.dirtyEnd = r.offset + uint64(len(r.buffer))
		r.restoredBytes += uint64(len(unit))
	}
	if len(r.buffer) < restoreWriteBytes {
		return nil
	}
	return r.flush(ctx, syncLevel{})
}

// flush consumes the aligned prefix of the buffer.
func (r *restorer) flush(ctx context.Context, level syncLevel) error {
	size := len(r.buffer) &^ (extent.Alignment - 1)
	var data []byte
	if r.dirtyEnd > r.offset {
		data = r.buffer[:size]
	}
	if len(data) > 0 || level.data {
		purpose := purposeRestore
		if r.isFenced {
			purpose = purposeCompletion
		}
		addedBytes := max(r.offset+uint64(len(data)), r.localLength) - max(r.offset, r.localLength)
		if err := r.target.scheduler.Run(ctx, flow.ClassBackground, func() error {
			r.detectDamage(data)
			if err := r.target.space.runWrite(addedBytes, purpose, func() error { return r.target.write(flow.ClassBackground, r.id, int64(r.offset), data, level) }); err != nil {
				return err
			}
			return r.verifyOverwrite(data)
		}); err != nil {
			return err
		}
	}
	r.offset += uint64(size)
	r.buffer = append(r.buffer[:0], r.buffer[size:]...)
	return nil
}

// detectDamage compares verified with the local bytes that it replaces, which the scan has not read if its read timed out.
func (r *restorer) detectDamage(verified []byte) {
	if len(verified) == 0 || r.local.HasDamage {
		return
	}
	r.local.HasDamage = r.compareLocalBytes(verified) != nil
}

// verifyOverwrite reads written back if it has replaced damaged bytes, because a device can accept a write to a sector
// that stays unreadable. The error has the status of a failed disk, so that repair chooses another one for this replica.
func (r *restorer) verifyOverwrite(written []byte) error {
	if len(written) == 0 || !r.local.HasDamage || r.offset >= r.localLength {
		return nil
	}
	err := r.compareLocalBytes(written)
	if err != nil && r.toleratesFailedOverwrite {
		r.hasFailedOverwrite = true
		return nil
	}
	if errors.Is(err, extent.ErrCorrupt) {
		return fmt.Errorf("%w: extent %v is still damaged after a write of %d bytes at offset %d", disk.ErrFailed, r.id, len(written), r.offset)
	}
	return err
}

// compareLocalBytes returns extent.ErrCorrupt unless the device has verified at r.offset. It bypasses the page cache.
func (r *restorer) compareLocalBytes(verified []byte) error {
	return r.target.read(context.Background(), flow.ClassBackground, r.id, int64(r.offset), len(verified), true, func(data []byte, _ bool) error {
		if !bytes.Equal(data, verified) {
			return extent.ErrCorrupt
		}
		return nil
	})
}
