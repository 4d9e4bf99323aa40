package views

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// Concurrent reads share one round in every two round trips, within these bounds. A single client never waits for the interval.
	minRoundInterval, maxRoundInterval = time.Millisecond, 4 * time.Millisecond
	// A round is late after lateFactor mean round trips plus lateMargin. Its reads then ask for a quorum.
	lateFactor, lateMargin = 4, 3 * time.Millisecond
	// retryDelay follows a round that has failed.
	retryDelay = 100 * time.Millisecond
)

// View is a period in which the witnesses of a gateway have not changed. It is immutable.
type View struct {
	// Number is at least 1.
	Number uint64
	Group  Group

	encodedGroup []byte
	incarnation  *topology.ClusterIncarnation
	states       []witnessState
}

type witnessState struct{ processID, closeCount uint64 }

// NewClaim returns the Claim for a request that is sent after this call.
func (v *View) NewClaim(leaseID uint64) *Claim {
	return &Claim{Group: v.encodedGroup, ViewNumber: v.Number, LeaseId: leaseID}
}

// Confirmation is shared by the reads that arrive between two rounds of probes.
type Confirmation struct {
	done       chan struct{}
	viewNumber uint64
	readCount  int
}

// Confirms waits for the round, and reports whether the view with viewNumber has lasted until after the call of
// RequestConfirmation. It waits for at most two rounds that are not late. c may be nil.
func (c *Confirmation) Confirms(viewNumber uint64) bool {
	if c == nil {
		return false
	}
	<-c.done
	return c.viewNumber != 0 && (c.viewNumber == viewNumber || failpoint.IsEnabled("confirm-by-later-view"))
}

// complete does nothing if c is nil.
func (c *Confirmation) complete(viewNumber uint64) {
	if c != nil {
		c.viewNumber = viewNumber
		close(c.done)
	}
}

// ProverConfig configures a Prover. Witness and Registerer may be nil.
type ProverConfig struct {
	Transport *rpc.Transport
	Cluster   *topology.View
	// Witness is that of the local node, which saves a call.
	Witness    *Witness
	Registerer prometheus.Registerer
}

// Prover keeps the view of a gateway. It is safe for concurrent use, and sends nothing while no read arrives.
type Prover struct {
	config                ProverConfig
	planner               *Planner
	probeCount, viewCount prometheus.Counter
	lateCount             prometheus.Counter
	// usable is view, or nil from a late or failed round until the next successful one.
	usable atomic.Pointer[View]

	mutex  sync.Mutex // Guards the fields below.
	view   *View
	choice groupChoice
	// open is the Confirmation that new reads join, or nil.
	open *Confirmation
	// round is in flight, or nil.
	round                *round
	lastSendTime         time.Time
	paceTimer, lateTimer *time.Timer
	// These are moving averages.
	meanRoundTrip time.Duration
	meanReadCount float64
}

// round is one probe of every witness of a group.
type round struct {
	// next has the answers so far.
	next         View
	pendingCount int
	hasFailed    bool
	// confirmation is nil if no read waits.
	confirmation *Confirmation
}

// NewProver returns a Prover that has no view yet.
func NewProver(config ProverConfig) *Prover {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: "tyto_coherence_" + name, Help: help})
	}
	p := &Prover{
		config: config, planner: NewPlanner(config.Cluster), view: &View{}, meanReadCount: 1,
		probeCount: newCounter("view_probes_total", "Calls of this gateway to its witnesses."),
		viewCount:  newCounter("views_total", "Views that this gateway has begun."),
		lateCount:  newCounter("late_view_rounds_total", "Rounds of probes whose reads asked for a quorum instead."),
	}
	p.paceTimer, p.lateTimer = p.newTimer(p.advanceLocked), p.newTimer(p.checkLatenessLocked)
	return p
}

func (p *Prover) newTimer(runLocked func()) *time.Timer {
	timer := time.AfterFunc(time.Hour, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		runLocked()
	})
	timer.Stop()
	return timer
}

// GetView returns the view for new requests. It returns nil if the witnesses would probably not confirm one in
// time, and then probes them in the background.
func (p *Prover) GetView() *View {
	view := p.usable.Load()
	if view == nil && p.mutex.TryLock() {
		defer p.mutex.Unlock()
		if p.round == nil && time.Since(p.lastSendTime) >= retryDelay {
			p.sendRoundLocked()
		}
	}
	return view
}

