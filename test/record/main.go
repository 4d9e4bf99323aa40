//go:build linux

// Command record runs a Tyto cluster under load and faults, records every request, and checks the record.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	binaryPath    = flag.String("binary", "", "tyto binary (required)")
	nodeCount     = flag.Int("nodes", 9, "storage nodes, a multiple of 3")
	gatewayCount  = flag.Int("gateways", 2, "additional nodes without disks")
	duration      = flag.Duration("duration", 3*time.Minute, "minimum duration of the load")
	faultCount    = flag.Int("faults", 20, "minimum number of faults")
	basePort      = flag.Int("base-port", 2000, "first of 300 loopback ports")
	runDirectory  = flag.String("directory", "", "new directory for disks, logs and the record (required)")
	clientCount   = flag.Int("clients", 48, "concurrent clients")
	seed          = flag.Uint64("seed", uint64(time.Now().Unix()), "seed of the fault schedule")
	onlyFaults    = flag.String("only-faults", "", "comma-separated fault kinds (default: all)")
	skipFaults    = flag.String("skip-faults", "", "comma-separated fault kinds to omit")
	skipRequests  = flag.String("skip-requests", "", "comma-separated request kinds to omit")
	coherenceMode = flag.String("coherence", "default", "default, mixed, or a value of --coherence")
	keepDisks     = flag.Bool("keep-disks", false, "keep the disks after the run")
	serverFlags   = flag.String("server-flags", "--shard-split-load 300 --shard-merge-delay 2s --voter-grace-period 8s --repair-grace-period 10s --rebalance-min-age 20s --roster-read-rate 50 --snapshot-window 0", "additional flags of tyto server")

	startTime  = time.Now()
	isStopping atomic.Bool
)

// getTime returns monotonic seconds since the start of the run.
func getTime() float64 { return time.Since(startTime).Seconds() }

func sleepSeconds(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

func logProgress(format string, arguments ...any) {
	fmt.Printf("%s %7.1f %s\n", time.Now().Format(time.TimeOnly), getTime(), fmt.Sprintf(format, arguments...))
}

func isListed(list, name string) bool { return slices.Contains(strings.Split(list, ","), name) }

func waitUntil(timeoutSeconds float64, condition func() bool) bool {
	for deadline := getTime() + timeoutSeconds; !condition(); sleepSeconds(0.2) {
		if getTime() > deadline {
			return false
		}
	}
	return true
}

func runConcurrently[Item any](items []Item, limit int, function func(Item)) {
	var group sync.WaitGroup
	permits := make(chan struct{}, limit)
	for _, item := range items {
		permits <- struct{}{}
		group.Go(func() { function(item); <-permits })
	}
	group.Wait()
}

// requireSuccess ends the run with status 2 if err is not nil.
func requireSuccess(err error) {
	if err != nil {
		logProgress("HARNESS ERROR: %v", err)
		removeCluster()
		os.Exit(2)
	}
}

func main() {
	flag.Parse()
	if *binaryPath == "" || *runDirectory == "" || *nodeCount < 9 || *nodeCount%3 != 0 || *nodeCount+*gatewayCount > 99 {
		flag.Usage()
		os.Exit(2)
	}
	requireSuccess(os.Mkdir(*runDirectory, 0o700))
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() { requireSuccess(fmt.Errorf("received %v", <-signals)) }()
	logProgress("seed %d", *seed)
	go monitorMachine()
	openRecord()
	startCluster()
	for _, n := range nodes {
		go monitorMetrics(n)
	}
	firstMasterKeyID := getStatus().MasterKeyID
	var clients sync.WaitGroup
	startLoad(&clients)
	injectFaults()
	isStopping.Store(true)
	clients.Wait()
	featureCounts := map[string]float64{"files with the marker of unencrypted bodies": float64(checkFinalState()), "rotations of the master key": 0}
	if id := getStatus().MasterKeyID; id != "" && id != firstMasterKeyID {
		featureCounts["rotations of the master key"] = 1
	}
	var checks sync.WaitGroup
	checks.Go(checkRecord)
	checkReclamation()
	removeCluster()
	featureCounts["audit lines of lifecycle rules"] = float64(checkAuditLogs())
	checks.Wait()
	closeRecord()
	summarizeLogs()
	maps.Copy(featureCounts, observedMetrics.getTotals())
	for kind := range faultKinds {
		featureCounts["episodes of "+kind] = float64(countEpisodes(kind))
	}
	if !printResults(featureCounts, *onlyFaults+*skipFaults+*skipRequests == "" && *coherenceMode == "default") {
		os.Exit(1)
	}
	fmt.Println("PASS")
}
