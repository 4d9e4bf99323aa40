// Package promises_test checks the guarantees of docs/guarantees.md from outside: it is an S3 client
// of real server processes, injects seeded and overlapping faults under load, and searches the disks
// for acknowledged bytes. It shares no logic with the storage code.
package promises_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/workload"
	"github.com/tyto-store/tyto/test/clustertest"
	"github.com/tyto-store/tyto/test/versiontest"
)

var (
	seedFlag        = flag.Uint64("seed", 1, "seed of the fault schedule; 0 draws one. Without -nodes, an even seed has 18 nodes with disks, and an odd one 9")
	durationFlag    = flag.Duration("duration", 0, "start new rounds until this time has passed; the default is one round")
	rateFlag        = flag.Float64("rate", clustertest.GetDefaultRate(), "requests per second of the main load")
	serverFlags     = flag.String("server-flags", "", "further flags of every server, separated by spaces")
	historyOnlyFlag = flag.Bool("history-only", false, "do not check answers as they arrive, which shows what the check of the history finds alone")
	episodesFlag    = flag.String("episodes", "", "run only the episodes whose names match this regular expression, and those in every round")
	encodeFlag      = flag.Bool("encode", false, "erasure-code the extents as they close")
	powerLossFlag   = flag.Bool("power-loss", false, "put each disk on a loop device, so that a crash drops unsynced writes; needs root")
)

// The promises, as they are named in a failure.
const (
	promiseCopies       = "PROMISE copies at acknowledgment"
	promiseJournal      = "PROMISE journal majority at acknowledgment"
	promiseFiveCopies   = "PROMISE five copies in three zones"
	promiseSurvival     = "PROMISE acknowledged writes survive"
	promiseAnswers      = "PROMISE fresh and intact answers"
	promiseOrder        = "PROMISE one order per key"
	promiseAvailability = "PROMISE service with a zone down"
	promiseErrors       = "PROMISE errors without a majority"
	promiseRecovery     = "PROMISE unattended recovery"
	promiseRepair       = "PROMISE damage is repaired"
	promiseBuckets      = "PROMISE no answer from a deleted bucket"
	promiseVersions     = "PROMISE every version is kept"
)

const voterCount = 9

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

// scenario is the state of one run.
type scenario struct {
	t       *testing.T
	cluster *clustertest.Cluster
	nodes   []devcluster.Node
	// random decides the schedule. Only the test's goroutine uses it.
	random *rand.Rand
	// disks is nil without -power-loss.
	disks *loopDisks

	// loads are those of the current round. The first is the main one.
	loads []*clustertest.Load
	// Faults that destroy data affect only lossZone and lossDisk during a round, which is what
	// the system promises to survive without any repair.
	lossZone string
	lossDisk diskReference
	// clockZone is the only zone in which clocks stop during the current episode (I14).
	clockZone string
	// backups holds an earlier copy of each disk that may be rolled back.
	backups map[diskReference]string
	states  map[string]*nodeState
	// bucketContent is the current object of the bucket that is deleted and created again.
	bucketContent string
	// versions has every request to the bucket with versioning.
	versions *versiontest.Checker
	// auditedBodies are those that auditCopies has written in this round.
	auditedBodies [][]byte
	// mayLackVoters is set from `tyto recover`, which shrinks shards, until all have nine voters again.
	mayLackVoters bool

	faultCounts  map[string]int
	auditedCount int
}

func TestPromises(t *testing.T) {
	seed := *seedFlag
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Logf("-seed=%d", seed)
	s := newScenario(t, seed)
	var finished []*clustertest.Load
	for start := time.Now(); len(finished) == 0 || time.Since(start) < *durationFlag; {
		s.runRound()
		finished = append(finished, s.loads...)
	}

	var answered, failed int
	for _, load := range finished {
		s.checkSurvival(load)
		load.Close()
		for _, result := range load.GetResults(time.Time{}) {
			if result.Failure == "" {
				answered++
			} else {
				failed++
			}
		}
	}
	total := 0
	for _, name := range slices.Sorted(maps.Keys(s.faultCounts)) {
		t.Logf("%5d %s", s.faultCounts[name], name)
		total += s.faultCounts[name]
	}
	log, err := os.ReadFile(s.cluster.GetLogPath(s.nodes[0].Name))
	require.NoError(t, err)
	t.Logf("node %s applied %d splits and %d merges", s.nodes[0].Name, bytes.Count(log, []byte("applied a split")), bytes.Count(log, []byte("applied a merge")))
	t.Logf("no violation: %d faults, %d requests answered, %d failed, %d writes found on the disks", total, answered, failed, s.auditedCount)
	if *encodeFlag {
		s.kill(devcluster.AllNodes)
		newScenario(t, seed).checkEncodedData()
	}
}

