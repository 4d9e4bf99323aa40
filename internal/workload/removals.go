package workload

import "fmt"

// removalCounter checks that each removal of a key's object has its own DELETE. Absences are not unique, so where
// DELETEs overlap, the versions alone do not show that one has taken effect twice.
//
// It follows one sequence of responses that alternate between an object and an absence, and do not overlap in time.
type removalCounter struct {
	// unusedDeleteCount is at least the number of DELETEs that had not taken effect by absentBy.
	unusedDeleteCount int
	// absentBy is the return of the sequence's last absence.
	absentBy instant
	// presence is the response with an object that follows it, if isPresent is set.
	presence  interval
	isPresent bool
}

// countRemovals records that the key was absent, or had an object, at some moment of during.
func (k *keyChecker) countRemovals(isAbsent bool, during interval) error {
	counter := &k.removals
	switch {
	case !isAbsent && during.Call > counter.absentBy && (!counter.isPresent || during.Return < counter.presence.Return):
		counter.presence, counter.isPresent = during, true
	case isAbsent && counter.isPresent && during.Call > counter.presence.Return:
		candidateCount := 0
		k.visitVersions(func(v *version) bool {
			if v.size == absentSize && v.visibleBy >= counter.presence.Call {
				candidateCount++
			}
			return candidateCount < counter.unusedDeleteCount
		})
		if candidateCount = min(candidateCount, counter.unusedDeleteCount); candidateCount == 0 {
			return fmt.Errorf("%w: the key is absent again, but every DELETE has already taken effect", errStale)
		}
		*counter = removalCounter{unusedDeleteCount: candidateCount - 1, absentBy: during.Return}
	}
	return nil
}
