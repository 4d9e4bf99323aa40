package writer

import (
	"bytes"
	"context"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
)

// SmallWrite is a body of at most extent.MaxSmallSize on its way to the disks. Wait must be called exactly once.
type SmallWrite struct {
	writer  *Writer
	request *appendRequest
}

// WriteBytes stores data, which it does not retain. Empty data gives no segments.
func (w *Writer) WriteBytes(ctx context.Context, owner extent.Owner, data []byte) (*Written, error) {
	if len(data) > extent.MaxSmallSize {
		return w.Write(ctx, owner, int64(len(data)), bytes.NewReader(data))
	}
	if err := checkOwner(&owner); err != nil {
		return nil, err
	}
	if len(data) == 0 {
		return &Written{}, nil
	}
	if err := acquireBudget(ctx, w.smallBudget, len(data), smallBudgetTimeout); err != nil {
		return nil, err
	}
	return w.startSmallWrite(owner, data).Wait(ctx)
}

// TryStartSmallWrite starts to store data, which it does not retain. It never blocks. It returns nil if
// the memory budget is exhausted, the key of owner is too long, or data is empty or above extent.MaxSmallSize.
func (w *Writer) TryStartSmallWrite(owner extent.Owner, data []byte) *SmallWrite {
	if len(data) == 0 || len(data) > extent.MaxSmallSize || checkOwner(&owner) != nil || !w.smallBudget.TryAcquire(int64(len(data))) {
		return nil
	}
	return w.startSmallWrite(owner, data)
}

// startSmallWrite takes over the budget of data.
func (w *Writer) startSmallWrite(owner extent.Owner, data []byte) *SmallWrite {
	blocks := make([][]byte, 0, extent.CountBlocks(len(data)))
	for block := range slices.Chunk(data, extent.BlockSize) {
		blocks = append(blocks, bytes.Clone(block))
	}
	w.smallQueue.beginWrite()
	return &SmallWrite{w, w.smallQueue.submit(owner, 0, blocks)}
}

// IsDone reports whether Wait would return at once.
func (s *SmallWrite) IsDone() bool {
	select {
	case <-s.request.done:
		return s.request.fifthCopy.isDone()
	default:
		return false
	}
}

// Wait returns once the bytes are durable (I9). If ctx ends first, it abandons the write.
func (s *SmallWrite) Wait(ctx context.Context) (*Written, error) {
	w, request := s.writer, s.request
	defer w.smallBudget.Release(int64(request.length))
	written, err := collect(ctx, []*appendRequest{request})
	if err != nil {
		w.smallQueue.endWrite()
		return nil, err
	}
	written.queue = w.smallQueue
	for index, block := range request.blocks {
		w.config.Cache.Put(request.owner.WriteID, int64(index), block)
	}
	return written, nil
}
