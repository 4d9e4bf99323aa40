package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// windowFixture is a driver without I/O.
type windowFixture struct {
	*window
	now time.Time
}

func newWindowFixture() *windowFixture {
	return &windowFixture{newWindow(&smallProfile), time.Unix(1, 0)}
}

func (f *windowFixture) addNewExtent() {
	f.addExtent(f.now, &openExtent{row: &extent.Row{WriteDisks: []topology.DiskID{1, 2, 3, 4}}})
}

func (f *windowFixture) addSizedBatch(size, descriptionBytes int) {
	f.addBatch(f.now, &batch{requests: []*appendRequest{{}}, data: new(make([]byte, size)), descriptionBytes: descriptionBytes})
}

// fillWindow adds batches at the pacing interval until the window refuses one.
func (f *windowFixture) fillWindow(size, descriptionBytes int) []*sentAppend {
	for ; f.acceptsBatch(f.now); f.now = f.getNextBatchTime() {
		if f.addSizedBatch(size, min(descriptionBytes, max(f.getFreeDescriptionBytes(), extent.GetDescriptionSize(extent.MaxKeySize)))); f.needsExtent() {
			f.addNewExtent()
		}
	}
	return f.listAppends(actionSend)
}

func (f *windowFixture) respond(sent *sentAppend, disks ...topology.DiskID) {
	for _, disk := range disks {
		f.handleResponse(f.now, sent, disk, nil)
	}
}

func (f *windowFixture) listAppends(kind actionKind) (appends []*sentAppend) {
	for _, next := range f.actions {
		if next.kind == kind {
			appends = append(appends, next.sent)
		}
	}
	return appends
}

func TestAppendIsAcknowledgedOnlyAfterAllEarlierOnes(t *testing.T) {
	f := newWindowFixture()
	sent := f.fillWindow(extent.Alignment, 100)
	f.respond(sent[0], 1, 2, 3)
	f.respond(sent[1], 1, 2, 3, 4)
	require.Zero(t, len(f.listAppends(actionAcknowledge)))
	f.respond(sent[0], 4)
	require.True(t, slices.Equal(sent[:2], f.listAppends(actionAcknowledge)))
}

func TestWindowStaysWithinTheLimitsOfSealing(t *testing.T) {
	require.Equal(t, smallProfile.maxAppendsInFlight, len(newWindowFixture().fillWindow(extent.Alignment, 100)))
	require.Equal(t, extent.MaxWindowSize/smallProfile.maxBatchBytes, len(newWindowFixture().fillWindow(smallProfile.maxBatchBytes, 100)))
	require.Equal(t, 2, len(newWindowFixture().fillWindow(extent.Alignment, extent.MaxWindowDescriptionSize/2)))
}

func TestOnlyABusyWindowPacesItsBatches(t *testing.T) {
	f := newWindowFixture()
	f.addSizedBatch(extent.Alignment, 100)
	f.addNewExtent()
	interval := f.meanLatency / appendsPerLatency
	require.Equal(t, interval, f.getTimeout(f.now))
	require.False(t, f.acceptsBatch(f.now.Add(interval-1)))
	require.True(t, f.acceptsBatch(f.now.Add(interval)))
	f.respond(f.listAppends(actionSend)[0], 1, 2, 3, 4)
	require.True(t, f.acceptsBatch(f.now))
}

func TestOneStallCausesOneHedgeAndOneRating(t *testing.T) {
	f := newWindowFixture()
	appends := f.fillWindow(extent.Alignment, 100)
	for _, sent := range appends {
		f.respond(sent, 1, 2, 3)
	}
	f.now = f.now.Add(silentHedgeDelay)
	for _, sent := range appends {
		f.handleTime(f.now)
		f.respond(sent, 4)
		f.now = f.now.Add(time.Millisecond)
	}
	require.True(t, f.isEmpty())
	require.Equal(t, 1, len(f.listAppends(actionReportLate)))
	require.Equal(t, 1, len(f.listAppends(actionRateDisks)))
}

// Responses, errors, timeouts and standbys arrive in any order.
func TestWindowKeepsItsInvariantsUnderRandomEvents(t *testing.T) {
	type call struct {
		sent *sentAppend
		disk topology.DiskID
	}
	rapid.Check(t, func(t *rapid.T) {
		f := newWindowFixture()
		var calls []call
		var unfinished []*batch
		var idleExtent *openExtent
		sentLengths, isRetired, syncCounts := map[*openExtent]uint64{}, map[*openExtent]bool{}, map[*sentAppend]int{}
		for range 300 {
			switch event := rapid.IntRange(0, 9).Draw(t, "event"); {
			case event < 6 && len(calls) > 0:
				index := rapid.IntRange(0, len(calls)-1).Draw(t, "call")
				err := extent.ErrUnavailable
				if rapid.IntRange(0, 30).Draw(t, "outcome") != 17 {
					err = nil
					syncCounts[calls[index].sent]++
				}
				f.handleResponse(f.now, calls[index].sent, calls[index].disk, err)
				calls = slices.Delete(calls, index, index+1)
			case event < 9 && f.needsExtent() && idleExtent != nil:
				f.addExtent(f.now, idleExtent)
				idleExtent = nil
			case event < 9 && f.needsExtent():
				f.addNewExtent()
			case f.acceptsBatch(f.now):
				f.addSizedBatch(extent.Alignment, 100)
				unfinished = append(unfinished, f.batches[len(f.batches)-1])
			default:
				f.now = f.now.Add(rapid.SampledFrom([]time.Duration{20 * time.Millisecond, 30 * time.Millisecond, 2 * time.Second}).Draw(t, "delay"))
				f.handleTime(f.now)
			}
			for _, next := range f.actions {
				switch next.kind {
				case actionSend:
					target := next.sent.attempt.target
					require.False(t, isRetired[target])
					require.Equal(t, sentLengths[target], next.sent.offset, "an offset is skipped or written twice (I10)")
					require.Equal(t, target.length, next.sent.offset-next.sent.unacknowledgedBytes)
					sentLengths[target] += extent.Alignment
					for _, disk := range target.row.WriteDisks {
						calls = append(calls, call{next.sent, disk})
					}
				case actionAcknowledge:
					target := next.sent.attempt.target
					require.True(t, !isRetired[target] && unfinished[0] == next.sent.batch && syncCounts[next.sent] == 4 && target.length == next.sent.offset)
					target.length, unfinished = target.length+extent.Alignment, unfinished[1:]
				case actionFail:
					require.True(t, unfinished[0] == next.batch)
					unfinished = unfinished[1:]
				case actionKeepExtent:
					idleExtent = next.target
				case actionRetireExtent:
					require.False(t, isRetired[next.target])
					isRetired[next.target] = true
				}
			}
			f.actions = nil
			require.True(t, slices.Equal(unfinished, f.batches))
		}
	})
}
