package workload

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// Report is the result of a run over all clients.
type Report struct {
	Workload    string        `json:"workload"`
	Sizes       string        `json:"sizes"`
	Mix         string        `json:"mix"`
	Payload     Payload       `json:"payload"`
	Multipart   bool          `json:"multipart"`
	Objects     int           `json:"objects"`
	Connections int           `json:"connections"`
	Clients     int           `json:"clients"`
	Bucket      string        `json:"bucket"`
	Steps       []*StepReport `json:"steps"`
	Checks
}

// Checks is the outcome of checking the responses.
type Checks struct {
	WrongAnswers int64 `json:"wrong_answers"`
	// Examples describes the first wrong answers.
	Examples     []string `json:"wrong_answer_examples,omitempty"`
	KeysReadBack int64    `json:"keys_read_back"`
	// CrossClientReads counts the reads that were checked against the writes of another client.
	CrossClientReads int64 `json:"cross_client_reads"`
}

// StepReport is the result of one Step. Rates count answered requests only, and MB is 10^6 bytes.
type StepReport struct {
	Role StepRole `json:"role"`
	// TargetRate is 0 for a closed loop.
	TargetRate              float64 `json:"target_rate"`
	Seconds                 float64 `json:"seconds"`
	Requests                int64   `json:"requests"`
	RequestsPerSecond       float64 `json:"requests_per_second"`
	ReadMegabytesPerSecond  float64 `json:"read_mb_per_second"`
	WriteMegabytesPerSecond float64 `json:"write_mb_per_second"`
	Errors                  int64   `json:"errors"`
	// Unsent counts the scheduled requests that found no free connection before the step ended.
	Unsent int64 `json:"unsent"`
	// WithinLimits means no error, no unsent request, and every p99 within its limit.
	WithinLimits          bool                     `json:"within_limits"`
	ServerCPUMicroseconds float64                  `json:"server_cpu_us_per_request"`
	ServerCores           float64                  `json:"server_cores"`
	ServerMemoryBytes     int64                    `json:"server_memory_bytes"`
	ClientCPUMicroseconds float64                  `json:"client_cpu_us_per_request"`
	ClientCores           float64                  `json:"client_cores"`
	Latencies             map[string]LatencyReport `json:"latencies"`
	ErrorCounts           map[string]int64         `json:"error_counts"`
	// AnswerTimes and SlowDownTimes count from the sending, so they leave out the wait for a free connection.
	AnswerTimes   LatencyReport `json:"answer_times"`
	SlowDownTimes LatencyReport `json:"slow_down_times"`
	// LongestGapMilliseconds is the maximum over Gaps.
	LongestGapMilliseconds float64          `json:"longest_gap_ms"`
	Gaps                   []KeyGap         `json:"gaps,omitempty"`
	Endpoints              []EndpointReport `json:"endpoints"`
	Clients                []ClientReport   `json:"clients"`
	Timeline               []Sample         `json:"timeline"`
	// Counts is nil without the metrics of any node.
	Counts *Counts `json:"counts,omitempty"`
}

