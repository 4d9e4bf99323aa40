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
	blockCount, firstIndex := CountBlocks(int(segment.Length)), int64(segment.Start/BlockSize)
	request := &ReadRequest{
		Disk: disk, ExtentId: segment.ExtentId, Background: true,
		Offset: segment.Offset + uint64(GetBlockOffset(0)), Length: segment.Length + uint32(blockCount*ChecksumSize),
	}
	response, err := CallDisk(ctx, c, ReadMethod.WithClass(rpc.ClassBackground), disk, request, BackgroundReadTimeout)
	if err != nil {
		return err
	}
	units := slices.Collect(slices.Chunk(response.Data, BlockSize+ChecksumSize))
	for index := range blockCount {
		if index >= len(units) || !VerifyUnit(units[index], GetBlockSeed(writeID, firstIndex+int64(index))) {
			return fmt.Errorf("disk %d, block %d: %w", disk, firstIndex+int64(index), ErrCorrupt)
		}
	}
	return nil
}
