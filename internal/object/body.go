package object

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
)

// layoutWindow is how many bytes' worth of part locations a body loads at a time. It bounds the memory
// for the layout of an object of terabytes.
const layoutWindow = 4 << 30

// prefetchDistance is how far before the end of a part the fetches of the next part start.
const prefetchDistance = 3 << 20

// body streams a byte range of one version, part by part.
type body struct {
	service     *Service
	ctx         context.Context
	stall       *stallTimer
	bucket, key string
	// record changes when compaction moves the bytes, but its write ID never does.
	record *metadata.Object
	// position is the offset of the first byte that has not been fetched, and end that of the range's end.
	position, end uint64
	// parts are loaded but not yet opened. Their segments beyond partsEnd may be missing.
	parts         []*metadata.Part
	partsEnd      uint64
	current, next partStream
	// chunk is fetched but not yet delivered. It is valid until the next call on current.
	chunk []byte
	err   error
}

// openBody fetches the first chunk, so that an unreadable object fails before any header is sent.
func (s *Service) openBody(ctx context.Context, bucket, key string, record *metadata.Object, offset, length int64) (Body, error) {
	opened := &body{service: s, bucket: bucket, key: key, record: record, position: uint64(offset), end: uint64(offset + length)}
	opened.ctx, opened.stall = startStallTimer(ctx, nil)
	if err := opened.fetchChunk(); err != nil {
		opened.release()
		return nil, err
	}
	return opened, nil
}

// fetchChunk expects a running stall timer, and pauses it. It returns metadata.ErrObjectReplaced if the
// version's bytes are gone for good.
func (b *body) fetchChunk() error {
	defer b.stall.pause()
	for attempt := 1; len(b.chunk) == 0; {
		if b.current.Stream == nil {
			if err := b.advancePart(); err != nil {
				return err
			}
		}
		chunk, err := b.current.Next()
		if err == nil {
			b.chunk = chunk
			b.position += uint64(len(chunk))
			b.prefetchNextPart()
			continue
		}
		isPartComplete := errors.Is(err, io.EOF) && b.position == b.current.end
		b.current.release()
		switch {
		case isPartComplete:
		case errors.Is(err, extent.ErrLocationGone) && attempt < maxAttempts:
			attempt++
			if err := b.resolveAgain(); err != nil {
				return err
			}
		default:
			return toStorageFailure(err)
		}
	}
	return nil
}

// advancePart makes current the stream of the part at position.
func (b *body) advancePart() (err error) {
	if b.current, b.next = b.next, (partStream{}); b.current.Stream != nil {
		return nil
	}
	if len(b.parts) == 0 {
		b.partsEnd = min(b.end, b.position+layoutWindow)
		if b.parts, err = b.service.metadata.ReadParts(b.ctx, b.bucket, b.key, b.record, b.position, b.partsEnd-b.position); err != nil {
			return err
		}
	}
	if b.current = b.openPart(b.position); b.current.Stream == nil {
		return ErrInternal.withCause(fmt.Errorf("version %x has no part at offset %d", b.record.WriteId, b.position))
	}
	return nil
}

// openPart consumes the first of parts if it holds offset, and otherwise returns the zero value.
func (b *body) openPart(offset uint64) partStream {
	if len(b.parts) == 0 || offset < b.parts[0].Offset || offset >= b.parts[0].Offset+b.parts[0].Size {
		return partStream{}
	}
	part := b.parts[0]
	b.parts = b.parts[1:]
	end := min(b.partsEnd, part.Offset+part.Size)
	return partStream{b.service.reader.Open(b.ctx, extent.WriteID(part.WriteId), part.Segments, int64(offset-part.Offset), int64(end-offset)), end}
}

// prefetchNextPart keeps the read-ahead running across the boundary between two parts.
func (b *body) prefetchNextPart() {
	if b.next.Stream == nil && b.current.end-b.position <= prefetchDistance {
		if b.next = b.openPart(b.current.end); b.next.Stream != nil {
			b.next.Prefetch()
		}
	}
}

// resolveAgain loads the new location of the same version (I12).
func (b *body) resolveAgain() error {
	record, err := b.service.metadata.GetObject(b.ctx, b.bucket, b.key)
	switch {
	case errors.Is(err, metadata.ErrNoSuchKey), err == nil && !bytes.Equal(record.WriteId, b.record.WriteId):
		return metadata.ErrObjectReplaced
	case err != nil:
		return err
	}
	b.next.release()
	b.record, b.parts = record, nil
	return nil
}

// fill returns nil if chunk has bytes, and otherwise io.EOF or a server-side error: the response has
// begun, so a version that has since been deleted is a failure and not an absent key.
func (b *body) fill() error {
	switch {
	case len(b.chunk) > 0 || b.err != nil:
	case b.position == b.end:
		b.err = io.EOF
	default:
		b.stall.restart()
		if err := b.fetchChunk(); err != nil {
			b.err = toStorageFailure(err)
		}
	}
	return b.err
}

func (b *body) Read(buffer []byte) (int, error) {
	if err := b.fill(); err != nil {
		return 0, err
	}
	count := copy(buffer, b.chunk)
	b.chunk = b.chunk[count:]
	return count, nil
}

func (b *body) WriteTo(writer io.Writer) (total int64, err error) {
	for {
		if err := b.fill(); errors.Is(err, io.EOF) {
			return total, nil
		} else if err != nil {
			return total, err
		}
		count, err := writer.Write(b.chunk)
		total, b.chunk = total+int64(count), b.chunk[count:]
		if err != nil {
			return total, err
		}
	}
}

func (b *body) Close() error {
	b.release()
	return nil
}

func (b *body) release() {
	b.stall.stop()
	b.current.release()
	b.next.release()
	b.chunk, b.err = nil, io.ErrClosedPipe
}

// partStream reads one part up to the object offset end. The zero value is no stream.
type partStream struct {
	*extent.Stream
	end uint64
}

func (p *partStream) release() {
	if p.Stream != nil {
		p.Close()
		*p = partStream{}
	}
}
