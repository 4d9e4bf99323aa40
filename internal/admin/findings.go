package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
)

// Severity ranks a Finding.
type Severity string

const (
	// SeverityCritical means that data is lost, that requests fail, or that the next failure makes them fail.
	SeverityCritical Severity = "critical"
	// SeverityWarning means that the cluster serves, with less redundancy or with a component that needs an operator.
	SeverityWarning Severity = "warning"
	// SeverityNotice describes the configuration, and not a failure.
	SeverityNotice Severity = "notice"
)

// Finding is one cause of problems or warnings, and what an operator does about it.
type Finding struct {
	Severity Severity `json:"severity"`
	Title    string   `json:"title"`
	Details  []string `json:"details,omitempty"`
	Action   string   `json:"action"`

	cause cause
}

// cause identifies a Finding. A status lists its findings in this order.
type cause int

const (
	causeNoMajority cause = iota
	causeLostData
	causeLostMasterKey
	causeDivergence
	causeNoLeader
	causeFullDisks
	causeTooFewZones
	causeUnreachableData
	causeMissingMasterKey
	causeNoSpareVoter
	causeDownZone
	causeDownNodes
	causeSilentNodes
	causeFailedDisks
	causeRefusingNodes
	causeWrongClocks
	causeLowSpace
	causeMarkerFailure
	causeUnknownFormat
	causeMissingVoters
	causeMissingCopies
	causePendingChecks
	causeDeletionHold
	causePendingRotation
	causeUnexaminedDisks
	causeDifferentMasterKeys
	causeSharedDevices
	causeNoErasureCoding
	causeCount
)

// findingTemplates has no Title for a cause whose title always has parameters.
var findingTemplates = [causeCount]Finding{
	causeNoMajority: {Severity: SeverityCritical, Title: "This node reaches too few voters",
		Action: "Check the status on a node that this one does not reach. If the cluster works there, repair the network. " +
			`Otherwise start the missing nodes; if they will not return, follow "A shard without a leader" in docs/operations.md.`},
	causeLostData: {Severity: SeverityCritical, Title: "Data is lost",
		Action: "Erase no disk, and bring back any absent node or failed disk. 'tyto lost' lists the objects. " +
			"If no disk returns, write them again, or delete them."},
	causeLostMasterKey: {Severity: SeverityCritical, Title: "A master key is missing",
		Action: "Restore it to every --master-key-file. If it is gone for good, delete the objects that 'tyto lost' lists, " +
			`replace the access keys, and follow "A missing or wrong key" in docs/encryption.md.`},
	causeDivergence: {Severity: SeverityCritical, Title: "Nodes hold writes that the cluster has lost",
		Action: `Keep their disks, and follow "Diverged replicas" in docs/operations.md.`},
	causeNoLeader: {Severity: SeverityCritical, Title: "Some keys are unavailable",
		Action: "Start the nodes that are down. If they will not return, run 'tyto recover'."},
	causeFullDisks: {Severity: SeverityCritical, Title: "Writes are refused: the disks are full",
		Action: "Delete objects or add disks. Reads and deletions continue."},
	causeTooFewZones: {Severity: SeverityCritical, Title: "Writes are refused: fewer than two zones can store them",
		Action: "Start or add nodes, and follow the advice for any failed disk."},
	causeUnreachableData: {Severity: SeverityCritical, Title: "Some data has no reachable copy",
		Action: "Start the nodes that are down, bring back any failed disk, and erase no disk."},
	causeMissingMasterKey: {Severity: SeverityCritical, Title: "Some nodes lack a master key",
		Action: "Give every node the same --master-key-file."},
	causeNoSpareVoter: {Severity: SeverityCritical,
		Action: "Start the nodes that are down. Until then, stop no node and reboot no machine."},
	causeDownZone: {Severity: SeverityWarning,
		Action: "Start its nodes, or add three empty ones and decommission the old. Until then, avoid restarts, and reboot no machine."},
	causeDownNodes: {Severity: SeverityWarning,
		Action: "Start each node that is down. If one will not return, add a node to its zone and run 'tyto decommission NAME'."},
	causeSilentNodes: {Severity: SeverityWarning, Action: "Check their processes, and the network between them and this node."},
	causeFailedDisks: {Severity: SeverityWarning,
		Action: "One node at a time: stop it, mount an empty disk at the same path, and start it. Keep the failed disk until the status is healthy."},
	causeRefusingNodes: {Severity: SeverityWarning, Title: "Some nodes refuse connections",
		Action: "Correct their settings or the network, and restart them."},
	causeLowSpace:    {Severity: SeverityWarning, Action: "Delete objects or add disks before writes are refused."},
	causeWrongClocks: {Severity: SeverityWarning, Action: "Synchronize the clocks. A node that is 15 minutes from its clients refuses their signatures."},
	causeMarkerFailure: {Severity: SeverityWarning, Title: "Some nodes cannot write their journal markers",
		Action: "Free space in their runtime directories before you restart them."},
	causeUnknownFormat: {Severity: SeverityWarning, Title: "Some data has the format of a later release", Action: "Upgrade every node."},
	causeMissingVoters: {Severity: SeverityWarning, Title: "Some shards lack voters",
		Action: "Wait while the voters catch up or move, and restart no node. If this persists, check that each zone has three nodes with a journal."},
	causeMissingCopies: {Severity: SeverityWarning, Title: "Some data lacks copies",
		Action: "Wait for repair. It replaces the copies of a node that is down after --repair-grace-period, if other disks have room."},
	causePendingChecks: {Severity: SeverityWarning, Title: "Checks of the stored data are pending", Action: "Wait for them before you restart a node."},
	causeDeletionHold:  {Severity: SeverityWarning, Title: "Deletions are on hold"},
	causePendingRotation: {Severity: SeverityWarning, Title: "A new master key is not in use yet",
		Action: "Restart the named nodes with the same --master-key-file, or decommission those that will not return. Remove no line until then."},
	causeUnexaminedDisks: {Severity: SeverityWarning, Title: "Some deleted objects free no space yet",
		Action: "Start the nodes that are down. If one will not return, run 'tyto decommission NAME'."},
	causeDifferentMasterKeys: {Severity: SeverityNotice, Title: "The nodes have different master keys",
		Action: "Give every node the same --master-key-file."},
	causeSharedDevices: {Severity: SeverityNotice, Title: "Disks share a device", Action: "Give each disk a device of its own, unless this is a test cluster."},
	causeNoErasureCoding: {Severity: SeverityNotice, Title: "Data is not erasure-coded",
		Action: "Add disks, or set --encode-after 0 to keep five copies."},
}

