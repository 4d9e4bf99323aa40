package workload

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/prometheus/procfs"

	"github.com/tyto-store/tyto/internal/history"
)

// largePayloadSize is the payload size above which the latency limits do not apply.
const largePayloadSize = 256 * kibibyte

// slowDownFailure is the label of a request that the server has refused as overload.
const slowDownFailure = "503 SlowDown"

// requestClass groups the requests that share a latency histogram.
type requestClass int

const (
	classGet requestClass = iota
	classHead
	classPut
	classDelete
	classList
	classLargeGet
	classLargePut
	classCount
)

var classNames = [classCount]string{"GET", "HEAD", "PUT", "DELETE", "LIST", "GET large", "PUT large"}

func classifyRequest(kind history.Kind, payloadSize int64) requestClass {
	switch {
	case payloadSize <= largePayloadSize:
		return requestClass(slices.Index(classNames[:], string(kind)))
	case kind == history.Get:
		return classLargeGet
	default:
		return classLargePut
	}
}

// histogram counts latencies in microseconds, to within 1%.
type histogram struct{ counts *hdrhistogram.Histogram }

const maxLatency = time.Hour

func newHistogram() histogram { return histogram{hdrhistogram.New(1, maxLatency.Microseconds(), 2)} }

func (h histogram) addSample(latency time.Duration) {
	_ = h.counts.RecordValue(min(latency, maxLatency).Microseconds()) // The value is in range.
}

func (h histogram) getPercentile(percentile float64) float64 {
	return float64(h.counts.ValueAtPercentile(percentile)) / 1000
}

func (h histogram) countAbove(limit time.Duration) (count int64) {
	for _, bar := range h.counts.Distribution() {
		if bar.From > limit.Microseconds() {
			count += bar.Count
		}
	}
	return count
}

// GobEncode lets a histogram travel between clients.
func (h histogram) GobEncode() ([]byte, error) { return json.Marshal(h.counts.Export()) }

// GobDecode is the inverse of GobEncode.
func (h *histogram) GobDecode(encoded []byte) error {
	var snapshot hdrhistogram.Snapshot
	if err := json.Unmarshal(encoded, &snapshot); err != nil {
		return err
	}
	if err := snapshot.Validate(); err != nil {
		return err
	}
	h.counts = hdrhistogram.Import(&snapshot)
	return nil
}

// tally accumulates finished requests. Latencies and bytes are those of answered requests.
type tally struct {
	Latencies               [classCount]histogram
	BytesRead, BytesWritten int64
	Errors                  map[string]int64
	Endpoints               []EndpointReport
	// AnswerTimes and SlowDownTimes count from the sending of a request to the header of its response.
	AnswerTimes, SlowDownTimes histogram
}

func newTally(endpointCount int) *tally {
	t := &tally{Errors: map[string]int64{}, Endpoints: make([]EndpointReport, endpointCount)}
	t.AnswerTimes, t.SlowDownTimes = newHistogram(), newHistogram()
	for class := range t.Latencies {
		t.Latencies[class] = newHistogram()
	}
	return t
}

func (t *tally) merge(other *tally) {
	for class, latencies := range other.Latencies {
		if latencies.counts.TotalCount() > 0 {
			t.Latencies[class].counts.Merge(latencies.counts)
		}
	}
	t.AnswerTimes.counts.Merge(other.AnswerTimes.counts)
	t.SlowDownTimes.counts.Merge(other.SlowDownTimes.counts)
	t.BytesRead += other.BytesRead
	t.BytesWritten += other.BytesWritten
	for failure, count := range other.Errors {
		t.Errors[failure] += count
	}
	for index, endpoint := range other.Endpoints {
		t.Endpoints[index].add(endpoint)
	}
}

func (t *tally) countRequests() (answered, failed int64) {
	for _, latencies := range t.Latencies {
		answered += latencies.counts.TotalCount()
	}
	for count := range maps.Values(t.Errors) {
		failed += count
	}
	return answered, failed
}

// statisticsShard is a tally that a few workers share.
type statisticsShard struct {
	mutex sync.Mutex
	tally *tally
}

func (s *statisticsShard) record(endpointIndex int, finished *attempt, payloadSize int64, latency time.Duration) {
	class := classifyRequest(finished.kind, payloadSize)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t, responseTime := s.tally, finished.during.Return-finished.during.Call
	if finished.failure == slowDownFailure {
		t.SlowDownTimes.addSample(responseTime)
	}
	if finished.failure != "" {
		t.Errors[finished.failure]++
		t.Endpoints[endpointIndex].Errors++
		return
	}
	t.Latencies[class].addSample(latency)
	t.AnswerTimes.addSample(responseTime)
	t.Endpoints[endpointIndex].add(EndpointReport{Requests: 1, MaxMilliseconds: toMilliseconds(latency)})
	if finished.kind == history.Put {
		t.BytesWritten += payloadSize
	} else {
		t.BytesRead += payloadSize
	}
}

