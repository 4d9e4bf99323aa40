package workload

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
)

const (
	blockSize = 4 * kibibyte
	stampSize = 16
	// poolSize fits a core's L2 cache, so generating and comparing bytes runs at memory-copy speed.
	poolSize = 512 * kibibyte
)

// contentPool defines the bytes of every object as a function of its random write ID, so no body is
// kept in memory. Each block is a stamp (write ID, block index) followed by a slice of the pool.
// No two blocks are equal, which exposes a misplaced block and defeats deduplication.
type contentPool []byte

func newContentPool(runID string) contentPool {
	pool := make(contentPool, poolSize+blockSize)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(runID))).Read(pool) // It never fails.
	return pool
}

// getSpan returns the content from offset to the end of the stamp or block that contains it.
func (p contentPool) getSpan(stamp *[stampSize]byte, writeID uint64, offset int64) []byte {
	blockIndex, blockOffset := uint64(offset/blockSize), offset%blockSize
	if blockOffset < stampSize {
		binary.LittleEndian.PutUint64(stamp[:], writeID)
		binary.LittleEndian.PutUint64(stamp[8:], blockIndex)
		return stamp[blockOffset:]
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	start := ((writeID + blockIndex) * goldenRatio >> 32) % poolSize
	return p[start:][blockOffset:blockSize]
}

// fill writes the content of writeID, from offset, to buffer.
func (p contentPool) fill(buffer []byte, writeID uint64, offset int64) {
	var stamp [stampSize]byte
	for done := 0; done < len(buffer); {
		done += copy(buffer[done:], p.getSpan(&stamp, writeID, offset+int64(done)))
	}
}

// contentVerifier compares the bytes written to it with the content of one write.
type contentVerifier struct {
	pool    contentPool
	writeID uint64
	// offset is the position of the next byte, or of the first differing span if isCorrupt is set.
	offset    int64
	isCorrupt bool
}

func (v *contentVerifier) Write(actual []byte) (int, error) {
	var stamp [stampSize]byte
	for rest := actual; len(rest) > 0 && !v.isCorrupt; {
		expected := v.pool.getSpan(&stamp, v.writeID, v.offset)
		length := min(len(expected), len(rest))
		if v.isCorrupt = !bytes.Equal(expected[:length], rest[:length]); !v.isCorrupt {
			rest, v.offset = rest[length:], v.offset+int64(length)
		}
	}
	return len(actual), nil
}
