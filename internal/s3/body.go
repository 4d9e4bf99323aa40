package s3

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"math/bits"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/ascii"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/httpserver"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

// body yields the decoded bytes of a request. It returns io.EOF only if their length, their SHA-256
// and every chunk signature are as the request declared, so nothing else can be committed.
type body struct {
	source io.Reader
	// size is the declared length of the decoded bytes, or object.UnknownSize.
	size, readCount int64
	// chunks is the source of an aws-chunked body.
	chunks *sigv4.ChunkReader
	// trailer is the name of the one trailer that the request declares, or "".
	trailer string
	// digest is set if the signature covers the SHA-256 of the body.
	digest         hash.Hash
	expectedDigest []byte
	// counter, if not nil, counts the bytes as they arrive.
	counter prometheus.Counter
}

// openBody checks what the headers declare about the body, and reads none of it.
func (c *call) openBody() (*body, error) {
	mode, err := c.resolvePayloadMode()
	if err != nil {
		return nil, err
	}
	opened := &body{source: c.exchange, trailer: ascii.ToLower(c.getHeader("x-amz-trailer"))}
	switch {
	case mode == sigv4.UnsignedPayload:
	case sigv4.IsStreaming(mode):
		opened.chunks = sigv4.NewChunkReader(c.exchange, &c.authorization)
		opened.source = opened.chunks
	case strings.HasPrefix(mode, "STREAMING-"):
		return nil, newNotImplementedError("The payload mode %s", mode).WithField("Header", "x-amz-content-sha256")
	default:
		digest, err := hex.DecodeString(mode)
		if err != nil || len(digest) != sha256.Size {
			return nil, object.NewArgumentError("x-amz-content-sha256", mode, "x-amz-content-sha256 is %q; expected a payload mode or a SHA-256 in hex.", mode)
		}
		opened.digest, opened.expectedDigest = sha256.New(), digest
	}
	opened.size, err = c.resolveDecodedSize(opened.chunks != nil)
	return opened, err
}

// resolvePayloadMode returns the mode of the signature. If that is UNSIGNED-PAYLOAD, a presigned URL can still
// declare a SHA-256, in a query parameter that has become a header.
func (c *call) resolvePayloadMode() (string, error) {
	mode := c.authorization.PayloadHash
	for _, header := range c.request.Headers {
		if header.Name != "x-amz-content-sha256" || header.Value == mode || header.Value == sigv4.UnsignedPayload || header.Value == "" {
			continue
		}
		if mode != sigv4.UnsignedPayload || strings.HasPrefix(header.Value, "STREAMING-") {
			return "", object.NewArgumentError(header.Name, header.Value, "%s is %q, but the request is signed with %q.", header.Name, header.Value, mode)
		}
		mode = header.Value
	}
	return mode, nil
}

// resolveDecodedSize returns the number of bytes that the decoded body must have, or object.UnknownSize.
func (c *call) resolveDecodedSize(isStreaming bool) (int64, error) {
	size := max(c.exchange.ContentLength, 0)
	switch isChunked := c.exchange.ContentLength == httpserver.LengthChunked; {
	case isChunked && c.authorization.IsSigned("content-length"):
		// Transfer-Encoding frames the body, but it needs no signature and so cannot override a signed length.
		size, _ = parseOffset(c.getHeader("content-length"))
	case isChunked || isStreaming:
		size = object.UnknownSize
	}
	const name = "x-amz-decoded-content-length"
	text := c.getHeader(name)
	if text == "" {
		return size, nil
	}
	decodedSize, err := strconv.ParseUint(text, 10, 63)
	switch {
	case err != nil:
		return 0, object.NewArgumentError(name, text, "%s is %q; expected a number of bytes.", name, text)
	case !isStreaming && size != object.UnknownSize && size != int64(decodedSize):
		return 0, newError("InvalidRequest", "%s is %d, but the body has %d bytes. An aws-chunked body needs a STREAMING-* mode in x-amz-content-sha256.",
			name, decodedSize, size)
	}
	return int64(decodedSize), nil
}

