package workload

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/history"
)

const testTimeout = time.Minute

// prepareRunner returns a runner, and a counter of its finished requests.
func prepareRunner(t *testing.T, config Config) (*Runner, *atomic.Int64) {
	requestCount := new(atomic.Int64)
	config.OnResult = func(Result) { requestCount.Add(1) }
	runner, err := NewRunner(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(runner.Close)
	require.NoError(t, runner.Prepare(t.Context()))
	requestCount.Store(0)
	return runner, requestCount
}

// runUntil applies load until condition holds.
func runUntil(t *testing.T, runner *Runner, rate float64, condition func() bool) *StepReport {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	go func() {
		for !condition() && sleep(ctx, time.Millisecond) {
		}
		cancel()
	}()
	report, err := runner.RunStep(ctx, Step{Rate: rate, Duration: testTimeout})
	require.NoError(t, err)
	require.ErrorIs(t, ctx.Err(), context.Canceled, "the condition did not hold before the timeout")
	return report
}

func TestCorrectServerPassesEveryWorkload(t *testing.T) {
	for name, testCase := range map[string]struct {
		workload     string
		requestCount int64
		configure    func(*Config)
	}{
		"mixed":            {"mixed", 2000, func(*Config) {}},
		"mixed full":       {"mixed", 300, func(c *Config) { c.Sizes, c.Payload = fullSizes, PayloadSHA256 }},
		"mixed multipart":  {"mixed", 1000, func(c *Config) { c.Multipart, c.Payload, c.Mix = true, PayloadTrailer, "4:4:1" }},
		"mixed partitions": {"mixed", 4000, func(c *Config) { c.PartitionInterval, c.Mix = 50*time.Millisecond, "4:4:1" }},
		"steady":           {"steady", 2000, func(c *Config) { c.Mix = "4:4:1" }},
		"hot-key":          {"hot-key", 2000, func(*Config) {}},
		"ingest":           {"ingest", 200, func(*Config) {}},
		"large":            {"large", 10, func(c *Config) { c.Sizes, c.Objects, c.Connections = "16MiB", 2, 2 }},
		"scan":             {"scan", 60, func(c *Config) { c.Sizes, c.Objects, c.Connections, c.Mix = "17MiB", 1, 2, "60:1:0" }},
		"point":            {"point", 100, func(c *Config) { c.Sizes, c.Objects = "1MiB", 2 }},
		"list":             {"list", 300, func(c *Config) { c.Objects, c.Mix = 400, "0:1:1" }},
	} {
		t.Run(name, func(t *testing.T) {
			_, config := startFakeServer(t, testCase.workload)
			config.History = history.NewRecorder()
			testCase.configure(&config)
			runner, requestCount := prepareRunner(t, config)
			step := runUntil(t, runner, 0, func() bool { return requestCount.Load() >= testCase.requestCount })
			require.Empty(t, step.ErrorCounts)
			require.NoError(t, runner.ReadBack(t.Context()))
			report, err := runner.Finish(t.Context())
			require.NoError(t, err)
			require.NoError(t, report.Err())
			require.Positive(t, report.KeysReadBack)
			require.NoError(t, history.Check(config.History.Operations(), testTimeout))
			_, err = json.Marshal(report)
			require.NoError(t, err)
		})
	}
}

func TestDefectsAreReported(t *testing.T) {
	for name, testCase := range map[string]struct {
		workload string
		defect   defect
		expected error
	}{
		"stale GET":         {"mixed", staleRead, errStale},
		"stale hot key":     {"hot-key", staleRead, errStale},
		"stale LIST":        {"list", staleListing, errStale},
		"deleted object":    {"steady", ignoredDelete, errStale},
		"partial object":    {"hot-key", partialBody, errPartial},
		"corrupt last byte": {"mixed", corruptByte, errCorrupt},
		"shifted range":     {"mixed", shiftedRange, errCorrupt},
		"ignored If-Match":  {"mixed", ignoredCondition, errCondition},
		"false 412":         {"mixed", falsePreconditionFailure, errCondition},
		"lost objects":      {"list", lostWrites, errStale},
	} {
		t.Run(name, func(t *testing.T) {
			server, config := startFakeServer(t, testCase.workload)
			if testCase.defect == ignoredCondition {
				config.Mix, config.Sizes, config.Connections = "0:1:0", "16B", 64
			}
			runner, _ := prepareRunner(t, config)
			server.setDefect(testCase.defect)
			isExpected := func(example string) bool { return strings.Contains(example, testCase.expected.Error()) }
			// The first wrong answer decides, except that a stale read during a write can first show as an impossible 412.
			isDecisive := func(example string) bool {
				return testCase.defect != staleRead || !strings.Contains(example, errCondition.Error())
			}
			runUntil(t, runner, 0, func() bool {
				count, examples := runner.GetWrongAnswers()
				return count >= maxExamples || slices.ContainsFunc(examples, isDecisive)
			})
			report, err := runner.Finish(t.Context())
			require.NoError(t, err)
			require.Error(t, report.Err())
			require.True(t, slices.ContainsFunc(report.Examples, isExpected), "expected %q, actual %q", testCase.expected, report.Examples)
		})
	}
}

func TestReadBackReportsLostWrites(t *testing.T) {
	server, config := startFakeServer(t, "mixed")
	runner, _ := prepareRunner(t, config)
	server.setDefect(lostWrites)
	require.NoError(t, runner.ReadBack(t.Context()))
	actual, _ := runner.GetWrongAnswers()
	require.EqualValues(t, 2*(config.Objects+manifestCount), actual, "each key is missing from a GET and from a LIST")
}

func TestReadBackFailsOnUnreadableObjects(t *testing.T) {
	server, config := startFakeServer(t, "mixed")
	runner, _ := prepareRunner(t, config)
	server.setDefect(unavailable)
	runner.config.Timeout = time.Millisecond
	require.ErrorContains(t, runner.ReadBack(t.Context()), "503 SlowDown")
}

func TestUnknownOutcomesAreErrorsAndNotWrongAnswers(t *testing.T) {
	server, config := startFakeServer(t, "mixed")
	config.Mix, config.History = "4:4:1", history.NewRecorder()
	runner, requestCount := prepareRunner(t, config)
	server.setDefect(failAfterWrite)
	step := runUntil(t, runner, 0, func() bool { return requestCount.Load() >= 2000 })
	require.Positive(t, step.ErrorCounts["503"])
	require.False(t, step.WithinLimits)
	_, examples := runner.GetWrongAnswers()
	require.Empty(t, examples)
	require.NoError(t, history.Check(config.History.Operations(), testTimeout))
}

func TestStallCountsForQueuedRequestsAndAsGap(t *testing.T) {
	const stall = 500 * time.Millisecond
	server, config := startFakeServer(t, "mixed")
	config.Connections, config.Probes = 1, 1
	runner, requestCount := prepareRunner(t, config)
	hasStalled := false
	step := runUntil(t, runner, 400, func() bool {
		if !hasStalled && requestCount.Load() > 0 {
			server.mutex.Lock()
			time.Sleep(stall)
			server.mutex.Unlock()
			hasStalled = true
		}
		return requestCount.Load() >= 300
	})
	// One request was in flight during the stall, and about 200 were scheduled.
	require.Greater(t, step.Latencies["GET"].P90, toMilliseconds(stall/2))
	require.Greater(t, step.LongestGapMilliseconds, toMilliseconds(stall/2))
}

// runClientSteps shares one run between clientCount clients, and returns the report of client 0.
func runClientSteps(t *testing.T, config Config, clientCount int, steps ...Step) (*Report, error) {
	for range clientCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		config.Clients = append(config.Clients, listener.Addr().String())
		require.NoError(t, listener.Close())
	}
	reports := make([]*Report, clientCount)
	var group errgroup.Group
	for index := range clientCount {
		group.Go(func() (err error) {
			own := config
			own.ClientIndex = index
			reports[index], err = Run(t.Context(), own, steps, true)
			return err
		})
	}
	err := group.Wait()
	return reports[0], err
}

