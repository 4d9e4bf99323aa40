//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

// episode is one fault or several that overlap, from the injection until all nodes serve again.
type episode struct {
	Kind       string
	Start, End float64
	// Affected has the indexes of the nodes whose own clients may see errors.
	Affected []int
	// MayFail is true if clients of any node may see errors.
	MayFail bool
	// No majority is reachable from OutageStart to OutageEnd.
	OutageStart, OutageEnd float64
	Steps                  []string
}

var (
	episodes           []*episode
	injectedFaultCount int
	random             *rand.Rand
	// damagedZone is the only zone that may lose data until the status is healthy again.
	damagedZone string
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

func chooseDamageZone() string {
	if damagedZone == "" {
		damagedZone = chooseZone()
	}
	return damagedZone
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
	healNodes := func() { sendFault(targets, map[string]any{"action": "heal"}) }
	restartNodes := func() { stopNodes(targets, syscall.SIGKILL); startNodes(targets) }
	switch action {
	case "kill":
		stopNodes(targets, syscall.SIGKILL)
		return restartNodes
	case "terminate":
		stopNodes(targets, syscall.SIGTERM)
		return restartNodes
	case "pause":
		signalNodes(targets, syscall.SIGSTOP)
		return func() { signalNodes(targets, syscall.SIGCONT) }
	case "stop-clock":
		sendFault(targets, map[string]any{"action": action})
		signalNodes(targets, syscall.SIGSTOP)
		return func() { signalNodes(targets, syscall.SIGCONT); healNodes() }
	case "step-clock":
		sendFault(targets, map[string]any{"action": action, "offset_seconds": random.IntN(1200) - 600})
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
					requireSuccess(observedDisks.deleteDisks(n.getPath(map[string]string{"0": "disk0", "1": "disk1", "journal": "journal"}[disk]), getTime(), false))
				}
			}
			startNodes(targets)
		}
	case "wipe":
		stopNodes(targets, syscall.SIGKILL)
		for _, n := range targets {
			requireSuccess(observedDisks.deleteDisks(n.getPath(), getTime(), false))
		}
		return restartNodes
	case "delete-files":
		for _, n := range targets {
			paths, _ := filepath.Glob(n.getPath("disk1", "extents", "????????????????"))
			for _, path := range paths {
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

var faultKinds = map[string]struct {
	weight int
	run    func(*episode)
}{
	"node": {8, func(e *episode) { e.runFault(chooseAction("kill terminate pause isolate stop-clock"), chooseVictim()) }},
	"zone": {5, func(e *episode) {
		e.runFault(chooseAction("kill pause isolate stop-clock"), listZoneNodes(chooseZone()))
	}},
	"clock": {1, func(e *episode) { e.runFault("step-clock", listZoneNodes(chooseZone())) }},
	"slow-disk": {2, func(e *episode) {
		e.runFault(chooseAction("slow-disk slow-disk fill-disk"), chooseOne(storageNodes))
	}},
	"slow-links": {2, func(e *episode) { e.runFault("slow-zone-links", chooseVictim()) }},
	"disk-loss": {4, func(e *episode) {
		e.runFault(chooseAction("fail-disk empty-disk corrupt-disk wipe delete-files roll-back"), chooseOne(listStorageNodes(listZoneNodes(chooseDamageZone()))))
	}},
	"zone-loss": {2, func(e *episode) {
		e.runFault(chooseAction("wipe roll-back corrupt-disk"), listStorageNodes(listZoneNodes(chooseDamageZone())))
	}},
	"zone-and-disk": {2, func(e *episode) {
		other := chooseOne(listStorageNodes(listZoneNodes(chooseDamageZone())))
		endZoneFault := e.startFault(chooseAction("kill pause isolate"), listZoneNodes(chooseOne(listOtherZoneNodes(damagedZone))[0].zone))
		sleepSeconds(1)
		endDiskFault := e.startFault("fail-disk", other)
		holdFault()
		e.logStep("end")
		endZoneFault()
		sleepSeconds(2)
		endDiskFault()
	}},
	"zone-and-restart": {1, func(e *episode) {
		zone := chooseZone()
		endFault := e.startFault("kill", listZoneNodes(zone))
		sleepSeconds(1)
		e.startFault("kill", chooseOne(listOtherZoneNodes(zone)))()
		holdFault()
		e.logStep("end")
		endFault()
	}},
	"zones-in-sequence": {2, func(e *episode) {
		e.MayFail = true
		zone := chooseZone()
		e.runFault(chooseAction("kill pause isolate"), listZoneNodes(zone))
		sleepSeconds(random.Float64())
		e.runFault(chooseAction("kill pause isolate"), listZoneNodes(chooseOne(listOtherZoneNodes(zone))[0].zone))
	}},
	"partial-partition": {2, func(e *episode) {
		zones := random.Perm(3)
		injectedFaultCount++
		e.logStep("cut between zones %s and %s", nodes[zones[0]].zone, nodes[zones[1]].zone)
		e.MayFail = true
		for index := range 2 {
			sendFault(listZoneNodes(nodes[zones[index]].zone), map[string]any{"action": "slow-zone-links", "delay_milliseconds": 6000, "peers": []string{nodes[zones[1-index]].zone}})
		}
		holdFault()
		e.logStep("end")
		sendFault(nodes, map[string]any{"action": "heal"})
		sleepSeconds(4)
	}},
	"majority": {2, func(e *episode) {
		e.MayFail = true
		endFault := e.startFault(chooseAction("kill pause isolate"), listOtherZoneNodes(chooseZone()))
		e.OutageStart = getTime()
		holdFault()
		e.OutageEnd = getTime()
		e.logStep("end")
		endFault()
	}},
	"all-nodes": {1, func(e *episode) { e.MayFail = true; e.runFault(chooseAction("kill kill terminate"), nodes) }},
	"two-stopped-clocks": {1, func(e *episode) {
		first := chooseVictim()
		e.runFault("stop-clock", append(first, chooseOne(listOtherZoneNodes(first[0].zone))...))
	}},
	"overlapping": {4, func(e *episode) {
		e.MayFail = true
		var pending []func()
		for _, index := range random.Perm(len(nodes))[:5] {
			pending = append(pending, e.startFault(chooseAction("kill terminate pause isolate slow-zone-links"), nodes[index:index+1]))
			sleepSeconds(1.5 * random.Float64())
		}
		e.logStep("end")
		for _, endFault := range pending {
			endFault()
			sleepSeconds(random.Float64())
		}
	}},
	// This outlasts the minute after which a writer counts as dead and a node's pins are ignored.
	"long-outage": {1, func(e *episode) {
		targets := listZoneNodes(chooseZone())
		if random.IntN(2) == 0 {
			targets = chooseVictim()
		}
		endFault := e.startFault(chooseAction("kill pause isolate stop-clock"), targets)
		sleepSeconds(75)
		e.logStep("end")
		endFault()
	}},
	"full-disks": {1, func(e *episode) { e.MayFail = true; e.runFault("fill-disk", storageNodes) }},
	"scrub": {1, func(e *episode) {
		go func() { _, _ = nodes[0].runCommand(120, "scrub") }()
		sleepSeconds(0.5)
		e.runFault("pause", chooseOne(nodes[1:]))
	}},
	"decommission": {1, func(e *episode) {
		if len(storageNodes) < 12 {
			return
		}
		target := chooseOne(storageNodes[3:])[0]
		injectedFaultCount++
		e.Affected = []int{target.index}
		e.logStep("%s", target)
		target.process.Load().isExitExpected.Store(true)
		if _, err := nodes[0].runCommand(150, "decommission", target.name); err != nil {
			reportViolation("decommission", "%s at %.1f: %v; problems %v", target, e.Start, err, getStatus().Problems)
			if _, err = nodes[0].runCommand(30, "decommission", "--cancel", target.name); err == nil {
				return
			}
		}
		target.stopProcess(syscall.SIGKILL)
		requireSuccess(observedDisks.deleteDisks(target.getPath(), getTime(), true))
		target.replacementCount++
		target.name = fmt.Sprint(target.zone, target.index/3+1, "-", target.replacementCount)
		target.startProcess()
	}},
}

func areAllServing() bool {
	var hasFailed atomic.Bool
	runConcurrently(nodes, 100, func(n *node) {
		if sendRequest(n, request{method: "PUT", path: "/lake/probe", body: []byte("probe")}).status != 200 {
			hasFailed.Store(true)
		}
	})
	return !hasFailed.Load()
}

func injectFaults() {
	random = rand.New(rand.NewPCG(*seed, 0))
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(faultKinds)) {
		if (*onlyFaults == "" || isListed(*onlyFaults, kind)) && !isListed(*skipFaults, kind) {
			kinds = append(kinds, slices.Repeat([]string{kind}, faultKinds[kind].weight)...)
		}
	}
	if len(kinds) == 0 {
		requireSuccess(fmt.Errorf("-only-faults %q selects no fault kind", *onlyFaults))
	}
	loadStart, shardIDs := getTime(), map[uint64]bool{}
	var status clusterStatus
	for sleepSeconds(5); injectedFaultCount < *faultCount; {
		sleepSeconds(max(0.5, loadStart+duration.Seconds()*float64(injectedFaultCount)/float64(*faultCount)-getTime()))
		current := &episode{Kind: kinds[random.IntN(len(kinds))], Start: getTime()}
		episodes = append(episodes, current)
		faultKinds[current.Kind].run(current)
		startNodes(nodes)
		faultEnd := getTime()
		// The guarantees allow 30 s, and 2 min after a restart of all nodes.
		isServing := waitUntil(120, areAllServing)
		if elapsed := getTime() - faultEnd; !isServing || elapsed > 30 && current.Kind != "all-nodes" {
			reportViolation("recovery time", "%.0f s after %v; problems %v", elapsed, current.Steps, getStatus().Problems)
		}
		if !waitUntil(180, func() bool {
			status = getStatus()
			return !slices.ContainsFunc(status.Problems, func(problem string) bool {
				return strings.Contains(problem, "voters") || strings.Contains(problem, "leader") || strings.Contains(problem, "no status")
			})
		}) {
			reportViolation("voters do not recover", "180 s after %v: %v", current.Steps, status.Problems)
			current.End, current.MayFail = getTime(), true
			return
		}
		current.End = getTime()
		// Undetected damage does not change the status, so only a scrub ends the restriction to damagedZone.
		if status.Healthy && damagedZone != "" && random.IntN(2) == 0 {
			if _, err := nodes[0].runCommand(30, "scrub", damagedZone); err == nil && getStatus().Healthy {
				damagedZone = ""
			}
		}
		for _, shard := range status.Shards {
			shardIDs[shard.ID] = true
		}
		logProgress("recovered in %.1f s; %d faults; %d shards, %d seen in all; problems %v", current.End-faultEnd, injectedFaultCount, len(status.Shards), len(shardIDs), status.Problems)
	}
	sleepSeconds(loadStart + duration.Seconds() - getTime())
}
