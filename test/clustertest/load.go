package clustertest

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/internal/workload"
)

// WriteHeavy keeps writes and deletes in flight at the moment of a crash.
var WriteHeavy = workload.Config{Workload: "steady", Mix: "4:4:1"}

// Load is a workload on every node of a cluster, checked online and recorded for Porcupine.
type Load struct {
	*workload.Runner
	cluster  *Cluster
	nodes    []devcluster.Node
	recorder *history.Recorder
	// stopStep ends the running step and waits for it. It is nil while none runs.
	stopStep func()
	rate     float64

	mutex   sync.Mutex
	results []Result
}

// Result is one request of a Load.
type Result struct {
	workload.Result
	Node *devcluster.Node
}

func (r Result) String() string {
	return fmt.Sprintf("%s through %s, sent %s, took %v: status %d %s",
		r.Kind, r.Node.Name, r.Sent.Format("15:04:05.000"), r.Finished.Sub(r.Sent), r.Status, r.Failure)
}

// GetDefaultRate returns a request rate that leaves the servers most of this machine.
func GetDefaultRate() float64 { return float64(150 * min(runtime.NumCPU(), 8)) }

// PrepareLoad writes the initial objects. Zero fields of config select a small `mixed` workload.
func (c *Cluster) PrepareLoad(config workload.Config) *Load {
	c.t.Helper()
	description := c.GetDescription()
	load := &Load{cluster: c, nodes: description.Nodes, recorder: history.NewRecorder()}
	for _, node := range description.Nodes {
		config.Endpoints = append(config.Endpoints, node.S3Endpoint)
	}
	config.AccessKey, config.SecretKey, config.Region = description.AccessKey, description.SecretKey, description.Region
	config.Objects, config.Connections = cmp.Or(config.Objects, 300), cmp.Or(config.Connections, 6*len(description.Nodes))
	config.History, config.OnResult = load.recorder, load.addResult
	var err error
	load.Runner, err = workload.NewRunner(c.t.Context(), config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		load.Stop()
		load.Close()
	})
	require.NoError(c.t, load.Prepare(c.t.Context()))
	return load
}

// StartLoad prepares a load, starts it at the default rate, and waits until every node serves it.
func (c *Cluster) StartLoad(config workload.Config) *Load {
	c.t.Helper()
	load := c.PrepareLoad(config)
	load.Start(GetDefaultRate())
	load.WaitForProgress(load.nodes)
	return load
}

func (l *Load) addResult(result workload.Result) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.results = append(l.results, Result{result, &l.nodes[result.Endpoint]})
}

// Start sends requests in the background until Stop.
func (l *Load) Start(rate float64) {
	l.rate = rate
	ctx, cancel := context.WithCancel(l.cluster.t.Context())
	var step sync.WaitGroup
	step.Go(func() {
		_, _ = l.RunStep(ctx, workload.Step{Rate: rate, Duration: 1000 * time.Hour}) // It fails only with several clients.
	})
	l.stopStep = func() {
		cancel()
		step.Wait()
	}
}

// Resume starts a stopped load at its previous rate.
func (l *Load) Resume() { l.Start(l.rate) }

// Stop waits for the requests in flight.
func (l *Load) Stop() {
	if l.stopStep != nil {
		l.stopStep()
		l.stopStep = nil
	}
}

// GetResults returns the finished requests that were sent after since.
func (l *Load) GetResults(since time.Time) []Result {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Results are appended as they finish, so those that were sent after since are near the end.
	start := len(l.results)
	for start > 0 && l.results[start-1].Finished.After(since.Add(-time.Second)) {
		start--
	}
	return slices.DeleteFunc(slices.Clone(l.results[start:]), func(result Result) bool { return !result.Sent.After(since) })
}

// WaitForProgress waits until each of nodes has answered a read and acknowledged a write that were
// sent after this call.
func (l *Load) WaitForProgress(nodes []devcluster.Node) {
	l.cluster.t.Helper()
	since := time.Now()
	WaitUntil(l.cluster.t, func() error { return CheckProgress(l.GetResults(since), nodes) })
}

// CheckProgress returns nil if results hold an answered GET and an acknowledged PUT for each of nodes.
func CheckProgress(results []Result, nodes []devcluster.Node) error {
	for _, node := range nodes {
		for _, kind := range []history.Kind{history.Get, history.Put} {
			var last fmt.Stringer
			if !slices.ContainsFunc(results, func(result Result) bool {
				if result.Node.Name != node.Name || result.Kind != kind {
					return false
				}
				last = result
				return result.Failure == "" && result.Status < 300
			}) {
				return fmt.Errorf("no %s succeeded through %s; the last one: %v", kind, node.Name, last)
			}
		}
	}
	return nil
}

// CheckAnswers returns an error if the online checker has seen a wrong answer.
func (l *Load) CheckAnswers() error {
	if count, examples := l.GetWrongAnswers(); count > 0 {
		return fmt.Errorf("%d wrong answers:\n%s", count, strings.Join(examples, "\n"))
	}
	return nil
}

// CheckHistory returns an error unless the history is linearizable, and then saves it beside the logs.
func (l *Load) CheckHistory() error {
	operations := l.recorder.Operations()
	err := history.Check(operations, Timeout)
	if err != nil {
		path := filepath.Join(l.cluster.Directory, "history.jsonl")
		err = fmt.Errorf("%w\nsaved as %s (error: %v)", err, path, history.WriteFile(path, operations)) //nolint:errorlint // It is only a note.
	}
	return err
}

// ClearHistory frees the history of a stopped load. Only the online checker works afterwards.
func (l *Load) ClearHistory() { l.recorder.Clear() }

// Verify stops the load, reads every key back, and fails the test on any wrong answer so far.
func (l *Load) Verify() {
	t := l.cluster.t
	t.Helper()
	l.Stop()
	require.NoError(t, l.ReadBack(t.Context()))
	require.NoError(t, l.CheckAnswers())
	require.NoError(t, l.CheckHistory())
}
