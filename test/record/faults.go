//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// episode is one fault or several that overlap, from the injection until all nodes serve again.
type episode struct {
	Kind       string
	Start, End float64
	// Affected has the indexes of the nodes whose own clients may see errors.
	Affected []int
	// MayFail is true if clients of any node may see errors.
	MayFail bool
	// MayLackFragments is true if more than a zone and two disks are down or damaged, so that encoded data may be unreadable.
	MayLackFragments bool
	// ClockOffset is the step of a zone's wall clocks, in seconds.
	ClockOffset float64
	// No majority is reachable from OutageStart to OutageEnd.
	OutageStart, OutageEnd float64
	Steps                  []string
}

var (
	episodes           []*episode
	injectedFaultCount int
	random             *rand.Rand
)

func selectNodes(candidates []*node, isSelected func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(candidates), func(n *node) bool { return !isSelected(n) })
}
func listZoneNodes(zone string) []*node {
	return selectNodes(nodes, func(n *node) bool { return n.zone == zone })
}
func listOtherZoneNodes(zone string) []*node {
	return selectNodes(nodes, func(n *node) bool { return n.zone != zone })
}
func chooseZone() string             { return nodes[random.IntN(3)].zone }
func chooseOne(from []*node) []*node { return []*node{from[random.IntN(len(from))]} }
func listStorageNodes(from []*node) []*node {
	return selectNodes(from, func(n *node) bool { return !n.isGateway })
}
func holdFault() { sleepSeconds([]float64{0.3, 1, 1.5, 2, 3, 4, 6, 12}[random.IntN(8)]) }

// chooseVictim prefers the leader of a shard.
func chooseVictim() []*node {
	if shards := getStatus().Shards; len(shards) > 0 && random.IntN(4) > 0 {
		leader := shards[random.IntN(len(shards))].Leader
		if found := selectNodes(nodes, func(n *node) bool { return n.name == leader }); len(found) > 0 {
			return found
		}
	}
	return chooseOne(nodes)
}

func (e *episode) logStep(format string, arguments ...any) {
	logProgress("%s: %s", e.Kind, fmt.Sprintf(format, arguments...))
	e.Steps = append(e.Steps, fmt.Sprintf("%.2f ", getTime())+fmt.Sprintf(format, arguments...))
}

func sendFault(targets []*node, fault map[string]any) (isSuccess bool) {
	var hasFailed atomic.Bool
	runConcurrently(targets, 100, func(n *node) {
		var err error
		sendToStartedNode := func() bool {
			err = n.callAdmin("POST", "/v1/fault", fault, nil, 30)
			return err == nil || !strings.Contains(err.Error(), "the node is opening its disks")
		}
		if !waitUntil(3, func() bool { return waitUntil(30, sendToStartedNode) && err == nil }) {
			logProgress("fault %v was not injected: %v", fault, err)
			hasFailed.Store(true)
		}
	})
	return !hasFailed.Load()
}

func stopNodes(targets []*node, signal os.Signal) {
	runConcurrently(targets, 100, func(n *node) { n.stopProcess(signal) })
}

func startNodes(targets []*node) {
	for _, n := range targets {
		if !n.isRunning() {
			n.startProcess()
		}
	}
}

func signalNodes(targets []*node, signal os.Signal) {
	for _, n := range targets {
		n.sendSignal(signal)
	}
}

