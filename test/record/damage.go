//go:build linux

package main

import (
	"slices"
	"sync/atomic"
)

var (
	// damagedZone is the only zone that may lose data until the status is healthy again.
	damagedZone string
	// damagedNodes has the indexes of the nodes that may lack data until then.
	damagedNodes      []int
	pendingScrubCount atomic.Int64
)

func chooseDamageZone() string {
	if damagedZone == "" {
		damagedZone = chooseZone()
	}
	return damagedZone
}

// recordDamage also schedules the scrubs that find damage which the status does not show. Clients meet it first.
func recordDamage(action string, targets []*node) {
	isSilent := action == "corrupt-disk" || action == "delete-files"
	if !isSilent && !slices.Contains([]string{"fail-disk", "empty-disk", "wipe", "roll-back"}, action) {
		return
	}
	for _, n := range targets {
		if damagedNodes = append(damagedNodes, n.index); !isSilent {
			continue
		}
		pendingScrubCount.Add(1)
		go func() {
			defer pendingScrubCount.Add(-1)
			for sleepSeconds(20); !isStopping.Load(); sleepSeconds(2) {
				if _, err := n.runCommand(120, "scrub", n.process.Load().name); err == nil {
					return
				}
			}
		}()
	}
}

// verifyRepair ends the restriction to damagedZone if the scrubs have succeeded and the status then turns healthy.
func verifyRepair(timeoutSeconds float64) {
	if damagedZone != "" && pendingScrubCount.Load() == 0 && waitUntil(timeoutSeconds, func() bool { return getStatus().Healthy }) {
		logProgress("zone %s is repaired", damagedZone)
		damagedZone, damagedNodes = "", nil
	}
}

// exceedsZoneAndNode reports whether the storage nodes among indexes are more than those of one zone and one other.
func exceedsZoneAndNode(indexes []int) bool {
	var zoneCounts [3]int
	for _, index := range slices.Compact(slices.Sorted(slices.Values(indexes))) {
		if index < *nodeCount {
			zoneCounts[index%3]++
		}
	}
	return zoneCounts[0]+zoneCounts[1]+zoneCounts[2]-slices.Max(zoneCounts[:]) > 1
}
