package coherence

import (
	"cmp"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/xp"
)

const (
	// MaximumBatchSize is the largest number of keys in one request.
	MaximumBatchSize = 128
	// maximumInFlightCount bounds the unanswered requests to one shard, apart from full ones.
	maximumInFlightCount = 8
	// pipelineInterval is the least time between two requests while the first is unanswered. Over a
	// short round trip it lets batches form, and over a long one it spares reads a second round trip.
	pipelineInterval = 500 * time.Microsecond
	// The queueing delay of recent requests replaces pipelineInterval if it is longer, up to maximumPipelineInterval.
	// Reads then wait in a batch, which saves messages, instead of in the run queues of overloaded nodes.
	maximumPipelineInterval = 50 * time.Millisecond
	// A read waits for an interval only if minArrivalsPerInterval reads are expected in it. Otherwise it would wait for the
	// request in flight, and then leave alone (journal/decisions/lookup-waits.md).
	minArrivalsPerInterval = 2
	// HotKeyInterval is the least time between requests that only hot keys need. It makes the
	// load from such a key depend on the number of gateways, and not on the number of readers. Each request in
	// flight after the first doubles it.
	HotKeyInterval = time.Millisecond
)

// Range names the bytes that a read will need. A negative Start counts from the end, and Length may exceed
// the object. The zero value names none.
type Range struct{ Start, Length int64 }

// Validation is one key of a Batch. All reads of the key that join the batch share it.
type Validation[Record any] struct {
	Key  Key
	Hash uint64
	// Cached is the entry to confirm, or nil.
	Cached *Entry[Record]
	// Range is that of the first read that has one.
	Range Range
	// NeedsQuorum asks for an answer that relies on no lease.
	NeedsQuorum bool
	// IsPopular paces the key like a hot one, although it may never change.
	IsPopular bool

	// The sender sets the result before it closes Batch.Done: the current entry, or an error.
	Result *Entry[Record]
	Err    error
}

// IsHot reports whether the key's requests are paced by HotKeyInterval.
func (v *Validation[Record]) IsHot(now clock.Instant) bool { return v.IsPopular || v.Cached.IsHot(now) }

// Batch is the content of one request to a shard leader. An empty batch only renews the session.
type Batch[Record any] struct {
	Validations []Validation[Record]
	Done        chan struct{}
	// SendTime precedes every transmission of the batch.
	SendTime clock.Instant

	// NeedsQuorum is set if any validation needs one.
	NeedsQuorum bool
	// The sender sets these with the results. The last two describe the shard that has answered.
	Lease           AnswerLease
	RevocationFloor uint64
	RebuildIDs      []uint64

	// isUrgent is false while the batch holds only hot keys.
	isUrgent bool
}

// AnswerLease is what the gateway knows of the lease behind one reply.
type AnswerLease struct {
	// Expiry bounds the session lease in the reply.
	Expiry clock.Instant
	// IsQuorum is set if the reply is current for every read that arrived before its request was sent.
	IsQuorum bool
	// IsWitnessed is set if the server, which has checked the lease by its own clock, is in another zone.
	IsWitnessed bool
}

// Action tells the caller of a Queue what to do next.
type Action[Record any] struct {
	// Send, unless nil, must be sent, and reported to Queue.Finish when it ends.
	Send *Batch[Record]
	// FlushDelay, unless 0, is the time after which Queue.Flush must be called.
	FlushDelay time.Duration
}

// Queue batches a gateway's validations for one shard. Reads join only the open batch, which is
// detached before it is sent (I5). The zero value is empty. It is safe for concurrent use.
type Queue[Record any] struct {
	mutex            sync.Mutex
	open             *Batch[Record]
	inFlightCount    int
	lastSendTime     clock.Instant
	isFlushScheduled bool
	// minRoundTrip is 0 before the first reply.
	minRoundTrip, meanQueueingDelay time.Duration
	// lastArrival is 0 before the first read. meanArrivalGap is a moving average of the time between two.
	lastArrival    clock.Instant
	meanArrivalGap time.Duration
	// sent is the batch in flight that the failpoint join-sent-validation shares.
	sent *Batch[Record]
}