// RequestConfirmation starts to confirm the view, and does not block. It returns nil if GetView does.
func (p *Prover) RequestConfirmation() *Confirmation {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.usable.Load() == nil:
		return nil
	case p.round != nil && p.round.confirmation != nil && failpoint.IsEnabled("join-sent-view-probe"):
		return p.round.confirmation
	case p.open != nil:
		p.open.readCount++
		return p.open
	}
	confirmation := &Confirmation{done: make(chan struct{}), readCount: 1}
	p.open = confirmation
	p.advanceLocked()
	return confirmation
}

// advanceLocked sends the next round if it is due. One is in flight at a time.
func (p *Prover) advanceLocked() {
	if p.open == nil || p.round != nil {
		return
	}
	interval := min(max(2*p.meanRoundTrip, minRoundInterval), maxRoundInterval)
	interval = time.Duration(float64(interval) * min(1, p.meanReadCount-1))
	if delay := interval - time.Since(p.lastSendTime); delay > 0 {
		p.paceTimer.Reset(delay)
		return
	}
	flow.UpdateMean(&p.meanReadCount, float64(p.open.readCount), 4)
	p.sendRoundLocked()
}

func (p *Prover) sendRoundLocked() {
	cluster := p.config.Cluster
	groups, ownIndex := p.planner.GetGroups()
	group := p.choice.chooseGroup(groups, ownIndex, cluster.SelfID(), time.Now())
	witnesses := group.ListWitnesses()
	current := &round{
		next:         View{Group: group, incarnation: cluster.GetIncarnation(), states: make([]witnessState, len(witnesses))},
		confirmation: p.open, pendingCount: len(witnesses),
	}
	p.round, p.open, p.lastSendTime = current, nil, time.Now()
	if len(witnesses) == 0 {
		p.abandonReadsLocked()
		p.round = nil
		return
	}
	p.lateTimer.Reset(p.getLateDelayLocked())
	for index, witness := range witnesses {
		if local := p.config.Witness; local != nil && witness == local.nodeID {
			p.recordAnswerLocked(current, index, local.takeReading(), true)
			continue
		}
		p.probeCount.Inc()
		probeMethod.Go(p.config.Transport, cluster.GetAddress(witness), &rpc.Empty{}, callTimeout, func(reading *Reading, err error) {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.recordAnswerLocked(current, index, reading, isAnswerOf(witness, reading, err))
		})
	}
}

func (p *Prover) getLateDelayLocked() time.Duration { return lateFactor*p.meanRoundTrip + lateMargin }

func (p *Prover) checkLatenessLocked() {
	if p.round != nil && p.usable.Load() != nil && time.Since(p.lastSendTime) >= p.getLateDelayLocked() {
		p.lateCount.Inc()
		p.abandonReadsLocked()
	}
}

// abandonReadsLocked sends the waiting reads, and later ones, to a quorum. The view itself continues.
func (p *Prover) abandonReadsLocked() {
	var viewNumber uint64
	if failpoint.IsEnabled("confirm-view-by-timeout") {
		viewNumber = p.view.Number
	}
	p.usable.Store(nil)
	p.round.confirmation.complete(viewNumber)
	p.open.complete(viewNumber)
	p.round.confirmation, p.open = nil, nil
}

func (p *Prover) recordAnswerLocked(current *round, index int, reading *Reading, isValid bool) {
	now := time.Now()
	if isValid {
		p.choice.recordRoundTrip(index, now.Sub(p.lastSendTime))
		current.next.states[index] = witnessState{reading.ProcessId, reading.CloseCount}
	} else {
		current.hasFailed = true
		p.abandonReadsLocked()
	}
	if current.pendingCount--; current.pendingCount > 0 {
		return
	}
	p.choice.finishRound(current.hasFailed, now)
	if p.round = nil; current.hasFailed {
		return
	}
	// One stall of a witness must not hide the next ones.
	flow.UpdateMean(&p.meanRoundTrip, min(now.Sub(p.lastSendTime), 2*p.getLateDelayLocked()), 16)
	if next := &current.next; next.Group != p.view.Group || next.incarnation != p.view.incarnation || !slices.Equal(next.states, p.view.states) {
		next.Number, next.encodedGroup = p.view.Number+1, []byte(next.Group)
		p.view = next
		p.viewCount.Inc()
	}
	p.usable.Store(p.view)
	current.confirmation.complete(p.view.Number)
	p.advanceLocked()
}