func TestClientsMergeResultsAndCheckEachOther(t *testing.T) {
	for _, workload := range []string{"mixed", "hot-key", "scan"} {
		t.Run(workload, func(t *testing.T) {
			_, config := startFakeServer(t, workload)
			var requestCount atomic.Int64
			config.OnResult = func(Result) { requestCount.Add(1) }
			switch workload {
			case "mixed":
				config.Mix, config.PartitionInterval = "4:4:1", 200*time.Millisecond
			case "scan":
				config.Mix, config.Sizes = "2:1:0", "21KB" // The footer starts inside a block of the content.
			}
			report, err := runClientSteps(t, config, 3, Step{Duration: 2 * time.Second})
			require.NoError(t, err)
			require.NoError(t, report.Err())
			require.Equal(t, 3, report.Clients)
			var getCount int64
			for _, client := range report.Steps[0].Clients {
				getCount += client.Get.Count
			}
			require.Equal(t, report.Steps[0].Latencies["GET"].Count, getCount)
			require.Positive(t, report.CrossClientReads)
			var actual int64
			for _, endpoint := range report.Steps[0].Endpoints {
				actual += endpoint.Requests
			}
			require.Equal(t, report.Steps[0].Requests, actual)
			require.Less(t, actual, requestCount.Load())
		})
	}
}

