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
	request := &ReadRequest{
		Disk: disk, ExtentId: segment.ExtentId, Background: true,
		Offset: segment.Offset + uint64(GetBlockOffset(0)), Length: uint32(segment.getStoredLength()),
	}
	response, err := CallDisk(ctx, c, ReadMethod.WithClass(rpc.ClassBackground), disk, request, BackgroundReadTimeout)
	if err != nil {
		return err
	}
	if err := verifyBlocks(response.Data, writeID, segment); err != nil {
		return fmt.Errorf("disk %d, %w", disk, err)
	}
	return nil
}

// VerifyEncodedSegment is VerifySegment for the fragments of an extent. The error matches ErrCorrupt only if every working disk has answered.
func (c *Client) VerifyEncodedSegment(ctx context.Context, encoding *Encoding, writeID WriteID, segment *Segment) error {
	data, err := c.NewBackgroundReader(encoding.Set, encoding.Fragments).ReadRange(ctx, segment.Offset+uint64(GetBlockOffset(0)), segment.getStoredLength())
	if err != nil {
		return err
	}
	return verifyBlocks(data, writeID, segment)
}

// getStoredLength returns the length of the segment's blocks with their checksums.
func (s *Segment) getStoredLength() int {
	return int(s.Length) + CountBlocks(int(s.Length))*ChecksumSize
}

func verifyBlocks(data []byte, writeID WriteID, segment *Segment) error {
	units, firstIndex := slices.Collect(slices.Chunk(data, BlockSize+ChecksumSize)), int64(segment.Start/BlockSize)
	for index := range CountBlocks(int(segment.Length)) {
		if index >= len(units) || !VerifyUnit(units[index], GetBlockSeed(writeID, firstIndex+int64(index))) {
			return fmt.Errorf("block %d: %w", firstIndex+int64(index), ErrCorrupt)
		}
	}
	return nil
}
