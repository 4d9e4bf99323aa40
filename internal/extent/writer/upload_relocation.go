package writer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
)

const (
	// Uploads leave a retired extent when their frames are less than minHeldShare of it. That share grows by 1 in
	// maxHoldAge, because an open extent also keeps its epoch active. A higher initial share would turn much of
	// an ordinary large upload into garbage shortly before its commit.
	minHeldShare = 0.1
	maxHoldAge   = time.Hour

	relocationChecksPerExtentAge = 15
	// A writer has one batch of relocated frames in memory, which ends with the frame that reaches this size.
	relocationBatchBytes = 4 << 20
	relocationTimeout    = time.Minute
)

// isSparselyHeld reports whether the frames that keep the extent open should be copied out of it.
func (e *openExtent) isSparselyHeld() bool {
	return e.isRetired.Load() &&
		float64(e.heldBytes.Load()) < (minHeldShare+float64(time.Since(e.firstAppendAt))/float64(maxHoldAge))*float64(e.length)
}

// startRelocation keeps an upload that outlasts MaxExtentAge from holding the extents that it shares with other
// writes, which compaction must skip while they are open. The segments of u.requests change until stop returns.
func (u *upload) startRelocation() (stop func()) {
	ctx, cancel := context.WithCancel(u.ctx)
	done, maxAge := make(chan struct{}), u.writer.config.MaxExtentAge
	timer := time.AfterFunc(maxAge, func() {
		defer close(done)
		for delay := time.Duration(0); clock.Sleep(ctx, delay); {
			delay = maxAge / relocationChecksPerExtentAge
			if err := u.relocateSparseFrames(ctx); err != nil {
				u.writer.config.Logger.Debug("cannot relocate the frames of a slow upload", "error", err)
				delay = maxAge
			}
		}
	})
	return func() {
		if cancel(); !timer.Stop() {
			<-done
		}
	}
}

func (u *upload) relocateSparseFrames(ctx context.Context) error {
	u.mutex.Lock()
	requests := slices.Clone(u.requests)
	u.mutex.Unlock()
	requests = slices.DeleteFunc(requests, func(request *appendRequest) bool { return !request.isDurable() || !request.extent.isSparselyHeld() })
	for len(requests) > 0 {
		count := 0
		for byteCount := 0; count < len(requests) && byteCount < relocationBatchBytes; count++ {
			byteCount += requests[count].length
		}
		if err := u.writer.relocateRequests(ctx, requests[:count]); err != nil {
			return err
		}
		requests = requests[count:]
	}
	return nil
}

// relocateRequests gives durable requests new segments, and releases the old ones. An error changes nothing.
func (w *Writer) relocateRequests(ctx context.Context, requests []*appendRequest) error {
	if err := w.relocationSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.relocationSlot.Release(1)
	if w.allocator.needsFullDisks() {
		return extent.ErrClusterFull // The reserve is for evacuations.
	}
	w.config.Throttle.BeginReclamation()
	defer w.config.Throttle.EndReclamation()
	ctx, cancel := context.WithTimeout(ctx, relocationTimeout)
	defer cancel()
	var frames []*extent.Frame
	for _, request := range requests {
		segment := request.segment
		id, disks := extent.ID(segment.ExtentId), w.client.SortByDistance(w.config.View.SelfID(), segment.Disks)
		frame, err := w.client.ReadFrame(ctx, &extent.Replicated, id, disks, &extent.Frame{Owner: request.owner, Offset: segment.Offset, Length: segment.Length})
		if err != nil {
			return fmt.Errorf("read extent %v at offset %d: %w", id, segment.Offset, err)
		}
		frames = append(frames, frame)
	}
	written, err := w.Relocate(ctx, frames)
	if err != nil {
		return err
	}
	for index, request := range requests {
		request.extent.releaseFrame(request.getFrameSize())
		request.segment, request.extent = written.Segments[index], written.frames[index].extent
	}
	return nil
}
