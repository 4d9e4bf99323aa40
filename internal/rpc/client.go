package rpc

import (
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// maxPendingCalls bounds the unanswered calls of one client.
	maxPendingCalls = 1 << 16
	// timeoutResolution is the least time between two scans for expired calls.
	timeoutResolution = 2 * time.Millisecond
)

// completion receives the outcome of a call exactly once. It must not block.
type completion interface {
	complete(payload []byte, pooled *buffer, err error)
}

type pendingCall struct {
	completion completion
	// deadline is measured from Transport.startTime. Zero means none.
	deadline time.Duration
}

// client is the calling end of a channel. It accepts calls before it has a connection.
type client struct {
	channel
	peer       *peer
	lastCallID atomic.Uint64

	// Guarded by channel.mutex.
	pending map[uint64]pendingCall
	// One timer serves all calls. It is set for timerDeadline, or stopped if that is zero.
	timer         *time.Timer
	timerDeadline time.Duration
}

func newClient(remote *peer, class Class) *client {
	c := &client{peer: remote, pending: map[uint64]pendingCall{}}
	c.initialize(remote.transport, c, class)
	return c
}

// send queues a request and, unless call.completion is nil, registers it under the returned ID.
func (c *client) send(method MethodID, request encodable, call pendingCall, mode writeMode) (uint64, error) {
	header := frameHeader{kind: kindOneWay, method: method}
	if call.completion != nil {
		header.kind, header.callID = kindRequest, c.lastCallID.Add(1)
	}
	frame, err := c.prepareFrame(header, request)
	if err != nil {
		return 0, wrapNotSent(err)
	}
	c.mutex.Lock()
	if c.err != nil {
		err = wrapNotSent(c.err)
	} else if c.getQueuedBytes() >= c.settings.queueBytes || len(c.pending) >= maxPendingCalls {
		err = errQueueFull
		c.transport.metrics.refusals[c.class].Inc()
	} else if err = c.enqueueLocked(&frame); err != nil {
		err = wrapNotSent(err)
	}
	if err != nil {
		c.mutex.Unlock()
		frame.discard()
		return 0, err
	}
	if call.completion != nil {
		c.pending[header.callID] = call
		if call.deadline != 0 {
			c.setTimerLocked(call.deadline)
		}
	}
	c.mutex.Unlock()
	c.startWrite(mode)
	return header.callID, nil
}

// setTimerLocked makes the timer fire no later than deadline.
func (c *client) setTimerLocked(deadline time.Duration) {
	if c.timerDeadline != 0 && c.timerDeadline <= deadline {
		return
	}
	c.timerDeadline = deadline
	delay := deadline - time.Since(c.transport.startTime)
	if c.timer == nil {
		c.timer = time.AfterFunc(delay, c.expireCalls)
	} else {
		c.timer.Reset(delay)
	}
}

func (c *client) expireCalls() {
	now := time.Since(c.transport.startTime)
	expired := map[uint64]completion{}
	var nextDeadline time.Duration
	c.mutex.Lock()
	for callID, call := range c.pending {
		if call.deadline == 0 {
			continue
		}
		if call.deadline <= now {
			expired[callID] = call.completion
			delete(c.pending, callID)
		} else if nextDeadline == 0 || call.deadline < nextDeadline {
			nextDeadline = call.deadline
		}
	}
	c.timerDeadline = 0
	if nextDeadline != 0 {
		c.setTimerLocked(max(nextDeadline, now+timeoutResolution))
	}
	c.mutex.Unlock()
	for callID, call := range expired {
		c.sendSignal(frameHeader{kind: kindCancel, callID: callID})
		call.complete(nil, nil, ErrTimeout)
	}
}

// takeCall removes a pending call. Whoever receives the completion owns the outcome.
func (c *client) takeCall(callID uint64) completion {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.pending[callID]
	delete(c.pending, callID)
	return call.completion
}

func (c *client) handleFrame(header frameHeader, payload []byte) error {
	c.peer.setReachable(true)
	switch header.kind {
	case kindKeepalive:
	case kindResponse:
		if call := c.takeCall(header.callID); call != nil {
			call.complete(payload, header.buffer, decodeStatus(header.status, payload))
		}
	default:
		return fmt.Errorf("unexpected frame kind %d from a server", header.kind)
	}
	return nil
}

func (c *client) handleLostFrame(header frameHeader) error {
	header.status = statusLost
	return c.handleFrame(header, nil)
}

func decodeStatus(status uint8, payload []byte) error {
	switch status {
	case statusOK:
		return nil
	case statusOverloaded:
		return fmt.Errorf("the handler refused the request: %w", ErrOverloaded)
	case statusShed:
		return errQueueFull
	case statusNoHandler:
		return ErrNoHandler
	case statusLost:
		return ErrConnectionLost
	default:
		return &RemoteError{Message: string(payload)}
	}
}

func (c *client) isWaiting() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.pending) > 0 || c.getQueuedBytes() > 0
}

func (c *client) close(cause error) {
	c.mutex.Lock()
	pending := c.pending
	c.err, c.queue, c.pending = cause, nil, nil
	if c.timer != nil {
		c.timer.Stop()
	}
	c.mutex.Unlock()

	err := wrapNotSent(cause)
	if c.connection.Load() != nil {
		err = fmt.Errorf("%w: %s: %w", ErrConnectionLost, c.peer.address, cause)
	}
	for _, call := range pending {
		call.completion.complete(nil, nil, err)
	}
}
