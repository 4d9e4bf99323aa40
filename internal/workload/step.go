package workload

import "github.com/tyto-store/tyto/internal/xp"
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
	// maxBacklog bounds the queue of scheduled requests. The schedule does not shift when it is full.
	maxBacklog = 1 << 16
	// drainTimeout is how long after the end of a step a queued request may still be sent.
	drainTimeout = time.Second
	// maxConcurrentDials stays below the accept queue of a server.
	maxConcurrentDials = 256
)

// RunStep applies load for the step's warm-up and duration, or until ctx ends, and waits for the
// requests in flight. The report covers all clients.
func (r *Runner) RunStep(ctx context.Context, step Step) (*StepReport, error) {
	step.Role = cmp.Or(step.Role, RoleFixed)
	xp.Select(true)
	r.printProgress("%s step: %s for %v", step.Role, formatTargetRate(step.Rate), step.Duration)
	workers := slices.Concat(r.workers, r.writers)
	var dials errgroup.Group
	dials.SetLimit(maxConcurrentDials)
	for index, w := range workers {
		if !slices.Contains(r.config.UnmeasuredEndpoints, r.config.Endpoints[w.endpoint.index]) {
			w.statistics = r.shards[index%len(r.shards)]
		}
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
	var schedule chan instant
	if rate > 0 {
		schedule = make(chan instant, maxBacklog)
	}
	var senders sync.WaitGroup
	for _, w := range workers {
		senders.Go(func() { l.runWorker(w, schedule, operation) })
	}
	l.goroutines.Go(func() {
		if schedule != nil {
			l.produceSchedule(schedule, rate)
		}
		senders.Wait()
		l.unsent.Add(int64(len(schedule)))
	})
}

// produceSchedule sends the times of Poisson arrivals as they become due.
func (l *load) produceSchedule(schedule chan<- instant, rate float64) {
	defer close(schedule)
	meanInterval := float64(time.Second) / rate
	timer := time.NewTimer(0)
	defer timer.Stop()
	for next := float64(l.run.getTime()); ; next += rand.ExpFloat64() * meanInterval {
		if wait := instant(next) - l.run.getTime(); wait > 0 {
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-l.ctx.Done():
				return
			}
		}
		select {
		case schedule <- instant(next):
			continue
		default:
		}
		select {
		case schedule <- instant(next):
		case <-l.ctx.Done():
			l.unsent.Add(int64((float64(l.run.getTime()) - next) / meanInterval))
			return
		}
	}
}

// runWorker takes a request only while it is connected, as behind a load balancer: the share of a
// node that is down goes to the others.
func (l *load) runWorker(w *worker, schedule <-chan instant, operation func(*worker)) {
	for l.waitForConnection(w) {
		if schedule == nil {
			if w.scheduled = l.run.getTime(); w.scheduled >= instant(l.end.Load()) {
				return
			}
		} else {
			var isOpen bool
			if w.scheduled, isOpen = <-schedule; !isOpen {
				return
			}
			if l.run.getTime() > instant(l.end.Load())+drainTimeout {
				l.unsent.Add(1)
				return
			}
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
