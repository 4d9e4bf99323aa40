package writer

import (
	"context"
	cryptomd5 "crypto/md5"
	"fmt"
	md5simd "github.com/minio/md5-simd"
	"hash"
	"io"
	"os"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/flow"
)

const (
	initialSegmentSize  = 1 << 20
	maxSegmentsInFlight = 3
	// segmentFillTimeout bounds the time for which a slow body holds budget that it has not filled.
	segmentFillTimeout = time.Second
	// slowSegmentDelay bounds the part of that time in which it holds the budget that others wait for.
	slowSegmentDelay = 25 * time.Millisecond
	// With minLaneUploads in progress, a segment waits for others to be hashed with, at most until its append has ended.
	minLaneUploads = 6
)

var md5Variant, simdServer = os.Getenv("TRY_MD5"), sync.OnceValue(md5simd.NewServer)

type hasher interface {
	WriteChunks(chunks [][]byte, due <-chan struct{})
	Sum() []byte
}

type plainHasher struct{ hash hash.Hash }

func (p plainHasher) Sum() []byte { return p.hash.Sum(nil) }

func (p plainHasher) WriteChunks(chunks [][]byte, _ <-chan struct{}) {
	for _, chunk := range chunks {
		p.hash.Write(chunk)
	}
}

var blockPool = sync.Pool{New: func() any { return new([extent.BlockSize]byte) }}

// Write stores body, which it reads to the end, in bounded memory. size is a hint, and -1 if it is
// unknown. An error of body is returned wrapped.
func (w *Writer) Write(ctx context.Context, owner extent.Owner, size int64, body io.Reader) (*Written, error) {
	return w.writeBody(ctx, owner, size, body, nil, nil)
}

// WriteHashed is Write, and also returns the MD5 of body. That is the slowest stage, so it runs beside receiving and replication.
// Unless sealer is nil, it stores the ciphertext of body; size and the MD5 are still those of the plaintext.
func (w *Writer) WriteHashed(ctx context.Context, owner extent.Owner, size int64, body io.Reader, sealer *encryption.Cipher) (_ *Written, md5 []byte, _ error) {
	w.hashedUploadCount.Add(1)
	defer w.hashedUploadCount.Add(-1)
	var digest hasher = w.digests.NewDigest()
	switch md5Variant {
	case "scalar":
		digest = plainHasher{cryptomd5.New()}
	case "simd":
		simd := simdServer().NewHash()
		defer simd.Close()
		digest = plainHasher{simd}
	}
	if sealer != nil && size > 0 {
		size = encryption.GetStoredSize(size)
	}
	written, err := w.writeBody(ctx, owner, size, body, digest, sealer)
	return written, digest.Sum(), err
}

func (w *Writer) writeBody(ctx context.Context, owner extent.Owner, size int64, body io.Reader, digest hasher, sealer *encryption.Cipher) (*Written, error) {
	if err := checkOwner(&owner); err != nil {
		return nil, err
	}
	u := &upload{
		writer: w, owner: owner, size: size, digest: digest, sealer: sealer,
		slots: make(chan struct{}, maxSegmentsInFlight), hashed: make(chan struct{}), segmentSize: initialSegmentSize,
	}
	close(u.hashed)
	u.ctx, u.cancel = context.WithCancelCause(ctx)
	defer u.cancel(nil)
	stopRelocation := u.startRelocation()
	if err := u.readBody(body); err != nil {
		u.cancel(err)
	}
	stopRelocation()
	u.flush()
	u.segments.Wait()
	written, err := collect(u.ctx, u.requests)
	if cause := context.Cause(u.ctx); cause != nil {
		if err == nil {
			written.Release()
		}
		return nil, cause
	}
	return written, err
}

// upload cuts one body into segments. It reserves a segment's memory only when the first block has
// arrived, and a timer sends a segment that fills slowly, so a stalled client holds no budget.
type upload struct {
	writer *Writer
	owner  extent.Owner
	size   int64
	digest hasher // It may be nil.
	// sealer may be nil. Otherwise each block is in memory twice until it has been hashed.
	sealer *encryption.Cipher

	ctx      context.Context
	cancel   context.CancelCauseFunc
	slots    chan struct{} // One token for each segment that holds budget.
	segments sync.WaitGroup

	mutex       sync.Mutex // Guards the fields below.
	filling     *pendingSegment
	start       uint64 // Of the segment that is filling, or else of the next one.
	segmentSize int
	hashed      chan struct{} // Closed when every earlier segment has been hashed.
	requests    []*appendRequest
}

type pendingSegment struct {
	// bodyBlocks is what the body has yielded for blocks. It has the same memory unless the upload has a sealer.
	blocks, bodyBlocks [][]byte
	// capacity is the most stored bytes.
	capacity      int
	reservedBytes int
	budget        *flow.Pool // The source of reservedBytes.
	timer         *time.Timer
}

