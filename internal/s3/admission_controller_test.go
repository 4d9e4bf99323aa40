package s3

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/topology"
)

const (
	testBusyLoad = 64
	// requestDeadline is that of package object.
	requestDeadline = 4500 * time.Millisecond
)

// loadModel sends requests through admission controllers, in virtual time.
type loadModel struct {
	start    time.Time
	senders  sync.WaitGroup
	mutex    sync.Mutex
	outcomes []requestOutcome
}

type modelRequest struct {
	controller  *admissionController
	accessKeyID string
	shard       topology.ShardID
	cost        int64
	serve       func()
}

func (r modelRequest) findShard() topology.ShardID { return r.shard }

// requestOutcome has times that count from loadModel.start.
type requestOutcome struct {
	modelRequest
	arrival, end time.Duration
	isRefused    bool
}

// runModel runs test in parallel with the other tests.
func runModel(t *testing.T, name string, test func(t *testing.T, m *loadModel, reads *admissionController)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			reads, _ := newAdmissionControllers(testBusyLoad)
			test(t, &loadModel{start: time.Now()}, reads)
			require.Zero(t, reads.demand.used.Load())
			require.Zero(t, reads.window.load.Load())
			require.Empty(t, reads.reserveLoad.reserveUsage)
		})
	})
}

