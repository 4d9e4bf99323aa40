package lookup

import "github.com/tyto-store/tyto/internal/xp"
import (
	"cmp"
	"slices"
	"time"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/metadata"
)

// The time between two requests for one key is half of their mean round trip, from coherence.HotKeyInterval to maxRelayInterval.
const maxRelayInterval = 10 * time.Millisecond

// relayBatch is the reads of one key that share a request to a relay.
type relayBatch struct {
	// validation has the range of the first read that names one.
	validation recordValidation
	sendTime   time.Time
	// done is closed once answer is set.
	done   chan struct{}
	answer relayAnswer
}

// relayAnswer has a record, an error of the key, or errLookupFailed.
type relayAnswer struct {
	record *metadata.Object
	err    error
}

func (b *relayBatch) complete(answer relayAnswer) {
	b.answer = answer
	close(b.done)
}

// relayQueue decides when a gateway asks for one popular key, and which reads a reply answers. It does no I/O, and is
// not safe for concurrent use.
type relayQueue struct {
	open *relayBatch
	// sent has the unanswered batches, oldest first.
	sent          []*relayBatch
	lastSendTime  time.Time
	meanRoundTrip time.Duration
}

// addRead returns a batch that has not been sent (I5).
func (q *relayQueue) addRead(validation recordValidation) *relayBatch {
	if len(q.sent) > 0 && failpoint.IsEnabled("join-sent-relay-request") {
		return q.sent[0]
	}
	if q.open == nil {
		q.open = &relayBatch{validation: validation, done: make(chan struct{})}
	}
	q.open.validation.Range = cmp.Or(q.open.validation.Range, validation.Range)
	return q.open
}

func (q *relayQueue) getSendTime() time.Time {
	if xp.On('q') {
		return q.lastSendTime.Add(min(max(q.meanRoundTrip/4, coherence.HotKeyInterval), maxRelayInterval))
	}
	return q.lastSendTime.Add(min(max(q.meanRoundTrip/2, coherence.HotKeyInterval), maxRelayInterval))
}

func (q *relayQueue) getStallTime() time.Time {
	return q.sent[0].sendTime.Add(min(stallFactor*q.meanRoundTrip+stallMargin, maxRelayWait))
}

// getDeadline returns when advance has something to do, or the zero time.
func (q *relayQueue) getDeadline() time.Time {
	switch {
	case len(q.sent) > 0 && (q.open == nil || q.getStallTime().Before(q.getSendTime())):
		return q.getStallTime()
	case q.open != nil:
		return q.getSendTime()
	}
	return time.Time{}
}

// advance fails the batches that have stalled, and returns the one to send now, or nil.
func (q *relayQueue) advance(now time.Time) *relayBatch {
	for len(q.sent) > 0 && !now.Before(q.getStallTime()) {
		q.recordRoundTrip(now.Sub(q.sent[0].sendTime))
		q.failBatch(q.sent[0])
	}
	batch := q.open
	if batch == nil || now.Before(q.getSendTime()) {
		return nil
	}
	q.open, q.sent, q.lastSendTime, batch.sendTime = nil, append(q.sent, batch), now, now
	return batch
}

func (q *relayQueue) recordRoundTrip(roundTrip time.Duration) {
	flow.UpdateMean(&q.meanRoundTrip, min(roundTrip, maxRelayWait), 8)
}

// answerBatch takes the reply to batch. It also answers the earlier batches, whose reads had all arrived when batch
// was sent (Q3). So a slow relay delays its reads by one interval.
func (q *relayQueue) answerBatch(batch *relayBatch, answer relayAnswer, now time.Time) {
	count := slices.Index(q.sent, batch) + 1
	if count > 0 {
		q.recordRoundTrip(now.Sub(batch.sendTime))
	}
	if failpoint.IsEnabled("relay-answers-later-batches") {
		count = len(q.sent)
	}
	for _, answered := range q.sent[:count] {
		answered.complete(answer)
	}
	q.sent = slices.Delete(q.sent, 0, count)
}

// failBatch sends the reads of batch to the leader, unless they have an answer.
func (q *relayQueue) failBatch(batch *relayBatch) {
	if index := slices.Index(q.sent, batch); index >= 0 {
		batch.complete(relayAnswer{err: errLookupFailed})
		q.sent = slices.Delete(q.sent, index, index+1)
	}
}
