package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
)

// earlyAppendTimeout bounds the wait of an append for those before it. They were sent earlier on the same
// connection, so they are lost if their handlers have not started by then.
const earlyAppendTimeout = time.Second

var errMissingPrefix = fmt.Errorf("the replica ends before the offset of the append: %w", fs.ErrNotExist)

// bufferedAppend is a request whose handler is waiting.
type bufferedAppend struct {
	*extent.AppendRequest
	result     chan error // Has capacity 1.
	cancelWait context.CancelFunc
}

func (a *bufferedAppend) getEnd() uint64 { return a.Offset + uint64(len(a.Data)) }

// appendBuffer holds the appends to one disk that arrived early, or during a write to their replica (I17).
// The transport bounds their bytes. Whoever removes an append must produce its result.
type appendBuffer struct {
	mutex   sync.Mutex
	appends map[extent.ID][]*bufferedAppend // Sorted by offset, and never empty.
}

func (b *appendBuffer) addAppend(added *bufferedAppend) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	id := extent.ID(added.ExtentId)
	index, _ := slices.BinarySearchFunc(b.appends[id], added, func(left, right *bufferedAppend) int { return cmp.Compare(left.Offset, right.Offset) })
	b.appends[id] = slices.Insert(b.appends[id], index, added)
}

// removeAppend returns false if takeRun has returned the append.
func (b *appendBuffer) removeAppend(removed *bufferedAppend) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	id := extent.ID(removed.ExtentId)
	index := slices.Index(b.appends[id], removed)
	if index >= 0 {
		b.deleteRangeLocked(id, index, index+1)
	}
	return index >= 0
}

// takeRun removes the first appends of id that cover one range, up to end, which starts within replicaLength.
func (b *appendBuffer) takeRun(id extent.ID, replicaLength uint64) (run []*bufferedAppend, end uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maxOffset := replicaLength
	for _, next := range b.appends[id] {
		if next.Offset > maxOffset && !failpoint.IsEnabled("write-early-append") {
			break
		}
		run, end = append(run, next), max(end, next.getEnd())
		maxOffset = end
	}
	b.deleteRangeLocked(id, 0, len(run))
	return run, end
}

func (b *appendBuffer) deleteRangeLocked(id extent.ID, start, end int) {
	if b.appends[id] = slices.Delete(b.appends[id], start, end); len(b.appends[id]) == 0 {
		delete(b.appends, id)
	}
}

func (s *Store) serveAppend(ctx context.Context, _ rpc.Peer, request *extent.AppendRequest) (*extent.ReplicaResponse, error) {
	target := s.findVolume(request.Disk)
	err := errors.Join(target.checkUsable(), checkAligned(request.Offset, uint64(len(request.Data))))
	if err == nil && request.Background && !request.SkipThrottle {
		err = s.config.Throttle.Wait(ctx, flow.DirectionIn, len(request.Data))
	}
	if err == nil {
		err = s.appendInOrder(ctx, target, request)
	}
	return &extent.ReplicaResponse{Status: getStatus(err)}, nil
}

// appendInOrder returns nil once request is synced, by this handler or by that of an adjacent append.
func (s *Store) appendInOrder(ctx context.Context, target *volume, request *extent.AppendRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queue, startedAt := target.backgroundQueue, time.Now()
	if !request.Background {
		queue = target.writeQueue
		s.config.Throttle.AddClientBytes(len(request.Data))
	}
	buffered := &bufferedAppend{AppendRequest: request, result: make(chan error, 1), cancelWait: cancel}
	target.appendBuffer.addAppend(buffered)
	err := target.runExclusive(ctx, extent.ID(request.ExtentId), func() error {
		return queue.run(ctx, func() error { return s.writeBufferedAppends(ctx, target, request) })
	})
	if err == nil && ctx.Err() == nil && clock.Sleep(ctx, earlyAppendTimeout) {
		err = errMissingPrefix
	}
	if target.appendBuffer.removeAppend(buffered) {
		return cmp.Or(err, ctx.Err())
	}
	// The wait is unconditional, because the transport reuses request.Data when the handler returns.
	if err = <-buffered.result; err == nil && request.KeepInMemory {
		s.config.Throttle.Observe(flow.SignalDiskWrite, time.Since(startedAt))
	}
	return err
}

// writeBufferedAppends writes until ctx ends, as it does when request has a result, or only early appends are left.
// The caller has exclusive access to the replica.
func (s *Store) writeBufferedAppends(ctx context.Context, target *volume, request *extent.AppendRequest) error {
	id := extent.ID(request.ExtentId)
	for ctx.Err() == nil {
		length, err := target.getAppendableLength(id)
		if err != nil {
			return err
		}
		if length < request.Offset-min(request.UnacknowledgedBytes, request.Offset) {
			return errMissingPrefix // The replica has lost acknowledged bytes, which no append will bring.
		}
		run, end := target.appendBuffer.takeRun(id, length)
		if len(run) == 0 {
			break
		}
		err = writeRun(target, run, end)
		for _, written := range run {
			if err == nil {
				s.appendedBytes.Add(float64(len(written.Data)))
				if written.KeepInMemory {
					s.recent.Add(id, written.Offset, written.Data)
				}
			}
			written.result <- err
			written.cancelWait()
		}
	}
	return nil
}

// writeRun uses one write and one sync. A repeated request rewrites the same bytes (I10).
func writeRun(target *volume, run []*bufferedAppend, end uint64) error {
	start, data := run[0].Offset, run[0].Data
	if len(run) > 1 {
		buffer := getAlignedBuffer(int(end - start))
		defer putAlignedBuffer(buffer)
		data = *buffer
		for _, next := range run {
			copy(data[next.Offset-start:], next.Data)
		}
	}
	// A writer counts a later append only after the response to the first, which has made the name durable.
	return target.write(extent.ID(run[0].ExtentId), int64(start), data, syncLevel{data: true, name: start == 0})
}
