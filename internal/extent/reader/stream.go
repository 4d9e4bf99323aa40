package reader

import (
	"github.com/tyto-store/tyto/internal/knob"
	"context"
	"errors"
	"fmt"
	"io"
	"sort"

	"github.com/tyto-store/tyto/internal/extent"
)

const (
	// A fetch has bulkFetchBlocks if the read budget allows. Otherwise it has smallFetchBlocks and no
	// read-ahead, so slow clients that hold the budget block nobody.
	smallFetchBlocks = 2
	// slowStartBytes is what a client that has stalled must accept again before its fetches are large.
	slowStartBytes = 4 << 20
	// maxCachedRead is the longest read whose blocks enter the cache. Above extent.MaxSmallSize they do so only at their second miss,
	// because most ranges are not read again through the same gateway, and caching them costs half as much as fetching them.
	maxCachedRead = 4 << 20
)

// Stream yields one range of a byte sequence as verified chunks. It is not safe for concurrent use.
type Stream struct {
	reader   *Reader
	ctx      context.Context
	cancel   context.CancelFunc // Nil until the stream reads ahead.
	writeID  extent.WriteID
	segments []*extent.Segment
	isCached bool
	// needsAdmission is set until the first miss has decided whether isCached holds.
	needsAdmission bool
	isShort        bool // The range has at most extent.MaxSliceSize bytes.
	isLong         bool // The range has more than extent.MaxSmallSize bytes.

	offset, end   int64       // What remains to be returned.
	current       fetchResult // Its first block holds offset.
	reservedBytes int64       // The budget that current holds.
	fallbackBytes int64       // The same, of Reader.fallbackBudget.
	slowEnd       int64       // The offset up to which fetches are small.
	readAhead     []*prefetch
	err           error
}

type prefetch struct {
	blocks  blockRange
	done    chan struct{}
	fetched fetchResult
	err     error
}

// Open returns a stream of length bytes from offset of the byte sequence writeID. segments are in
// order, and cover at least that range. Nothing is read before Next or Prefetch.
func (r *Reader) Open(ctx context.Context, writeID extent.WriteID, segments []*extent.Segment, offset, length int64) *Stream {
	isCached := length <= maxCachedRead && r.config.Cache != nil
	return &Stream{
		reader: r, ctx: ctx, writeID: writeID, segments: segments, offset: offset, end: offset + length,
		isCached: isCached, needsAdmission: isCached && length > extent.MaxSmallSize, isShort: length <= extent.MaxSliceSize, isLong: length > extent.MaxSmallSize,
	}
}

// Next returns the next chunk, of at most one fetch, or io.EOF after the last. The chunk must
// not be modified, and is valid until the next call of Next or Close. An error repeats on later calls.
func (s *Stream) Next() ([]byte, error) {
	if s.err == nil && s.offset >= s.end {
		s.err = io.EOF
	}
	if s.err == nil && s.isShort {
		return s.nextSlice()
	}
	var block []byte
	if s.err == nil {
		block, s.err = s.nextBlocks()
	}
	start := s.offset % extent.BlockSize
	if s.err == nil && start >= int64(len(block)) {
		s.err = fmt.Errorf("byte sequence %v ends before offset %d", s.writeID, s.offset)
	}
	if s.err != nil {
		return nil, s.err
	}
	chunk := block[start:min(int64(len(block)), start+s.end-s.offset)]
	s.offset += int64(len(chunk))
	return chunk, nil
}

func (s *Stream) nextSlice() ([]byte, error) {
	length := min(s.end-s.offset, extent.BlockSize-s.offset%extent.BlockSize)
	chunk, isCached := s.reader.ReadCached(s.writeID, s.offset, length)
	if !isCached {
		chunk, s.err = s.reader.FetchRange(s.ctx, s.writeID, s.segments, s.offset, length, asyncReplicaLag)
	}
	s.offset += int64(len(chunk))
	return chunk, s.err
}

// nextBlocks returns the block at s.offset, together with the following ones that are adjacent in memory.
func (s *Stream) nextBlocks() ([]byte, error) {
	if len(s.current.blocks) == 0 {
		s.releaseBlocks()
		if len(s.readAhead) == 0 {
			if block, found := s.reader.config.Cache.Get(s.writeID, s.offset/extent.BlockSize); found {
				return block, nil
			}
		}
		if err := s.fetchNext(); err != nil {
			return nil, err
		}
	}
	run, rest := s.current.blocks[0], s.current.blocks[1:]
	for ; len(rest) > 0 && isContinuedBy(run, rest[0]); rest = rest[1:] {
		run = run[:len(run)+len(rest[0])]
	}
	s.current.blocks = rest
	return run, nil
}

// isContinuedBy reports whether next, which is not empty, follows run in the same array.
func isContinuedBy(run, next []byte) bool {
	return cap(run) >= len(run)+len(next) && &run[:len(run)+1][len(run)] == &next[0]
}

