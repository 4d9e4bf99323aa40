// Package workload drives S3 traffic against any endpoint and checks every response while it runs:
// each byte, each size and range, and the freshness of GET, HEAD, LIST and conditional writes.
//
// It is a client only and shares no code with the server but the request signer. Run executes a
// whole benchmark; tests that inject faults call the phases of a Runner themselves.
package workload

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/history"
)

// Payload selects how a PUT body is authenticated.
type Payload string

// The payload modes that S3 clients send.
const (
	PayloadUnsigned Payload = "unsigned"
	PayloadSHA256   Payload = "sha256"
	// PayloadTrailer is aws-chunked with a CRC32 trailer.
	PayloadTrailer Payload = "trailer"
)

// The defaults of the Config fields with these names.
const (
	DefaultTimeout         = 10 * time.Second
	DefaultTrialDuration   = 5 * time.Second
	DefaultSearchPrecision = 0.1
)

const minDefaultWriters, maxDefaultWriters = 64, 4096

// Config describes a run. A zero field selects the workload's default. Connections, Objects and
// rates are totals over all clients.
type Config struct {
	Endpoints                    []string
	AccessKey, SecretKey, Region string
	// SessionToken is set if the key is temporary.
	SessionToken string
	// Sessions, unless 0, is the number of temporary credentials that the connections share instead of the key.
	Sessions uint
	// Encrypts makes SSE-S3 the bucket's default.
	Encrypts bool
	// UnmeasuredEndpoints are those of Endpoints whose requests are sent and checked, but left out of the steps' reports.
	UnmeasuredEndpoints []string
	// Bucket is created if it is absent. The default is a new bucket.
	Bucket string
	// ServerPIDs are the local processes whose CPU time and memory are reported.
	ServerPIDs []int
	// MetricsURLs serve the metrics of each node, and HostMetricsURLs those of each machine that runs
	// nodes, in the format of the Prometheus node exporter. They are the sources of StepReport.Counts.
	MetricsURLs, HostMetricsURLs []string

	Workload string
	// Sizes is "small", "full", "parquet" or one size such as "1MiB".
	Sizes   string
	Payload Payload
	// Mix is the ratio GET:PUT:LIST, such as "80:8:1".
	Mix string
	// Multipart sends each PUT as a multipart upload, of one part unless the workload has a part size.
	Multipart bool
	// Objects is the number of objects written before the measurement.
	Objects     int
	Connections int
	// PartitionInterval, unless 0, is how long mixed writes new files under one partition prefix.
	PartitionInterval time.Duration
	// Writers and WriteRate are the connections and the overwrites per second of hot-key.
	Writers   int
	WriteRate float64
	// Probes is the number of keys whose availability is measured. Zero means none.
	Probes int
	// Timeout bounds the wait for a response, and for each further MiB of a body.
	Timeout time.Duration

	Limits Limits
	// TrialDuration is the measured time of a step with RoleTrial.
	TrialDuration time.Duration
	// SettleTimeout bounds the trials at one rate that wait for the shards to stop changing. Zero means no wait.
	SettleTimeout time.Duration
	// SearchPrecision ends a search once a rate outside the limits is at most this fraction above one within them.
	SearchPrecision float64

	// Clients holds the host:port of every process that shares the run, and ClientIndex selects this one.
	Clients     []string
	ClientIndex int

	// Progress, if set, receives one line per second.
	Progress io.Writer
	// History, if set, records every request except listings with a delimiter.
	History *history.Recorder
	// OnResult, if set, is called concurrently after every request.
	OnResult func(Result)
}

// Result describes one finished request.
type Result struct {
	// Endpoint is an index into Config.Endpoints.
	Endpoint int
	Kind     history.Kind
	// Sent excludes any wait for a free connection.
	Sent, Finished time.Time
	// Status is the HTTP status, or 0 without a response.
	Status int
	// Failure is empty if the server answered the request, which includes 304, 404 and 412.
	Failure string
}

