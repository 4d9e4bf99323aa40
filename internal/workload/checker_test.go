package workload

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func beginTestWrite(checker *keyChecker, id byte, call instant) *write {
	w := &write{id: uint64(id), etag: etag{id}, size: 100}
	checker.beginWrite(w, call, -1)
	return w
}

func checkTestRead(checker *keyChecker, w *write, call, end instant) error {
	_, err := checker.checkRead(observation{ETag: w.etag, Size: w.size}, interval{call, end})
	return err
}

func TestReadersMustAgreeOnTheOrderOfConcurrentWrites(t *testing.T) {
	var checker keyChecker
	first, second := beginTestWrite(&checker, 1, 0), beginTestWrite(&checker, 2, 1)
	require.NoError(t, checkTestRead(&checker, second, 10, 11))
	require.NoError(t, checkTestRead(&checker, first, 12, 13))
	require.NoError(t, checkTestRead(&checker, second, 12, 15), "the read overlaps the change")
	require.ErrorIs(t, checkTestRead(&checker, second, 14, 16), errStale)
}

func TestAbandonedWriteTakesEffectAtMostOnce(t *testing.T) {
	var checker keyChecker
	abandoned := beginTestWrite(&checker, 1, 0)
	checker.abandonWrite(abandoned)
	require.NoError(t, checker.acknowledgeWrite(beginTestWrite(&checker, 2, 10), interval{10, 11}))
	require.NoError(t, checkTestRead(&checker, abandoned, 12, 13))
	require.NoError(t, checker.acknowledgeWrite(beginTestWrite(&checker, 3, 14), interval{14, 15}))
	require.ErrorIs(t, checkTestRead(&checker, abandoned, 16, 17), errStale)
}

func TestRefusedWriteMustNotBeVisible(t *testing.T) {
	var checker keyChecker
	seenBefore, seenAfter := beginTestWrite(&checker, 1, 0), beginTestWrite(&checker, 2, 0)
	require.NoError(t, checkTestRead(&checker, seenBefore, 1, 2))
	require.ErrorIs(t, checker.refuseWrite(seenBefore, interval{0, 3}, false), errCondition)
	require.NoError(t, checker.refuseWrite(seenAfter, interval{0, 3}, false))
	require.ErrorIs(t, checkTestRead(&checker, seenAfter, 4, 5), errStale)
}

// TestLinearizableExecutionIsNeverReported interleaves the call, the effect, the response and the
// checker's late processing of each operation at random.
func TestLinearizableExecutionIsNeverReported(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var checker keyChecker
		var now instant
		current := absentObservation
		var operations [][]func()
		for index := range rapid.IntRange(1, 12).Draw(t, "operationCount") {
			var during interval
			var observed observation
			var conditionHeld bool
			kind := rapid.SampledFrom([]string{"read", "read", "put", "create", "replace", "delete"}).Draw(t, "kind")
			isAbandoned := rapid.IntRange(0, 3).Draw(t, "abandon") == 0
			w := &write{id: uint64(index + 1), etag: etag{byte(index + 1)}, size: 100, condition: condition{ifAbsent: kind == "create"}}
			if kind == "delete" {
				w.etag, w.size = etag{}, absentSize
			}
			call := func() {
				if during.Call = now; kind == "replace" {
					w.ifMatch, _ = checker.getLatestETag()
				}
				if kind != "read" {
					checker.beginWrite(w, now, -1)
				}
			}
			apply := func() {
				observed = current
				conditionHeld = (!w.ifAbsent || current == absentObservation) && (w.ifMatch == etag{} || w.ifMatch == current.ETag)
				if kind != "read" && conditionHeld {
					current = observation{ETag: w.etag, Size: w.size}
				}
			}
			process := func() {
				var err error
				switch {
				case kind == "read":
					_, err = checker.checkRead(observed, during)
				case conditionHeld:
					err = checker.acknowledgeWrite(w, during)
				default:
					err = checker.refuseWrite(w, during, true)
				}
				require.NoError(t, err)
			}
			if isAbandoned && kind != "read" {
				operations = append(operations, []func(){call, func() { checker.abandonWrite(w) }, apply})
			} else {
				operations = append(operations, []func(){call, apply, func() { during.Return = now }, process})
			}
		}
		for ; len(operations) > 0; now++ {
			index := rapid.IntRange(0, min(3, len(operations)-1)).Draw(t, "next")
			operations[index][0]()
			if operations[index] = operations[index][1:]; len(operations[index]) == 0 {
				operations = slices.Delete(operations, index, index+1)
			}
		}
	})
}

