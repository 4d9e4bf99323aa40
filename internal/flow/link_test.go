package flow

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const modelBytesPerSecond = 25e6

// linkModel is a FIFO queue that all connections share.
type linkModel struct {
	baseRTT time.Duration
	// foreignDelay is the queue that other traffic keeps, and jitter the mean of a random delay. Neither uses bandwidth.
	foreignDelay, jitter time.Duration
	measureFrom          time.Time

	mutex     sync.Mutex
	random    *rand.Rand
	busyUntil time.Time
}

type modelSegment struct {
	byteCount      int
	roundTrip      time.Duration
	acknowledgedAt time.Time
}

// modelSocket acknowledges each write as a whole.
type modelSocket struct {
	net.Conn
	link                      *linkModel
	state                     pathState
	unacknowledged            []modelSegment
	sendWindow, receiveWindow int
	measuredBytes             int
}

func (s *modelSocket) readPathState() pathState {
	for ; len(s.unacknowledged) > 0 && !s.unacknowledged[0].acknowledgedAt.After(time.Now()); s.unacknowledged = s.unacknowledged[1:] {
		segment := s.unacknowledged[0]
		UpdateMean(&s.state.smoothedRTT, segment.roundTrip, 8)
		s.state.queuedBytes -= segment.byteCount
		s.state.acknowledgedBytes += uint64(segment.byteCount)
		s.state.receivedSegments++
	}
	return s.state
}

func (s *modelSocket) setSendWindow(windowBytes int) bool { s.sendWindow = windowBytes; return true }

func (s *modelSocket) setReceiveWindow(windowBytes int) { s.receiveWindow = windowBytes }

func (s *modelSocket) Write(data []byte) (int, error) {
	for s.readPathState().queuedBytes > s.sendWindow*7/8 {
		time.Sleep(time.Until(s.unacknowledged[0].acknowledgedAt))
	}
	l, now := s.link, time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queueDelay := max(l.busyUntil.Sub(now), 0)
	l.busyUntil = now.Add(queueDelay + time.Duration(float64(len(data))/modelBytesPerSecond*float64(time.Second)))
	roundTrip := l.busyUntil.Sub(now) + l.baseRTT + l.foreignDelay + time.Duration(l.random.ExpFloat64()*float64(l.jitter))
	s.unacknowledged = append(s.unacknowledged, modelSegment{len(data), roundTrip, now.Add(roundTrip)})
	if s.state.queuedBytes += len(data); now.After(l.measureFrom) {
		s.measuredBytes += len(data)
	}
	return len(data), nil
}

type linkResult struct {
	// shares has the rate of each class, as a share of the link's.
	shares   [classCount]float64
	queueP99 time.Duration
	// uploadWindow is the receive window that a client on the same path gets.
	uploadWindow int
}

// runLinkLoad measures 2 s of one saturating connection for each of classes, after warmUp.
func runLinkLoad(t *testing.T, model *linkModel, warmUp time.Duration, classes ...Class) (result linkResult) {
	const duration = 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		model.random, model.measureFrom = rand.New(rand.NewPCG(1, 2)), time.Now().Add(warmUp)
		end, data := model.measureFrom.Add(duration), make([]byte, 64<<10)
		newSocket := func() *modelSocket {
			return &modelSocket{link: model, state: pathState{smoothedRTT: model.baseRTT, minRTT: model.baseRTT, segmentBytes: 1448}}
		}
		var link Link
		var group sync.WaitGroup
		var sockets []*modelSocket
		for _, class := range classes {
			socket := newSocket()
			sockets = append(sockets, socket)
			group.Go(func() {
				for conn := link.newConn(socket, socket, class, true); time.Now().Before(end); {
					_, _ = conn.Write(data)
				}
			})
		}
		var delays []time.Duration
		for time.Sleep(warmUp); time.Now().Before(end); time.Sleep(3 * time.Millisecond) {
			model.mutex.Lock()
			delays = append(delays, max(time.Until(model.busyUntil), 0))
			model.mutex.Unlock()
		}
		group.Wait()
		slices.Sort(delays)
		result.queueP99 = delays[len(delays)*99/100]
		for index, socket := range sockets {
			result.shares[classes[index]] += float64(socket.measuredBytes) / duration.Seconds() / modelBytesPerSecond
		}
		client := newSocket()
		link.newConn(client, client, ClassLarge, false).LimitUpload()
		result.uploadWindow = client.receiveWindow
	})
	t.Logf("%+v", result)
	return result
}

func TestConnectionsFillALinkAndKeepItsQueueShort(t *testing.T) {
	for _, connectionCount := range []int{1, 4, 32} {
		result := runLinkLoad(t, &linkModel{baseRTT: 200 * time.Microsecond}, time.Second, slices.Repeat([]Class{ClassLarge}, connectionCount)...)
		require.Greater(t, result.shares[ClassLarge], 0.75)
		require.Less(t, result.queueP99, 2*time.Millisecond+time.Duration(connectionCount)*300*time.Microsecond)
		require.Less(t, result.uploadWindow, 64<<10)
	}
}

func TestBackgroundConnectionsGetTheIdleRateOrTheirShare(t *testing.T) {
	alone := runLinkLoad(t, &linkModel{baseRTT: 200 * time.Microsecond}, time.Second, ClassBackground, ClassBackground)
	require.Greater(t, alone.shares[ClassBackground], 0.9)
	shared := runLinkLoad(t, &linkModel{baseRTT: 2 * time.Millisecond}, 3*time.Second, slices.Repeat([]Class{ClassLarge, ClassBackground}, 3)...)
	require.Greater(t, shared.shares[ClassLarge], 0.55)
	require.Greater(t, shared.shares[ClassBackground], 0.1)
}

func TestDelayThatOthersCauseDoesNotStarveAConnection(t *testing.T) {
	for name, model := range map[string]*linkModel{
		"distance":      {baseRTT: 40 * time.Millisecond},
		"jitter":        {baseRTT: 200 * time.Microsecond, jitter: 3 * time.Millisecond},
		"foreign queue": {baseRTT: 200 * time.Microsecond, foreignDelay: 20 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			require.Greater(t, runLinkLoad(t, model, 12*time.Second, ClassLarge, ClassLarge).shares[ClassLarge], 0.02)
		})
	}
}

func TestConnectionResumesBeforeTheFirstProbeOfAForeignQueue(t *testing.T) {
	result := runLinkLoad(t, &linkModel{baseRTT: 200 * time.Microsecond, foreignDelay: 20 * time.Millisecond}, 0, ClassLarge)
	require.Greater(t, result.shares[ClassLarge], 0.02, "the minimal window gives 0.003")
}
