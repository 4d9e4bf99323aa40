package sigv4

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/tyto-store/tyto/internal/ascii"
)

// ErrMalformedChunk is wrapped by the errors for a body that is not valid aws-chunked encoding.
var ErrMalformedChunk = errors.New("the aws-chunked body is malformed")

const (
	// maxLineLength bounds a chunk header or a trailer. Reads longer than this bypass the buffer.
	maxLineLength     = 512
	maxTrailerLines   = 16
	trailerSignature  = "x-amz-trailer-signature"
	chunkSignatureTag = "chunk-signature="
)

// IsStreaming reports whether payloadHash names a supported aws-chunked payload mode.
func IsStreaming(payloadHash string) bool {
	return payloadHash == StreamingUnsignedTrailer || payloadHash == StreamingSigned || payloadHash == StreamingSignedTrailer
}

// ChunkReader decodes an aws-chunked body in constant memory. It returns a chunk's bytes before it has
// seen all of them, so the bytes are authentic only once Read has returned io.EOF.
type ChunkReader struct {
	source     *bufio.Reader
	hasTrailer bool
	remaining  int64
	isInChunk  bool
	trailers   []Field
	err        error

	// The remaining fields are set only for signed chunks.
	key       *signingKey
	timestamp string
	previous  signature
	claimed   string
	digest    hash.Hash
}

// NewChunkReader returns the decoder of body. Verify must have accepted authorization, and its payload
// mode must satisfy IsStreaming.
func NewChunkReader(body io.Reader, authorization *Authorization) *ChunkReader {
	reader := &ChunkReader{
		source:     bufio.NewReaderSize(body, maxLineLength),
		hasTrailer: authorization.PayloadHash != StreamingSigned,
	}
	if authorization.PayloadHash != StreamingUnsignedTrailer {
		reader.key, reader.timestamp, reader.digest = authorization.key, authorization.timestamp, sha256.New()
		copy(reader.previous[:], authorization.signature)
	}
	return reader
}

// Trailers returns the trailing headers, once Read has returned io.EOF.
func (r *ChunkReader) Trailers() []Field { return r.trailers }

// Read returns io.ErrUnexpectedEOF if the body ends before its final chunk. Every error is permanent.
func (r *ChunkReader) Read(buffer []byte) (int, error) {
	if r.err == nil && r.remaining == 0 {
		r.err = r.advanceChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.source.Read(buffer[:min(int64(len(buffer)), r.remaining)])
	r.remaining -= int64(count)
	if r.digest != nil {
		r.digest.Write(buffer[:count])
	}
	r.err = rejectEOF(err)
	return count, r.err
}

// advanceChunk ends the current chunk and starts the next. It returns io.EOF after the trailers.
func (r *ChunkReader) advanceChunk() error {
	if r.isInChunk {
		line, err := r.readLine()
		if err != nil {
			return rejectEOF(err)
		}
		if len(line) != 0 {
			return fmt.Errorf("%w: a chunk is longer than its declared size", ErrMalformedChunk)
		}
		if err := r.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := r.readLine()
	if err != nil {
		return rejectEOF(err)
	}
	digits, extension, _ := bytes.Cut(line, []byte(";"))
	size, err := strconv.ParseUint(string(digits), 16, 63)
	if err != nil {
		return fmt.Errorf("%w: a chunk size is not a hexadecimal number", ErrMalformedChunk)
	}
	r.remaining, r.isInChunk = int64(size), true
	r.claimed = string(bytes.TrimPrefix(extension, []byte(chunkSignatureTag)))
	if size > 0 {
		return nil
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	return r.readTrailers()
}

func (r *ChunkReader) verifyChunk() error {
	if r.digest == nil {
		return nil
	}
	r.previous = r.key.signChunk(r.timestamp, &r.previous, r.digest.Sum(nil))
	r.digest.Reset()
	if !r.previous.matches(r.claimed) {
		return fmt.Errorf("chunk: %w", ErrSignatureMismatch)
	}
	return nil
}

// readTrailers reads to the end of the body. Clients differ in the empty lines around trailers.
func (r *ChunkReader) readTrailers() error {
	var claimed string
	for range maxTrailerLines {
		line, err := r.readLine()
		if errors.Is(err, io.EOF) {
			return r.verifyTrailers(claimed)
		}
		if err != nil {
			return err
		}
		if len(line) == 0 {
			continue
		}
		name, value, found := strings.Cut(string(line), ":")
		if !found || !r.hasTrailer {
			return fmt.Errorf("%w: unexpected data follows the final chunk", ErrMalformedChunk)
		}
		if name, value = ascii.ToLower(name), ascii.TrimSpace(value); name == trailerSignature {
			claimed = value
		} else {
			r.trailers = append(r.trailers, Field{name, value})
		}
	}
	return fmt.Errorf("%w: more than %d lines follow the final chunk", ErrMalformedChunk, maxTrailerLines)
}

func (r *ChunkReader) verifyTrailers(claimed string) error {
	if r.digest == nil || !r.hasTrailer {
		return io.EOF
	}
	for _, trailer := range r.trailers {
		r.digest.Write([]byte(trailer.Name + ":" + trailer.Value + "\n"))
	}
	if expected := r.key.signTrailer(r.timestamp, &r.previous, r.digest.Sum(nil)); !expected.matches(claimed) {
		return fmt.Errorf("trailer: %w", ErrSignatureMismatch)
	}
	return io.EOF
}

// readLine returns a line without its terminator, or io.EOF if the body ends before the line starts.
func (r *ChunkReader) readLine() ([]byte, error) {
	line, err := r.source.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return nil, fmt.Errorf("%w: a line is longer than %d bytes", ErrMalformedChunk, maxLineLength)
	case err != nil && len(line) > 0:
		return nil, rejectEOF(err)
	case err != nil:
		return nil, err
	}
	return bytes.TrimSuffix(line[:len(line)-1], []byte("\r")), nil
}

func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