// LatencyReport holds percentiles in milliseconds, measured from the scheduled time.
type LatencyReport struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P90   float64 `json:"p90_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

func newLatencyReport(h histogram) LatencyReport {
	return LatencyReport{
		h.counts.TotalCount(), h.getPercentile(50), h.getPercentile(90), h.getPercentile(99), h.getPercentile(99.9), h.getPercentile(100),
	}
}

// ClientReport holds the figures of one process, which show whether its machine limited the step.
type ClientReport struct {
	Get         LatencyReport `json:"get"`
	Put         LatencyReport `json:"put"`
	Unsent      int64         `json:"unsent"`
	Cores       float64       `json:"cores"`
	StolenCores float64       `json:"stolen_cores"`
}

func newClientReport(m *stepMeasurement) ClientReport {
	return ClientReport{
		Get: newLatencyReport(m.Tally.Latencies[classGet]), Put: newLatencyReport(m.Tally.Latencies[classPut]), Unsent: m.Unsent,
		Cores: divide(m.ClientCPUSeconds, m.Seconds), StolenCores: divide(m.ClientStolenSeconds, m.Seconds),
	}
}

// formatClients compares the median client with the slowest one.
func formatClients(clients []ClientReport) string {
	sorted := slices.SortedFunc(slices.Values(clients), func(left, right ClientReport) int { return cmp.Compare(left.Get.P99, right.Get.P99) })
	median, slowest := sorted[len(sorted)/2], sorted[len(sorted)-1]
	return fmt.Sprintf("GET p99 ms of the median client %.1f, of the slowest %.1f (client %d, %.1f cores stolen)",
		median.Get.P99, slowest.Get.P99, slices.Index(clients, slowest), slowest.StolenCores)
}

// EndpointReport holds what the clients of one endpoint saw.
type EndpointReport struct {
	URL             string  `json:"url"`
	Requests        int64   `json:"requests"`
	Errors          int64   `json:"errors"`
	MaxMilliseconds float64 `json:"max_ms"`
}

func (e *EndpointReport) add(other EndpointReport) {
	e.Requests += other.Requests
	e.Errors += other.Errors
	e.MaxMilliseconds = max(e.MaxMilliseconds, other.MaxMilliseconds)
}

// Sample is one second of a step. With several clients, a percentile is that of the slowest one.
type Sample struct {
	RequestsPerSecond  float64 `json:"requests_per_second"`
	MegabytesPerSecond float64 `json:"mb_per_second"`
	Errors             int64   `json:"errors"`
	SlowDownCount      int64   `json:"slow_down_count"`
	GetP99             float64 `json:"get_p99_ms"`
	PutP99             float64 `json:"put_p99_ms"`
	ListP99            float64 `json:"list_p99_ms"`
}

func newSample(t *tally, duration time.Duration) Sample {
	answered, failed := t.countRequests()
	return Sample{
		RequestsPerSecond:  divide(float64(answered), duration.Seconds()),
		MegabytesPerSecond: divide(float64(t.BytesRead+t.BytesWritten)/1e6, duration.Seconds()),
		Errors:             failed,
		SlowDownCount:      t.Errors[slowDownFailure],
		GetP99:             t.Latencies[classGet].getPercentile(99),
		PutP99:             t.Latencies[classPut].getPercentile(99),
		ListP99:            t.Latencies[classList].getPercentile(99),
	}
}

func (s *Sample) add(other Sample) {
	s.RequestsPerSecond += other.RequestsPerSecond
	s.MegabytesPerSecond += other.MegabytesPerSecond
	s.Errors += other.Errors
	s.SlowDownCount += other.SlowDownCount
	s.GetP99, s.PutP99, s.ListP99 = max(s.GetP99, other.GetP99), max(s.PutP99, other.PutP99), max(s.ListP99, other.ListP99)
}

func (s *Sample) format() string {
	return fmt.Sprintf("%8.0f req/s %7.1f MB/s  p99 ms: GET %6.1f PUT %6.1f LIST %6.1f  errors %d (SlowDown %d)",
		s.RequestsPerSecond, s.MegabytesPerSecond, s.GetP99, s.PutP99, s.ListP99, s.Errors, s.SlowDownCount)
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// divide returns 0 for a zero divisor, because JSON has no NaN.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func buildStepReport(step Step, config *Config, measurements []*stepMeasurement) *StepReport {
	report, total := &StepReport{Role: step.Role, TargetRate: step.Rate, Latencies: map[string]LatencyReport{}}, newTally(len(config.Endpoints))
	var nodes, hosts []sourceRates
	for _, m := range measurements {
		nodes, hosts = append(nodes, m.Nodes...), append(hosts, m.Hosts...)
		total.merge(m.Tally)
		report.Seconds = max(report.Seconds, m.Seconds)
		report.RequestsPerSecond += divide(float64(m.Requests), m.Seconds)
		report.ReadMegabytesPerSecond += divide(float64(m.BytesRead)/1e6, m.Seconds)
		report.WriteMegabytesPerSecond += divide(float64(m.BytesWritten)/1e6, m.Seconds)
		report.ServerCores += divide(m.ServerCPUSeconds, m.Seconds)
		report.ClientCores += divide(m.ClientCPUSeconds, m.Seconds)
		report.ServerMemoryBytes += m.ServerMemoryBytes
		report.Unsent += m.Unsent
		report.Clients = append(report.Clients, newClientReport(m))
		report.Gaps = append(report.Gaps, m.Gaps...)
		for second, sample := range m.Timeline {
			if second == len(report.Timeline) {
				report.Timeline = append(report.Timeline, Sample{})
			}
			report.Timeline[second].add(sample)
		}
	}
	report.Requests, report.Errors = total.countRequests()
	report.ErrorCounts, report.Endpoints = total.Errors, total.Endpoints
	report.AnswerTimes, report.SlowDownTimes = newLatencyReport(total.AnswerTimes), newLatencyReport(total.SlowDownTimes)
	report.ServerCPUMicroseconds = divide(report.ServerCores*1e6, report.RequestsPerSecond)
	report.ClientCPUMicroseconds = divide(report.ClientCores*1e6, report.RequestsPerSecond)
	report.Counts = computeCounts(nodes, hosts)
	for index, url := range config.Endpoints {
		report.Endpoints[index].URL = url
	}
	for _, gap := range report.Gaps {
		report.LongestGapMilliseconds = max(report.LongestGapMilliseconds, gap.ReadMilliseconds, gap.WriteMilliseconds)
	}
	report.WithinLimits = report.Requests > 0 && report.Errors == 0 && report.Unsent == 0
	for class, h := range total.Latencies {
		if h.counts.TotalCount() == 0 {
			continue
		}
		report.Latencies[classNames[class]] = newLatencyReport(h)
		if h.getPercentile(99) > toMilliseconds(config.Limits.getLimit(requestClass(class))) {
			report.WithinLimits = false
		}
	}
	return report
}

func buildReport(config *Config, steps []*StepReport, clients []Checks) *Report {
	report := &Report{
		Workload: config.Workload, Sizes: config.Sizes, Mix: config.Mix, Payload: config.Payload, Multipart: config.Multipart,
		Objects: config.Objects, Connections: config.Connections, Clients: len(clients), Bucket: config.Bucket, Steps: steps,
	}
	for _, checks := range clients {
		report.WrongAnswers += checks.WrongAnswers
		report.KeysReadBack += checks.KeysReadBack
		report.CrossClientReads += checks.CrossClientReads
		report.Examples = append(report.Examples, checks.Examples[:min(len(checks.Examples), maxExamples-len(report.Examples))]...)
	}
	return report
}

// Err returns an error if there was a wrong answer, or a step without any answer.
func (r *Report) Err() error {
	if r.WrongAnswers > 0 {
		return fmt.Errorf("%d wrong answers; the first: %s", r.WrongAnswers, r.Examples[0])
	}
	if slices.ContainsFunc(r.Steps, func(step *StepReport) bool { return step.Requests == 0 }) {
		return errors.New("no request of a step was answered")
	}
	return nil
}

// WriteText prints the report for a terminal.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "workload %s, sizes %s, mix %s, payload %s, %d objects, %d connections\n",
		r.Workload, r.Sizes, r.Mix, r.Payload, r.Objects, r.Connections)
	for _, step := range r.Steps {
		step.writeText(output)
	}
	fmt.Fprintf(output, "\n%d wrong answers, %d keys read back", r.WrongAnswers, r.KeysReadBack)
	if r.Clients > 1 {
		fmt.Fprintf(output, ", %d reads checked between %d clients", r.CrossClientReads, r.Clients)
	}
	fmt.Fprintln(output, strings.Join(append([]string{""}, r.Examples...), "\n  "))
}

func formatTargetRate(rate float64) string {
	if rate == 0 {
		return "closed loop"
	}
	return fmt.Sprintf("open loop at %.0f/s", rate)
}

func (s *StepReport) formatSummary() string {
	summary := fmt.Sprintf("%s, %.0f s: %.0f requests/s, p99 ms: GET %.1f PUT %.1f LIST %.1f, errors: %d, within the limits: %t",
		formatTargetRate(s.TargetRate), s.Seconds, s.RequestsPerSecond,
		s.Latencies["GET"].P99, s.Latencies["PUT"].P99, s.Latencies["LIST"].P99, s.Errors, s.WithinLimits)
	if s.Counts != nil {
		summary += fmt.Sprintf(", %d shards, settled: %t; %s", s.Counts.ShardCount, s.isSettled(), s.Counts.ChangeRates.format())
	}
	if len(s.Clients) > 1 {
		summary += "; " + formatClients(s.Clients)
	}
	if s.Unsent > 0 {
		summary += fmt.Sprintf("; unsent: %d", s.Unsent)
	}
	for _, failure := range slices.Sorted(maps.Keys(s.ErrorCounts)) {
		summary += fmt.Sprintf("; %s: %d", failure, s.ErrorCounts[failure])
	}
	return summary
}

func (s *StepReport) writeText(output io.Writer) {
	mode := formatTargetRate(s.TargetRate)
	switch {
	case s.Role == RoleTrial:
		fmt.Fprintln(output, "trial:", s.formatSummary())
		return
	case s.Role == RoleSearch && s.WithinLimits:
		mode = "highest sustained rate within the limits: " + mode
	case s.Role == RoleSearch:
		mode = "the search found no rate within the limits; its last step: " + mode
	}
	fmt.Fprintf(output, "\n%s, %.0f s: %.0f requests/s, read %.1f MB/s, write %.1f MB/s\n",
		mode, s.Seconds, s.RequestsPerSecond, s.ReadMegabytesPerSecond, s.WriteMegabytesPerSecond)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\trequests/s\tp50 ms\tp90 ms\tp99 ms\tp99.9 ms\tmax ms\t")
	for _, name := range classNames {
		if l, found := s.Latencies[name]; found {
			rate := s.RequestsPerSecond * float64(l.Count) / float64(s.Requests)
			fmt.Fprintf(table, "%s\t%.0f\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f\t\n", name, rate, l.P50, l.P90, l.P99, l.P999, l.Max)
		}
	}
	table.Flush()
	if s.ServerCores > 0 {
		fmt.Fprintf(output, "  servers: %.0f µs CPU per request, %.1f cores, %s resident\n",
			s.ServerCPUMicroseconds, s.ServerCores, humanize.IBytes(uint64(s.ServerMemoryBytes)))
	}
	if s.Counts != nil {
		s.Counts.writeText(output)
	}
	fmt.Fprintf(output, "  clients: %.0f µs CPU per request, %.1f cores\n", s.ClientCPUMicroseconds, s.ClientCores)
	fmt.Fprintf(output, "  errors: %d, unsent: %d, within the latency limits: %t\n", s.Errors, s.Unsent, s.WithinLimits)
	for _, failure := range slices.Sorted(maps.Keys(s.ErrorCounts)) {
		fmt.Fprintf(output, "    %s: %d\n", failure, s.ErrorCounts[failure])
	}
	if s.SlowDownTimes.Count > 0 || s.Unsent > 0 {
		fmt.Fprintf(output, "  p50, p99, max ms from the sending: answers %.1f, %.1f, %.1f; SlowDown %.1f, %.1f, %.1f\n",
			s.AnswerTimes.P50, s.AnswerTimes.P99, s.AnswerTimes.Max, s.SlowDownTimes.P50, s.SlowDownTimes.P99, s.SlowDownTimes.Max)
	}
	for _, endpoint := range s.Endpoints {
		if endpoint.Errors > 0 {
			fmt.Fprintf(output, "    through %s: %d\n", endpoint.URL, endpoint.Errors)
		}
	}
	if len(s.Gaps) > 0 {
		fmt.Fprintf(output, "  longest availability gap of %d keys: %.0f ms (probed every %v)\n", len(s.Gaps), s.LongestGapMilliseconds, probeInterval)
	}
}
