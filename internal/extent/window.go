package extent

import "slices"

// The window of an extent is the appends that its writer has sent and not yet acknowledged. A writer keeps it
// within these limits, and sealing relies on them (I17).
const (
	// MaxWindowSize bounds the window, and so the end of a replica that can be torn. Protocol version 1 has the
	// same limit for its single append.
	MaxWindowSize = MaxSegmentSize + 2*BlockSize
	// MaxWindowDescriptionSize bounds the sum of GetDescriptionSize over its frames, which a row may have to store.
	MaxWindowDescriptionSize = 64 << 10

	// descriptionOverhead bounds the encoding of a SampledFrame without its key and weight.
	descriptionOverhead = 22
)

// GetDescriptionSize bounds the bytes that a frame with a key of keySize adds to a Batch.
func GetDescriptionSize(keySize int) int { return descriptionOverhead + keySize }

// JoinBatches returns the frames of both if next starts where previous ends, and otherwise next. Either may be nil.
func JoinBatches(previous, next *Batch) *Batch {
	if len(next.GetFrames()) == 0 || next.Frames[0].Offset != previous.GetEnd() {
		return next
	}
	return &Batch{Frames: slices.Concat(previous.GetFrames(), next.Frames), End: next.End}
}

// TrimToWindow returns the longest suffix of b that can be a window and starts at or after acknowledgedLength,
// or nil if that has no frames. b may be nil.
func (b *Batch) TrimToWindow(acknowledgedLength uint64) *Batch {
	var suffix []*SampledFrame
	descriptionSize := 0
	for index, frame := range slices.Backward(b.GetFrames()) {
		descriptionSize += GetDescriptionSize(len(frame.Key))
		if frame.Offset < acknowledgedLength || b.End-frame.Offset > MaxWindowSize || descriptionSize > MaxWindowDescriptionSize {
			break
		}
		if frame.Offset%Alignment == 0 {
			suffix = b.Frames[index:]
		}
	}
	if suffix == nil {
		return nil
	}
	return &Batch{Frames: suffix, End: b.End}
}
