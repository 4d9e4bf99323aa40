package extent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// Frame is one verified data frame of an extent.
type Frame struct {
	Owner Owner
	// Offset, Start and Length equal the fields of the Segment that references the frame.
	Offset uint64
	Start  uint64
	Length uint32

	payload []byte
}

// Payload returns the frame's bytes, which the caller may keep and must not modify.
func (f *Frame) Payload() []byte { return f.payload }

// maxWindowsAhead bounds the reads of one source that are in flight. Windows are small, so one
// at a time would leave a stream limited by the round trip.
const maxWindowsAhead = 4

// scanSource reads one replica sequentially, a window at a time.
type scanSource struct {
	// read returns fewer bytes than length only at the end of the replica.
	read          func(ctx context.Context, offset uint64, length int) ([]byte, error)
	getWindowSize func() int
	// maxAhead is the number of windows to read beyond the one that is needed.
	maxAhead int

	window       []byte
	windowOffset uint64
	ahead        []*windowRead // Contiguous, from the end of window.
	runLength    int           // Windows consumed since the last seek.
	isExhausted  bool          // The replica ends with window.
	err          error         // The source is not used again after an error.
	// hasDamage means that the source was asked for a unit and did not supply it, other than through delay.
	hasDamage bool
	// hasUnreadableSector is set by the read function of a local source, which does not read ahead.
	hasUnreadableSector bool
}

type windowRead struct {
	offset uint64
	size   int
	done   chan struct{}
	data   []byte
	err    error
}

