// Package encryption has the keys and the stored format of encrypted objects. Only gateways encrypt and decrypt, so
// every other component handles ciphertext. See journal/decisions/encryption-at-rest.md.
//
// The plaintext of a part is cut into chunks, each sealed by AES-256-GCM with its index as the nonce. Every write
// has a key of its own, which is derived from a random write ID, so no nonce is used twice.
package encryption

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	// StoredChunkSize divides the size of an extent's blocks, so no chunk spans two blocks or segments.
	StoredChunkSize = 4096
	tagSize         = 16
	// ChunkSize is the plaintext of every chunk except the last.
	ChunkSize = StoredChunkSize - tagSize
)

// ErrNotAuthentic means that a chunk was altered or moved, or was sealed under another key.
var ErrNotAuthentic = errors.New("a chunk fails authentication")

// GetStoredSize returns the length of the ciphertext of size bytes.
func GetStoredSize(size int64) int64 { return size + (size+ChunkSize-1)/ChunkSize*tagSize }

// GetPlaintextSize is the inverse of GetStoredSize.
func GetPlaintextSize(storedSize int64) int64 {
	return storedSize - (storedSize+StoredChunkSize-1)/StoredChunkSize*tagSize
}

// GetStoredRange returns the chunks that hold length bytes at offset of a plaintext of size bytes.
func GetStoredRange(offset, length, size int64) (storedOffset, storedLength int64) {
	storedOffset = offset / ChunkSize * StoredChunkSize
	return storedOffset, min((offset+length+ChunkSize-1)/ChunkSize*StoredChunkSize, GetStoredSize(size)) - storedOffset
}

// Cipher seals or opens the chunks of one part. It is not safe for concurrent use.
type Cipher struct {
	aead  cipher.AEAD
	nonce [12]byte
}

func (c *Cipher) getNonce(chunkIndex int64) []byte {
	binary.BigEndian.PutUint64(c.nonce[4:], uint64(chunkIndex))
	return c.nonce[:]
}

// Seal returns the ciphertext of a whole part. A Cipher from Secret.NewSealer may seal only one.
func (c *Cipher) Seal(plaintext []byte) []byte {
	sealed := make([]byte, 0, GetStoredSize(int64(len(plaintext))))
	for index := int64(0); len(plaintext) > 0; index++ {
		length := min(len(plaintext), ChunkSize)
		sealed, plaintext = c.aead.Seal(sealed, c.getNonce(index), plaintext[:length], nil), plaintext[length:]
	}
	return sealed
}

// Open appends the plaintext of chunks, which are whole and begin at storedOffset of the part, to buffer.
func (c *Cipher) Open(buffer, chunks []byte, storedOffset int64) (_ []byte, err error) {
	for index := storedOffset / StoredChunkSize; len(chunks) > 0; index++ {
		length := min(len(chunks), StoredChunkSize)
		if buffer, err = c.aead.Open(buffer, c.getNonce(index), chunks[:length], nil); err != nil {
			return nil, fmt.Errorf("%w: index %d", ErrNotAuthentic, index)
		}
		chunks = chunks[length:]
	}
	return buffer, nil
}

// NewReader is Seal for a stream. An error of source ends the ciphertext, and is returned unchanged. The reader seals
// in the caller's buffer if that holds a chunk, so a stalled upload needs no further memory.
func (c *Cipher) NewReader(source io.Reader) io.Reader {
	return &sealingReader{cipher: c, source: source}
}

type sealingReader struct {
	cipher *Cipher
	source io.Reader
	// overflow is the rest of a chunk that did not fit into the caller's buffer.
	overflow   []byte
	chunkIndex int64
	err        error
}

func (r *sealingReader) Read(destination []byte) (int, error) {
	if len(r.overflow) == 0 {
		if len(destination) >= StoredChunkSize {
			return len(r.readChunks(destination)), r.err
		}
		if r.overflow = r.readChunks(make([]byte, StoredChunkSize)); len(r.overflow) == 0 {
			return 0, r.err
		}
	}
	count := copy(destination, r.overflow)
	r.overflow = r.overflow[count:]
	return count, nil
}

// readChunks returns as many chunks as fit into buffer, or fewer at the end of the source.
func (r *sealingReader) readChunks(buffer []byte) []byte {
	length, limit := 0, len(buffer)/StoredChunkSize*ChunkSize
	for length < limit && r.err == nil {
		var count int
		count, r.err = r.source.Read(buffer[length:limit])
		length += count
	}
	// The tags move each chunk towards the end of buffer, so the last is sealed first.
	chunkCount := (length + ChunkSize - 1) / ChunkSize
	for index := chunkCount - 1; index >= 0; index-- {
		chunk := buffer[index*StoredChunkSize:]
		chunk = chunk[:copy(chunk, buffer[index*ChunkSize:min(length, (index+1)*ChunkSize)])]
		r.cipher.aead.Seal(chunk[:0], r.cipher.getNonce(r.chunkIndex+int64(index)), chunk, nil)
	}
	r.chunkIndex += int64(chunkCount)
	return buffer[:length+chunkCount*tagSize]
}