// Add requests a validation. Its result is batch.Validations[index] once batch.Done is closed.
func (q *Queue[Record]) Add(validation Validation[Record], now clock.Instant) (batch *Batch[Record], index int, action Action[Record]) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sent != nil && len(q.sent.Validations) > 0 && q.sent.Validations[0].Key == validation.Key {
		return q.sent, 0, Action[Record]{}
	}
	if q.lastArrival != 0 {
		flow.UpdateMean(&q.meanArrivalGap, max(0, min(now.Sub(q.lastArrival), maximumPipelineInterval)), 16)
	}
	q.lastArrival = now
	batch = q.openLocked()
	batch.NeedsQuorum = batch.NeedsQuorum || validation.NeedsQuorum
	batch.isUrgent = batch.isUrgent || !validation.IsHot(now)
	for ; index < len(batch.Validations); index++ {
		if shared := &batch.Validations[index]; shared.Hash == validation.Hash && shared.Key == validation.Key {
			shared.Range, shared.IsPopular = cmp.Or(shared.Range, validation.Range), shared.IsPopular || validation.IsPopular
			break
		}
	}
	if index == len(batch.Validations) {
		batch.Validations = append(batch.Validations, validation)
	}
	return batch, index, q.decideLocked(now)
}

// AddRenewal requests a batch even if no key needs one.
func (q *Queue[Record]) AddRenewal(now clock.Instant) Action[Record] {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.openLocked().isUrgent = true
	return q.decideLocked(now)
}

// RecordRoundTrip takes the time from the sending of a batch until its successful reply.
func (q *Queue[Record]) RecordRoundTrip(roundTrip time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.minRoundTrip == 0 || roundTrip < q.minRoundTrip {
		q.minRoundTrip = max(1, roundTrip)
	}
	// One stall must not delay the reads after it.
	delay := min(roundTrip-q.minRoundTrip, 2*q.meanQueueingDelay+4*pipelineInterval, maximumPipelineInterval)
	flow.UpdateMean(&q.meanQueueingDelay, delay, 4)
}

// Finish records that a sent batch has ended.
func (q *Queue[Record]) Finish(now clock.Instant) Action[Record] {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.inFlightCount--
	q.sent = nil
	return q.decideLocked(now)
}

// Flush records that an Action's FlushDelay has passed.
func (q *Queue[Record]) Flush(now clock.Instant) Action[Record] {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isFlushScheduled = false
	return q.decideLocked(now)
}

func (q *Queue[Record]) openLocked() *Batch[Record] {
	if q.open == nil {
		q.open = &Batch[Record]{Done: make(chan struct{})}
	}
	return q.open
}

// decideLocked sends the open batch if it is due. While a request is in flight, its end or the next
// read calls this again, so only an idle queue needs a timer.
func (q *Queue[Record]) decideLocked(now clock.Instant) Action[Record] {
	batch := q.open
	if batch == nil {
		return Action[Record]{}
	}
	var interval time.Duration
	switch {
	case len(batch.Validations) >= MaximumBatchSize:
	case q.inFlightCount >= maximumInFlightCount && xp.C.Load() == 0:
		return Action[Record]{}
	case !batch.isUrgent:
		interval = HotKeyInterval << max(0, q.inFlightCount-1)
	case q.inFlightCount > 0:
		if interval = max(pipelineInterval, min(q.meanQueueingDelay, cmp.Or(time.Duration(xp.C.Load()*1000), time.Second))); interval < minArrivalsPerInterval*q.meanArrivalGap {
			interval = 0
		}
	}
	if delay := q.lastSendTime.Add(interval).Sub(now); interval > 0 && delay > 0 {
		if q.inFlightCount > 0 || q.isFlushScheduled {
			return Action[Record]{}
		}
		q.isFlushScheduled = true
		// The caller may have read now before a step of the clock that lastSendTime includes.
		if !failpoint.IsEnabled("flush-delay-includes-clock-step") {
			delay = min(delay, interval)
		}
		return Action[Record]{FlushDelay: delay}
	}
	q.open, q.lastSendTime, batch.SendTime = nil, now, now
	q.inFlightCount++
	if failpoint.IsEnabled("join-sent-validation") {
		q.sent = batch
	}
	return Action[Record]{Send: batch}
}
