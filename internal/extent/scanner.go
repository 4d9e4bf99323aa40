package extent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
)

// Frame is one verified data frame of an extent.
type Frame struct {
	Owner Owner
	// Offset, Start and Length equal the fields of the Segment that references the frame.
	Offset uint64
	Start  uint64
	Length uint32
	// Relocation is the segment in another extent through which a record references the same bytes, or nil.
	// A liveness check sets it.
	Relocation *Segment
	// RowLocator names the row that has the reference, for a move. A liveness check sets it.
	RowLocator []byte

	payload []byte
}

// Payload returns the frame's bytes, which the caller may keep and must not modify.
func (f *Frame) Payload() []byte { return f.payload }

// maxWindowsAhead bounds the reads of one source that are in flight. Windows are small, so one
// at a time would leave a stream limited by the round trip.
const maxWindowsAhead = 4

// ScanSource reads one replica sequentially, a window at a time.
type ScanSource struct {
	// Read returns fewer bytes than length only at the end of the replica.
	Read          func(ctx context.Context, offset uint64, length int) ([]byte, error)
	GetWindowSize func() int
	// maxAhead is the number of windows to read beyond the one that is needed.
	maxAhead int

	window       []byte
	windowOffset uint64
	ahead        []*windowRead // Contiguous, from the end of window.
	runLength    int           // Windows consumed since the last seek.
	isExhausted  bool          // The replica ends with window.
	err          error         // The source is not used again after an error.
	// HasDamage means that the source was asked for a unit and did not supply it, other than through delay.
	HasDamage bool
	// HasUnreadableSector is set by the read function of a local source, which does not read ahead.
	HasUnreadableSector bool
}

type windowRead struct {
	offset uint64
	size   int
	done   chan struct{}
	data   []byte
	err    error
}

// get returns the given range, or nil if the replica does not have it. Offsets must not decrease.
// No read ends beyond limit, and none that is not needed yet starts beyond aheadLimit.
func (s *ScanSource) get(ctx context.Context, offset uint64, length int, limit, aheadLimit uint64) []byte {
	for s.windowOffset+uint64(len(s.window)) < offset+uint64(length) {
		if s.isExhausted || s.err != nil {
			return nil
		}
		next := s.windowOffset + uint64(len(s.window))
		var carried []byte
		if offset < next {
			carried = s.window[offset-s.windowOffset:]
		} else if len(s.ahead) == 0 && AlignDown(offset) != next {
			next, s.runLength = AlignDown(offset), 0
		}
		// A source that only supplies a damaged unit here and there does not read ahead.
		s.startReads(ctx, next, limit, aheadLimit, 1+min(s.runLength/2, s.maxAhead))
		first := s.ahead[0]
		<-first.done
		s.ahead, s.runLength = s.ahead[1:], s.runLength+1
		s.err, s.isExhausted = first.err, len(first.data) < first.size
		s.window, s.windowOffset = first.data, next-uint64(len(carried))
		if len(carried) > 0 {
			s.window = slices.Concat(carried, first.data)
		} else if offset >= next+uint64(first.size) {
			s.runLength = 0
		}
	}
	return s.window[offset-s.windowOffset:][:length]
}

func (s *ScanSource) startReads(ctx context.Context, offset, limit, aheadLimit uint64, count int) {
	for len(s.ahead) < count {
		if len(s.ahead) > 0 {
			last := s.ahead[len(s.ahead)-1]
			offset = last.offset + uint64(last.size)
		}
		if offset >= limit || len(s.ahead) > 0 && offset >= aheadLimit {
			return
		}
		started := &windowRead{offset: offset, size: int(min(uint64(s.GetWindowSize()), limit-offset)), done: make(chan struct{})}
		s.ahead = append(s.ahead, started)
		go func() {
			defer close(started.done)
			started.data, started.err = s.Read(ctx, started.offset, started.size)
		}()
	}
}

// Scanner walks the frames of an extent. It takes each unit from the first source that verifies
// it, so it succeeds even if every replica is damaged somewhere (I10).
type Scanner struct {
	ID      ID
	Sources []*ScanSource
	Offset  uint64 // Of the next unit.
	Limit   uint64
	// OnUnit, if set, receives every unit in order, with the index of its source.
	OnUnit func(unit []byte, sourceIndex int) error
	// A unit below SkipBelow that no source verifies goes to OnUnit unverified, and sets SkipError. A
	// scanner that skips does not return trustworthy frames.
	SkipBelow uint64
	SkipError error
	// After ReadAheadDeadline, if it is set, sources read ahead only within a frame. So a caller can stop without wasting reads.
	ReadAheadDeadline time.Time

	frameEnd uint64 // Of the last data frame whose header was verified.
}

func (s *Scanner) readSource(ctx context.Context, source *ScanSource, length int) []byte {
	aheadLimit := s.Limit
	if !s.ReadAheadDeadline.IsZero() && time.Now().After(s.ReadAheadDeadline) {
		aheadLimit = s.frameEnd
	}
	return source.get(ctx, s.Offset, length, s.Limit, aheadLimit)
}

// HasReadsAhead reports whether a read has started for a window that begins after Offset.
func (s *Scanner) HasReadsAhead() bool {
	return slices.ContainsFunc(s.Sources, func(source *ScanSource) bool {
		return len(source.ahead) > 0 && source.ahead[len(source.ahead)-1].offset > s.Offset
	})
}

// Close waits for the reads ahead. The caller first cancels their context.
func (s *Scanner) Close() {
	for _, source := range s.Sources {
		for _, pending := range source.ahead {
			<-pending.done
		}
	}
}

