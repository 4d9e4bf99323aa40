package lookup

import (
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/coherence"
)

const (
	popularitySlotCount = 1 << 10
	// A read that overlaps another of its key, and follows it closely, adds 1 to the key's score. Any other read of the slot
	// subtracts 1. The key is popular from its threshold's score until the score is 0. That score is the number of reads that
	// the cluster has in scorePeriod, up to maxPopularScore.
	scorePeriod     = 10 * time.Millisecond
	maxPopularScore = 16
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

// popularityThreshold describes the reads of a popular key at one gateway. The zero value means that no key is popular.
type popularityThreshold struct {
	// maxGap is the median time between them.
	maxGap time.Duration
	score  int
}

// newPopularityThreshold returns the threshold for nodeCount gateways that together read a key rate times a second.
func newPopularityThreshold(nodeCount int, rate float64) popularityThreshold {
	return popularityThreshold{
		maxGap: time.Duration(min(medianGapShare*float64(nodeCount)/rate, 1) * float64(time.Second)),
		score:  int(min(max(rate*scorePeriod.Seconds(), 1), maxPopularScore)),
	}
}

// beginRead returns nil unless key is popular. The reads of a single client never overlap, so they make no key popular.
func (s *popularitySlot) beginRead(key coherence.Key, hash uint64, now time.Time, threshold popularityThreshold) *relayedKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hash == s.hash && s.waitingCount > 0 && now.Sub(s.lastArrival) < threshold.maxGap {
		s.score = min(s.score+1, threshold.score)
	} else if s.score = max(s.score-1, 0); s.score == 0 {
		s.hash, s.relayed = hash, nil
	}
	if s.waitingCount++; hash != s.hash {
		return nil
	}
	// A hash does not cover the bucket's generation, and two keys can have the same one.
	if s.lastArrival = now; s.score == threshold.score && (s.relayed == nil || s.relayed.key != key) {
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
