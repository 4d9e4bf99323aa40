package reader

import (
	"context"
	"fmt"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
)

// asyncReplicaLag is the age below which a write is usually missing from the fifth copy.
const asyncReplicaLag = 2 * extent.AsyncReplicaDelay

// ReadCached returns a range of a byte sequence if it lies inside one cached block. The result must
// not be modified. It neither blocks nor allocates.
func (r *Reader) ReadCached(writeID extent.WriteID, offset, length int64) ([]byte, bool) {
	block, found := r.config.Cache.Get(writeID, offset/extent.BlockSize)
	if start := offset % extent.BlockSize; found && extent.IsInOneBlock(offset, length) && start+length <= int64(len(block)) {
		return block[start : start+length], true
	}
	return nil, false
}

// FetchRange reads a range that IsInOneBlock from a replica, and caches its block. The result must not be
// modified. age is the approximate time since the write, and affects only which replica is asked first.
func (r *Reader) FetchRange(ctx context.Context, writeID extent.WriteID, segments []*extent.Segment, offset, length int64, age time.Duration) ([]byte, error) {
	blocks, err := planFetch(writeID, segments, offset/extent.BlockSize, offset+length)
	if err != nil {
		return nil, err
	}
	blocks.isNew = age < asyncReplicaLag
	fetched, err := r.fetchShared(ctx, blocks)
	if err != nil {
		return nil, err
	}
	block, start := fetched.blocks[0], offset%extent.BlockSize
	if start+length > int64(len(block)) {
		return nil, fmt.Errorf("the block of byte sequence %v at offset %d ends before %d more bytes", writeID, offset, length)
	}
	return block[start : start+length], nil
}
