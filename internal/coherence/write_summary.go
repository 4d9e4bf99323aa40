package coherence

import (
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
)

// writeSlotCount trades memory (12 bytes a slot) against storage reads: a write to any key of a slot
// makes the leader read that slot's other keys from storage once more for each gateway.
const writeSlotCount = 1 << 17

// writeSummary summarizes, in constant space, which keys were written when. It can report a write to a
// key that had none, but never the reverse. Its logical time follows the clock and increases strictly
// with each event, so it both orders events and measures their age.
type writeSummary struct {
	time clock.Instant
	// oldestValidTime is the oldest time for which the summary is complete.
	oldestValidTime clock.Instant
	// allKeysPendingCount is the number of writes to AllKeys in progress.
	allKeysPendingCount int
	pendingCounts       [writeSlotCount]uint32
	finishTimes         [writeSlotCount]clock.Instant
}

func (w *writeSummary) begin(hash uint64) {
	w.pendingCounts[hash%writeSlotCount]++
	if hash == AllKeys {
		w.allKeysPendingCount++
	}
}

func (w *writeSummary) finish(hashes []uint64, now clock.Instant) {
	w.time = max(w.time+1, now)
	for _, hash := range hashes {
		w.pendingCounts[hash%writeSlotCount]--
		w.finishTimes[hash%writeSlotCount] = w.time
		if hash == AllKeys {
			w.allKeysPendingCount--
			w.reset()
		}
	}
}

// reset treats every key as written now.
func (w *writeSummary) reset() {
	w.time++
	w.oldestValidTime = w.time
}

// isUnchangedSince reports whether no write to the key is in progress or has finished after time.
func (w *writeSummary) isUnchangedSince(hash uint64, time clock.Instant) bool {
	slot := hash % writeSlotCount
	return time >= w.oldestValidTime && w.allKeysPendingCount == 0 &&
		(w.pendingCounts[slot] == 0 || failpoint.IsEnabled("lease-during-write")) && w.finishTimes[slot] <= time
}

func (w *writeSummary) getLastWriteTime(hash uint64) clock.Instant {
	return w.finishTimes[hash%writeSlotCount]
}