func (m *loadModel) sendRequest(request modelRequest) {
	arrival, a := time.Now(), request.controller
	admission := admissionRequest{accessKeyID: cmp.Or(request.accessKeyID, unrestrictedKey.Id), arrival: arrival, cost: max(request.cost, 1), target: request}
	acquired, err := a.acquirePermit(admission)
	if err == nil {
		acquired.suspend() // As for the body of a PUT.
		acquired.resume(arrival)
		request.serve()
	}
	if err == nil && time.Since(arrival) < requestDeadline {
		acquired.release(true)
	} else {
		acquired.refuse()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.outcomes = append(m.outcomes, requestOutcome{request, arrival.Sub(m.start), time.Since(m.start), err != nil})
}

// startOpenLoop sends rate requests a second, from the time from until the time until.
func (m *loadModel) startOpenLoop(request modelRequest, rate int, from, until time.Duration) {
	m.senders.Go(func() {
		for time.Sleep(from); time.Since(m.start) < until; time.Sleep(time.Second / time.Duration(rate)) {
			m.senders.Go(func() { m.sendRequest(request) })
		}
	})
}

// startClosedLoop starts clients that never back off.
func (m *loadModel) startClosedLoop(request modelRequest, clientCount int, until time.Duration) {
	for index := range clientCount {
		m.senders.Go(func() {
			for time.Sleep(time.Duration(index) * time.Second / 100); time.Since(m.start) < until; time.Sleep(time.Millisecond) {
				m.sendRequest(request)
			}
		})
	}
}

// collectLatencies waits for all requests, and returns the sorted latencies of the selected ones.
func (m *loadModel) collectLatencies(isSelected func(requestOutcome) bool) (served, refused []time.Duration) {
	m.senders.Wait()
	for _, outcome := range m.outcomes {
		if isSelected(outcome) && outcome.isRefused {
			refused = append(refused, outcome.end-outcome.arrival)
		} else if isSelected(outcome) {
			served = append(served, outcome.end-outcome.arrival)
		}
	}
	return slices.Sorted(slices.Values(served)), slices.Sorted(slices.Values(refused))
}

func selectAll(requestOutcome) bool { return true }

func selectEnded(from, until time.Duration) func(requestOutcome) bool {
	return func(outcome requestOutcome) bool { return outcome.end >= from && outcome.end < until }
}

// newUnitQueue returns a backend that serves rate units of cost a second, in order.
func newUnitQueue(rate int) (serve func(cost int)) {
	worker := make(chan struct{}, 1)
	return func(cost int) {
		worker <- struct{}{}
		time.Sleep(time.Duration(cost) * time.Second / time.Duration(rate))
		<-worker
	}
}

func newQueue(rate int) (serve func()) {
	serveUnits := newUnitQueue(rate)
	return func() { serveUnits(1) }
}

func TestOverloadIsShedBeforeAnyDeadlineAndEnds(t *testing.T) {
	const capacity, start, end = 500, 2 * time.Second, 15 * time.Second
	for name, factor := range map[string]int{"twice": 2, "three times": 3} {
		runModel(t, name, func(t *testing.T, m *loadModel, reads *admissionController) {
			request := modelRequest{controller: reads, serve: newQueue(capacity)}
			m.startOpenLoop(request, capacity/2, 0, end+5*time.Second)
			m.startOpenLoop(request, factor*capacity-capacity/2, start, end)

			time.Sleep(end)
			require.True(t, reads.overload.isShedding())
			time.Sleep(2 * enforcementTime)
			require.False(t, reads.overload.isShedding())

			served, refused := m.collectLatencies(selectAll)
			require.Less(t, slices.Max(served), requestDeadline)
			require.LessOrEqual(t, slices.Max(refused), maxRefusalDelay)
			if factor == 2 {
				require.Less(t, slices.Max(refused), usualRefusalDelay*11/10)
			}
			served, _ = m.collectLatencies(selectEnded(start, end))
			require.InEpsilon(t, capacity*(end-start).Seconds(), len(served), 0.02)
			served, _ = m.collectLatencies(selectEnded(end-5*time.Second, end))
			require.Less(t, slices.Max(served), readTargetLatency*3/2)
			served, refused = m.collectLatencies(func(outcome requestOutcome) bool { return outcome.arrival > end+2*time.Second })
			require.Empty(t, refused)
			require.Less(t, slices.Max(served), 10*time.Millisecond)
		})
	}
}

func TestRefusalsAreDelayedOnlyBeyondTheirShare(t *testing.T) {
	const capacity, end = 500, 20 * time.Second
	runModel(t, "clients without backoff", func(t *testing.T, m *loadModel, reads *admissionController) {
		m.startClosedLoop(modelRequest{controller: reads, serve: newQueue(capacity)}, 300, end)
		served, refused := m.collectLatencies(selectEnded(end-10*time.Second, end))
		require.InEpsilon(t, 10*capacity, len(served), 0.01)
		require.InEpsilon(t, 10*capacity/requestsPerRefusal, len(refused), 0.25)
	})
	// No two of these refusals overlap unless the first is delayed.
	runModel(t, "nothing is served", func(t *testing.T, m *loadModel, reads *admissionController) {
		fillShardWindow(reads, 0)
		m.startOpenLoop(modelRequest{controller: reads}, 100, 0, end)
		_, refused := m.collectLatencies(selectEnded(end/2, end))
		require.InEpsilon(t, maxRefusalDelay, slices.Min(refused), 0.01)
	})
	runModel(t, "small excess", func(t *testing.T, m *loadModel, reads *admissionController) {
		m.startOpenLoop(modelRequest{controller: reads, serve: newQueue(capacity)}, capacity*11/10, 0, end)
		_, refused := m.collectLatencies(selectEnded(end-5*time.Second, end))
		require.NotEmpty(t, refused)
		require.Less(t, slices.Max(refused), 50*time.Millisecond)
	})
}

func TestNothingIsRefusedWithoutOverload(t *testing.T) {
	const rate, end = 500, 15 * time.Second
	// The first has the p50 of 260 ms and the p99 of 1.5 s of a machine that has lost most of its CPU, in a cluster near its peak.
	for name, getLatency := range map[string]func(*rand.Rand) time.Duration{
		"slow machine": func(random *rand.Rand) time.Duration {
			return time.Duration(260 * float64(time.Millisecond) * math.Exp(0.75*random.NormFloat64()))
		},
		"some requests stall": func(random *rand.Rand) time.Duration {
			return time.Millisecond + time.Duration(random.IntN(20)/19)*time.Minute
		},
	} {
		runModel(t, name, func(t *testing.T, m *loadModel, reads *admissionController) {
			random := rand.New(rand.NewPCG(1, 1))
			serve := func() {
				m.mutex.Lock()
				latency := getLatency(random)
				m.mutex.Unlock()
				time.Sleep(latency)
			}
			for shard := range topology.ShardID(10) {
				m.startOpenLoop(modelRequest{controller: reads, shard: shard, serve: serve}, rate/10, 0, end)
			}
			_, refused := m.collectLatencies(selectAll)
			require.Empty(t, refused)
		})
	}
	runModel(t, "stall whose backlog drains for 6 s", func(t *testing.T, m *loadModel, reads *admissionController) {
		stallStart, serveInOrder := m.start.Add(2*time.Second), newQueue(rate*5/4)
		serve := func() {
			if time.Now().After(stallStart) {
				time.Sleep(time.Until(stallStart.Add(1500 * time.Millisecond)))
			}
			serveInOrder()
		}
		m.startOpenLoop(modelRequest{controller: reads, serve: serve}, rate, 0, end)
		_, refused := m.collectLatencies(selectAll)
		require.Empty(t, refused)
	})
	runModel(t, "burst at a quiet node during a stall", func(t *testing.T, m *loadModel, reads *admissionController) {
		stallEnd, serveInOrder := m.start.Add(900*time.Millisecond), newQueue(2*rate)
		serve := func() {
			time.Sleep(time.Until(stallEnd))
			serveInOrder()
		}
		for range 300 {
			m.startClosedLoop(modelRequest{controller: reads, serve: serve}, 1, 3*time.Second)
		}
		_, refused := m.collectLatencies(selectAll)
		require.Empty(t, refused)
	})
	runModel(t, "five times the usual latency for 4 s", func(t *testing.T, m *loadModel, reads *admissionController) {
		serve := func() {
			if elapsed := time.Since(m.start); elapsed > 3*time.Second && elapsed < 7*time.Second {
				time.Sleep(600 * time.Millisecond)
			}
			time.Sleep(150 * time.Millisecond)
		}
		m.startOpenLoop(modelRequest{controller: reads, serve: serve}, rate, 0, end)
		_, refused := m.collectLatencies(selectAll)
		require.Empty(t, refused)
	})
	runModel(t, "few slow requests", func(t *testing.T, m *loadModel, reads *admissionController) {
		m.startClosedLoop(modelRequest{controller: reads, serve: newQueue(20)}, testBusyLoad, end)
		_, refused := m.collectLatencies(selectAll)
		require.Empty(t, refused)
	})
}

func TestSlowShardDoesNotKeepOthersOut(t *testing.T) {
	const end = 15 * time.Second
	for name, otherRate := range map[string]int{"most of the requests": 20, "a minority of the requests": 600} {
		for fault, newBackend := range map[string]func() func(){
			"overloaded": func() func() { return newQueue(100) },
			"leaderless": func() func() { return func() { time.Sleep(requestDeadline) } },
		} {
			runModel(t, fault+" with "+name, func(t *testing.T, m *loadModel, reads *admissionController) {
				m.startOpenLoop(modelRequest{controller: reads, shard: 1, serve: newBackend()}, 200, 0, end)
				m.startOpenLoop(modelRequest{controller: reads, shard: 2, serve: func() { time.Sleep(150 * time.Millisecond) }}, otherRate, 0, end)
				_, refused := m.collectLatencies(func(outcome requestOutcome) bool { return outcome.shard == 2 })
				require.Empty(t, refused)
				_, refused = m.collectLatencies(selectAll)
				require.NotEmpty(t, refused)
			})
		}
	}
}

// A limit on all requests of a gateway would let all of them gather at the one slow shard.
func TestGatewaysShareAnOverloadedShard(t *testing.T) {
	const gatewayCount, capacity, end = 20, 200, 20 * time.Second
	runModel(t, "twice its capacity", func(t *testing.T, m *loadModel, _ *admissionController) {
		serve, gateways := newQueue(capacity), make([]*admissionController, gatewayCount)
		for index := range gateways {
			gateways[index], _ = newAdmissionControllers(8)
			m.startOpenLoop(modelRequest{controller: gateways[index], shard: 1, serve: serve}, 2*capacity/gatewayCount, time.Duration(index)*time.Millisecond, end)
			m.startOpenLoop(modelRequest{controller: gateways[index], shard: 2, serve: func() { time.Sleep(150 * time.Millisecond) }}, 60, 0, end)
		}
		served, _ := m.collectLatencies(selectAll)
		require.Less(t, slices.Max(served), requestDeadline)
		isSettled := selectEnded(end/2, end)
		for _, gateway := range gateways {
			served, _ = m.collectLatencies(func(outcome requestOutcome) bool {
				return outcome.controller == gateway && outcome.shard == 1 && isSettled(outcome)
			})
			require.InEpsilon(t, 10*capacity/gatewayCount, len(served), 0.25)
			require.Less(t, slices.Max(served), 2*shardTargetFactor*readTargetLatency)
		}
	})
}

func TestNodeWithTooLittleCPUAdmitsWhatItServes(t *testing.T) {
	// The requests share the CPU equally, which completes 40 of them a second.
	const sliceCount, capacity, end = 25, 40, 30 * time.Second
	runModel(t, "five times its capacity", func(t *testing.T, m *loadModel, reads *admissionController) {
		runSlice := newQueue(sliceCount * capacity)
		serve := func() {
			for range sliceCount {
				runSlice()
			}
		}
		m.startOpenLoop(modelRequest{controller: reads, serve: serve}, 5*capacity, 0, end)
		served, _ := m.collectLatencies(func(outcome requestOutcome) bool { return outcome.arrival > 9*time.Second })
		require.Less(t, slices.Max(served), requestDeadline)
		served, _ = m.collectLatencies(selectEnded(end-5*time.Second, end))
		require.Less(t, slices.Max(served), time.Second)
		require.InEpsilon(t, 5*capacity, len(served), 0.1)
	})
}

func TestLimitBeginsWithTheFirstFailuresAndOutlastsTheRefusals(t *testing.T) {
	t.Parallel()
	start := time.Now()
	window := loadWindow{headroom: 1}
	for _, elapsed := range []time.Duration{0, sampleInterval} {
		window.addSample(latencySample{endedAt: start.Add(elapsed), latencyRatio: 10, cost: 1, startLoad: 100, hasFailed: true})
	}
	window.load.Store(100)
	require.True(t, window.checkFull(start.Add(time.Second)))
	require.True(t, window.checkFull(start.Add(time.Second+maxRefusalDelay)))
}

func TestCostlyRequestsOfOneAccessKeyDoNotKeepOthersOut(t *testing.T) {
	// The clients are fewer than testBusyLoad, but their requests would queue for 8 s.
	const clientCount, cost, end = 50, 16, 40 * time.Second
	runModel(t, "bulk deletions", func(t *testing.T, m *loadModel, reads *admissionController) {
		serveUnits := newUnitQueue(100)
		serveBulk := func() { serveUnits(cost) }
		m.startClosedLoop(modelRequest{controller: reads, cost: cost, serve: serveBulk}, clientCount, end)
		m.startOpenLoop(modelRequest{controller: reads, accessKeyID: "other", serve: func() { serveUnits(1) }}, 1, end/2, end)
		served, _ := m.collectLatencies(func(outcome requestOutcome) bool { return outcome.arrival > end/2 })
		require.Less(t, slices.Max(served), 2*time.Second)
		_, refused := m.collectLatencies(func(outcome requestOutcome) bool { return outcome.accessKeyID == "other" })
		require.Empty(t, refused)
	})
}

func TestOneAccessKeyCannotFillTheWindowOfANode(t *testing.T) {
	const capacity, end = 500, 15 * time.Second
	runModel(t, "three times the capacity", func(t *testing.T, m *loadModel, reads *admissionController) {
		serve := newQueue(capacity)
		m.startOpenLoop(modelRequest{controller: reads, serve: serve}, 3*capacity, 0, end)
		m.startOpenLoop(modelRequest{controller: reads, accessKeyID: "other", serve: serve}, 2, end/2, end)
		_, refused := m.collectLatencies(func(outcome requestOutcome) bool { return outcome.accessKeyID == "other" })
		require.Empty(t, refused)
	})
}

func TestIdleShardsAreForgotten(t *testing.T) {
	runModel(t, "one request each", func(t *testing.T, m *loadModel, reads *admissionController) {
		reads.overload.busyLoad = -1
		for shard := range topology.ShardID(1000) {
			m.sendRequest(modelRequest{controller: reads, shard: shard, serve: func() { time.Sleep(time.Second) }})
		}
		require.LessOrEqual(t, len(reads.shards), int(2*sampleLifetime/time.Second)+2)
	})
}