func newScenario(t *testing.T, seed uint64) *scenario {
	// A small cache sends most reads of the main load to the disks. Shards split under that load,
	// and merge when a later round has moved to other keys. Without a snapshot window, compaction deletes its sources during the faults.
	arguments := strings.Fields(fmt.Sprintf("--cache-size 8MiB --snapshot-window 0 --roster-read-rate 5 --shard-split-load %.0f --shard-merge-delay 5s %s", *rateFlag/4, *serverFlags))
	if *encodeFlag {
		arguments = append(arguments, "--encode-after", "1s")
	}
	nodeCount := cmp.Or(*clustertest.NodeCountFlag, []int{2 * voterCount, voterCount}[seed%2])
	s := &scenario{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), faultCounts: map[string]int{}, states: map[string]*nodeState{},
		cluster: clustertest.Start(t, devcluster.Config{ServerArguments: arguments, Nodes: nodeCount}),
	}
	_, err := s.cluster.AddNode(t.Context(), zones[0], 0)
	require.NoError(t, err)
	s.nodes = s.cluster.GetNodes(devcluster.AllNodes)
	for _, node := range s.nodes {
		s.states[node.Name] = &nodeState{}
	}
	if *powerLossFlag {
		s.disks = moveToLoopDisks(s)
	}
	s.createAuditBucket()
	s.recreateBucket(s.nodes[0])
	s.createVersionedBucket()
	return s
}

// runRound runs the episodes of drawEpisodes on new keys, then waits for full redundancy.
func (s *scenario) runRound() {
	s.lossZone = s.drawNode().Zone
	s.lossDisk = s.drawDisk(slices.DeleteFunc(slices.Clone(zones), func(zone string) bool { return zone == s.lossZone })...)
	s.t.Logf("new round: zone %s and %v may lose data", s.lossZone, s.lossDisk)
	s.startLoads()
	stopVersionClients := s.startVersionClients()
	s.takeBackups()
	for _, episode := range s.drawEpisodes() {
		s.t.Logf("%s episode: %s", time.Now().Format("15:04:05.000"), episode.name)
		s.clockZone = s.drawNode().Zone
		episode.run()
		s.healAll()
		s.waitFor(promiseRecovery, s.expectProgress(s.nodes))
		s.checkRecreatedBucket()
		s.auditCopies()
	}
	for _, load := range s.loads {
		load.Stop()
	}
	stopVersionClients()
	s.waitForEncodedBytes()
	s.checkRepairWithoutRestart()
	// The restart empties the caches.
	s.waitForVoters()
	s.restartAll()
	s.readEveryVersion()
	for _, load := range s.loads {
		s.checkSurvival(load)
		require.NoError(s.t, load.CheckHistory(), promiseOrder)
		load.ClearHistory()
		load.Close()
	}
	s.restoreRedundancy()
	s.waitFor(promiseFiveCopies, s.checkFiveCopies)
	s.auditedBodies = nil
}

// checkRepairWithoutRestart requires the running processes to repair the round's damage and one more corrupt data disk.
func (s *scenario) checkRepairWithoutRestart() {
	for _, load := range s.loads {
		s.checkSurvival(load)
	}
	s.injectDiskFault(admin.FaultCorruptDisk, draw(s.random, slices.DeleteFunc(s.listLossDisks(), func(disk diskReference) bool { return disk.disk == admin.JournalDisk })))
	s.restoreRedundancy()
	s.waitFor(promiseFiveCopies, s.checkFiveCopies)
}

