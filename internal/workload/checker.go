package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
)

// The classes of wrong answer.
var (
	errStale     = errors.New("stale answer")
	errPartial   = errors.New("partial answer")
	errCorrupt   = errors.New("corrupt answer")
	errCondition = errors.New("wrong result of a condition")
	errListing   = errors.New("malformed listing")
)

// instant is monotonic time since the start of the run.
type instant = time.Duration

const (
	never instant = math.MaxInt64

	// absentSize is the size of the initial state of a key and of each DELETE.
	absentSize = -1
	// unknownSize is the size in an observation that carries none.
	unknownSize = -2

	// maxScannedVersions is the number of retired versions above which they are indexed.
	maxScannedVersions = 64
)

// interval bounds the moment at which a request took effect.
type interval struct{ Call, Return instant }

// version is one write of a key, with what the responses so far prove about when it was current.
type version struct {
	etag    etag
	writeID uint64
	size    int64
	// visibleBy is the earliest response that proves the write took effect.
	visibleBy instant
	// currentAfter is the latest call after which the version was still current.
	currentAfter instant
	// supersededBy is a time by which a later version had taken effect.
	supersededBy instant
	// isReplaced is set when a PUT with If-Match on this version has succeeded.
	isReplaced   bool
	isUnresolved bool
}

// observation is what a response says about a key.
type observation struct {
	ETag etag
	// Size is absentSize for an absent key.
	Size int64
	// WriteID is taken from the body, and is 0 if it is not known.
	WriteID uint64
}

var absentObservation = observation{Size: absentSize}

// keyChecker checks the responses for one key as they arrive.
//
// Bodies are unique, so each version is current during one interval. If A is visible before a call
// after which B is current, then A precedes B, and A ends no later than B becomes visible. A read
// called after that and returning A is stale. This also catches readers that see two concurrent
// writes in different orders. Late processing of a response only weakens a bound, so a correct
// server is never reported.
type keyChecker struct {
	mutex sync.Mutex
	// live holds the writes in flight and the visible versions that may be current.
	live []version
	// retired holds superseded versions, oldest first, for reads that are still in flight.
	retired []version
	// retiredNumbers indexes retired once it is long, so that a late observation costs no more than a
	// prompt one. An entry is a position in retired plus forgottenCount.
	retiredNumbers map[etag]int
	forgottenCount int
	// unresolved holds failed writes that may still take effect. They are apart from live, which
	// every response scans, because an outage leaves thousands of them on a hot key.
	unresolved []version
	removals   removalCounter
}

func (k *keyChecker) lock() {
	k.mutex.Lock()
	if k.live == nil {
		k.live = append(make([]version, 0, 2), version{size: absentSize, visibleBy: -1, currentAfter: -1, supersededBy: never})
	}
}

// visitVersions calls visit for each version, the most recent first, until it returns false.
func (k *keyChecker) visitVersions(visit func(*version) bool) {
	for _, versions := range [...][]version{k.live, k.retired, k.unresolved} {
		for index := len(versions) - 1; index >= 0; index-- {
			if !visit(&versions[index]) {
				return
			}
		}
	}
}

func (k *keyChecker) findVersion(matches func(*version) bool) (found *version) {
	k.visitVersions(func(v *version) bool {
		if matches(v) {
			found = v
		}
		return found == nil
	})
	return found
}

func (k *keyChecker) findObject(tag etag) *version {
	if number, isRetired := k.retiredNumbers[tag]; isRetired {
		return &k.retired[number-k.forgottenCount]
	}
	return k.findVersion(func(v *version) bool { return v.etag == tag && v.size != absentSize })
}

func (k *keyChecker) retire(superseded version) {
	k.retired = append(k.retired, superseded)
	firstIndex := len(k.retired) - 1
	if k.retiredNumbers == nil {
		if len(k.retired) <= maxScannedVersions {
			return
		}
		k.retiredNumbers, firstIndex = make(map[etag]int), 0
	}
	for index := firstIndex; index < len(k.retired); index++ {
		if k.retired[index].size != absentSize {
			k.retiredNumbers[k.retired[index].etag] = index + k.forgottenCount
		}
	}
}

