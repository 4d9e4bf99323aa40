package compaction

import (
	"time"

	"github.com/tyto-store/tyto/internal/extent"
)

// A rewrite before the encoding costs five more copies and a journal command for each object. So while clients write more than
// a leader's merges could rewrite, fewer extents get one. journal/decisions/encoding-under-load.md has the reasons for these values.
const (
	// A leader is busy while the extents that clients have closed within recentPeriod exceed maxRecentBytes.
	recentPeriod   = 5 * time.Minute
	maxRecentBytes = 256 << 20
	// busyLengthDivisor then divides the length below which extents are merged.
	busyLengthDivisor = 8

	// An extent with more padding is rewritten before it is encoded. A merge of tiny extents pads each, so its result can need one more.
	maxPaddingShare       = 0.03
	maxBusyPaddingShare   = 0.12
	maxMergedPaddingShare = 0.25
	// maxSpaceFactor bounds the fragments of an extent, as a multiple of its frames, if its code is below that.
	// With the framing of small objects, they take twice their size.
	maxSpaceFactor = 1.98
)

// countRecentBytes belongs to the pass.
func (s *Service) countRecentBytes(row *extent.Row) {
	if row.IsMerged || s.config.Clock.Wall().Sub(time.Unix(row.ClosedTime, 0)).Abs() > recentPeriod {
		return
	}
	s.cold.recentBytes += row.Length
	if s.cold.recentBytes > maxRecentBytes {
		s.cold.isBusy.Store(true)
	}
}

// getMinEncodedLength returns the live bytes below which an extent is merged with others.
func (s *Service) getMinEncodedLength() int64 {
	minLength := s.config.MinEncodedLength
	if s.cold.isBusy.Load() {
		minLength /= busyLengthDivisor
	}
	// Small disks have short extents, which a merge cannot lengthen.
	return min(minLength, int64(extent.GetMaxLength(s.config.View.Snapshot())/2))
}

// hasExcessPadding uses that the weights of a sample add up to the sizes of all data frames.
func (s *Service) hasExcessPadding(row *extent.Row, sample *extent.Sample) bool {
	frameBytes := uint64(0)
	for _, frame := range sample.Frames {
		frameBytes += frame.Weight
	}
	paddingShare := 1 - float64(frameBytes)/float64(row.Length)
	switch {
	case row.IsMerged:
		return paddingShare > maxMergedPaddingShare && frameBytes >= maxMergedCount*extent.Alignment
	case s.cold.isBusy.Load():
		return paddingShare > getBusyPaddingLimit(extent.NewFragmentSet(row, extent.GetFragmentsPerZone(s.config.View.Snapshot())))
	default:
		return paddingShare > maxPaddingShare
	}
}

// getBusyPaddingLimit returns the share of padding that a busy leader encodes with the code of set.
func getBusyPaddingLimit(set *extent.FragmentSet) float64 {
	codeFactor := float64(set.GetFragmentCount()) / float64(set.DataCount)
	if codeFactor >= maxSpaceFactor {
		return maxBusyPaddingShare
	}
	return min(1-codeFactor/maxSpaceFactor, maxBusyPaddingShare)
}
