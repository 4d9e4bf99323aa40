package reader

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/tyto-store/tyto/internal/blockcache"
	"github.com/tyto-store/tyto/internal/extent"
)

const (
	// asyncReplicaLag is the age below which a write may be missing from the fifth copy, and is in the memory of the other four.
	asyncReplicaLag = 2 * extent.AsyncReplicaDelay
	// maxSliceMisses is how many slices of one block are fetched before the whole block is. Even if that is never
	// read again, it adds at most 4 KiB to each of them.
	maxSliceMisses = 16
)

// ReadCached returns a range of a byte sequence if it lies inside one cached block, or is a cached slice. The result must
// not be modified. It neither blocks nor allocates.
func (r *Reader) ReadCached(writeID extent.WriteID, offset, length int64) ([]byte, bool) {
	if !extent.IsInOneBlock(offset, length) {
		return nil, false
	}
	block, found := r.config.Cache.Get(writeID, offset/extent.BlockSize)
	if start := offset % extent.BlockSize; found && start+length <= int64(len(block)) {
		return block[start : start+length], true
	}
	if extent.IsReadAsSlice(length, extent.BlockSize) {
		return r.config.Cache.Get(writeID, blockcache.GetSliceIndex(offset, length))
	}
	return nil, false
}

// CountShortMiss is that of the reader's cache.
func (r *Reader) CountShortMiss(writeID extent.WriteID, blockIndex int64) int {
	return r.config.Cache.CountShortMiss(writeID, blockIndex)
}

// GetCache returns Config.Cache, which may be nil.
func (r *Reader) GetCache() *blockcache.Cache { return r.config.Cache }

// FetchRange reads a range that IsInOneBlock from a replica, and caches its block, or only the range if that is short. The result
// must not be modified. age is the approximate time since the write, and affects only which replica is asked first.
func (r *Reader) FetchRange(ctx context.Context, writeID extent.WriteID, segments []*extent.Segment, offset, length int64, age time.Duration) ([]byte, error) {
	blocks, err := planFetch(writeID, segments, offset/extent.BlockSize, offset+length)
	if err != nil {
		return nil, err
	}
	blocks.isNew = age < asyncReplicaLag
	start, blockLength := offset%extent.BlockSize, int64(blocks.getStoredSize()-extent.ChecksumSize)
	if start+length > blockLength {
		return nil, fmt.Errorf("the block of byte sequence %v at offset %d ends before %d more bytes", writeID, offset, length)
	}
	if extent.IsReadAsSlice(length, blockLength) && r.config.Cache.CountMiss(writeID, offset/extent.BlockSize) <= maxSliceMisses {
		blocks.sliceStart, blocks.sliceLength = int(start), int(length)
		return r.fetchSlice(ctx, blocks, blockcache.GetSliceIndex(offset, length))
	}
	fetched, err := r.fetchShared(ctx, blocks)
	if err != nil {
		return nil, err
	}
	return fetched.blocks[0][start : start+length], nil
}

// fetchSlice caches its result under sliceIndex.
func (r *Reader) fetchSlice(ctx context.Context, blocks blockRange, sliceIndex int64) ([]byte, error) {
	shared, err := r.sharedFetches.Fetch(ctx, r.config.Cache, blocks.writeID, sliceIndex, func() ([][]byte, error) {
		fetched, err := r.fetchBlocks(ctx, blocks)
		if err != nil {
			return nil, err
		}
		// A decode, the node's own memory and a node of protocol version 3 supply the whole block.
		if block := fetched.blocks[0]; len(block) != blocks.sliceLength {
			fetched.blocks[0] = bytes.Clone(block[blocks.sliceStart:][:blocks.sliceLength])
		}
		return fetched.blocks, nil
	})
	if err != nil {
		return nil, err
	}
	return shared[0], nil
}
