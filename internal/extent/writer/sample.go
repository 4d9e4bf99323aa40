package writer

import (
	"math/rand/v2"
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
)

// maxSampledFrames is even. A sample has between half of it and all of it, or else every frame.
const maxSampledFrames = 48

// sampler divides an extent's frames into runs of about equal size and keeps one frame of each,
// chosen in proportion to its size. The dead share of the sample's weight then estimates the dead
// share of the extent's bytes, without a counter that every overwrite would have to update.
type sampler struct {
	frames []*extent.SampledFrame
	// runSize is the weight at which the last run is complete.
	runSize uint64
}

func (s *sampler) add(owner *extent.Owner, offset, size uint64) {
	if len(s.frames) == maxSampledFrames && s.isLastRunComplete() {
		s.mergeRuns()
	}
	if len(s.frames) == 0 || s.isLastRunComplete() {
		s.frames = append(s.frames, &extent.SampledFrame{})
	}
	run := s.frames[len(s.frames)-1]
	if run.Weight += size; rand.Uint64N(run.Weight) < size {
		run.BucketId, run.Key, run.Offset = owner.BucketID, []byte(owner.Key), offset
		run.WriteId = append(run.WriteId[:0], owner.WriteID[:]...)
	}
}

func (s *sampler) isLastRunComplete() bool { return s.frames[len(s.frames)-1].Weight >= s.runSize }

func (s *sampler) mergeRuns() {
	merged, totalWeight := make([]*extent.SampledFrame, 0, maxSampledFrames), uint64(0)
	for pair := range slices.Chunk(s.frames, 2) {
		kept, weight := pair[0], pair[0].Weight+pair[1].Weight
		if rand.Uint64N(weight) >= kept.Weight {
			kept = pair[1]
		}
		kept.Weight = weight
		merged, totalWeight = append(merged, kept), totalWeight+weight
	}
	s.frames, s.runSize = merged, totalWeight/uint64(len(merged))
}

func (s *sampler) getSample() *extent.Sample { return &extent.Sample{Frames: s.frames} }
