//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

var faultKinds = map[string]struct {
	weight int
	run    func(*episode)
}{
	"node":  {8, func(e *episode) { e.runFault(chooseAction("kill terminate pause isolate stop-clock"), chooseVictim()) }},
	"drain": {3, func(e *episode) { e.startFault("drain", chooseVictim())() }},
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
	// The other kinds may choose only journals to corrupt.
	"data-corruption": {1, func(e *episode) {
		targets := listStorageNodes(listZoneNodes(chooseDamageZone()))
		injectedFaultCount++
		e.logStep("corrupt-disk %v 1", targets)
		recordDamage("corrupt-disk", targets)
		sendFault(targets, map[string]any{"action": "corrupt-disk", "disk": "1"})
		holdFault()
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
	"zone-and-two-disks": {1, runZoneAndTwoDisks},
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
			promiseRecovery.reportViolation("the decommission of %s at %.1f: %v; problems %v", target, e.Start, err, getStatus().Problems)
			if _, err = nodes[0].runCommand(30, "decommission", "--cancel", target.name); err == nil {
				return
			}
		}
		target.stopProcess(syscall.SIGKILL)
		requireSuccess(os.RemoveAll(target.getPath()))
		target.replacementCount++
		target.name = fmt.Sprint(target.zone, target.index/3+1, "-", target.replacementCount)
		target.startProcess()
	}},
}

// runZoneAndTwoDisks stops the zone that may be damaged, and fails a disk without a journal in each other zone.
func runZoneAndTwoDisks(e *episode) {
	zone := chooseDamageZone()
	e.MayLackFragments = slices.ContainsFunc(damagedNodes, func(index int) bool { return nodes[index].zone != zone })
	var diskNodes []*node
	for _, other := range listOtherZoneNodes(zone)[:2] {
		diskNodes = append(diskNodes, chooseOne(selectNodes(listStorageNodes(listZoneNodes(other.zone)), func(n *node) bool {
			stores, _ := filepath.Glob(n.getPath("disk1", "journal-*"))
			return len(stores) == 0
		}))...)
	}
	endZoneFault := e.startFault(chooseAction("kill isolate"), listZoneNodes(zone))
	injectedFaultCount += len(diskNodes)
	e.logStep("fail-disk %v 1", diskNodes)
	sendFault(diskNodes, map[string]any{"action": "fail-disk", "disk": "1"})
	readEncodedKeys(promiseEncodedOutage, listOtherZoneNodes(zone), 150)
	e.logStep("end")
	endZoneFault()
	waitUntil(30, areAllServing)
	for _, n := range diskNodes {
		e.Affected, damagedNodes = append(e.Affected, n.index), append(damagedNodes, n.index)
	}
	stopNodes(diskNodes, syscall.SIGKILL)
}

func countEpisodes(kind string) int {
	return len(slices.DeleteFunc(slices.Clone(episodes), func(fault *episode) bool { return fault.Kind != kind }))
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
	getFaultTime := func() float64 { return loadStart + duration.Seconds()*float64(injectedFaultCount)/float64(*faultCount) }
	var status clusterStatus
	// The bounds of quotas hold only without a fault, so the first round of each scenario has none.
	for sleepSeconds(15); injectedFaultCount < *faultCount; {
		if len(episodes) == 5 {
			rotateMasterKey()
		}
		// Each kind occurs by its weight before the next shuffle.
		if len(episodes)%len(kinds) == 0 {
			random.Shuffle(len(kinds), func(first, second int) { kinds[first], kinds[second] = kinds[second], kinds[first] })
		}
		verifyRepair(min(15, getFaultTime()+30-getTime()))
		sleepSeconds(max(0.5, getFaultTime()-getTime()))
		current := &episode{Kind: kinds[len(episodes)%len(kinds)], Start: getTime()}
		episodes = append(episodes, current)
		faultKinds[current.Kind].run(current)
		if current.Kind != "zone-and-two-disks" {
			current.MayLackFragments = exceedsZoneAndNode(slices.Concat(current.Affected, damagedNodes))
		}
		startNodes(nodes)
		faultEnd := getTime()
		// The guarantees allow 30 s, and 2 min after a restart of all nodes.
		isServing := waitUntil(120, areAllServing)
		elapsed := getTime() - faultEnd
		promiseRecovery.verify(isServing && (elapsed <= 30 || current.Kind == "all-nodes"), "%.0f s until all nodes served after %v", elapsed, current.Steps)
		if !waitUntil(180, func() bool {
			status = getStatus()
			return !slices.ContainsFunc(status.Problems, func(problem string) bool {
				return strings.Contains(problem, "voters") || strings.Contains(problem, "leader") || strings.Contains(problem, "no status")
			})
		}) {
			promiseRecovery.reportViolation("voters are missing 180 s after %v: %v", current.Steps, status.Problems)
			current.End, current.MayFail = getTime(), true
			return
		}
		current.End = getTime()
		for _, shard := range status.Shards {
			shardIDs[shard.ID] = true
		}
		logProgress("recovered in %.1f s; %d faults; %d shards, %d seen in all; problems %v", current.End-faultEnd, injectedFaultCount, len(status.Shards), len(shardIDs), status.Problems)
	}
	sleepSeconds(loadStart + duration.Seconds() - getTime())
}