// get returns the given range, or nil if the replica does not have it. Offsets must not decrease.
func (s *scanSource) get(ctx context.Context, offset uint64, length int, limit uint64) []byte {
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
		s.startReads(ctx, next, limit, 1+min(s.runLength/2, s.maxAhead))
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

func (s *scanSource) startReads(ctx context.Context, offset, limit uint64, count int) {
	for len(s.ahead) < count {
		if len(s.ahead) > 0 {
			last := s.ahead[len(s.ahead)-1]
			offset = last.offset + uint64(last.size)
		}
		if offset >= limit {
			return
		}
		started := &windowRead{offset: offset, size: int(min(uint64(s.getWindowSize()), limit-offset)), done: make(chan struct{})}
		s.ahead = append(s.ahead, started)
		go func() {
			defer close(started.done)
			started.data, started.err = s.read(ctx, started.offset, started.size)
		}()
	}
}

// scanner walks the frames of an extent. It takes each unit from the first source that verifies
// it, so it succeeds even if every replica is damaged somewhere (I10).
type scanner struct {
	id      ID
	sources []*scanSource
	offset  uint64 // Of the next unit.
	limit   uint64
	// onUnit, if set, receives every unit in order, with the index of its source.
	onUnit func(unit []byte, sourceIndex int) error
	// A unit below skipBelow that no source verifies goes to onUnit unverified, and sets skipError. A
	// scanner that skips does not return trustworthy frames.
	skipBelow uint64
	skipError error
}

// close waits for the reads ahead. The caller first cancels their context.
func (s *scanner) close() {
	for _, source := range s.sources {
		for _, pending := range source.ahead {
			<-pending.done
		}
	}
}

// scanFrame consumes one frame. It returns nil for padding, and omits the payload unless keepPayload is set.
func (s *scanner) scanFrame(ctx context.Context, keepPayload bool) (*Frame, error) {
	frameOffset := s.offset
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
	frame := &Frame{Offset: frameOffset, Start: header.start, Length: uint32(header.length)}
	if keepPayload {
		frame.payload = make([]byte, 0, header.length)
	}
	for index := range countBlocks(header.length) {
		size := min(BlockSize, header.length-index*BlockSize)
		block, err := s.scanChecksummedUnit(ctx, size, getBlockSeed(header.writeID, int64(header.start/BlockSize)+int64(index)))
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

func (s *scanner) scanHeader(ctx context.Context) (header frameHeader, err error) {
	offset := s.offset
	var headerError error
	_, err = s.scanVerifiedUnit(ctx, headerSize, func(unit []byte) bool {
		header, headerError = parseHeader(unit, s.id, offset)
		return !errors.Is(headerError, ErrCorrupt)
	})
	if err == nil && headerError != nil {
		err = fmt.Errorf("extent %v, offset %d: %w", s.id, offset, headerError)
	}
	return header, err
}

// isAtHeader reports whether any source verifies a header at the current offset.
func (s *scanner) isAtHeader(ctx context.Context) bool {
	return s.offset+headerSize <= s.limit && slices.ContainsFunc(s.sources, func(source *scanSource) bool {
		_, err := parseHeader(source.get(ctx, s.offset, headerSize, s.limit), s.id, s.offset)
		return !errors.Is(err, ErrCorrupt)
	})
}

func (s *scanner) scanChecksummedUnit(ctx context.Context, size int, seed uint32) ([]byte, error) {
	unit, err := s.scanUnit(ctx, size+checksumSize, func(unit []byte) bool { return verifyUnit(unit, seed) })
	if err != nil {
		return nil, err
	}
	return unit[:size], nil
}

func (s *scanner) scanUnit(ctx context.Context, size int, verify func(unit []byte) bool) ([]byte, error) {
	offset := s.offset
	unit, err := s.scanVerifiedUnit(ctx, size, verify)
	if s.beginSkip(offset, err) {
		return s.skipBytes(ctx, size)
	}
	return unit, err
}

// beginSkip reports whether the unit at offset, whose scan ended with err, is to be skipped.
func (s *scanner) beginSkip(offset uint64, err error) bool {
	// An offset that has advanced means that err comes from onUnit.
	if err == nil || offset >= s.skipBelow || offset != s.offset {
		return false
	}
	s.skipError = err
	return true
}

// skipBytes takes unverified bytes from the first source that has them. It fails if the first source,
// which onUnit may overwrite, cannot be read: that could hold the only intact copy.
func (s *scanner) skipBytes(ctx context.Context, size int) ([]byte, error) {
	if s.sources[0].hasUnreadableSector && !failpoint.IsEnabled("overwrite-unreadable-sector") {
		return nil, fmt.Errorf("extent %v may have its only copy of offset %d in an unreadable sector: %w", s.id, s.offset, ErrUnavailable)
	}
	return s.scanVerifiedUnit(ctx, size, func([]byte) bool { return s.sources[0].err == nil })
}

// skipToHeader skips the bytes before the next header that any source verifies. Readers need no
// header, so those bytes can still serve an object.
func (s *scanner) skipToHeader(ctx context.Context) error {
	for {
		if _, err := s.skipBytes(ctx, 1); err != nil {
			return err
		}
		if s.offset == s.limit || s.isAtHeader(ctx) {
			return nil
		}
	}
}

// scanVerifiedUnit returns ErrCorrupt only if every source answered and none has the unit.
func (s *scanner) scanVerifiedUnit(ctx context.Context, size int, verify func(unit []byte) bool) ([]byte, error) {
	if size == 0 {
		return nil, nil
	}
	failure := ErrCorrupt
	for index, source := range s.sources {
		if s.offset+uint64(size) > s.limit {
			break
		}
		unit := source.get(ctx, s.offset, size, s.limit)
		if unit != nil && verify(unit) {
			s.offset += uint64(size)
			if s.onUnit != nil {
				return unit, s.onUnit(unit, index)
			}
			return unit, nil
		}
		source.hasDamage = source.hasDamage || !isDelayError(source.err)
		if source.err != nil {
			failure = errors.Join(ErrUnavailable, source.err)
		}
	}
	return nil, fmt.Errorf("extent %v has no verified copy of %d bytes at offset %d: %w", s.id, size, s.offset, failure)
}

// isDelayError reports whether a read failed with err before it reached the disk, as after a pause of the process.
func isDelayError(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) || errors.Is(err, ErrOverloaded)
}
