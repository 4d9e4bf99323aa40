// Package encryption has the keys and the stored format of encrypted objects. Only gateways encrypt and decrypt, so
// disks and other nodes get only ciphertext. See journal/decisions/encryption-at-rest.md.
//
// The plaintext of a part is cut into chunks, each sealed by AES-256-GCM with its index as the nonce. Every write
// has a key of its own, which is derived from a random write ID, so no nonce is used twice.
package encryption

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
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
	// sealedChunkCount is the index of the next chunk to seal.
	sealedChunkCount int64
}

func (c *Cipher) getNonce(chunkIndex int64) []byte {
	binary.BigEndian.PutUint64(c.nonce[4:], uint64(chunkIndex))
	return c.nonce[:]
}

// Seal returns the ciphertext of a whole part. A Cipher from Secret.NewSealer may seal only one.
func (c *Cipher) Seal(plaintext []byte) []byte {
	return c.AppendSealed(make([]byte, 0, GetStoredSize(int64(len(plaintext)))), plaintext)
}

// AppendSealed appends the ciphertext of the part's next bytes to buffer. Only the last plaintext of a part may end inside a chunk.
func (c *Cipher) AppendSealed(buffer, plaintext []byte) []byte {
	for chunk := range slices.Chunk(plaintext, ChunkSize) {
		buffer = c.aead.Seal(buffer, c.getNonce(c.sealedChunkCount), chunk, nil)
		c.sealedChunkCount++
	}
	return buffer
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
