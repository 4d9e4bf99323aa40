package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// announcementTimeout is the longest that a cross-check request waits for a new write.
	announcementTimeout = 10 * time.Millisecond
	maxObservations     = 1 << 18
	// clockRateMargin is the fraction by which two machines' monotonic clocks may differ in rate.
	clockRateMargin = 0.001
)

// crossChecker checks freshness between machines without synchronized clocks.
//
// Each client follows one other, the owner: the next one, or client 0 in hot-key. The owner announces
// keys that it has just written. The follower reads them, verifies the bytes, and returns what it saw.
// The owner checks that like its own reads, over an interval that surely contains the read: from a
// time of its own that the follower had received before the call, to the arrival of the observation.
type crossChecker struct {
	announcements chan keyReference
	observations  chan remoteObservation
	remoteSpaces  [keySpaceCount]*keySpace
	// reference is the most recent reading of the owner's clock.
	reference atomic.Pointer[clockReference]

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	isStopping atomic.Bool
	// stopped receives the result of followOwner, and is nil if that does not run.
	stopped chan error
}

type keyReference struct {
	Space keySpaceID
	Index int
}

type remoteObservation struct {
	Key         keyReference
	Observation observation
	// Call is a lower bound on the owner's clock.
	Call instant
}

type crossCheckRequest struct {
	ClientIndex  int
	Observations []remoteObservation
}

type crossCheckResponse struct {
	Time          instant
	Announcements []keyReference
	// PartitionStarts is that of the owner's data files, and covers Announcements.
	PartitionStarts []int
}

// clockReference states that the owner's clock had reached owner when this client's read local.
type clockReference struct{ owner, local instant }

// convert returns a lower bound on the owner's clock at a local instant.
func (c *clockReference) convert(local instant) instant {
	elapsed := local - c.local
	return c.owner + elapsed - instant(float64(elapsed.Abs())*clockRateMargin)
}

func (c *crossChecker) initializeCrossChecker() {
	c.announcements, c.observations = make(chan keyReference, 256), make(chan remoteObservation, maxObservations)
	c.ctx, c.cancel = context.WithCancel(context.Background())
}

func (g *clientGroup) getFollowedIndex() int {
	if g.run.definition.isHotKey {
		return 0
	}
	return (g.run.config.ClientIndex + 1) % len(g.run.config.Clients)
}

// addObservation queues a read of a remote key. It blocks while the queue is full, so none is skipped.
func (g *clientGroup) addObservation(k key, actual observation, call instant) {
	select {
	case g.observations <- remoteObservation{keyReference{k.space.id, k.index}, actual, g.reference.Load().convert(call)}:
	case <-g.ctx.Done():
	}
}

// startCrossChecks must follow a barrier after NewRunner, because the owner then needs its data set.
// It returns once the owner's clock is known.
func (g *clientGroup) startCrossChecks() error {
	if g == nil || g.getFollowedIndex() == g.run.config.ClientIndex {
		return nil
	}
	if err := g.exchangeObservations(); err != nil {
		return err
	}
	g.stopped = make(chan error, 1)
	g.goroutines.Go(func() { g.stopped <- g.followOwner() })
	return nil
}

// stopCrossChecks returns once the owner has checked every observation.
func (g *clientGroup) stopCrossChecks() error {
	if g == nil || g.stopped == nil {
		return nil
	}
	g.isStopping.Store(true)
	return <-g.stopped
}

func (g *clientGroup) followOwner() error {
	for !g.isStopping.Load() || len(g.observations) > 0 {
		if err := g.exchangeObservations(); err != nil {
			g.cancel()
			return err
		}
	}
	return nil
}

func drainChannel[T any](channel <-chan T, values []T) []T {
	for range len(channel) {
		select {
		case value := <-channel:
			values = append(values, value)
		default:
		}
	}
	return values
}

func (g *clientGroup) exchangeObservations() error {
	ctx, cancel := context.WithTimeout(g.ctx, DefaultTimeout)
	defer cancel()
	request := crossCheckRequest{g.run.config.ClientIndex, drainChannel(g.observations, nil)}
	var response crossCheckResponse
	if err := g.call(ctx, g.getFollowedIndex(), crossCheckPath, request, &response); err != nil {
		return err
	}
	// The reply with the shortest delay gives the tightest bound.
	now := g.run.getTime()
	if previous := g.reference.Load(); previous == nil || previous.convert(now) < response.Time {
		g.reference.Store(&clockReference{owner: response.Time, local: now})
	}
	g.remoteSpaces[dataSpace].partitions.starts.Store(&response.PartitionStarts)
	for _, announced := range response.Announcements {
		endpoint := g.run.endpoints[rand.IntN(len(g.run.endpoints))]
		offer(endpoint.followUps, key{g.remoteSpaces[announced.Space], announced.Index})
	}
	return nil
}

func (g *clientGroup) serveCrossCheck(_ context.Context, request crossCheckRequest) (crossCheckResponse, error) {
	r := g.run
	arrival := r.getTime()
	for _, remote := range request.Observations {
		if remote.Key.Space >= keySpaceCount || uint(remote.Key.Index) >= maxKeyCount {
			return crossCheckResponse{}, fmt.Errorf("key %v is out of range", remote.Key)
		}
		k := key{r.data.spaces[remote.Key.Space], remote.Key.Index}
		if _, err := k.getChecker().checkRead(remote.Observation, interval{remote.Call, arrival}); err != nil {
			r.addWrongAnswer(fmt.Errorf("read of %s by client %d at %v: %w", k, request.ClientIndex, remote.Call, err))
		}
	}
	r.mutex.Lock()
	r.checks.CrossClientReads += int64(len(request.Observations))
	r.mutex.Unlock()

	var response crossCheckResponse
	// The pause batches announcements, so that the exchange costs little CPU at any write rate.
	time.Sleep(time.Millisecond)
	select {
	case first := <-g.announcements:
		response.Announcements = drainChannel(g.announcements, []keyReference{first})
	case <-time.After(announcementTimeout):
	}
	response.PartitionStarts = r.data.spaces[dataSpace].partitions.getStarts()
	response.Time = r.getTime()
	return response, nil
}
