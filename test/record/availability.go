//go:build linux

package main

import (
	"slices"
	"strings"
)

// excusedCounts counts the failed or slow requests that break no promise, by the reason.
var excusedCounts = map[string]int{}

// faultContext describes the episodes that overlap one request.
type faultContext struct {
	kind string
	// isAffected means that the request's own node had a fault.
	isAffected, mayFail, mayLackFragments bool
	// outageEnd is 0 unless the request began without a majority.
	outageEnd float64
}

func (c faultContext) excusesFailure() bool { return c.isAffected || c.mayFail || c.mayLackFragments }

func findFaultContext(entry *operation) faultContext {
	found, end := faultContext{kind: "no fault"}, entry.End
	if entry.Kind == "get-slow" {
		end += 60
	}
	// The source of a copy is older than its key.
	mayReadFragments := entry.Kind == "copy" || end > entry.KeyTime+encodeAfterSeconds &&
		(strings.HasPrefix(entry.Kind, "get") && entry.Kind != "get-tags" || entry.Kind == "self-copy-checksum")
	for _, fault := range episodes {
		if end < fault.Start || entry.Start > fault.End+0.5 {
			continue
		}
		found.kind, found.mayFail = fault.Kind, found.mayFail || fault.MayFail
		found.isAffected = found.isAffected || slices.Contains(fault.Affected, entry.Node)
		found.mayLackFragments = found.mayLackFragments || fault.MayLackFragments && mayReadFragments
		// A lease allows reads for 1 s.
		if entry.Start > fault.OutageStart+1 && entry.Start < fault.OutageEnd {
			found.outageEnd = fault.OutageEnd
		}
	}
	return found
}

func checkAvailability(entry *operation) {
	isFailed := isUnknown(entry.Status) || entry.Status == statusNotSent || entry.Status == 403 || entry.IsCut
	isSlow := entry.End-entry.Start > 6 && !entry.IsLarge
	context := findFaultContext(entry)
	if strings.HasPrefix(entry.Kind, "invalid") {
		return
	}
	if context.outageEnd > 0 && entry.Status != statusNotSent {
		promiseMajority.verify(isUnknown(entry.Status) || entry.End >= context.outageEnd, "%+v", *entry)
	}
	switch {
	case !isFailed && !isSlow:
		if !context.excusesFailure() {
			promiseAvailability.countChecks(1)
		}
	case context.isAffected:
		excusedCounts["on a faulty node"]++
	case !isSlow && context.mayFail:
		excusedCounts["beyond a zone and a disk"]++
	case !isSlow && context.mayLackFragments:
		excusedCounts["too few fragments"]++
	case hasMachineStalled(entry.Start, entry.End):
		excusedCounts["the machine stalled"]++
	default:
		promiseAvailability.verify(false, "%s: %+v", context.kind, *entry)
	}
}