// ScanFrame consumes one frame. It returns nil for padding, and omits the payload unless keepPayload is set.
func (s *Scanner) ScanFrame(ctx context.Context, keepPayload bool) (*Frame, error) {
	frameOffset := s.Offset
	header, err := s.scanHeader(ctx)
	if s.beginSkip(frameOffset, err) {
		return nil, s.skipToHeader(ctx)
	}
	if err != nil {
		return nil, err
	}
	if header.kind == kindPadding {
		_, err = s.scanUnit(ctx, header.length, func(unit []byte) bool { return bytes.Count(unit, []byte{0}) == len(unit) })
		return nil, err
	}
	s.frameEnd = frameOffset + uint64(GetFrameSize(header.length, header.keySize))
	frame := &Frame{Offset: frameOffset, Start: header.start, Length: uint32(header.length)}
	if keepPayload {
		frame.payload = make([]byte, 0, header.length)
	}
	for index := range CountBlocks(header.length) {
		size := min(BlockSize, header.length-index*BlockSize)
		block, err := s.scanChecksummedUnit(ctx, size, GetBlockSeed(header.writeID, int64(header.start/BlockSize)+int64(index)))
		if err != nil {
			return nil, err
		}
		if keepPayload {
			frame.payload = append(frame.payload, block...)
		}
	}
	key, err := s.scanChecksummedUnit(ctx, header.keySize, getKeySeed(header.writeID))
	if err != nil {
		return nil, err
	}
	frame.Owner = Owner{BucketID: header.bucketID, Key: string(key), WriteID: header.writeID}
	return frame, nil
}

func (s *Scanner) scanHeader(ctx context.Context) (header frameHeader, err error) {
	offset := s.Offset
	var headerError error
	_, err = s.scanVerifiedUnit(ctx, headerSize, func(unit []byte) bool {
		header, headerError = parseHeader(unit, s.ID, offset)
		return !errors.Is(headerError, ErrCorrupt)
	})
	if err == nil && headerError != nil {
		err = fmt.Errorf("extent %v, offset %d: %w", s.ID, offset, headerError)
	}
	return header, err
}

// isAtHeader reports whether any source verifies a header at the current offset.
func (s *Scanner) isAtHeader(ctx context.Context) bool {
	return s.Offset+headerSize <= s.Limit && slices.ContainsFunc(s.Sources, func(source *ScanSource) bool {
		_, err := parseHeader(s.readSource(ctx, source, headerSize), s.ID, s.Offset)
		return !errors.Is(err, ErrCorrupt)
	})
}

func (s *Scanner) scanChecksummedUnit(ctx context.Context, size int, seed uint32) ([]byte, error) {
	unit, err := s.scanUnit(ctx, size+ChecksumSize, func(unit []byte) bool { return VerifyUnit(unit, seed) })
	if err != nil {
		return nil, err
	}
	return unit[:size], nil
}

func (s *Scanner) scanUnit(ctx context.Context, size int, verify func(unit []byte) bool) ([]byte, error) {
	offset := s.Offset
	unit, err := s.scanVerifiedUnit(ctx, size, verify)
	if s.beginSkip(offset, err) {
		return s.skipBytes(ctx, size)
	}
	return unit, err
}

// beginSkip reports whether the unit at offset, whose scan ended with err, is to be skipped.
func (s *Scanner) beginSkip(offset uint64, err error) bool {
	// An offset that has advanced means that err comes from OnUnit.
	if err == nil || offset >= s.SkipBelow || offset != s.Offset {
		return false
	}
	s.SkipError = err
	return true
}

// skipBytes takes unverified bytes from the first source that has them. It fails if the first source,
// which OnUnit may overwrite, cannot be read: that could hold the only intact copy.
func (s *Scanner) skipBytes(ctx context.Context, size int) ([]byte, error) {
	if s.Sources[0].HasUnreadableSector && !failpoint.IsEnabled("overwrite-unreadable-sector") {
		return nil, fmt.Errorf("extent %v may have its only copy of offset %d in an unreadable sector: %w", s.ID, s.Offset, ErrUnavailable)
	}
	return s.scanVerifiedUnit(ctx, size, func([]byte) bool { return s.Sources[0].err == nil })
}

// skipToHeader skips the bytes before the next header that any source verifies. Readers need no
// header, so those bytes can still serve an object.
func (s *Scanner) skipToHeader(ctx context.Context) error {
	for {
		if _, err := s.skipBytes(ctx, 1); err != nil {
			return err
		}
		if s.Offset == s.Limit || s.isAtHeader(ctx) {
			return nil
		}
	}
}

// scanVerifiedUnit returns ErrCorrupt only if every source answered and none has the unit.
func (s *Scanner) scanVerifiedUnit(ctx context.Context, size int, verify func(unit []byte) bool) ([]byte, error) {
	if size == 0 {
		return nil, nil
	}
	failure := ErrCorrupt
	for index, source := range s.Sources {
		if s.Offset+uint64(size) > s.Limit {
			break
		}
		unit := s.readSource(ctx, source, size)
		if unit != nil && verify(unit) {
			s.Offset += uint64(size)
			if s.OnUnit != nil {
				return unit, s.OnUnit(unit, index)
			}
			return unit, nil
		}
		source.HasDamage = source.HasDamage || !isDelayError(source.err)
		if source.err != nil {
			failure = errors.Join(ErrUnavailable, source.err)
		}
	}
	return nil, fmt.Errorf("extent %v has no verified copy of %d bytes at offset %d: %w", s.ID, size, s.Offset, failure)
}

// isDelayError reports whether a read failed with err before it reached the disk, as after a pause of the process.
func isDelayError(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) || errors.Is(err, ErrOverloaded) || errors.Is(err, flow.ErrQueueFull)
}
