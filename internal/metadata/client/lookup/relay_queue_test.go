package lookup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/metadata"
)

var startTime = time.Unix(1_000_000, 0)

func isDone(batch *relayBatch) bool {
	select {
	case <-batch.done:
		return true
	default:
		return false
	}
}

// sendBatches sends count batches of one read, at the least interval.
func sendBatches(t *testing.T, queue *relayQueue, count int) (batches []*relayBatch) {
	for index := range count {
		batches = append(batches, queue.addRead(recordValidation{}))
		require.Same(t, batches[index], queue.advance(startTime.Add(time.Duration(index)*coherence.HotKeyInterval)))
	}
	return batches
}

func TestQ5ReadSharesOnlyAnUnsentRelayRequest(t *testing.T) {
	var queue relayQueue
	sent := sendBatches(t, &queue, 1)[0]
	open := queue.addRead(recordValidation{})
	require.NotSame(t, sent, open)
	require.Same(t, open, queue.addRead(recordValidation{Range: coherence.Range{Length: 7}}))
	require.EqualValues(t, 7, open.validation.Range.Length)
	require.Nil(t, queue.advance(startTime))
	require.Equal(t, startTime.Add(coherence.HotKeyInterval), queue.getDeadline())
}

func TestQ5RelayAnswersEarlierBatchesAndNoLaterOne(t *testing.T) {
	var queue relayQueue
	batches, answer := sendBatches(t, &queue, 3), relayAnswer{record: &metadata.Object{}}
	queue.answerBatch(batches[1], answer, startTime.Add(3*time.Millisecond))
	require.Same(t, answer.record, batches[0].answer.record)
	require.True(t, isDone(batches[0]) && isDone(batches[1]))
	require.False(t, isDone(batches[2]))

	queue.answerBatch(batches[0], relayAnswer{err: metadata.ErrNoSuchKey}, startTime.Add(4*time.Millisecond))
	queue.failBatch(batches[1])
	require.Equal(t, []relayAnswer{answer, answer}, []relayAnswer{batches[0].answer, batches[1].answer})
	require.False(t, isDone(batches[2]))
}

func TestSilentRelaysLengthenTheIntervalAndTheWaitUpToLimits(t *testing.T) {
	var queue relayQueue
	now, waits := startTime, []time.Duration(nil)
	for range 30 {
		batch := queue.addRead(recordValidation{})
		require.Same(t, batch, queue.advance(now))
		now = queue.getDeadline()
		require.Nil(t, queue.advance(now))
		require.ErrorIs(t, batch.answer.err, errLookupFailed)
		require.Zero(t, queue.getDeadline())
		waits = append(waits, now.Sub(batch.sendTime))
	}
	require.Equal(t, []time.Duration{stallMargin, maxRelayWait}, []time.Duration{waits[0], waits[29]})
	require.Equal(t, maxRelayInterval, queue.getSendTime().Sub(queue.lastSendTime))
}

func TestKeyIsPopularOnlyWhileItsReadsOverlapAndAreFrequent(t *testing.T) {
	threshold := newPopularityThreshold(120, defaultRelayReadRate)
	maxGap, popularScore := threshold.maxGap, threshold.score
	require.InDelta(t, 8.3, maxGap.Seconds()*1000, 0.1)
	var slot popularitySlot
	key, now := coherence.Key{Name: "manifest"}, startTime
	read := func(key coherence.Key, hash uint64, count int, gap time.Duration) (relayed *relayedKey) {
		for range count {
			now = now.Add(gap)
			relayed = slot.beginRead(key, hash, now, threshold)
			slot.endRead()
		}
		return relayed
	}
	require.Nil(t, read(key, 1, 100, 0), "a single client")
	slot.beginRead(key, 1, now, threshold)
	require.Nil(t, read(key, 1, 100, maxGap), "rare reads")
	relayed := read(key, 1, popularScore, 0)
	require.NotNil(t, relayed)

	require.Nil(t, read(coherence.Key{Name: "other"}, 2, popularScore/2, 0))
	require.Nil(t, read(coherence.Key{Name: "same hash"}, 1, 1, 0))
	require.Same(t, relayed, read(key, 1, 1, 0))
	key.BucketGeneration++
	require.Equal(t, key, read(key, 1, popularScore, 0).key)
	require.Nil(t, read(key, 1, popularScore, maxGap))
}
