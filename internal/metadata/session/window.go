// Package session makes commands apply exactly once (I2). A client numbers its commands within a
// Session, and each shard's Table remembers the outcome of every number that the client may still
// retry. The table costs one row per session, and its safety needs no clock.
package session

import "math/bits"

// MaxWindow bounds the distance from a session's watermark to its highest sequence number.
const MaxWindow = 1 << 14

const wordBits = 64

// window is a set of the sequence numbers at or above a watermark.
type window struct {
	watermark uint64
	// Bit 0 of words[0] is the watermark rounded down to a multiple of wordBits.
	words []uint64
}

func (w *window) getWordIndex(sequence uint64) int {
	return int(sequence/wordBits - w.watermark/wordBits)
}

// contains requires sequence >= w.watermark.
func (w *window) contains(sequence uint64) bool {
	index := w.getWordIndex(sequence)
	return index < len(w.words) && w.words[index]&(1<<(sequence%wordBits)) != 0
}

// add requires sequence >= w.watermark.
func (w *window) add(sequence uint64) {
	index := w.getWordIndex(sequence)
	for len(w.words) <= index {
		w.words = append(w.words, 0)
	}
	w.words[index] |= 1 << (sequence % wordBits)
}

// visitMembers visits the numbers in ascending order.
func (w *window) visitMembers(visit func(sequence uint64)) {
	for index, word := range w.words {
		for ; word != 0; word &= word - 1 {
			if sequence := (w.watermark/wordBits+uint64(index))*wordBits + uint64(bits.TrailingZeros64(word)); sequence >= w.watermark {
				visit(sequence)
			}
		}
	}
}

func (w *window) advanceTo(watermark uint64) {
	if watermark <= w.watermark {
		return
	}
	if dropped := min(w.getWordIndex(watermark), len(w.words)); dropped > 0 {
		w.words = w.words[:copy(w.words, w.words[dropped:])]
	}
	w.watermark = watermark
}

// advancePastMembers moves the watermark to the first number that is not in the set.
func (w *window) advancePastMembers() {
	for w.contains(w.watermark) {
		run := bits.TrailingZeros64(^(w.words[0] >> (w.watermark % wordBits)))
		w.advanceTo(w.watermark + uint64(run))
	}
}