func (s *Stream) fetchNext() (err error) {
	if len(s.readAhead) > 0 {
		next := s.readAhead[0]
		s.readAhead = s.readAhead[1:]
		s.reservedBytes = int64(next.blocks.getStoredSize())
		s.startReadAhead(next.blocks.getEndIndex())
		<-next.done
		s.current = next.fetched
		return next.err
	}
	blocks, err := planFetch(s.writeID, s.segments, s.offset/extent.BlockSize, s.end)
	if err != nil {
		return err
	}
	if size := int64(blocks.getStoredSize()); blocks.count > smallFetchBlocks && !s.IsSlow() && s.reader.budget.TryAcquire(size) {
		s.reservedBytes = size
	} else if blocks.count = min(blocks.count, smallFetchBlocks); s.isLong {
		size = int64(blocks.getStoredSize())
		if err := s.reader.fallbackBudget.Acquire(s.ctx, size); err != nil {
			return errors.Join(extent.ErrOverloaded, err)
		}
		s.fallbackBytes = size
	}
	if s.needsAdmission {
		s.isCached, s.needsAdmission = s.reader.config.Cache.CountMiss(s.writeID, blocks.getSequenceIndex(0)) > 1, false
	}
	if s.isCached {
		s.current, err = s.reader.fetchShared(s.ctx, blocks)
		return err
	}
	blocks.isStreamed = s.isLong
	s.startReadAhead(blocks.getEndIndex())
	s.current, err = s.reader.fetchBlocks(s.ctx, blocks)
	return err
}

// planFetch returns the longest run from blockIndex, up to the offset end, that one fetch may have.
func planFetch(writeID extent.WriteID, segments []*extent.Segment, blockIndex, end int64) (blockRange, error) {
	start := uint64(blockIndex) * extent.BlockSize
	index := sort.Search(len(segments), func(index int) bool { return segments[index].Start+uint64(segments[index].Length) > start })
	if index == len(segments) || segments[index].Start > start {
		return blockRange{}, fmt.Errorf("no segment of byte sequence %v holds offset %d", writeID, start)
	}
	segment := segments[index]
	length := min(segment.Start+uint64(segment.Length), uint64(end)) - start
	return blockRange{
		writeID: writeID, segment: segment, first: int((start - segment.Start) / extent.BlockSize),
		count: min(extent.CountBlocks(int(length)), bulkFetchBlocks),
	}, nil
}

// StartSlowly makes the first fetches small and without read-ahead, for a client that will probably stall. Call it before Next.
func (s *Stream) StartSlowly() { s.slowEnd = s.offset + slowStartBytes }

// IsSlow reports whether StartSlowly still applies.
func (s *Stream) IsSlow() bool { return s.offset < s.slowEnd }

// Prefetch starts the first fetches of a long stream without waiting for them. Call it before Next.
func (s *Stream) Prefetch() {
	if !s.isCached {
		s.startReadAhead(s.offset / extent.BlockSize)
	}
}

// startReadAhead starts the fetches from block nextIndex that are not yet running, as far as the budget allows.
func (s *Stream) startReadAhead(nextIndex int64) {
	for len(s.readAhead) < maxReadAhead && !s.IsSlow() && !s.reader.congestion.isCongested() {
		if len(s.readAhead) > 0 {
			nextIndex = s.readAhead[len(s.readAhead)-1].blocks.getEndIndex()
		}
		if nextIndex*extent.BlockSize >= s.end {
			return
		}
		// A planning error is reported when the stream reaches that block.
		blocks, err := planFetch(s.writeID, s.segments, nextIndex, s.end)
		if err != nil || !s.reader.budget.TryAcquire(int64(blocks.getStoredSize())) {
			return
		}
		if s.cancel == nil {
			s.ctx, s.cancel = context.WithCancel(s.ctx)
		}
		blocks.isStreamed = s.isLong
		next := &prefetch{blocks: blocks, done: make(chan struct{})}
		s.readAhead = append(s.readAhead, next)
		go func(ctx context.Context) {
			defer close(next.done)
			next.fetched, next.err = s.reader.fetchBlocks(ctx, blocks)
		}(s.ctx)
	}
}

func (s *Stream) releaseBlocks() {
	if s.reservedBytes > 0 {
		s.reader.budget.Release(s.reservedBytes)
	}
	if s.fallbackBytes > 0 {
		s.reader.fallbackBudget.Release(s.fallbackBytes)
	}
	s.current.buffer.Release()
	s.current, s.reservedBytes, s.fallbackBytes = fetchResult{}, 0, 0
}

// Close stops the read-ahead and frees the stream's memory. Further calls do nothing.
func (s *Stream) Close() {
	if s.cancel != nil {
		s.cancel()
	}
	for _, next := range s.readAhead {
		<-next.done
		s.reservedBytes += int64(next.blocks.getStoredSize())
	}
	s.readAhead = nil
	s.releaseBlocks()
	if s.err == nil {
		s.err = io.ErrClosedPipe
	}
}

var bulkFetchBlocks = knob.Get("K_FETCH", 16)

var maxReadAhead = knob.Get("K_AHEAD", 3)