// Step is one measurement at one rate.
type Step struct {
	// Role defaults to RoleFixed. With RoleSearch, Run searches from Rate for the highest rate within the limits.
	Role StepRole
	// Rate is the open-loop request rate per second. Zero runs a closed loop.
	Rate float64
	// PeakFraction, if set, makes Run use this fraction of the last closed-loop throughput as Rate.
	PeakFraction float64
	// Warmup precedes Duration. Its responses are checked but not measured.
	Warmup, Duration time.Duration
	// StopOnMiss ends the step as soon as it can no longer be within the limits.
	StopOnMiss bool
}

func (s Step) getOfferedRate() float64 { return cmp.Or(s.Rate, math.Inf(1)) }

// ParseSteps converts rates such as "max", "50000", "70%" and "search:50000" to steps. A suffix such as "@10s+20s"
// replaces warmup and duration for its step.
func ParseSteps(rates []string, warmup, duration time.Duration) ([]Step, error) {
	if warmup < 0 || duration <= 0 {
		return nil, fmt.Errorf("warmup %v, duration %v: expected a positive duration and no negative warmup", warmup, duration)
	}
	steps, hasClosedLoop := make([]Step, len(rates)), false
	for index, rate := range rates {
		steps[index] = Step{Warmup: warmup, Duration: duration}
		rate, times, hasTimes := strings.Cut(rate, "@")
		if hasTimes && !steps[index].parseTimes(times) {
			return nil, fmt.Errorf("rate %q: expected a warm-up and a positive duration after \"@\", such as 10s+20s", rates[index])
		}
		if rate == "max" {
			hasClosedLoop = true
			continue
		}
		number, isSearch := strings.CutPrefix(rate, "search:")
		if isSearch {
			steps[index].Role = RoleSearch
		}
		number, isPercentage := strings.CutSuffix(number, "%")
		value, err := strconv.ParseFloat(number, 64)
		switch {
		case err != nil || !(value > 0 && value <= 1e9):
			return nil, fmt.Errorf("rate %q: expected \"max\", or requests per second or a percentage after an optional \"search:\"", rate)
		case !isPercentage:
			steps[index].Rate = value
		case !hasClosedLoop:
			return nil, fmt.Errorf("rate %q: a percentage must follow \"max\"", rate)
		default:
			steps[index].PeakFraction = value / 100
		}
	}
	return steps, nil
}

func (s *Step) parseTimes(text string) (isValid bool) {
	warmupText, durationText, _ := strings.Cut(text, "+")
	warmup, warmupErr := time.ParseDuration(warmupText)
	duration, durationErr := time.ParseDuration(durationText)
	s.Warmup, s.Duration = warmup, duration
	return warmupErr == nil && durationErr == nil && warmup >= 0 && duration > 0
}

// ListWorkloads returns the valid values of Config.Workload.
func ListWorkloads() []string { return slices.Sorted(maps.Keys(definitions)) }

