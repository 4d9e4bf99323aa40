package extent

import (
	"context"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// VerifySegment reads one segment from one disk, past every cache, and checks each of its blocks.
// The error matches ErrCorrupt if a checksum is wrong.
func (c *Client) VerifySegment(ctx context.Context, disk topology.DiskID, writeID WriteID, segment *Segment) error {
	blocks := blockRange{writeID: writeID, segment: segment, count: countBlocks(int(segment.Length))}
	request := &ReadRequest{
		Disk: disk, ExtentId: segment.ExtentId, Background: true,
		Offset: segment.Offset + uint64(getBlockOffset(0)), Length: uint32(blocks.getStoredSize()),
	}
	response, err := callDisk(ctx, c, readMethod.WithClass(rpc.ClassBackground), disk, request, backgroundReadTimeout)
	if err != nil {
		return err
	}
	units := slices.Collect(slices.Chunk(response.Data, BlockSize+checksumSize))
	for index := range blocks.count {
		if index >= len(units) || !verifyUnit(units[index], getBlockSeed(writeID, blocks.getSequenceIndex(index))) {
			return fmt.Errorf("disk %d, block %d: %w", disk, blocks.getSequenceIndex(index), ErrCorrupt)
		}
	}
	return nil
}