// drainStatistics returns what the workers recorded since the last call.
func (r *Runner) drainStatistics() *tally {
	// All shards are swapped before any is merged, so that they cover the same interval.
	tallies := make([]*tally, len(r.shards))
	for index := range tallies {
		tallies[index] = newTally(len(r.endpoints))
	}
	for index, shard := range r.shards {
		shard.mutex.Lock()
		shard.tally, tallies[index] = tallies[index], shard.tally
		shard.mutex.Unlock()
	}
	for _, other := range tallies[1:] {
		tallies[0].merge(other)
	}
	return tallies[0]
}

// stepMeasurement is one client's raw result of one step.
type stepMeasurement struct {
	Tally   *tally
	Seconds float64
	// Requests, BytesRead and BytesWritten count what was answered within Seconds.
	Requests, BytesRead, BytesWritten int64
	Unsent                            int64
	ClientCPUSeconds                  float64
	ClientStolenSeconds               float64
	ServerCPUSeconds                  float64
	ServerMemoryBytes                 int64
	Timeline                          []Sample
	Gaps                              []KeyGap
	Nodes, Hosts                      []sourceRates
}

func (r *Runner) waitForWarmup(ctx context.Context, warmup time.Duration) {
	if warmup > 0 {
		r.printProgress("warm-up: %v", warmup)
		if sleep(ctx, warmup) {
			r.drainStatistics()
		}
	}
}

// measure collects statistics every second until the step or ctx ends. It returns them also with an error.
func (r *Runner) measure(ctx context.Context, step Step) (m *stepMeasurement, err error) {
	m = &stepMeasurement{Tally: newTally(len(r.endpoints))}
	start, clientCPU := r.getTime(), readOwnCPUSeconds()
	stolenCPU := readStolenCPUSeconds()
	serverCPU, _ := r.readServerUsage()
	// The number of iterations does not depend on the clock, because each may be a round of the client group.
	for previous, elapsed, isRunning := start, time.Duration(0), true; isRunning && elapsed < step.Duration; {
		elapsed = min(step.Duration, elapsed+time.Second)
		isRunning = sleep(ctx, start+elapsed-r.getTime())
		now, recent := r.getTime(), r.drainStatistics()
		m.Tally.merge(recent)
		sample := newSample(recent, now-previous)
		m.Timeline, previous, m.Seconds = append(m.Timeline, sample), now, (now - start).Seconds()
		wrongAnswers, _ := r.GetWrongAnswers()
		r.printProgress("%4.0fs %s  wrong %d", m.Seconds, sample.format(), wrongAnswers)
		if isRunning && step.StopOnMiss {
			var hasMissed bool
			hasMissed, err = r.hasMissedLimits(ctx, m.Tally, elapsed.Seconds()/step.Duration.Seconds())
			isRunning = err == nil && !hasMissed
		}
	}
	m.Requests, _ = m.Tally.countRequests()
	m.BytesRead, m.BytesWritten, m.ClientCPUSeconds = m.Tally.BytesRead, m.Tally.BytesWritten, readOwnCPUSeconds()-clientCPU
	m.ClientStolenSeconds = readStolenCPUSeconds() - stolenCPU
	finalCPU, memory := r.readServerUsage()
	for pid, seconds := range finalCPU {
		m.ServerCPUSeconds += seconds - serverCPU[pid]
	}
	m.ServerMemoryBytes = memory
	return m, err
}

func readOwnCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// readStolenCPUSeconds returns the CPU time that the hypervisor has withheld from this machine, or 0 without /proc/stat.
func readStolenCPUSeconds() float64 {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := system.Stat() // It is zero after an error.
	return stat.CPUTotal.Steal
}

// readServerUsage skips processes that have exited. Only client 0 reports, so none is counted twice.
func (r *Runner) readServerUsage() (cpuSeconds map[int]float64, residentBytes int64) {
	if r.config.ClientIndex > 0 {
		return nil, 0
	}
	cpuSeconds = map[int]float64{}
	for _, pid := range r.config.ServerPIDs {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		if stat, err := process.Stat(); err == nil {
			cpuSeconds[pid] = stat.CPUTime()
			residentBytes += int64(stat.ResidentMemory())
		}
	}
	return cpuSeconds, residentBytes
}