func (u *upload) readBody(body io.Reader) error {
	bodyBlockSize := int64(extent.BlockSize)
	if u.sealer != nil {
		bodyBlockSize = encryption.GetPlaintextSize(bodyBlockSize)
	}
	for u.ctx.Err() == nil {
		buffer := blockPool.Get().(*[extent.BlockSize]byte)
		length, err := fillBlock(body, buffer[:bodyBlockSize])
		isLast := err == io.EOF //nolint:errorlint // An error that only wraps io.EOF is not a clean end.
		if err != nil && !isLast {
			return fmt.Errorf("read body: %w", err)
		}
		if length == 0 {
			blockPool.Put(buffer)
			return nil
		}
		block := buffer[:length]
		if u.sealer != nil {
			block = u.sealer.AppendSealed(blockPool.Get().(*[extent.BlockSize]byte)[:0], block)
		}
		for !u.addBlock(block, buffer[:length]) {
			if err := u.beginSegment(isLast); err != nil {
				return err
			}
		}
		if isLast {
			return nil
		}
	}
	return nil
}

// fillBlock differs from io.ReadFull in that it keeps an error that comes with the last bytes, and
// does not confuse the end of the body with the body's own io.ErrUnexpectedEOF.
func fillBlock(body io.Reader, block []byte) (length int, err error) {
	for length < len(block) && err == nil {
		var count int
		count, err = body.Read(block[length:])
		length += count
	}
	return length, err
}

// beginSegment waits for the memory of the next segment.
func (u *upload) beginSegment(hasOneBlock bool) error {
	select {
	case u.slots <- struct{}{}:
	case <-u.ctx.Done():
		return context.Cause(u.ctx)
	}
	u.mutex.Lock()
	capacity := u.segmentSize
	if remaining := u.size - int64(u.start); hasOneBlock {
		capacity = extent.BlockSize
	} else if remaining > 0 {
		capacity = extent.CountBlocks(int(min(int64(capacity), remaining))) * extent.BlockSize
	}
	u.mutex.Unlock()
	reservedBytes := capacity
	if u.sealer != nil {
		reservedBytes *= 2
	}
	if err := acquireBudget(u.ctx, u.writer.bulkBudget, reservedBytes, bulkBudgetTimeout); err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	segment := &pendingSegment{capacity: capacity, reservedBytes: reservedBytes, budget: u.writer.bulkBudget}
	segment.timer = time.AfterFunc(slowSegmentDelay, func() { u.handleFillTimeout(segment) })
	u.filling = segment
	return nil
}

// addBlock returns false if no segment is filling.
func (u *upload) addBlock(block, bodyBlock []byte) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.filling == nil {
		return false
	}
	u.filling.blocks, u.filling.bodyBlocks = append(u.filling.blocks, block), append(u.filling.bodyBlocks, bodyBlock)
	if len(u.filling.blocks)*extent.BlockSize == u.filling.capacity {
		u.flushLocked()
	}
	return true
}

// handleFillTimeout moves the reservation of a segment that is still filling to the slow budget, which
// nobody waits for. It sends the segment if that budget is exhausted, or at the second timeout.
func (u *upload) handleFillTimeout(segment *pendingSegment) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.filling != segment {
		return
	}
	slowBudget := u.writer.slowBudget
	if segment.budget == slowBudget || !slowBudget.TryAcquire(int64(segment.reservedBytes)) {
		u.flushLocked()
		return
	}
	segment.budget.Release(int64(segment.reservedBytes))
	segment.budget = slowBudget
	segment.timer.Reset(segmentFillTimeout - slowSegmentDelay)
}

// flush sends the segment that is filling, if there is one.
func (u *upload) flush() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.filling != nil {
		u.flushLocked()
	}
}

func (u *upload) flushLocked() {
	segment := u.filling
	u.filling = nil
	segment.timer.Stop()
	freeMemory := func() {
		segment.budget.Release(int64(segment.reservedBytes))
		<-u.slots
	}
	if len(segment.blocks) == 0 || u.ctx.Err() != nil {
		freeMemory()
		return
	}
	queue := u.writer.bulkQueue
	if u.start == 0 && u.size >= 0 && u.size <= extent.MaxSmallSize {
		queue = u.writer.smallQueue
	}
	request := queue.submit(u.owner, u.start, segment.blocks)
	u.requests = append(u.requests, request)
	u.start += uint64(request.length)
	// A fast body soon sends full segments, and a slow one reserves about what it sends.
	u.segmentSize = min(2*len(segment.blocks)*extent.BlockSize, extent.MaxSegmentSize)
	previous, hashed := u.hashed, make(chan struct{})
	u.hashed = hashed
	u.segments.Go(func() {
		defer freeMemory()
		<-previous
		if u.digest != nil {
			u.hashSegment(segment, request)
		}
		close(hashed)
		if u.sealer != nil {
			releaseBlocks(segment.bodyBlocks)
			segment.bodyBlocks, segment.reservedBytes = nil, segment.capacity
			segment.budget.Release(int64(segment.capacity))
		}
		if err := request.wait(u.ctx); err != nil {
			u.cancel(err)
			return
		}
		releaseBlocks(segment.blocks)
		request.blocks = nil
	})
}

func releaseBlocks(blocks [][]byte) {
	for _, block := range blocks {
		blockPool.Put((*[extent.BlockSize]byte)(block[:extent.BlockSize]))
	}
}

func (u *upload) hashSegment(segment *pendingSegment, request *appendRequest) {
	var due <-chan struct{}
	if u.writer.hashedUploadCount.Load() >= minLaneUploads {
		due = request.done
		defer context.AfterFunc(u.ctx, func() { request.abandon() })()
	}
	u.digest.WriteChunks(segment.bodyBlocks, due)
}
