package flow

import "time"

// Backoff is a sequence of retry delays that rises from Min to Max. The caller keeps the last delay.
type Backoff struct {
	Min, Max time.Duration
	// Step is added to each delay. If it is 0, each delay doubles.
	Step time.Duration
}

// GetNextDelay returns the delay after previous, which is 0 before the first failure.
func (b Backoff) GetNextDelay(previous time.Duration) time.Duration {
	next := 2 * previous
	if b.Step > 0 && previous > 0 {
		next = previous + b.Step
	}
	return min(max(next, b.Min), b.Max)
}
