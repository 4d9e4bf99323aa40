package extent

import (
	"context"
	"errors"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

// ScanOwners calls visit with each data frame from start, where a frame begins, to end whose header and key
// verify on one of disks. It skips the payloads. damageEnd is the end of the first header or key that no disk
// verifies, or 0 if every frame was visited.
func (c *Client) ScanOwners(ctx context.Context, id ID, disks []topology.DiskID, start, end uint64, visit func(*Frame) error) (damageEnd uint64, err error) {
	frames := &scanner{id: id, offset: start, limit: end, sources: c.openSources(id, disks)}
	defer frames.close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for frames.offset < end {
		frame, unitEnd, err := frames.scanOwner(ctx)
		if frame != nil {
			err = visit(frame)
		} else if errors.Is(err, ErrCorrupt) {
			if err = nil; damageEnd == 0 {
				damageEnd = unitEnd
			}
		}
		if err != nil {
			return 0, err
		}
	}
	for _, source := range frames.sources {
		err = errors.Join(err, source.err)
	}
	return damageEnd, err
}

// scanOwner consumes one frame, and returns nil for padding. With ErrCorrupt, unitEnd is the end of the damaged
// header or key, and the scanner has advanced to the next frame.
func (s *scanner) scanOwner(ctx context.Context) (frame *Frame, unitEnd uint64, err error) {
	frameOffset := s.offset
	header, err := s.scanHeader(ctx)
	if err != nil {
		for errors.Is(err, ErrCorrupt) && s.offset < s.limit && !s.isAtHeader(ctx) {
			if s.offset++; !slices.ContainsFunc(s.sources, func(source *scanSource) bool { return source.mayContain(s.offset) }) {
				s.offset = s.limit
			}
		}
		return nil, frameOffset + headerSize, err
	}
	frameEnd := frameOffset + uint64(header.getFrameSize())
	defer func() { s.offset = frameEnd }()
	if header.kind == kindPadding {
		return nil, frameEnd, nil
	}
	s.offset = frameEnd - uint64(header.keySize+checksumSize)
	key, err := s.scanChecksummedUnit(ctx, header.keySize, getKeySeed(header.writeID))
	if err != nil {
		return nil, frameEnd, err
	}
	owner := Owner{BucketID: header.bucketID, Key: string(key), WriteID: header.writeID}
	return &Frame{Owner: owner, Offset: frameOffset, Start: header.start, Length: uint32(header.length)}, frameEnd, nil
}

// mayContain returns false once the source has failed, or is known to end at or before offset.
func (s *scanSource) mayContain(offset uint64) bool {
	return !s.isExhausted || offset < s.windowOffset+uint64(len(s.window))
}
