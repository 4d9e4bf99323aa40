//go:build linux

// Command record runs a Tyto cluster under load and faults, records every request, and checks the record.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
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
	serverFlags   = flag.String("server-flags", "--shard-split-load 150 --shard-merge-delay 2s --voter-grace-period 8s --repair-grace-period 10s --rebalance-min-age 20s --roster-read-rate 50", "additional flags of tyto server")

	startTime      = time.Now()
	isStopping     atomic.Bool
	violationMutex sync.Mutex
	violations     = map[string][]string{}
)

// getTime returns monotonic seconds since the start of the run.
func getTime() float64 { return time.Since(startTime).Seconds() }

func sleepSeconds(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

func logProgress(format string, arguments ...any) {
	fmt.Printf("%s %7.1f %s\n", time.Now().Format(time.TimeOnly), getTime(), fmt.Sprintf(format, arguments...))
}

func reportViolation(category, format string, arguments ...any) {
	violationMutex.Lock()
	defer violationMutex.Unlock()
	violations[category] = append(violations[category], fmt.Sprintf(format, arguments...))
	if len(violations[category]) <= 2 {
		logProgress("VIOLATION %s: %.600s", category, fmt.Sprintf(format, arguments...))
	}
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
	if *binaryPath == "" || *runDirectory == "" || *nodeCount < 9 || *nodeCount%3 != 0 || *nodeCount+*gatewayCount > 100 {
		flag.Usage()
		os.Exit(2)
	}
	requireSuccess(os.Mkdir(*runDirectory, 0o700))
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() { requireSuccess(fmt.Errorf("received %v", <-signals)) }()
	logProgress("seed %d", *seed)
	go monitorMachine()
	startCluster()
	startDiskMonitor()
	var clients sync.WaitGroup
	startLoad(&clients)
	injectFaults()
	isStopping.Store(true)
	clients.Wait()
	checkFinalState()
	removeCluster()
	checkRecord()
	summarizeLogs()
	var details strings.Builder
	for _, category := range slices.Sorted(maps.Keys(violations)) {
		fmt.Printf("FAIL %s: %d, first: %.400s\n", category, len(violations[category]), violations[category][0])
		for _, text := range violations[category] {
			fmt.Fprintf(&details, "%s: %s\n", category, text)
		}
	}
	requireSuccess(os.WriteFile(filepath.Join(*runDirectory, "violations.txt"), []byte(details.String()), 0o600))
	if len(violations) > 0 {
		os.Exit(1)
	}
	fmt.Println("PASS")
}

// stalls has the intervals in which the machine delayed a timer or an fsync of the checker itself.
var stalls struct {
	sync.Mutex
	intervals [][2]float64
}

func monitorMachine() {
	file, err := os.Create(filepath.Join(*runDirectory, "fsync-probe"))
	requireSuccess(err)
	for {
		start := getTime()
		sleepSeconds(0.05)
		_, err = file.WriteAt([]byte{1}, 0)
		requireSuccess(cmp.Or(err, file.Sync()))
		if end := getTime(); end-start > 0.35 {
			stalls.Lock()
			stalls.intervals = append(stalls.intervals, [2]float64{start, end})
			stalls.Unlock()
		}
	}
}

func hasMachineStalled(start, end float64) bool {
	stalls.Lock()
	defer stalls.Unlock()
	return slices.ContainsFunc(stalls.intervals, func(stall [2]float64) bool { return stall[0] < end && stall[1]+2 > start })
}
