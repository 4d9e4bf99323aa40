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
func (c *Client) ScanOwners(ctx context.Context, layout Layout, id ID, disks []topology.DiskID, start, end uint64, visit func(*Frame) error) (damageEnd uint64, err error) {
	frames := &Scanner{ID: id, Offset: start, Limit: end, Sources: layout.OpenSources(c, id, disks)}
	defer frames.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for frames.Offset < end {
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
	for _, source := range frames.Sources {
		err = errors.Join(err, source.err)
	}
	return damageEnd, err
}

// scanOwner consumes one frame, and returns nil for padding. With ErrCorrupt, unitEnd is the end of the damaged
// header or key, and the scanner has advanced to the next frame.
func (s *Scanner) scanOwner(ctx context.Context) (frame *Frame, unitEnd uint64, err error) {
	frameOffset := s.Offset
	header, err := s.scanHeader(ctx)
	if err != nil {
		for errors.Is(err, ErrCorrupt) && s.Offset < s.Limit && !s.isAtHeader(ctx) {
			if s.Offset++; !slices.ContainsFunc(s.Sources, func(source *ScanSource) bool { return source.mayContain(s.Offset) }) {
				s.Offset = s.Limit
			}
		}
		return nil, frameOffset + headerSize, err
	}
	frameEnd := frameOffset + uint64(header.getFrameSize())
	defer func() { s.Offset = frameEnd }()
	if header.kind == kindPadding {
		return nil, frameEnd, nil
	}
	s.Offset = frameEnd - uint64(header.keySize+ChecksumSize)
	key, err := s.scanChecksummedUnit(ctx, header.keySize, getKeySeed(header.writeID))
	if err != nil {
		return nil, frameEnd, err
	}
	owner := Owner{BucketID: header.bucketID, Key: string(key), WriteID: header.writeID}
	return &Frame{Owner: owner, Offset: frameOffset, Start: header.start, Length: uint32(header.length)}, frameEnd, nil
}

// mayContain returns false once the source has failed, or is known to end at or before offset.
func (s *ScanSource) mayContain(offset uint64) bool {
	return !s.isExhausted || offset < s.windowOffset+uint64(len(s.window))
}