// findingList is sorted by cause.
type findingList []Finding

// ensureFinding returns the finding of cause, which it adds if necessary. The result is valid until the next call.
func (l *findingList) ensureFinding(cause cause) *Finding {
	index, found := slices.BinarySearchFunc(*l, Finding{cause: cause}, func(a, b Finding) int { return cmp.Compare(a.cause, b.cause) })
	if !found {
		*l = slices.Insert(*l, index, findingTemplates[cause])
		(*l)[index].cause = cause
	}
	return &(*l)[index]
}

func (l *findingList) setTitle(cause cause, format string, arguments ...any) {
	l.ensureFinding(cause).Title = fmt.Sprintf(format, arguments...)
}

func (l *findingList) addDetail(cause cause, format string, arguments ...any) (detail string) {
	finding, detail := l.ensureFinding(cause), fmt.Sprintf(format, arguments...)
	finding.Details = append(finding.Details, detail)
	return detail
}

// addProblem makes the status unhealthy.
func (s *Status) addProblem(cause cause, format string, arguments ...any) {
	s.Problems = append(s.Problems, s.Findings.addDetail(cause, format, arguments...))
}

func (s *Status) addWarning(cause cause, format string, arguments ...any) {
	s.Warnings = append(s.Warnings, s.Findings.addDetail(cause, format, arguments...))
}

// formatCount returns count with the form of a phrase that agrees with it, such as "1 disk has".
func formatCount[Count int | uint32 | uint64](count Count, singular, plural string) string {
	return english.Plural(int(count), singular, plural)
}

// formatNodes returns the subject and the verb of a title, such as "Nodes a1 and a2 are". It names at most four nodes.
func formatNodes(names []string, singularVerb, pluralVerb string) string {
	const maxNameCount = 4
	switch {
	case len(names) == 1:
		return fmt.Sprintf("Node %s %s", names[0], singularVerb)
	case len(names) > maxNameCount:
		return fmt.Sprintf("%d nodes %s", len(names), pluralVerb)
	}
	return fmt.Sprintf("Nodes %s %s", english.WordSeries(names, "and"), pluralVerb)
}

// addDownNodes returns the cause under which their effects belong, or causeMissingVoters if every node is up.
func (s *Status) addDownNodes() cause {
	isZoneUp := make(map[string]bool) // It lacks a zone that has only gateways.
	for _, node := range s.Nodes {
		if len(node.Disks) > 0 {
			isZoneUp[node.Zone] = isZoneUp[node.Zone] || node.Up
		}
	}
	var zones, names []string
	for _, node := range s.Nodes {
		if isUp, hasDisks := isZoneUp[node.Zone]; hasDisks && !isUp {
			zones = append(zones, node.Zone)
		} else if !node.Up {
			names = append(names, node.Name)
		}
	}
	slices.Sort(zones)
	slices.Sort(names)
	firstCause := causeMissingVoters
	if len(names) > 0 {
		firstCause = causeDownNodes
		s.Findings.setTitle(causeDownNodes, "%s down", formatNodes(names, "is", "are"))
	}
	if zones = slices.Compact(zones); len(zones) > 0 {
		firstCause = causeDownZone
		s.Findings.setTitle(causeDownZone, english.PluralWord(len(zones), "Zone %s is down", "Zones %s are down"), strings.Join(zones, " and "))
	}
	return firstCause
}