// confirm records that v was current at some moment of during. It invalidates pointers to versions.
func (k *keyChecker) confirm(v *version, during interval) error {
	if v.supersededBy < during.Call {
		return fmt.Errorf("%w: %s was superseded %v before the request", errStale, v, during.Call-v.supersededBy)
	}
	if err := k.countRemovals(v.size == absentSize, during); err != nil {
		return err
	}
	v.visibleBy, v.currentAfter = min(v.visibleBy, during.Return), max(v.currentAfter, during.Call)
	confirmed := *v
	if confirmed.isUnresolved {
		confirmed.isUnresolved = false
		k.unresolved = slices.DeleteFunc(k.unresolved, func(v version) bool { return v.writeID == confirmed.writeID })
		k.live = append(k.live, confirmed)
	}
	return k.retirePredecessors(confirmed, func(other *version) bool { return other.writeID == confirmed.writeID })
}

// retirePredecessors retires the versions that were visible before confirmed was current, except those that may be the same one.
func (k *keyChecker) retirePredecessors(confirmed version, mayBeSame func(*version) bool) (err error) {
	liveCount := 0
	for index := range k.live {
		other := &k.live[index]
		if mayBeSame(other) || other.visibleBy >= confirmed.currentAfter {
			if liveCount != index {
				k.live[liveCount] = *other
			}
			liveCount++
			continue
		}
		if other.currentAfter > confirmed.visibleBy {
			err = fmt.Errorf("%w: %s and %s were each observed after the other", errStale, confirmed.String(), other)
		}
		other.supersededBy = confirmed.visibleBy
		k.retire(*other)
	}
	k.live = k.live[:liveCount]
	return err
}

func (v *version) String() string {
	if v.size == absentSize {
		return "the absence of the key"
	}
	return "version " + v.etag.String()
}

// checkRead checks one observation and returns the write ID of the observed version.
func (k *keyChecker) checkRead(actual observation, during interval) (uint64, error) {
	k.lock()
	defer k.mutex.Unlock()
	if actual.Size == absentSize {
		return 0, k.confirmAbsence(during)
	}
	v := k.findObject(actual.ETag)
	switch {
	case v == nil:
		return 0, fmt.Errorf("%w: ETag %s is long superseded, was refused or was never written", errStale, actual.ETag)
	case actual.Size != unknownSize && actual.Size != v.size:
		return 0, fmt.Errorf("%w: %s has size %d, expected %d", errPartial, v, actual.Size, v.size)
	case actual.WriteID != 0 && actual.WriteID != v.writeID:
		return 0, fmt.Errorf("%w: %s has the bytes of another write", errCorrupt, v)
	}
	writeID := v.writeID
	return writeID, k.confirm(v, during)
}

// confirmAbsence needs the initial state or a DELETE that may have been current. Absences are not
// unique, so with several candidates the response proves only that it follows the earlier objects.
func (k *keyChecker) confirmAbsence(during interval) error {
	var candidate *version
	candidateCount := 0
	k.visitVersions(func(v *version) bool {
		if v.size == absentSize && v.supersededBy >= during.Call {
			candidate = v
			candidateCount++
		}
		return candidateCount < 2
	})
	switch candidateCount {
	case 0:
		return fmt.Errorf("%w: the key is absent, expected an object written before the request", errStale)
	case 1:
		return k.confirm(candidate, during)
	}
	if err := k.countRemovals(true, during); err != nil {
		return err
	}
	absence := version{size: absentSize, visibleBy: during.Return, currentAfter: during.Call}
	return k.retirePredecessors(absence, func(other *version) bool { return other.size == absentSize })
}

// mayBePresent reports whether the key may have had an object at some time from call on.
func (k *keyChecker) mayBePresent(call instant) bool {
	k.lock()
	defer k.mutex.Unlock()
	return k.findVersion(func(v *version) bool { return v.size != absentSize && v.supersededBy >= call }) != nil
}

