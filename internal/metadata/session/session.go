package session

import (
	"math/rand/v2"
	"sync"
)

// Session numbers a client's commands. It is valid in every shard, so a command keeps its session
// and number when a split moves its key. It is safe for concurrent use.
type Session struct {
	ID uint64
	// Floor is the time of the session's creation, or the highest Table.Floor that the client had seen by then if that is higher.
	Floor uint64

	mutex        sync.Mutex
	nextSequence uint64
	finished     window
}

// New returns a session with a random ID.
func New(floor uint64) *Session { return &Session{ID: rand.Uint64(), Floor: floor} }

// Begin reserves count consecutive numbers and returns the first. It returns false if an unfinished
// command is more than MaxWindow behind them; the client then continues in another session.
func (s *Session) Begin(count int) (uint64, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first := s.nextSequence
	if first+uint64(count) > s.finished.watermark+MaxWindow {
		return 0, false
	}
	s.nextSequence += uint64(count)
	return first, true
}

// Finish declares that the client will not send the numbers of one Begin again.
func (s *Session) Finish(first uint64, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for sequence := first; sequence < first+uint64(count); sequence++ {
		s.finished.add(sequence)
	}
	s.finished.advancePastMembers()
}

// GetWatermark returns the lowest unfinished number.
func (s *Session) GetWatermark() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.finished.watermark
}
