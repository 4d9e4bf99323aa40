package workload

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// drainTimeout is how long after the end of a step a queued request may still be sent.
	drainTimeout = time.Second
	// maxConcurrentDials stays below the accept queue of a server.
	maxConcurrentDials = 256
)

// RunStep applies load for the step's warm-up and duration, or until ctx ends, and waits for the
// requests in flight. The report covers all clients.
func (r *Runner) RunStep(ctx context.Context, step Step) (*StepReport, error) {
	step.Role = cmp.Or(step.Role, RoleFixed)
	r.printProgress("%s step: %s for %v", step.Role, formatTargetRate(step.Rate), step.Duration)
	workers := slices.Concat(r.workers, r.writers)
	var dials errgroup.Group
	dials.SetLimit(maxConcurrentDials)
	for index, w := range workers {
		if !slices.Contains(r.config.UnmeasuredEndpoints, r.config.Endpoints[w.endpoint.index]) {
			w.statistics = r.shards[index%len(r.shards)]
		}
		w.closeIfExpired()
		dials.Go(w.connect)
	}
	if err := dials.Wait(); err != nil {
		r.printProgress("some connections are retried during the step: %v", err)
	}
	// Otherwise the allocations of the set-up trigger a collection during the measurement.
	runtime.GC()
	if err := r.group.waitForAll(ctx); err != nil {
		return nil, err
	}

	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	load := &load{run: r, ctx: loadContext}
	load.end.Store(int64(never - drainTimeout))
	context.AfterFunc(loadContext, func() { load.end.Store(int64(r.getTime())) })
	load.startStream(r.workers, step.Rate/float64(r.config.getClientCount()), (*worker).runNextOperation)
	load.startStream(r.writers, r.config.WriteRate, r.definition.put)
	for _, probe := range r.probes {
		probe.start(load)
	}
	r.waitForWarmup(ctx, step.Warmup)
	waitForNodeRates, waitForHostRates := r.startScrapes(loadContext, r.config.MetricsURLs), r.startScrapes(loadContext, r.config.HostMetricsURLs)
	measurement, measureErr := r.measure(ctx, step)
	stopLoad()
	for _, probe := range r.probes {
		measurement.Gaps = append(measurement.Gaps, probe.getGap(r.getTime()))
	}
	measurement.Nodes, measurement.Hosts = waitForNodeRates(), waitForHostRates()
	load.goroutines.Wait()
	// Late responses count for latency and errors, but not for throughput.
	measurement.Tally.merge(r.drainStatistics())
	measurement.Unsent = load.unsent.Load()
	for _, w := range workers {
		w.statistics = nil
	}

	measurements, err := gather(ctx, r.group, measurement)
	report := buildStepReport(step, &r.config, measurements)
	r.printProgress("result: %s", report.formatSummary())
	r.steps = append(r.steps, report)
	return report, cmp.Or(measureErr, err)
}

// load is the set of goroutines of one step.
type load struct {
	run *Runner
	ctx context.Context
	// end is the instant at which ctx ended, or far in the future. Workers read it for each request,
	// which costs less than ctx.Err.
	end        atomic.Int64
	unsent     atomic.Int64
	goroutines sync.WaitGroup
}

// startStream runs operation on workers, at rate per second in all, or in a closed loop if it is 0.
func (l *load) startStream(workers []*worker, rate float64, operation func(*worker)) {
	if len(workers) == 0 {
		return
	}
	var pool *workerPool
	if rate > 0 {
		pool = newWorkerPool(len(l.run.endpoints), len(workers))
		l.goroutines.Go(func() { l.produceSchedule(pool, rate) })
	}
	for _, w := range workers {
		l.goroutines.Go(func() { l.runWorker(w, pool, operation) })
	}
}

// produceSchedule gives the times of Poisson arrivals to idle workers as they become due. The schedule
// does not shift while no worker is idle.
func (l *load) produceSchedule(pool *workerPool, rate float64) {
	defer pool.close()
	drainContext, cancel := context.WithCancel(context.WithoutCancel(l.ctx))
	defer cancel()
	context.AfterFunc(l.ctx, func() { time.AfterFunc(drainTimeout, cancel) })
	meanInterval := float64(time.Second) / rate
	timer := time.NewTimer(0)
	defer timer.Stop()
	for next := float64(l.run.getTime()); int64(next) < l.end.Load(); next += rand.ExpFloat64() * meanInterval {
		if wait := instant(next) - l.run.getTime(); wait > 0 {
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-l.ctx.Done():
				return
			}
		}
		if !pool.dispatchRequest(drainContext, instant(next)) {
			l.unsent.Add(1 + int64(max(0, float64(l.end.Load())-next)/meanInterval))
			return
		}
	}
}

// runWorker takes a request only while it is connected, as behind a load balancer: the share of a
// node that is down goes to the others. pool is nil in a closed loop.
func (l *load) runWorker(w *worker, pool *workerPool, operation func(*worker)) {
	requests := make(chan instant, 1)
	for l.waitForConnection(w) {
		if pool == nil {
			if w.scheduled = l.run.getTime(); w.scheduled >= instant(l.end.Load()) {
				return
			}
		} else {
			var isOpen bool
			if w.scheduled, isOpen = pool.waitForRequest(w.endpoint.index, requests); !isOpen {
				return
			}
			w.closeIfExpired()
		}
		operation(w)
	}
}

// waitForConnection reports whether w is connected before the step ends.
func (l *load) waitForConnection(w *worker) bool {
	for w.connect() != nil {
		if !sleep(l.ctx, retryDelay) {
			return false
		}
	}
	return true
}