// startFault counts one fault, and returns the function that ends it.
func (e *episode) startFault(action string, targets []*node) (endFault func()) {
	injectedFaultCount++
	disk := []string{"0", "1", "journal"}[random.IntN(3)]
	if strings.HasSuffix(action, "-disk") {
		e.logStep("%s %v %s", action, targets, disk)
	} else {
		e.logStep("%s %v", action, targets)
	}
	if !slices.Contains([]string{"step-clock", "corrupt-disk", "fill-disk"}, action) {
		for _, n := range targets {
			e.Affected = append(e.Affected, n.index)
		}
	}
	recordDamage(action, targets)
	healNodes := func() { sendFault(targets, map[string]any{"action": "heal"}) }
	restartNodes := func() { stopNodes(targets, syscall.SIGKILL); startNodes(targets) }
	switch action {
	case "kill":
		stopNodes(targets, syscall.SIGKILL)
		return restartNodes
	case "terminate":
		stopNodes(targets, syscall.SIGTERM)
		return restartNodes
	case "drain":
		drainNode(targets[0])
		return restartNodes
	case "pause":
		signalNodes(targets, syscall.SIGSTOP)
		return func() { signalNodes(targets, syscall.SIGCONT) }
	case "stop-clock":
		setResumeTime := func(delay time.Duration) {
			for _, n := range targets {
				n.clockResumeMillis.Store(time.Now().Add(delay).UnixMilli())
			}
		}
		setResumeTime(time.Hour)
		sendFault(targets, map[string]any{"action": action})
		signalNodes(targets, syscall.SIGSTOP)
		return func() { signalNodes(targets, syscall.SIGCONT); healNodes(); setResumeTime(0) }
	case "step-clock":
		e.ClockOffset = float64(random.IntN(1200) - 600)
		sendFault(targets, map[string]any{"action": action, "offset_seconds": e.ClockOffset})
	case "isolate":
		sendFault(targets, map[string]any{"action": action})
	case "slow-zone-links":
		sendFault(targets, map[string]any{"action": action, "delay_milliseconds": []int{30, 300, 900, 3000}[random.IntN(4)]})
	case "slow-disk":
		sendFault(targets, map[string]any{"action": action, "disk": disk, "delay_milliseconds": []int{30, 300, 5000}[random.IntN(3)]})
	case "fill-disk", "corrupt-disk":
		sendFault(targets, map[string]any{"action": action, "disk": disk})
	case "fail-disk", "empty-disk":
		sendFault(targets, map[string]any{"action": "fail-disk", "disk": disk})
		return func() {
			stopNodes(targets, syscall.SIGKILL)
			for _, n := range targets {
				if action == "empty-disk" {
					requireSuccess(os.RemoveAll(n.getPath(map[string]string{"0": "disk0", "1": "disk1", "journal": "journal"}[disk])))
				}
			}
			startNodes(targets)
		}
	case "wipe":
		stopNodes(targets, syscall.SIGKILL)
		for _, n := range targets {
			requireSuccess(os.RemoveAll(n.getPath()))
		}
		return restartNodes
	case "delete-files":
		for _, n := range targets {
			paths, _ := filepath.Glob(n.getPath("disk1", "extents", "????????????????"))
			fragments, _ := filepath.Glob(n.getPath("disk1", "fragments", "*", "*"))
			for _, path := range append(paths, fragments...) {
				if info, err := os.Stat(path); err == nil && random.IntN(2) == 0 {
					_ = os.Truncate(path, info.Size()/2)
				} else {
					_ = os.Remove(path)
				}
			}
		}
	case "roll-back":
		directory := []string{"", "", "disk0", "disk1"}[random.IntN(4)] // "" is all disks.
		e.logStep("copying %q", directory)
		signalNodes(targets, syscall.SIGSTOP)
		sleepSeconds(0.2)
		runConcurrently(targets, 100, func(n *node) {
			requireSuccess(exec.Command("cp", "-a", n.getPath(directory), n.getPath(directory)+".old").Run())
		})
		signalNodes(targets, syscall.SIGCONT)
		return func() {
			stopNodes(targets, syscall.SIGKILL)
			for _, n := range targets {
				requireSuccess(os.RemoveAll(n.getPath(directory)))
				requireSuccess(os.Rename(n.getPath(directory)+".old", n.getPath(directory)))
			}
			startNodes(targets)
		}
	}
	return healNodes
}

func (e *episode) runFault(action string, targets []*node) {
	endFault := e.startFault(action, targets)
	holdFault()
	e.logStep("end")
	endFault()
}

func chooseAction(actions string) string {
	fields := strings.Fields(actions)
	return fields[random.IntN(len(fields))]
}
