package writer

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
)

func TestSampleEstimatesTheShareOfBytes(t *testing.T) {
	const trialCount, frameCount = 200, 3000
	var totalError float64
	for trial := range uint64(trialCount) {
		random := rand.New(rand.NewPCG(trial, 0))
		var frames sampler
		var offset, markedBytes uint64
		for index := range uint64(frameCount) {
			// Every third frame is marked and ten times as large, so a sample by count would be far off.
			owner, size := extent.Owner{BucketID: min(index%3, 1)}, 1+random.Uint64N(8192)
			if owner.BucketID == 0 {
				size *= 10
				markedBytes += size
			}
			frames.add(&owner, offset, size)
			offset += size
		}
		var totalWeight, markedWeight uint64
		for _, frame := range frames.getSample().Frames {
			totalWeight += frame.Weight
			markedWeight += frame.Weight * (1 - frame.BucketId)
		}
		require.Equal(t, offset, totalWeight)
		require.InDelta(t, maxSampledFrames*3/4, len(frames.frames), maxSampledFrames/4)
		totalError += (float64(markedWeight) - float64(markedBytes)) / float64(offset)
	}
	// The standard deviation of this mean is 0.005.
	require.InDelta(t, 0, totalError/trialCount, 0.03)
}

func TestSampleOfASmallExtentHasEveryFrame(t *testing.T) {
	var frames sampler
	for index := range uint64(maxSampledFrames) {
		frames.add(&extent.Owner{Key: "key", WriteID: extent.WriteID{byte(index)}}, index*100, 100)
	}
	for index, actual := range frames.getSample().Frames {
		writeID := extent.WriteID{byte(index)}
		require.True(t, actual.EqualVT(&extent.SampledFrame{Key: []byte("key"), Offset: uint64(index) * 100, Weight: 100, WriteId: writeID[:]}))
	}
	require.Len(t, frames.frames, maxSampledFrames)
}