func (s *scenario) startLoads() {
	s.loads = nil
	connections := 2 * len(s.nodes)
	for _, load := range []struct {
		rate   float64
		config workload.Config
	}{
		// Overwrites, conditional writes, deletes and listings, which also keep compaction busy.
		{*rateFlag, workload.Config{Workload: "steady", Mix: "12:6:1", Objects: 1000}},
		// A manifest that changes faster than any cache can hold it.
		{*rateFlag / 8, workload.Config{Workload: "hot-key", Connections: connections, Writers: len(s.nodes), WriteRate: *rateFlag / 16}},
		// A manifest that changes so rarely that gateways hold leases on it.
		{max(150, *rateFlag/4), workload.Config{Workload: "hot-key", Connections: connections, Writers: len(s.nodes), WriteRate: 0.6}},
		// Multipart objects that span several frames.
		{*rateFlag / 200, workload.Config{Workload: "large", Sizes: "5MiB", Mix: "4:1:0", Objects: 3, Connections: len(s.nodes), Multipart: true}},
	} {
		prepared := s.cluster.PrepareLoad(load.config)
		prepared.Start(load.rate)
		s.loads = append(s.loads, prepared)
	}
}

// checkAnswers ends the test at the first wrong answer, while the log still shows its cause.
func (s *scenario) checkAnswers() {
	for _, load := range s.loads {
		s.checkLoadAnswers(load, promiseAnswers)
	}
}

func (s *scenario) checkLoadAnswers(load *clustertest.Load, promise string) {
	if !*historyOnlyFlag {
		require.NoError(s.t, load.CheckAnswers(), promise)
	}
}

func (s *scenario) checkSurvival(load *clustertest.Load) {
	s.checkLoadAnswers(load, promiseAnswers)
	require.NoError(s.t, load.ReadBack(s.t.Context()), promiseSurvival)
	s.checkLoadAnswers(load, promiseSurvival)
}

// waitFor waits until check returns nil. A timeout is a violation of promise.
func (s *scenario) waitFor(promise string, check func() error) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, func() error {
		s.checkAnswers()
		s.checkProcesses()
		if err := check(); err != nil {
			return fmt.Errorf("%s: %w", promise, err)
		}
		return nil
	})
}

// expectProgress returns a check that each of nodes serves reads and writes that are sent from now on.
func (s *scenario) expectProgress(nodes []devcluster.Node) func() error {
	since := time.Now()
	return func() error { return clustertest.CheckProgress(s.loads[0].GetResults(since), nodes) }
}

// keepFaults lets the load run under the current faults for a random time.
func (s *scenario) keepFaults(minimum, maximum time.Duration) {
	time.Sleep(minimum + time.Duration(s.random.Int64N(int64(maximum-minimum))))
	s.checkAnswers()
}

// restoreRedundancy makes the cluster find and repair silent damage, so that the next round can
// choose other disks.
func (s *scenario) restoreRedundancy() {
	s.waitForHealth()
	s.waitFor(promiseRepair, func() error {
		results, err := s.cluster.GetAdminClient(s.nodes[0]).Scrub(s.t.Context(), admin.ScrubRequest{})
		for _, result := range results {
			if result.Repaired > 0 || result.Failed > 0 || result.Skipped > 0 || result.Error != "" || result.JournalError != "" {
				return fmt.Errorf("expected a scrub that finds nothing, actual %+v", result)
			}
		}
		return err
	})
	s.waitForHealth()
}

func (s *scenario) waitForHealth() {
	s.waitFor(promiseRepair, func() error {
		status, err := s.cluster.GetStatus(s.t.Context())
		if err == nil && !status.Healthy {
			return fmt.Errorf("the cluster is not healthy: %v", status.Problems)
		}
		return err
	})
}

// waitForVoters precedes the loss of a zone and a disk, which leaves no margin for a voter that is
// still restarting or being replaced. Extents may still be under repair.
func (s *scenario) waitForVoters() {
	s.waitFor(promiseRecovery, func() error {
		status, err := s.cluster.GetStatus(s.t.Context())
		if err != nil {
			return err
		}
		for _, shard := range status.Shards {
			if shard.LiveVoters < voterCount {
				return fmt.Errorf("shard %d has %d live voters", shard.ID, shard.LiveVoters)
			}
		}
		return nil
	})
	s.mayLackVoters = false
}

func draw[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

// shuffle reorders values in place, and returns them.
func shuffle[T any](random *rand.Rand, values []T) []T {
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values
}
