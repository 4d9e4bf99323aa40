package admin

import "slices"

// keepDisksAction replaces each advice that could make an operator erase a disk.
const keepDisksAction = "Erase and discard no disk: a failed or absent one may have the only copy of some data. " +
	"Make each disk readable again if you can, and restart its node with it."

// causesOfNeededDisks show that the reachable disks lack some bytes or metadata, or that this is not known yet.
var causesOfNeededDisks = []cause{
	causeLostData, causeDivergence, causeNoLeader, causeUnreachableData, causePendingChecks, causeDeletionHold,
}

func (l findingList) findFinding(cause cause) *Finding {
	index := slices.IndexFunc(l, func(finding Finding) bool { return finding.cause == cause })
	if index < 0 {
		return nil
	}
	return &l[index]
}

// protectAbsentDisks advises the replacement of a disk only if the others are known to have all data. It must follow
// every other finding. hasUnsealedExtents means that the copies of some recent writes have not been counted.
func (s *Status) protectAbsentDisks(hasUnsealedExtents bool) {
	isFound := func(cause cause) bool { return s.Findings.findFinding(cause) != nil }
	if !hasUnsealedExtents && !slices.ContainsFunc(causesOfNeededDisks, isFound) {
		return
	}
	if failed := s.Findings.findFinding(causeFailedDisks); failed != nil {
		failed.Title = formatCount(len(failed.Details), "disk has failed", "disks have failed")
		failed.Action = keepDisksAction
	}
	if zone := s.Findings.findFinding(causeDownZone); zone != nil {
		zone.Action = "Start its nodes with their disks, which may have the only copy of some data. Until then, avoid restarts, and reboot no machine."
	}
	if nodes := s.Findings.findFinding(causeDownNodes); nodes != nil {
		nodes.Action = "Start each node that is down with its disks, which may have the only copy of some data."
	}
	if copies := s.Findings.findFinding(causeMissingCopies); copies != nil && (isFound(causeLostData) || isFound(causeUnreachableData)) {
		copies.Action = "Repair restores only the data that has a reachable copy. The rest needs the absent nodes or the failed disks."
	}
}
