package rpc

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/socketio"
	"github.com/tyto-store/tyto/internal/xp"
)

// While the machine is short of CPU, a shared connection leaves an interval between its writes, so that small messages
// share packets. journal/decisions/write-pacing.md has the measurements behind these values.
const (
	// The interval rises from 0 at minPacedUtilization of the machine's CPUs to its full length at fullPacingUtilization.
	minPacedUtilization, fullPacingUtilization = 0.55, 0.70
	// The full length is roundTripsPerInterval times the connection's least round trip, so a short link is never paced.
	roundTripsPerInterval = 8
	maxWriteInterval      = 12 * time.Millisecond
	// Reads and commits wait for a round trip of ClassControl within their own, so that class has a shorter interval.
	controlIntervalDivisor = 4
	// pacerTick is the resolution of the intervals. A shorter interval counts as none.
	pacerTick = time.Millisecond
	// fullPacketBytes are written without regard to the interval.
	fullPacketBytes = 48 << 10
)

// writePacer holds the right to write of the connections whose interval has not ended. It is safe for concurrent use.
type writePacer struct {
	// wake has a value after held has become non-empty.
	wake chan struct{}

	// mutex guards held.
	mutex sync.Mutex
	held  []*connection
}

// IsPacingWrites reports whether small messages to address may wait for others. A caller that waits to form
// batches of its own would then delay them twice.
func (t *Transport) IsPacingWrites(address string) bool {
	remote := (*t.peers.Load())[address]
	return remote != nil && remote.isPaced.Load()
}

// getPacingShare returns the part of the full interval that applies now.
func (t *Transport) getPacingShare() float64 {
	if t.getCPUUtilization == nil {
		return 0
	}
	return min(1, max(0, t.getCPUUtilization()-minPacedUtilization)/(fullPacingUtilization-minPacedUtilization))
}

// updateWriteInterval runs once per livenessInterval.
func (c *connection) updateWriteInterval(share float64) {
	if !c.isEstablished() || !c.isShared {
		return
	}
	var interval time.Duration
	if share > 0 {
		interval = time.Duration(share * float64(min(roundTripsPerInterval*c.socket.getMinRoundTrip(), maxWriteInterval)))
	}
	if gap := xp.Gap.Load(); gap != 0 {
		interval = time.Duration(gap * 1000)
	}
	if interval < pacerTick {
		interval = 0
	}
	c.writeInterval.Store(int64(interval))
	c.peer.isPaced.Store(interval > 0)
}

// getMinRoundTrip returns 0 if the round trip is unknown.
func (s *socket) getMinRoundTrip() time.Duration {
	if stream, ok := s.Conn.(*memoryStream); ok {
		return stream.getMinRoundTrip()
	}
	return socketio.GetMinRoundTrip(s.descriptor)
}

// isWriteDue takes the time since Transport.startTime.
func (c *connection) isWriteDue(now time.Duration) bool {
	interval, queuedBytes, hasControl := time.Duration(c.writeInterval.Load()), 0, false
	for _, sender := range c.channels {
		byteCount := sender.getQueuedBytes()
		queuedBytes += byteCount
		hasControl = hasControl || byteCount > 0 && sender.class == ClassControl
	}
	if hasControl {
		interval /= time.Duration(cmp.Or(xp.ControlGap.Load(), controlIntervalDivisor))
	}
	return queuedBytes >= fullPacketBytes || now+pacerTick/2 >= time.Duration(c.lastWriteTime.Load())+interval
}

// holdWrite passes the right to write to the pacer, unless it returns false. It never blocks.
func (c *connection) holdWrite() bool {
	if c.writeInterval.Load() == 0 || c.isWriteDue(time.Since(c.transport.startTime)) {
		return false
	}
	pacer := &c.transport.pacer
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.held = append(pacer.held, c)
	if len(pacer.held) == 1 {
		select {
		case pacer.wake <- struct{}{}:
		default:
		}
	}
	return true
}

// runPacer makes all writes that are due at one tick, so they cost one wake-up.
func (t *Transport) runPacer() {
	var due []*connection
	for {
		select {
		case <-t.pacer.wake:
		case <-t.closed:
			return
		}
		for isEmpty := false; !isEmpty; {
			time.Sleep(pacerTick)
			due, isEmpty = t.pacer.takeDueConnections(due[:0], time.Since(t.startTime))
			for _, c := range due {
				c.writeDirectly()
			}
			clear(due)
		}
	}
}

// takeDueConnections appends to due, and reports whether no connection is held afterwards.
func (p *writePacer) takeDueConnections(due []*connection, now time.Duration) (_ []*connection, isEmpty bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.held = slices.DeleteFunc(p.held, func(c *connection) bool {
		isDue := c.isWriteDue(now)
		if isDue {
			due = append(due, c)
		}
		return isDue
	})
	return due, len(p.held) == 0
}
