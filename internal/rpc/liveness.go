package rpc

import (
	"slices"
	"sync/atomic"
	"time"
)

// Liveness is counted in ticks rather than measured, so that a process that was itself paused does
// not conclude that all its peers are dead.
const (
	livenessInterval = 100 * time.Millisecond
	keepaliveTicks   = 2    // A due answer that no other frame has carried is sent as a keepalive.
	unreachableTicks = 5    // IsReachable turns false.
	deadTicks        = 30   // The connection is closed and its calls fail.
	idleTicks        = 6000 // An unused connection is closed.
)

func countTick(ticks int, condition bool) int {
	if condition {
		return ticks + 1
	}
	return 0
}

// liveness is the failure detector of one connection. All bytes from a client are due an answer: any bytes
// from a server, or a piece with flagAcknowledgment.
type liveness struct {
	// awaitsAnswer and owesAnswer say that an answer is due from the other end, and from this end.
	awaitsAnswer, owesAnswer atomic.Bool
	// These flags are set by traffic and cleared at each tick.
	hasTraffic, hasReceivedAnswer, hasSent atomic.Bool
	// isLongIdle says that the other end may be about to close the connection as idle.
	isLongIdle atomic.Bool

	// Only checkLiveness uses these fields.
	silentTicks, unansweredTicks, stalledTicks, idleTicks int
}

func (l *liveness) noteRequestReceived() { l.owesAnswer.Store(true) }

func (l *liveness) noteAnswerReceived() {
	l.hasReceivedAnswer.Store(true)
	l.awaitsAnswer.Store(false)
}

// noteSending reports whether the bytes of sender are a due answer.
func (l *liveness) noteSending(sender *channel) bool {
	if !sender.isServer {
		l.awaitsAnswer.Store(true)
	}
	l.hasSent.Store(true)
	return l.owesAnswer.Swap(false)
}

// noteReceived runs after each read from the socket.
func (c *connection) noteReceived() {
	c.liveness.hasTraffic.Store(true)
	switch {
	case !c.isEstablished():
		c.liveness.noteAnswerReceived()
	case c.isShared: // readPieces distinguishes requests from answers.
	case c.isDialer:
		c.liveness.noteAnswerReceived()
	default:
		c.liveness.noteRequestReceived()
	}
}

// checkLiveness runs once per livenessInterval.
func (c *connection) checkLiveness() {
	l := &c.liveness
	if !c.isEstablished() {
		if c.isDialer {
			c.checkSilence(true)
		} else if l.stalledTicks++; l.stalledTicks >= deadTicks {
			// Progress does not extend the handshake, which bounds what an unauthenticated peer holds.
			c.close(errSilent)
		}
		return
	}
	isWaiting := l.awaitsAnswer.Load() || slices.ContainsFunc(c.clients, (*client).isWaiting)
	c.checkSilence(isWaiting)
	if c.isShared && l.silentTicks > 0 && !l.awaitsAnswer.Load() {
		// The peer holds a call. Unsolicited keepalives would hide a one-way partition from every shared class.
		c.clients[ClassControl].sendSignal(frameHeader{kind: kindPing})
	}
	if len(c.servers) > 0 {
		c.sendDueKeepalive()
	}

	hasTraffic := l.hasTraffic.Swap(false)
	l.stalledTicks = countTick(l.stalledTicks, !hasTraffic && c.isWriting.Load())
	l.idleTicks = countTick(l.idleTicks, !hasTraffic && !isWaiting)
	l.isLongIdle.Store(l.idleTicks >= idleTicks/2)
	switch {
	case l.stalledTicks >= 2*deadTicks:
		c.close(errSilent)
	case l.idleTicks >= 2*idleTicks || l.idleTicks >= idleTicks && c.isDialer:
		c.close(errIdle)
	}
}

func (c *connection) checkSilence(isWaiting bool) {
	l := &c.liveness
	l.silentTicks = countTick(l.silentTicks, !l.hasReceivedAnswer.Swap(false) && isWaiting)
	switch {
	case l.silentTicks >= deadTicks:
		c.close(errSilent)
	case l.silentTicks >= unreachableTicks:
		c.peer.setReachable(false)
	}
}

func (c *connection) sendDueKeepalive() {
	l, sender := &c.liveness, c.servers[0]
	if l.hasSent.Swap(false) {
		l.unansweredTicks = 0
	}
	l.unansweredTicks = countTick(l.unansweredTicks, l.owesAnswer.Load() || !c.isShared && sender.unansweredCount.Load() > 0)
	if l.unansweredTicks >= keepaliveTicks && sender.getQueuedBytes() == 0 {
		c.transport.metrics.keepalives.Inc()
		sender.sendSignal(frameHeader{kind: kindKeepalive})
	}
}

func (t *Transport) runLivenessChecks() {
	ticker := time.NewTicker(livenessInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-t.closed:
			return
		}
		t.adjustGap()
		for _, open := range t.listConnections() {
			if open.loopback == nil {
				open.checkLiveness()
			}
		}
	}
}
