package extent

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newMemorySource(data []byte, windowSize int) *scanSource {
	return &scanSource{
		getWindowSize: func() int { return windowSize }, maxAhead: maxWindowsAhead,
		read: func(_ context.Context, offset uint64, length int) ([]byte, error) {
			return data[min(int(offset), len(data)):min(int(offset)+length, len(data))], nil
		},
	}
}

func scanSkipping(ctx context.Context, limit int, sources ...*scanSource) (units []byte, err error) {
	frames := &scanner{id: 1, sources: sources, limit: uint64(limit), skipBelow: uint64(limit), onUnit: func(unit []byte, _ int) error {
		units = append(units, unit...)
		return nil
	}}
	defer frames.close()
	for err == nil && frames.offset < frames.limit {
		_, err = frames.scanFrame(ctx, false)
	}
	return units, err
}

func TestSkippingScannerYieldsEveryByteThatASourceHas(t *testing.T) {
	rapid.Check(t, func(draws *rapid.T) {
		var expected []byte
		var frameOffsets []int
		for _, size := range rapid.SliceOfN(rapid.IntRange(1, 9000), 1, 6).Draw(draws, "sizes") {
			frameOffsets = append(frameOffsets, len(expected))
			expected = appendFrame(expected, &Owner{Key: "key"}, 0, [][]byte{bytes.Repeat([]byte{7}, size)})
		}
		frameOffsets = append(frameOffsets, len(expected)-1)
		expected = padBatch(expected)
		stampBatch(expected, 1, 0)
		anyOffset := rapid.IntRange(0, len(expected)-1)
		for _, offset := range rapid.SliceOfN(rapid.OneOf(rapid.SampledFrom(frameOffsets), anyOffset), 1, 4).Draw(draws, "damage") {
			expected[offset] ^= 1
		}
		windowSize := alignment * rapid.IntRange(1, 3).Draw(draws, "window")
		short := newMemorySource(expected[:anyOffset.Draw(draws, "length")], windowSize)
		actual, err := scanSkipping(t.Context(), len(expected), short, newMemorySource(expected, windowSize))
		require.NoError(draws, err)
		require.Equal(draws, expected, actual)
	})
}

func TestScannerDoesNotSkipAUnitThatTheTargetCouldNotRead(t *testing.T) {
	damaged := encodeBatch(Owner{}, 0, make([]byte, 100))
	stampBatch(damaged, 1, 0)
	damaged[headerSize] ^= 1
	target := newMemorySource(nil, alignment)
	target.err = context.DeadlineExceeded
	actual, err := scanSkipping(t.Context(), len(damaged), target, newMemorySource(damaged, alignment))
	require.ErrorIs(t, err, ErrUnavailable)
	require.Len(t, actual, headerSize)
}