func TestDistributionsMatchTheirDefinitions(t *testing.T) {
	const count = 100_000
	var total int64
	for index := range count {
		total += sizeDistribution(computeFullSize).getSize(index)
	}
	require.InEpsilon(t, 197_000, total/count, 0.03)

	popularity, draws := newZipf(1000), make([]int, 1000)
	for range 10 * count {
		draws[popularity.drawIndex()]++
	}
	slices.Sort(draws)
	require.InEpsilon(t, 10*count/7.729, draws[len(draws)-1], 0.05, "7.729 is the sum of rank^-0.99")
	require.Positive(t, draws[0])
}

func TestCheckerJudgesLateObservationsOfAHotKey(t *testing.T) {
	const writeCount, retainedCount = 10 * maxScannedVersions, 3 * maxScannedVersions
	var checker keyChecker
	makeETag := func(number instant) etag { return etag{byte(number), byte(number >> 8), 1} }
	for number := range instant(writeCount) {
		put := &write{id: uint64(number + 1), etag: makeETag(number), size: 1}
		checker.beginWrite(put, 10*number, 10*(number-retainedCount))
		require.NoError(t, checker.acknowledgeWrite(put, interval{10 * number, 10*number + 1}))
	}
	require.Len(t, checker.retiredNumbers, len(checker.retired))
	for number := instant(writeCount - retainedCount); number < writeCount-1; number++ {
		read := observation{ETag: makeETag(number), Size: 1}
		actual, err := checker.checkRead(read, interval{10*number + 2, 10 * writeCount})
		require.NoError(t, err)
		require.Equal(t, uint64(number+1), actual)
		_, err = checker.checkRead(read, interval{10*number + 12, 10 * writeCount})
		require.ErrorContains(t, err, "before the request")
	}
}

func beginTestDelete(checker *keyChecker, id byte, call instant) *write {
	w := &write{id: uint64(id), size: absentSize}
	checker.beginWrite(w, call, -1)
	return w
}

func checkTestAbsence(checker *keyChecker, call, end instant) error {
	_, err := checker.checkRead(absentObservation, interval{call, end})
	return err
}

func TestObjectMustNotReturnAfterOverlappingDeletes(t *testing.T) {
	for name, isAbsenceProcessedFirst := range map[string]bool{"in order": true, "absence processed late": false} {
		var checker keyChecker
		object := beginTestWrite(&checker, 1, 0)
		require.NoError(t, checker.acknowledgeWrite(object, interval{0, 1}))
		beginTestDelete(&checker, 2, 2)
		checker.abandonWrite(beginTestDelete(&checker, 3, 2))
		if isAbsenceProcessedFirst {
			require.NoError(t, checkTestAbsence(&checker, 3, 5))
			require.NoError(t, checkTestRead(&checker, object, 4, 6), "the read overlaps the absence")
			require.ErrorIs(t, checkTestRead(&checker, object, 6, 7), errStale, name)
		} else {
			require.NoError(t, checkTestRead(&checker, object, 6, 7))
			require.ErrorIs(t, checkTestAbsence(&checker, 3, 5), errStale, name)
		}
	}
}

func TestCheckerReportsARepeatedDeleteAmongOverlappingOnes(t *testing.T) {
	var checker keyChecker
	require.NoError(t, checker.acknowledgeWrite(beginTestWrite(&checker, 1, 1), interval{1, 2}))
	checker.abandonWrite(beginTestDelete(&checker, 2, 3))
	checker.abandonWrite(beginTestDelete(&checker, 3, 3))
	for _, start := range []instant{10, 20} {
		require.NoError(t, checkTestAbsence(&checker, start, start+1))
		require.NoError(t, checker.acknowledgeWrite(beginTestWrite(&checker, byte(start), start+2), interval{start + 2, start + 3}))
	}
	require.ErrorIs(t, checkTestAbsence(&checker, 30, 31), errStale)
}
