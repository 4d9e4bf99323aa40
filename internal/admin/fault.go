package admin

import "net/http"

// FaultAction names a fault that a node injects into itself.
type FaultAction string

const (
	// FaultIsolate cuts the node off from the other nodes. S3 clients still reach it.
	FaultIsolate FaultAction = "isolate"
	// FaultSlowZoneLinks delays what the node sends to nodes in other zones.
	FaultSlowZoneLinks FaultAction = "slow-zone-links"
	// FaultHeal ends isolation and link delay, and makes slow and full disks normal again.
	FaultHeal FaultAction = "heal"
	// FaultFailDisk makes every operation on a disk fail, until the node restarts.
	FaultFailDisk FaultAction = "fail-disk"
	// FaultCorruptDisk flips bits in the files of a disk.
	FaultCorruptDisk FaultAction = "corrupt-disk"
	// FaultSlowDisk delays every operation on a disk.
	FaultSlowDisk FaultAction = "slow-disk"
	// FaultFillDisk makes writes to a disk fail for lack of space.
	FaultFillDisk FaultAction = "fill-disk"

	// JournalDisk is the value of Fault.Disk that names the journal disk.
	JournalDisk = "journal"
)

// Fault is a request to inject a fault.
type Fault struct {
	Action FaultAction `json:"action"`
	// Disk is the index of a data disk, from 0, or JournalDisk.
	Disk string `json:"disk,omitempty"`
	// DelayMilliseconds is the delay of FaultSlowDisk or FaultSlowZoneLinks. 0 selects the default.
	DelayMilliseconds int `json:"delay_milliseconds,omitempty"`
}

func (s *server) injectFault(_ *http.Request, fault Fault) (struct{}, error) {
	return struct{}{}, s.Backend.InjectFault(fault)
}
