package rpc

import (
	"math/bits"
	"sync"
)

// chunkBytes is the size of the buffers in which small frames are coalesced.
const chunkBytes = 32 << 10

const pageBytes = 4 << 10

// buffer is a pooled byte slice. Its capacity is chunkBytes times a power of two, plus slack so
// that a payload of a power of two and its envelope do not double it.
type buffer struct {
	data      []byte
	sizeClass int

	// sealed has the ciphertext in which the data of a received request arrived, if its handler needs that.
	sealed SealedData
	// In a channel's queue, a buffer that is notPooled stands for one of these.
	ciphertext *ciphertext
	local      *localFrame
}

const notPooled = -1

var bufferPools [13]sync.Pool

func acquireBuffer(size int) *buffer {
	sizeClass := bits.Len(uint(max(size-1, 0) / (chunkBytes + chunkBytes/16)))
	if pooled, ok := bufferPools[sizeClass].Get().(*buffer); ok {
		return pooled
	}
	return &buffer{data: make([]byte, 0, (chunkBytes+chunkBytes/16)<<sizeClass), sizeClass: sizeClass}
}

func (b *buffer) release() {
	if b.ciphertext != nil {
		b.ciphertext.release()
	}
	if b.sizeClass != notPooled {
		b.sealed.Release()
		b.data = b.data[:0]
		bufferPools[b.sizeClass].Put(b)
	}
}

func (b *buffer) hasCapacity(size int) bool { return cap(b.data)-len(b.data) >= size }

// ResponseBuffer is the memory that the fields of a response alias. The zero value holds nothing.
type ResponseBuffer struct{ pooled *buffer }

// AcquireResponseBuffer returns size bytes of arbitrary content, for a response that is assembled from others.
func AcquireResponseBuffer(size int) ([]byte, ResponseBuffer) {
	pooled := acquireBuffer(size)
	return pooled.data[:size:size], ResponseBuffer{pooled}
}

// Release lets the transport reuse the memory, after which the response is invalid. It is optional, and
// must be called on at most one copy of b.
func (b *ResponseBuffer) Release() {
	if b.pooled != nil {
		b.pooled.release()
		b.pooled = nil
	}
}

// TransientRequest is implemented by a request type whose receive buffer can be reused. If IsTransient
// returns true, the handler of Method.Handle keeps no reference to the request's fields after it returns.
type TransientRequest interface {
	IsTransient() bool
}
