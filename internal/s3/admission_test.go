package s3

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testSlotCount = 20

// gateResults are in virtual time.
type gateResults struct {
	mutex   sync.Mutex
	served  []time.Duration
	refused []time.Duration
}

// offerLoad sends one request each interval for duration, and records those of the last second. The
// load continues for queueTimeout, so that no recorded request sees it end.
func offerLoad(t *testing.T, interval, duration time.Duration, serve func(index int)) *gateResults {
	g, results, end := newGate(testSlotCount, readSlotPeriod), &gateResults{}, time.Now().Add(duration)
	var requests sync.WaitGroup
	for index := 0; time.Now().Before(end.Add(queueTimeout)); index++ {
		requests.Go(func() {
			start := time.Now()
			admission, isAdmitted := g.enter(start)
			outcomes := &results.refused
			if isAdmitted {
				serve(index)
				admission.leave()
				outcomes = &results.served
			}
			results.mutex.Lock()
			defer results.mutex.Unlock()
			if start.Before(end) && end.Sub(start) <= time.Second {
				*outcomes = append(*outcomes, time.Since(start))
			}
		})
		time.Sleep(interval)
	}
	requests.Wait()
	require.Zero(t, g.demand.used.Load())
	require.Zero(t, g.waiters.Len())
	slices.Sort(results.served)
	return results
}

// startBackend returns a backend that serves 1,000 requests a second, in order.
func startBackend() (serve func(int)) {
	worker := make(chan struct{}, 1)
	return func(int) {
		worker <- struct{}{}
		time.Sleep(time.Millisecond)
		<-worker
	}
}

func TestGateShedsSustainedOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		actual := offerLoad(t, time.Millisecond/3, 15*time.Second, startBackend())
		require.InDelta(t, 1000, len(actual.served), 100)
		require.InDelta(t, 2000, len(actual.refused), 100)
		require.Less(t, actual.served[len(actual.served)*9/10], 2*testSlotCount*time.Millisecond)
		require.Equal(t, queueTimeout, slices.Max(actual.refused))
	})
}

func TestGateRefusesNothingDuringFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stallStart := time.Now().Add(5 * time.Second)
		stallEnd := stallStart.Add(1500 * time.Millisecond)
		actual := offerLoad(t, time.Millisecond, time.Until(stallEnd), func(int) {
			if time.Now().After(stallStart) {
				time.Sleep(time.Until(stallEnd))
			}
		})
		require.Empty(t, actual.refused)
	})
}

func TestStalledRequestsDoNotKeepOthersOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		actual := offerLoad(t, time.Millisecond, 10*time.Second, func(index int) {
			if index%20 == 0 {
				time.Sleep(time.Minute)
			}
		})
		require.Empty(t, actual.refused)
	})
}

func TestFullGateAnswersSlowDown(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for _, exhausted := range []*limit{&server.writeGate.demand, &server.documentBytes} {
		exhausted.used.Add(maxBufferedBytes)
		actual := server.send(testRequest{line: "POST /lake?delete", body: strings.Repeat(" ", maxUncountedSize+1)})
		require.Equal(t, http.StatusServiceUnavailable, actual.status)
		require.Equal(t, "SlowDown", actual.code)
		require.Empty(t, store.takeCalls())
		require.Equal(t, http.StatusOK, server.send(validRequests["GetObject"]).status)
		store.takeCalls()
		exhausted.release(maxBufferedBytes)
	}
}