// applyDefaults fills the zero fields and validates the rest.
func (c *Config) applyDefaults() (*definition, error) {
	c.Workload = cmp.Or(c.Workload, "mixed")
	definition := definitions[c.Workload]
	if definition == nil {
		return nil, fmt.Errorf("workload %q: expected one of %s", c.Workload, strings.Join(ListWorkloads(), ", "))
	}
	c.Region = cmp.Or(c.Region, "us-east-1")
	c.Sizes = cmp.Or(c.Sizes, definition.sizes)
	c.Mix = cmp.Or(c.Mix, definition.mix)
	c.Payload = cmp.Or(c.Payload, PayloadUnsigned)
	c.Connections = cmp.Or(c.Connections, definition.connections)
	c.WriteRate = cmp.Or(c.WriteRate, 5000)
	c.Timeout = cmp.Or(c.Timeout, DefaultTimeout)
	c.Limits = cmp.Or(c.Limits, DefaultLimits)
	// With fewer, overwrites that are within their latency limit could not reach their rate.
	c.Writers = cmp.Or(c.Writers, int(min(max(minDefaultWriters, c.WriteRate*c.Limits.Put.Seconds()), maxDefaultWriters)))
	c.TrialDuration = cmp.Or(c.TrialDuration, DefaultTrialDuration)
	c.SearchPrecision = cmp.Or(c.SearchPrecision, DefaultSearchPrecision)
	if c.Objects == 0 {
		// Behind a load balancer, only the metrics show the number of servers.
		c.Objects = max(definition.objects, definition.objectsPerServer*max(len(c.Endpoints), len(c.MetricsURLs)))
		if c.Sizes == fullSizes {
			c.Objects /= 10
		}
	}
	switch {
	case len(c.Endpoints) == 0:
		return nil, errors.New("no S3 endpoint is configured")
	case slices.ContainsFunc(c.UnmeasuredEndpoints, func(url string) bool { return !slices.Contains(c.Endpoints, url) }):
		return nil, fmt.Errorf("unmeasured endpoints %q: expected a subset of %q", c.UnmeasuredEndpoints, c.Endpoints)
	case c.AccessKey == "" || c.SecretKey == "":
		return nil, errors.New("the access key or the secret key is empty")
	case !slices.Contains([]Payload{PayloadUnsigned, PayloadSHA256, PayloadTrailer}, c.Payload):
		return nil, fmt.Errorf("payload %q: expected %s, %s or %s", c.Payload, PayloadUnsigned, PayloadSHA256, PayloadTrailer)
	case min(c.Objects, c.Connections, c.Writers, c.Probes) < 0 || c.Timeout < 0 || !(c.WriteRate > 0):
		return nil, errors.New("objects, connections, writers, write rate, probes and timeout must not be negative")
	case min(c.Limits.Get, c.Limits.Put, c.Limits.List) <= 0:
		return nil, fmt.Errorf("limits %v: expected positive durations", c.Limits)
	case c.TrialDuration < 0 || c.SettleTimeout < 0:
		return nil, fmt.Errorf("trial duration %v and settle timeout %v must not be negative", c.TrialDuration, c.SettleTimeout)
	case c.SettleTimeout > 0 && len(c.MetricsURLs) == 0:
		return nil, fmt.Errorf("settle timeout %v: expected the metrics URLs of the nodes", c.SettleTimeout)
	case !(c.SearchPrecision >= 0.01 && c.SearchPrecision <= 1):
		return nil, fmt.Errorf("search precision %v: expected 0.01 to 1", c.SearchPrecision)
	case c.PartitionInterval < 0 || c.PartitionInterval > 0 && c.Workload != "mixed":
		return nil, fmt.Errorf("partition interval %v with workload %q: expected a positive duration and mixed", c.PartitionInterval, c.Workload)
	case c.Objects > maxKeyCount/2:
		return nil, fmt.Errorf("objects %d: expected at most %d", c.Objects, maxKeyCount/2)
	case c.ClientIndex < 0 || c.ClientIndex >= c.getClientCount():
		return nil, fmt.Errorf("client index %d: expected 0 to %d", c.ClientIndex, c.getClientCount()-1)
	}
	return definition, nil
}

func (c *Config) getClientCount() int { return max(1, len(c.Clients)) }

// getClientShare returns this client's part of a total, rounded up.
func (c *Config) getClientShare(total int) int {
	return (total + c.getClientCount() - 1) / c.getClientCount()
}

// mix holds the relative weights of the request types.
type mix struct{ get, put, list uint32 }

func parseMix(text string, definition *definition) (mix, error) {
	var m mix
	_, err := fmt.Sscanf(text+"\n", "%d:%d:%d\n", &m.get, &m.put, &m.list)
	if err != nil || max(m.get, m.put, m.list) > 1e6 || m == (mix{}) {
		return m, fmt.Errorf("mix %q: expected GET:PUT:LIST weights such as 80:8:1", text)
	}
	if (m.get > 0 && definition.get == nil) || (m.list > 0 && definition.list == nil) {
		return m, fmt.Errorf("mix %q: the workload has only the request types of %s", text, definition.mix)
	}
	return m, nil
}