// getLatestETag returns the ETag of an object that a response has confirmed and none has superseded.
func (k *keyChecker) getLatestETag() (latest etag, found bool) {
	k.lock()
	defer k.mutex.Unlock()
	for _, v := range slices.Backward(k.live) {
		if v.visibleBy != never && v.size != absentSize {
			return v.etag, true
		}
	}
	return latest, false
}

// condition is the precondition of a PUT. The zero value is none.
type condition struct {
	ifMatch  etag
	ifAbsent bool
}

// write is a PUT, or a DELETE if size is absentSize.
type write struct {
	id   uint64
	etag etag
	size int64
	condition
}

// beginWrite registers a write before it is sent, and forgets versions superseded before horizon.
// One of acknowledgeWrite, refuseWrite and abandonWrite must follow.
func (k *keyChecker) beginWrite(w *write, call, horizon instant) {
	k.lock()
	defer k.mutex.Unlock()
	for len(k.retired) > 0 && k.retired[0].supersededBy < horizon {
		delete(k.retiredNumbers, k.retired[0].etag)
		k.retired = k.retired[1:]
		k.forgottenCount++
	}
	if w.size == absentSize {
		k.removals.unusedDeleteCount++
	}
	k.live = append(k.live, version{etag: w.etag, writeID: w.id, size: w.size, visibleBy: never, currentAfter: call, supersededBy: never})
}

func (k *keyChecker) acknowledgeWrite(w *write, during interval) error {
	k.lock()
	defer k.mutex.Unlock()
	err := k.confirmCondition(w.condition, during)
	if v := k.findVersion(func(v *version) bool { return v.writeID == w.id }); v != nil {
		err = errors.Join(err, k.confirm(v, during))
	}
	return err
}

func (k *keyChecker) confirmCondition(c condition, during interval) (err error) {
	if c.ifAbsent {
		err = k.confirmAbsence(during)
	} else if c.ifMatch != (etag{}) {
		previous := k.findVersion(func(v *version) bool { return v.etag == c.ifMatch })
		if previous == nil || previous.isReplaced {
			return fmt.Errorf("%w: If-Match %s succeeded on a version that was already replaced", errCondition, c.ifMatch)
		}
		previous.isReplaced = true
		err = k.confirm(previous, during)
	}
	if err != nil {
		return fmt.Errorf("%w: a conditional PUT succeeded: %w", errCondition, err)
	}
	return nil
}

// refuseWrite records a response that guarantees that the write had no effect. For a 412, some
// version that fails the condition must have been current.
func (k *keyChecker) refuseWrite(w *write, during interval, isPreconditionFailure bool) error {
	k.lock()
	defer k.mutex.Unlock()
	if _, found := k.removeUnobserved(w); !found {
		return fmt.Errorf("%w: a refused write was visible to a reader", errCondition)
	}
	failsCondition := func(v *version) bool {
		return v.supersededBy >= during.Call &&
			((w.ifAbsent && v.size != absentSize) || (w.ifMatch != etag{} && v.etag != w.ifMatch))
	}
	if isPreconditionFailure && k.findVersion(failsCondition) == nil {
		return fmt.Errorf("%w: status 412 although the condition held", errCondition)
	}
	return nil
}

// abandonWrite records an unknown outcome: the write may take effect at any later time.
func (k *keyChecker) abandonWrite(w *write) {
	k.lock()
	defer k.mutex.Unlock()
	if v, found := k.removeUnobserved(w); found {
		v.isUnresolved = true
		k.unresolved = append(k.unresolved, v)
	}
}

// removeUnobserved takes the version of w out of k.live, unless a response has observed it.
func (k *keyChecker) removeUnobserved(w *write) (removed version, found bool) {
	index := slices.IndexFunc(k.live, func(v version) bool { return v.writeID == w.id && v.visibleBy == never })
	if index < 0 {
		return removed, false
	}
	removed = k.live[index]
	k.live = slices.Delete(k.live, index, index+1)
	return removed, true
}