func TestStaleReadOnAnotherClientIsReported(t *testing.T) {
	server, config := startFakeServer(t, "hot-key")
	config.Writers, config.WriteRate = 1, 20
	server.setDefect(staleRead)
	// Client 0 sends no read, so that only the observations of client 1 can be wrong.
	original := definitions["hot-key"]
	modified := *original
	modified.get = func(w *worker) {
		if w.run.config.ClientIndex == 0 {
			time.Sleep(time.Millisecond)
		} else {
			original.get(w)
		}
	}
	definitions["hot-key"] = &modified
	defer func() { definitions["hot-key"] = original }()
	report, err := runClientSteps(t, config, 2, Step{Duration: 2 * time.Second})
	require.NoError(t, err)
	require.ErrorContains(t, report.Err(), "by client 1")
	require.ErrorContains(t, report.Err(), errStale.Error())
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for expected, configure := range map[string]func(*Config){
		`workload "none"`:    func(c *Config) { c.Workload = "none" },
		`sizes "1B"`:         func(c *Config) { c.Sizes = "1B" },
		`payload "md5"`:      func(c *Config) { c.Payload = "md5" },
		`mix "1:2"`:          func(c *Config) { c.Mix = "1:2" },
		`mix "1:1:1"`:        func(c *Config) { c.Workload, c.Mix = "ingest", "1:1:1" },
		`endpoint "host"`:    func(c *Config) { c.Endpoints = []string{"host"} },
		"client index 1":     func(c *Config) { c.ClientIndex = 1 },
		"not be negative":    func(c *Config) { c.Connections = -1 },
		"key is empty":       func(c *Config) { c.SecretKey = "" },
		"no S3 endpoint":     func(c *Config) { c.Endpoints = nil },
		"positive durations": func(c *Config) { c.Limits.Get = time.Second },
		"metrics URLs":       func(c *Config) { c.SettleTimeout = time.Second },
		"partition interval": func(c *Config) { c.Workload, c.PartitionInterval = "ingest", time.Second },
		"search precision":   func(c *Config) { c.SearchPrecision = 10 },
	} {
		_, config := startFakeServer(t, "mixed")
		configure(&config)
		_, err := NewRunner(t.Context(), config)
		require.ErrorContains(t, err, expected)
	}
	for _, rates := range []string{"70%", "max,0", "fast", "NaN", "search:", "search:max", "max@1s", "5@1s+0s", "5@-1s+1s"} {
		_, err := ParseSteps(strings.Split(rates, ","), 0, time.Second)
		require.ErrorContains(t, err, "rate")
	}
}

func TestStepHasItsOwnWarmupAndDuration(t *testing.T) {
	actual, err := ParseSteps([]string{"max@0s+5s", "200%", "100@10s+1m"}, time.Second, time.Hour)
	require.NoError(t, err)
	require.Equal(t, []Step{
		{Duration: 5 * time.Second},
		{PeakFraction: 2, Warmup: time.Second, Duration: time.Hour},
		{Rate: 100, Warmup: 10 * time.Second, Duration: time.Minute},
	}, actual)
}

func TestResponseTimesLeaveOutTheBacklogAndOtherErrors(t *testing.T) {
	shard := &statisticsShard{tally: newTally(1)}
	for failure, milliseconds := range map[string]time.Duration{"": 1, slowDownFailure: 2, "timeout": 3} {
		during := interval{Call: time.Minute, Return: time.Minute + milliseconds*time.Millisecond}
		shard.record(0, &attempt{kind: history.Get, failure: failure, during: during}, 0, time.Minute)
	}
	actual := buildStepReport(Step{}, &Config{Endpoints: []string{"a"}}, []*stepMeasurement{{Tally: shard.tally}})
	require.InEpsilon(t, 1, actual.AnswerTimes.Max, 0.01)
	require.InEpsilon(t, 2, actual.SlowDownTimes.Max, 0.01)
	require.EqualValues(t, 1, newSample(shard.tally, time.Second).SlowDownCount)
}
