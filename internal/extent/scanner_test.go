package extent

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newMemorySource(data []byte, windowSize int) *ScanSource {
	return &ScanSource{
		GetWindowSize: func() int { return windowSize }, maxAhead: maxWindowsAhead,
		Read: func(_ context.Context, offset uint64, length int) ([]byte, error) {
			return data[min(int(offset), len(data)):min(int(offset)+length, len(data))], nil
		},
	}
}

func scanSkipping(ctx context.Context, limit int, sources ...*ScanSource) (units []byte, err error) {
	frames := &Scanner{ID: 1, Sources: sources, Limit: uint64(limit), SkipBelow: uint64(limit), OnUnit: func(unit []byte, _ int) error {
		units = append(units, unit...)
		return nil
	}}
	defer frames.Close()
	for err == nil && frames.Offset < frames.Limit {
		_, err = frames.ScanFrame(ctx, false)
	}
	return units, err
}

func TestSkippingScannerYieldsEveryByteThatASourceHas(t *testing.T) {
	rapid.Check(t, func(draws *rapid.T) {
		var expected []byte
		var frameOffsets []int
		for _, size := range rapid.SliceOfN(rapid.IntRange(1, 9000), 1, 6).Draw(draws, "sizes") {
			frameOffsets = append(frameOffsets, len(expected))
			expected = AppendFrame(expected, &Owner{Key: "key"}, 0, [][]byte{bytes.Repeat([]byte{7}, size)})
		}
		frameOffsets = append(frameOffsets, len(expected)-1)
		expected = PadBatch(expected)
		StampBatch(expected, 1, 0)
		anyOffset := rapid.IntRange(0, len(expected)-1)
		for _, offset := range rapid.SliceOfN(rapid.OneOf(rapid.SampledFrom(frameOffsets), anyOffset), 1, 4).Draw(draws, "damage") {
			expected[offset] ^= 1
		}
		windowSize := Alignment * rapid.IntRange(1, 3).Draw(draws, "window")
		short := newMemorySource(expected[:anyOffset.Draw(draws, "length")], windowSize)
		actual, err := scanSkipping(t.Context(), len(expected), short, newMemorySource(expected, windowSize))
		require.NoError(draws, err)
		require.Equal(draws, expected, actual)
	})
}

func TestScannerDoesNotSkipAUnitThatTheTargetCouldNotRead(t *testing.T) {
	damaged := encodeBatch(Owner{}, 0, make([]byte, 100))
	StampBatch(damaged, 1, 0)
	damaged[headerSize] ^= 1
	target := newMemorySource(nil, Alignment)
	target.err = context.DeadlineExceeded
	actual, err := scanSkipping(t.Context(), len(damaged), target, newMemorySource(damaged, Alignment))
	require.ErrorIs(t, err, ErrUnavailable)
	require.Len(t, actual, headerSize)
}