func (b *body) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	if b.readCount += int64(count); b.counter != nil && count > 0 {
		b.counter.Add(float64(count))
	}
	if b.digest != nil {
		b.digest.Write(buffer[:count])
	}
	switch {
	case b.size != object.UnknownSize && (b.readCount > b.size || (err == io.EOF && b.readCount < b.size)):
		return 0, b.newIncompleteError()
	case err == io.EOF && b.digest != nil && !bytes.Equal(b.digest.Sum(nil), b.expectedDigest):
		return 0, newError("XAmzContentSHA256Mismatch", "The SHA-256 of the body does not match x-amz-content-sha256.").
			WithField("ClientComputedContentSHA256", hex.EncodeToString(b.expectedDigest)).
			WithField("S3ComputedContentSHA256", hex.EncodeToString(b.digest.Sum(nil)))
	case err == io.EOF && b.chunks != nil && !b.hasDeclaredTrailers():
		return 0, newError("MalformedTrailerError", "The trailers differ from x-amz-trailer, which is %q.", b.trailer)
	case err == nil || err == io.EOF:
		return count, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return 0, newError("RequestTimeout", "The client sent no part of the body within the timeout.")
	case errors.Is(err, sigv4.ErrSignatureMismatch) || errors.Is(err, sigv4.ErrMalformedChunk):
		return 0, classifyError(err)
	}
	return 0, b.newIncompleteError()
}

func (b *body) newIncompleteError() error {
	if b.size == object.UnknownSize {
		return object.ErrIncompleteBody
	}
	return object.ErrIncompleteBody.WithField("NumberBytesExpected", b.size).WithField("NumberBytesProvided", b.readCount)
}

func (b *body) hasDeclaredTrailers() bool {
	trailers := b.chunks.Trailers()
	return (len(trailers) == 0 && b.trailer == "") || (len(trailers) == 1 && b.trailer != "" && trailers[0].Name == b.trailer)
}

// Buffers for whole bodies come in sizes that are powers of two.
const (
	minBufferSizeBits = 12
	maxBufferSizeBits = 22
	// Buffers above maxUncountedSize count against flow.SharePayloads or flow.ShareDocuments. The others are bounded by maxActiveRequests.
	maxUncountedSize = 16 << 10
)

var bufferPools [maxBufferSizeBits - minBufferSizeBits + 1]sync.Pool

func getSizeClass(size int) int {
	return max(bits.Len(uint(max(size, 1)-1)), minBufferSizeBits) - minBufferSizeBits
}

// growBodyBuffer replaces the call's buffer by one of at least size bytes with the same content. It
// returns false, and changes nothing, if budget does not allow that.
func (c *call) growBodyBuffer(budget *limit, size int) bool {
	class := getSizeClass(size)
	capacity := int64(1) << (class + minBufferSizeBits)
	allocated, isAcquired := c.acquireBytes(budget, capacity, maxUncountedSize)
	if !isAcquired {
		return false
	}
	buffer, _ := bufferPools[class].Get().(*[]byte)
	if buffer == nil {
		buffer = new(make([]byte, capacity))
	}
	if c.bodyBuffer != nil {
		copy(*buffer, *c.bodyBuffer)
		c.releaseBodyBuffer()
	}
	c.bodyBuffer, c.bodyBudget, c.bodyAllocation = buffer, budget, allocated
	return true
}

// acquireBytes counts size against budget if it exceeds uncountedSize.
func (c *call) acquireBytes(budget *limit, size, uncountedSize int64) (_ allocation, isAcquired bool) {
	if size <= uncountedSize {
		return allocation{}, true
	}
	share := flow.ShareDocuments
	if budget == &c.server.payloadBytes {
		share = flow.SharePayloads
	}
	return budget.tryAcquire(c.principal.Key.Id, size, c.server.config.Memory.GetBudget().Shares[share])
}

// readWholeBody returns all of source, or tooLarge if that is more than maxSize bytes. It reads into
// c.bodyBuffer, which it doubles when it is full. The result is valid until the call finishes.
func (c *call) readWholeBody(source *body, maxSize int, tooLarge error) ([]byte, error) {
	if source.size > int64(maxSize) {
		return nil, tooLarge
	}
	if source.size != object.UnknownSize {
		maxSize = int(source.size)
	}
	c.permit.suspend()
	defer func() { c.permit.resume(time.Now()) }()
	c.scratch = append(c.scratch[:0], 0)
	for length := 0; ; {
		if length < maxSize && length == len(*c.bodyBuffer) && !c.growBodyBuffer(c.bodyBudget, 2*length) {
			return nil, errSlowDown
		}
		// The read after the last byte yields the result of verification.
		destination := (*c.bodyBuffer)[length:min(maxSize, len(*c.bodyBuffer))]
		if length == maxSize {
			destination = c.scratch
		}
		count, err := source.Read(destination)
		switch length += count; {
		case length > maxSize:
			return nil, tooLarge
		case errors.Is(err, io.EOF):
			return (*c.bodyBuffer)[:length], nil
		case err != nil:
			return nil, err
		}
	}
}

func (c *call) releaseBodyBuffer() {
	if c.bodyBuffer == nil {
		return
	}
	c.bodyAllocation.release()
	bufferPools[getSizeClass(len(*c.bodyBuffer))].Put(c.bodyBuffer)
	c.bodyBuffer = nil
}
