package flow

import (
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// A connection sends its probe between probeStart and probeStart plus probeSpread into a period, once the queues have drained.
	probeStart  = 25 * time.Millisecond
	probeSpread = 12 * time.Millisecond
	// probeTimeout bounds the wait for the acknowledgment of a probe.
	probeTimeout = 250 * time.Millisecond
	// ambientPeriodCount is the number of probe periods for which a connection keeps its own ambient delay.
	ambientPeriodCount = 5
	// idleTime is the time without a write after which a window says little about the link.
	idleTime = 20 * time.Millisecond
	// minSleep is the resolution of timers.
	minSleep = time.Millisecond
)

// Link schedules the large and background bytes on a node's network link. Each such connection has a window that
// follows the round trip which the kernel measures, so it yields to small messages wherever they share a queue: at the
// sender, at the receiver or between zones. It is safe for concurrent use. A nil Link limits nothing.
type Link struct {
	// delayedPeriod is the last probe period in which a connection has seen a delay.
	delayedPeriod atomic.Int64

	mutex sync.Mutex // Guards the fields below.
	// ambientDelay is the mean of the probes of the connections to other nodes.
	ambientDelay time.Duration
	// peerByteTime is the inverse of a connection's rate, and peerTarget its target delay. They are in seconds, and are
	// means over the latest large bytes that were sent to other nodes.
	peerByteTime, peerTarget float64
	peerSampledAt            time.Time
}

// pathSocket is the kernel's side of a connection.
type pathSocket interface {
	readPathState() pathState
	setSendWindow(windowBytes int) (isSupported bool)
	setReceiveWindow(windowBytes int)
}

type systemSocket struct{ syscall.RawConn }

// Conn is a TCP connection whose writes keep to a window. Only one goroutine may write at a time.
type Conn struct {
	net.Conn
	link   *Link
	socket pathSocket
	class  Class
	// isPeer is set for a connection to another node.
	isPeer bool

	window pathWindow
	// probedPeriod is the period in which a probe or the link last set window.probedDelay.
	probedPeriod int64
	// appliedBytes is the window that the socket enforces, or 0.
	appliedBytes             int
	nextWriteAt, lastWriteAt time.Time

	// receiveLimitedAt is the zero time unless the receive window is limited. Only the reading goroutine uses it.
	receiveLimitedAt time.Time
}

// ScheduleClient returns a client's connection with the priority ClassLarge. It returns nil if conn crosses no link, or
// if the kernel lacks the socket options.
func (l *Link) ScheduleClient(conn net.Conn) *Conn { return l.schedule(conn, ClassLarge, false) }

// SchedulePeer is ScheduleClient for a connection to another node. class is ClassLarge or ClassBackground.
func (l *Link) SchedulePeer(conn net.Conn, class Class) *Conn { return l.schedule(conn, class, true) }

func (l *Link) schedule(conn net.Conn, class Class, isPeer bool) *Conn {
	tcp, isTCP := conn.(*net.TCPConn)
	if l == nil || !isTCP {
		return nil
	}
	if remote, _ := tcp.RemoteAddr().(*net.TCPAddr); remote == nil || remote.IP.IsLoopback() {
		return nil
	}
	descriptor, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	return l.newConn(tcp, systemSocket{descriptor}, class, isPeer)
}

func (l *Link) newConn(conn net.Conn, socket pathSocket, class Class, isPeer bool) *Conn {
	if !socket.setSendWindow(0) {
		return nil
	}
	return &Conn{Conn: conn, link: l, socket: socket, class: class, isPeer: isPeer, window: newPathWindow(class, socket.readPathState())}
}

func (l *Link) getAmbientDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.ambientDelay
}

