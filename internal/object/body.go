package object

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/metadata"
)

const (
	// prefetchDistance is how far before the end of a part the fetches of the next part start.
	prefetchDistance = 3 << 20
	// A response that has begun cannot become a 503, so a failed fetch is repeated for resumeTimeout.
	resumeTimeout  = 30 * time.Second
	minResumeDelay = 50 * time.Millisecond
	maxResumeDelay = 2 * time.Second
)

// body streams a byte range of one version, part by part.
type body struct {
	service *Service
	// ctx ends with requestContext, or when stall expires.
	requestContext, ctx context.Context
	stall               *stallTimer
	bucket, key         string
	// record changes when compaction moves the bytes, but its write ID never does.
	record *metadata.Object
	// secret is nil unless the version is encrypted.
	secret *encryption.Secret
	// position is the offset of the first byte that has not been fetched, and end that of the range's end.
	position, end uint64
	layout        pinnedLayout
	current, next partStream
	// chunk is fetched but not yet delivered. It is valid until the next call on current.
	chunk []byte
	err   error
	// isSuspended is set from Suspend until a stream is open again.
	isSuspended bool
}

// openBody fetches the first chunk, so that an unreadable object fails before any header is sent. That may take
// up to timeout, whereas ctx bounds the whole body.
func (s *Service) openBody(ctx context.Context, timeout time.Duration, bucket, key string, record *metadata.Object, secret *encryption.Secret, offset, length int64) (Body, error) {
	opened := &body{service: s, requestContext: ctx, bucket: bucket, key: key, record: record, secret: secret, position: uint64(offset), end: uint64(offset + length)}
	opened.ctx, opened.stall = startStallTimer(ctx, timeout, s.reader.GetQueueProgressTime)
	err := opened.loadLayout(s.readRecentParts)
	if err == nil {
		err = opened.fetchChunk()
	}
	if err != nil {
		opened.release()
		return nil, err
	}
	return opened, nil
}

type partsReader func(ctx context.Context, bucket, key string, record *metadata.Object, offset, length uint64) ([]*metadata.Part, error)

// loadLayout pins the extents that b.record has for the rest of the range, in place of any earlier ones.
func (b *body) loadLayout(readParts partsReader) error {
	layout, err := b.service.loadLayout(b.position, b.end, func(offset, length uint64) ([]*metadata.Part, error) {
		if offset > b.position {
			b.stall.restart()
		}
		return readParts(b.ctx, b.bucket, b.key, b.record, offset, length)
	})
	if err == nil {
		b.layout.release()
		b.layout = layout
	}
	return err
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
	if b.current, b.next = b.next, (partStream{}); b.current.Stream == nil {
		b.current, err = b.openPart(b.position)
	}
	if err == nil && b.isSuspended {
		b.current.StartSlowly()
		b.isSuspended = false
	}
	return err
}

func (b *body) openPart(offset uint64) (partStream, error) {
	part, end, err := b.layout.findPart(offset)
	if err == nil && part.IsEncrypted != (b.secret != nil) {
		err = fmt.Errorf("the part at offset %d and its version disagree about encryption", offset)
	}
	if err != nil {
		return partStream{}, ErrInternal.withCause(fmt.Errorf("version %x: %w", b.record.WriteId, err))
	}
	return b.service.openPartStream(b.ctx, part, b.secret, offset, end), nil
}

// prefetchNextPart keeps the read-ahead running across the boundary between two parts.
func (b *body) prefetchNextPart() {
	if b.next.Stream == nil && b.current.end < b.end && b.current.end-b.position <= prefetchDistance && !b.current.IsSlow() {
		// advancePart reports an error when the body reaches that part.
		if next, err := b.openPart(b.current.end); err == nil {
			b.next = next
			b.next.Prefetch()
		}
	}
}

// resolveAgain loads the new location of the same version (I12), after a compaction that missed the pins.
func (b *body) resolveAgain() error {
	record, err := b.service.metadata.ReadVersion(b.ctx, b.bucket, b.key, b.record.GetVersionID())
	switch {
	case errors.Is(err, metadata.ErrNoSuchKey), errors.Is(err, metadata.ErrNoSuchBucket),
		err == nil && !bytes.Equal(record.WriteId, b.record.WriteId):
		return metadata.ErrObjectReplaced
	case err != nil:
		return err
	}
	b.next.release()
	b.record = record
	return b.loadLayout(b.service.metadata.ReadParts)
}

// fetchChunkWithRetries outlasts an overload, a failover or a pause of this node. Those may also have failed a
// read-ahead long before a slow client reaches its bytes.
func (b *body) fetchChunkWithRetries() error {
	b.stall.restart()
	err := b.fetchChunk()
	if err == nil || failpoint.IsEnabled("end-download-at-first-failure") {
		return err
	}
	deadline := time.Now().Add(resumeTimeout)
	backoff := flow.Backoff{Min: minResumeDelay, Max: maxResumeDelay}
	for delay := backoff.Min; b.canRetry(err) && time.Now().Before(deadline) && clock.Sleep(b.requestContext, delay); delay = backoff.GetNextDelay(delay) {
		b.closeStreams()
		b.ctx, b.stall = startStallTimer(b.requestContext, stepTimeout, b.service.reader.GetQueueProgressTime)
		err = b.fetchChunk()
	}
	return err
}

func (b *body) canRetry(err error) bool {
	select {
	case <-b.service.stopped:
		return false
	default:
		return err != nil && !errors.Is(err, metadata.ErrObjectReplaced) && !errors.Is(err, ErrInternal)
	}
}

// fill returns nil if chunk has bytes, and otherwise io.EOF or a server-side error: the response has
// begun, so a version that has since been deleted is a failure and not an absent key.
func (b *body) fill() error {
	switch {
	case len(b.chunk) > 0 || b.err != nil:
	case b.position == b.end:
		b.err = io.EOF
	default:
		if err := b.fetchChunkWithRetries(); err != nil {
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
	b.consumeBytes(count)
	return count, nil
}

// consumeBytes keeps the pins of the rest of chunk, which Suspend may drop.
func (b *body) consumeBytes(count int) {
	b.chunk = b.chunk[count:]
	b.layout.unpinExtentsBefore(b.position - uint64(len(b.chunk)))
}

func (b *body) WriteTo(writer io.Writer) (total int64, err error) {
	for {
		if err := b.fill(); errors.Is(err, io.EOF) {
			return total, nil
		} else if err != nil {
			return total, err
		}
		count, err := writer.Write(b.chunk)
		total += int64(count)
		b.consumeBytes(count)
		if err != nil {
			return total, err
		}
	}
}

func (b *body) Suspend() {
	b.position, b.chunk, b.isSuspended = b.position-uint64(len(b.chunk)), nil, true
	b.current.release()
	b.next.release()
}

func (b *body) Close() error {
	b.release()
	return nil
}

func (b *body) closeStreams() {
	b.stall.stop()
	b.current.release()
	b.next.release()
}

func (b *body) release() {
	b.closeStreams()
	b.layout.release()
	b.chunk, b.err = nil, io.ErrClosedPipe
}
