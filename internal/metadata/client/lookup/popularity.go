package lookup

import (
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/coherence"
)

const (
	popularitySlotCount = 1 << 10
	// A read that overlaps another of its key, and follows it closely, adds 1 to the key's score. Any other read of the slot
	// subtracts 1. The key is popular from popularScore until the score is 0.
	popularScore = 16
	// medianGapShare is the median time between Poisson arrivals, divided by the mean.
	medianGapShare = 0.69
)

// popularitySlot measures the reads of one key, present or absent, at this gateway. It is safe for concurrent use.
type popularitySlot struct {
	mutex       sync.Mutex
	hash        uint64
	lastArrival time.Time
	score       int
	// waitingCount reads of any key are between beginRead and endRead.
	waitingCount int
	// relayed is nil unless the key is popular.
	relayed *relayedKey
}

// getPopularGap returns the median time between the reads of a key at one of nodeCount gateways, if all of them
// together read it rate times a second.
func getPopularGap(nodeCount int, rate float64) time.Duration {
	return time.Duration(min(medianGapShare*float64(nodeCount)/rate, 1) * float64(time.Second))
}

// beginRead returns nil unless key is popular. The reads of a single client never overlap, so they make no key popular.
func (s *popularitySlot) beginRead(key coherence.Key, hash uint64, now time.Time, maxGap time.Duration) *relayedKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hash == s.hash && s.waitingCount > 0 && now.Sub(s.lastArrival) < maxGap {
		s.score = min(s.score+1, popularScore)
	} else if s.score = max(s.score-1, 0); s.score == 0 {
		s.hash, s.relayed = hash, nil
	}
	if s.waitingCount++; hash != s.hash {
		return nil
	}
	// A hash does not cover the bucket's generation, and two keys can have the same one.
	if s.lastArrival = now; s.score == popularScore && (s.relayed == nil || s.relayed.key != key) {
		s.relayed = newRelayedKey(key)
	}
	if s.relayed == nil || s.relayed.key != key {
		return nil
	}
	return s.relayed
}

func (s *popularitySlot) endRead() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitingCount--
}