// Write sends data in pieces of half a window.
func (c *Conn) Write(data []byte) (total int, err error) {
	if now := time.Now(); now.Sub(c.lastWriteAt) > idleTime {
		c.window.restart(c.link.getFairWindow(c.window.sampled.minRTT, now))
	}
	defer func() { c.lastWriteAt = time.Now() }()
	for total < len(data) && err == nil {
		var count int
		if now := time.Now(); len(data)-total >= minPieceSegments*c.window.sampled.segmentBytes && c.isProbeDue(now) {
			count, err = c.writeProbe(data[total:], now)
		} else {
			count, err = c.writePiece(data[total:], now)
		}
		total += count
	}
	return total, err
}

// isProbeDue is true once in each period, if any connection of the node has seen a delay in the period before. One that
// went on sending would fill the queue alone, and the others would measure that as ambient.
func (c *Conn) isProbeDue(now time.Time) bool {
	period, phase := getWindowPeriod(now)
	if period == c.window.period {
		if c.window.hasSeenDelay && c.link.delayedPeriod.Load() != period && phase > windowProbeDuration {
			c.link.delayedPeriod.Store(period)
		}
		return false
	}
	if period-c.probedPeriod > ambientPeriodCount {
		c.window.probedDelay, c.probedPeriod = c.link.getAmbientDelay(), period
	}
	c.window.setAmbientDelay(c.link.getAmbientDelay())
	c.window.enterPeriod(period)
	// A connection whose round trip is longer than the probe would otherwise miss most of them.
	return c.link.delayedPeriod.Load() >= period-1 && phase < probeStart+max(probeSpread, c.window.roundTrip)
}

func (c *Conn) writePiece(data []byte, now time.Time) (int, error) {
	if delay := c.nextWriteAt.Sub(now); delay >= minSleep {
		time.Sleep(delay)
	} else if delay < -minSleep {
		c.nextWriteAt = now.Add(-minSleep)
	}
	pieceBytes, pause := c.window.planPiece()
	if windowBytes := 2 * pieceBytes; 8*windowBytes < 7*c.appliedBytes || 8*windowBytes > 9*c.appliedBytes {
		c.socket.setSendWindow(windowBytes)
		c.appliedBytes = windowBytes
	}
	count, err := c.Conn.Write(data[:min(len(data), pieceBytes)])
	c.nextWriteAt = c.nextWriteAt.Add(pause * time.Duration(count) / time.Duration(pieceBytes))
	if acknowledgedBytes := c.window.observePath(c.socket.readPathState(), count, now); acknowledgedBytes > 0 && c.isPeer && c.class == ClassLarge {
		c.link.addPeerSample(acknowledgedBytes, &c.window)
	}
	return count, err
}

// writeProbe pauses for windowProbeDuration, apart from one minimal piece that measures the ambient delay.
func (c *Conn) writeProbe(data []byte, now time.Time) (int, error) {
	period, phase := getWindowPeriod(now)
	time.Sleep(probeStart + rand.N(probeSpread) - phase)
	before := c.socket.readPathState()
	count, err := c.Conn.Write(data[:minPieceSegments*c.window.sampled.segmentBytes])
	after := c.socket.readPathState()
	for ; after.queuedBytes > 0 && err == nil && time.Since(now) < probeTimeout; after = c.socket.readPathState() {
		time.Sleep(minSleep)
	}
	if after.queuedBytes == 0 && after.acknowledgedBytes > before.acknowledgedBytes {
		c.window.observeProbe(before, after)
		if c.probedPeriod = period; c.isPeer {
			c.link.mutex.Lock()
			UpdateMean(&c.link.ambientDelay, c.window.probedDelay, 4)
			c.link.mutex.Unlock()
		}
		c.window.setAmbientDelay(c.link.getAmbientDelay())
	}
	c.nextWriteAt = now.Add(windowProbeDuration - phase)
	return count, err
}

// SuspendWindow lets writes that bypass c use the whole send buffer, until the next Write.
func (c *Conn) SuspendWindow() {
	c.socket.setSendWindow(0)
	c.appliedBytes = 0
}
