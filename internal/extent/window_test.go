package extent

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func describeOffsets(keySize int, end uint64, offsets ...uint64) *Batch {
	batch := &Batch{End: end}
	for _, offset := range offsets {
		batch.Frames = append(batch.Frames, &SampledFrame{BucketId: math.MaxUint64, Key: make([]byte, keySize), Offset: offset})
	}
	return batch
}

func TestDescriptionSizeBoundsTheEncoding(t *testing.T) {
	require.Equal(t, GetDescriptionSize(MaxKeySize), describeOffsets(MaxKeySize, 0, 1<<40).SizeVT())
}

func TestJoinBatchesRequiresAdjacentRanges(t *testing.T) {
	first := describeOffsets(1, 4096, 0)
	require.Equal(t, describeOffsets(1, 8192, 0, 4096), JoinBatches(first, describeOffsets(1, 8192, 4096)))
	require.Equal(t, describeOffsets(1, 12288, 8192), JoinBatches(first, describeOffsets(1, 12288, 8192)))
	require.Equal(t, first, JoinBatches(nil, first))
	require.Nil(t, JoinBatches(first, nil))
}

func TestTrimToWindowKeepsTheLongestAlignedSuffixWithinTheLimits(t *testing.T) {
	batch := describeOffsets(1, 16384, 0, 5000, 8192, 9000)
	require.Equal(t, batch, batch.TrimToWindow(0))
	require.Equal(t, batch.Frames[2:], batch.TrimToWindow(4096).Frames)
	require.Nil(t, batch.TrimToWindow(12288))
	batch.End = MaxWindowSize + 8192
	require.Equal(t, batch.Frames[2:], batch.TrimToWindow(0).Frames)
	batch = describeOffsets(MaxWindowDescriptionSize/2-descriptionOverhead, 12288, 0, 4096, 8192)
	require.Equal(t, batch.Frames[1:], batch.TrimToWindow(0).Frames)
}
