package extent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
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

// scanSource reads one replica sequentially, a window at a time.
type scanSource struct {
	// read returns fewer bytes than length only at the end of the replica.
	read       func(ctx context.Context, offset uint64, length int) ([]byte, error)
	windowSize int

	window       []byte
	windowOffset uint64
	isExhausted  bool  // The replica ends with window.
	err          error // The source is not used again after an error.
}

// get returns the given range, or nil if the replica does not have it. Offsets must not decrease.
func (s *scanSource) get(ctx context.Context, offset uint64, length int, limit uint64) []byte {
	for s.windowOffset+uint64(len(s.window)) < offset+uint64(length) {
		if s.isExhausted || s.err != nil {
			return nil
		}
		// Reads stay aligned, and the unconsumed end of the window is not read twice.
		var carried []byte
		next := AlignDown(offset)
		if end := s.windowOffset + uint64(len(s.window)); offset < end {
			carried, next = s.window[offset-s.windowOffset:], end
		}
		size := int(min(uint64(s.windowSize), limit-next))
		data, err := s.read(ctx, next, size)
		s.err, s.isExhausted = err, len(data) < size
		s.window, s.windowOffset = data, next-uint64(len(carried))
		if len(carried) > 0 {
			s.window = slices.Concat(carried, data)
		}
	}
	return s.window[offset-s.windowOffset:][:length]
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
}

// scanFrame consumes one frame. It returns nil for padding, and omits the payload unless keepPayload is set.
func (s *scanner) scanFrame(ctx context.Context, keepPayload bool) (*Frame, error) {
	frameOffset := s.offset
	var header frameHeader
	var headerError error
	_, err := s.scanUnit(ctx, headerSize, func(unit []byte) bool {
		header, headerError = parseHeader(unit, s.id, frameOffset)
		return !errors.Is(headerError, ErrCorrupt)
	})
	if err != nil {
		return nil, err
	}
	if headerError != nil {
		return nil, fmt.Errorf("extent %v, offset %d: %w", s.id, frameOffset, headerError)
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

func (s *scanner) scanChecksummedUnit(ctx context.Context, size int, seed uint32) ([]byte, error) {
	unit, err := s.scanUnit(ctx, size+checksumSize, func(unit []byte) bool { return verifyUnit(unit, seed) })
	if err != nil {
		return nil, err
	}
	return unit[:size], nil
}

// scanUnit returns ErrCorrupt only if every source answered and none has the unit.
func (s *scanner) scanUnit(ctx context.Context, size int, verify func(unit []byte) bool) ([]byte, error) {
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
		if source.err != nil {
			failure = errors.Join(ErrUnavailable, source.err)
		}
	}
	return nil, fmt.Errorf("extent %v has no verified copy of %d bytes at offset %d: %w", s.id, size, s.offset, failure)
}
