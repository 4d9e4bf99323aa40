package s3

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/httpserver"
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
	a, _ := newAdmissionControllers(testSlotCount)
	return offerLoadTo(t, a, interval, duration, serve)
}

func offerLoadTo(t *testing.T, a *admissionController, interval, duration time.Duration, serve func(index int)) *gateResults {
	results, end := &gateResults{}, time.Now().Add(duration)
	var requests sync.WaitGroup
	for index := 0; time.Now().Before(end.Add(queueTimeout)); index++ {
		requests.Go(func() {
			start := time.Now()
			admission, isAdmitted := a.acquirePermit("key", start)
			outcomes := &results.refused
			if isAdmitted {
				serve(index)
				admission.releaseServed()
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
	require.Zero(t, a.demand.used.Load())
	require.Zero(t, a.waiters.Len())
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
		require.GreaterOrEqual(t, slices.Min(actual.refused), queueTimeout)
		require.LessOrEqual(t, slices.Max(actual.refused), maxRefusalDelay)
	})
}

func TestClientsWithoutBackoffGetFewRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := newAdmissionControllers(testSlotCount)
		serve, start := startBackend(), time.Now()
		var servedCount, refusedCount atomic.Int64
		var clients sync.WaitGroup
		for range 300 {
			clients.Go(func() {
				for time.Since(start) < 20*time.Second {
					admission, isAdmitted := a.acquirePermit("key", time.Now())
					counter := &refusedCount
					if isAdmitted {
						serve(0)
						admission.releaseServed()
						counter = &servedCount
					}
					if elapsed := time.Since(start); elapsed > 10*time.Second && elapsed < 20*time.Second {
						counter.Add(1)
					}
				}
			})
		}
		clients.Wait()
		require.InDelta(t, 10000, servedCount.Load(), 100)
		// Refusals after queueTimeout would number 7,000.
		require.InEpsilon(t, 10000/admissionsPerRefusal, refusedCount.Load(), 0.25)
	})
}

func TestOverloadOutlastsDipsInDemandAndThenEnds(t *testing.T) {
	readAdmission, writeAdmission := newAdmissionControllers(testSlotCount)
	now := readAdmission.overload.origin
	sampleDemand := func(demand int64, duration time.Duration) (isOverloaded bool) {
		readAdmission.demand.used.Store(demand / 2)
		writeAdmission.demand.used.Store(demand / 2)
		for end := now.Add(duration); now.Before(end); {
			now = now.Add(sampleInterval)
			isOverloaded = readAdmission.overload.checkOverload(now)
		}
		return isOverloaded
	}
	require.False(t, sampleDemand(2*testSlotCount, 1500*time.Millisecond))
	require.False(t, sampleDemand(0, 100*time.Millisecond))
	require.True(t, sampleDemand(2*testSlotCount, time.Second))
	require.True(t, sampleDemand(0, time.Second))
	require.False(t, sampleDemand(testSlotCount, time.Second))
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

func TestNodeWithTooLittleCPUAdmitsWhatItServes(t *testing.T) {
	// The backend completes 40 requests a second, and slots that expired after readSlotPeriod would admit 80.
	const costFactor, expectedRate = 25, 40
	for duration, maxLatency := range map[time.Duration]time.Duration{10 * time.Second: 4500 * time.Millisecond, 30 * time.Second: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			serve := startBackend()
			a, _ := newAdmissionControllers(testSlotCount)
			a.overload.slots.yield = func() { serve(0) }
			actual := offerLoadTo(t, a, 5*time.Millisecond, duration, func(int) {
				for range costFactor {
					serve(0)
				}
			})
			require.NotEmpty(t, actual.served, "after %v", duration)
			require.Less(t, slices.Max(actual.served), maxLatency, "after %v", duration)
			if duration > 10*time.Second {
				require.InDelta(t, expectedRate, len(actual.served), testSlotCount)
			}
		})
	}
}

func TestSlotsShrinkOnlyWhileSlowRequestsWaitForThreads(t *testing.T) {
	const slotCount, clientCount, cost = 512, 2000, 10 * time.Millisecond
	for name, schedulingDelay := range map[string]time.Duration{"too little CPU": 20 * time.Millisecond, "slow disk": 0} {
		synctest.Test(t, func(t *testing.T) {
			// With every slot in use, a request takes over 5 s.
			_, a := newAdmissionControllers(slotCount)
			a.overload.slots.yield = func() { time.Sleep(schedulingDelay) }
			start, worker := time.Now(), make(chan struct{}, 1)
			var timelyCount, lateCount atomic.Int64
			var clients sync.WaitGroup
			for index := range clientCount {
				clients.Go(func() {
					time.Sleep(time.Duration(index) * cost / 2)
					for arrival := time.Now(); arrival.Sub(start) < time.Minute; arrival = time.Now() {
						admission, isAdmitted := a.acquirePermit("key", arrival)
						if !isAdmitted {
							continue
						}
						worker <- struct{}{}
						time.Sleep(cost)
						<-worker
						admission.releaseServed()
						if arrival.Sub(start) < 40*time.Second {
							continue
						}
						if time.Since(arrival) < 4500*time.Millisecond {
							timelyCount.Add(1)
						} else {
							lateCount.Add(1)
						}
					}
				})
			}
			clients.Wait()
			if schedulingDelay == 0 {
				require.Equal(t, slotCount, a.overload.slots.getSlotCount(), name)
				return
			}
			require.Zero(t, lateCount.Load(), name)
			require.InEpsilon(t, int64(20*time.Second/cost), timelyCount.Load(), 0.1, name)

			time.Sleep(overloadDelay)
			require.False(t, a.overload.checkOverload(time.Now()))
			require.Equal(t, slotCount, a.overload.slots.getSlotCount(), "after the overload")
			require.Zero(t, a.servedLatency.Get(), "after the overload")
		})
	}
}

func TestOnlyServedRequestsLengthenTheSlotPeriod(t *testing.T) {
	for status, expected := range map[int]time.Duration{
		http.StatusOK: maxSlotPeriod / latencySampleCount, http.StatusNotFound: maxSlotPeriod / latencySampleCount, http.StatusServiceUnavailable: 0,
	} {
		a, _ := newAdmissionControllers(testSlotCount)
		c := &call{exchange: &httpserver.Exchange{}, permit: permit{controller: a, admittedAt: time.Now().Add(-time.Minute)}}
		c.beginResponse(status, 0)
		require.Equal(t, expected, a.servedLatency.Get(), "status %d", status)
	}
}

func TestOneAccessKeyCannotHoldEverySlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a := newAdmissionControllers(testSlotCount)
		var requests sync.WaitGroup
		defer requests.Wait()
		for index := range 1000 {
			requests.Go(func() {
				admission, _ := a.acquirePermit("stalled", time.Now())
				time.Sleep(time.Minute)
				admission.release()
			})
			time.Sleep(10 * time.Millisecond)
			admission, isAdmitted := a.acquirePermit("other", time.Now())
			require.True(t, isAdmitted, "request %d", index)
			admission.release()
		}
		require.True(t, a.overload.checkOverload(time.Now()))
	})
}

func TestFullGateAnswersSlowDown(t *testing.T) {
	store := &recordingStore{}
	server := startServer(t, Config{Objects: store})
	for _, exhausted := range []*limit{&server.writeAdmission.demand, &server.documentBytes} {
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
