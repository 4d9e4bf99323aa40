package flow

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// maxOperationCount bounds the operations of one class that run on one disk or wait for it.
const maxOperationCount = 2048

// ErrQueueFull means that maxOperationCount operations of the class are pending.
var ErrQueueFull = errors.New("the disk's queue is full")

// slotCounts bounds the running operations of each class. Each has one file open.
var slotCounts = [classCount]int{ClassSmallRead: 16, ClassSmallWrite: 24, ClassLarge: 8, ClassBackground: 4}

// DiskScheduler orders the operations on one disk. Small operations go to the device at once. Large and background
// transfers go in pieces, through a window that keeps the device's queue short. It is safe for concurrent use.
type DiskScheduler struct {
	slots           [classCount]chan struct{}
	operationCounts [classCount]atomic.Int64
	// hasSmallOperation is set by a small operation, and cleared when smallOperationAt is updated.
	hasSmallOperation atomic.Bool

	mutex            sync.Mutex // Guards the fields below.
	queue            diskQueue
	smallOperationAt time.Time
}

// NewDiskScheduler scales the running operations down to maxOpenFiles, unless that is 0. Each class keeps one.
func NewDiskScheduler(maxOpenFiles int) *DiskScheduler {
	s, total := &DiskScheduler{queue: newDiskQueue()}, 0
	for _, count := range slotCounts {
		total += count
	}
	for class, count := range slotCounts {
		if maxOpenFiles != 0 && maxOpenFiles < total {
			count = 1 + (count-1)*max(maxOpenFiles-classCount, 0)/(total-classCount)
		}
		s.slots[class] = make(chan struct{}, count)
	}
	return s
}

// GetSlotCount returns the most operations that run at a time.
func (s *DiskScheduler) GetSlotCount() (count int) {
	for _, slots := range s.slots {
		count += cap(slots)
	}
	return count
}

// Run calls operation when class has a free slot. ctx ends only a wait for one. operation passes its reads and writes to Transfer.
func (s *DiskScheduler) Run(ctx context.Context, class Class, operation func() error) error {
	defer s.operationCounts[class].Add(-1)
	if s.operationCounts[class].Add(1) > maxOperationCount {
		return ErrQueueFull
	}
	if class.isSmall() && !s.hasSmallOperation.Load() {
		s.hasSmallOperation.Store(true)
	}
	select {
	case s.slots[class] <- struct{}{}:
	default:
		select {
		case s.slots[class] <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer func() { <-s.slots[class] }()
	return operation()
}

// Transfer calls transfer, which is a file's ReadAt or WriteAt, for consecutive pieces of buffer until one fails, and returns
// the sum of their counts. Every piece but the last is a multiple of 4 KiB. A piece waits only for other pieces, and an
// abandoned write could overlap a later one, so Transfer takes no context.
func (s *DiskScheduler) Transfer(class Class, buffer []byte, offset int64, transfer func([]byte, int64) (int, error)) (total int, err error) {
	return s.TransferWithin(context.Background(), class, buffer, offset, transfer)
}

// TransferWithin is Transfer, but returns the error of ctx if that ends while the first piece waits.
func (s *DiskScheduler) TransferWithin(ctx context.Context, class Class, buffer []byte, offset int64, transfer func([]byte, int64) (int, error)) (total int, err error) {
	if class.isSmall() || len(buffer) == 0 {
		return transfer(buffer, offset)
	}
	current := &piece{class: class, byteCount: len(buffer), started: make(chan struct{}, 1)}
	s.mutex.Lock()
	s.queue.addPiece(current)
	for isDone := false; !isDone; {
		s.startPiecesAndUnlock()
		if !s.waitForStart(ctx, current) {
			return 0, ctx.Err()
		}
		var count int
		count, err = transfer(buffer[total:][:current.byteCount], offset+int64(total))
		total += count
		isDone = err != nil || total == len(buffer) || count < current.byteCount

		s.mutex.Lock()
		now := time.Now()
		if s.hasSmallOperation.Swap(false) {
			s.smallOperationAt = now
		}
		s.queue.finishPiece(current, now, now.Sub(s.smallOperationAt))
		if current.byteCount = len(buffer) - total; !isDone {
			s.queue.addPiece(current)
		}
	}
	s.startPiecesAndUnlock()
	return total, err
}

func (s *DiskScheduler) waitForStart(ctx context.Context, waiting *piece) (isStarted bool) {
	select {
	case <-waiting.started:
		return true
	case <-ctx.Done():
	}
	s.mutex.Lock()
	isRemoved := s.queue.removeFirstPiece(waiting)
	if s.startPiecesAndUnlock(); !isRemoved {
		<-waiting.started
	}
	return !isRemoved
}

func (s *DiskScheduler) startPiecesAndUnlock() {
	defer s.mutex.Unlock()
	now := time.Now()
	for next := s.queue.startNextPiece(now); next != nil; next = s.queue.startNextPiece(now) {
		next.started <- struct{}{}
	}
}
