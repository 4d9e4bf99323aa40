package admin

import "net/http"

// FaultAction names a fault that a node injects into itself.
type FaultAction string

const (
	// FaultIsolate cuts the node off from the other nodes. S3 clients still reach it.
	FaultIsolate FaultAction = "isolate"
	// FaultSlowZoneLinks delays what the node sends to nodes in other zones, or to Fault.Peers. A
	// delay of seconds is a one-way partition.
	FaultSlowZoneLinks FaultAction = "slow-zone-links"
	// FaultStepClock sets the node's calendar time to the true time plus Fault.OffsetSeconds.
	FaultStepClock FaultAction = "step-clock"
	// FaultStopClock stops the monotonic clock that the node's leases use. Its timers keep running. Around
	// SIGSTOP and SIGCONT, it imitates a hypervisor that pauses a guest together with its clock.
	FaultStopClock FaultAction = "stop-clock"
	// FaultHeal ends isolation, link delay and the clock faults, and makes slow and full disks normal again.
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
	// MegabytesPerSecond, if positive, makes FaultSlowDisk limit the disk's rate. The default delay is then 0.
	MegabytesPerSecond int `json:"megabytes_per_second,omitempty"`
	// Peers holds the names or zones of the nodes to which FaultSlowZoneLinks applies.
	Peers         []string `json:"peers,omitempty"`
	OffsetSeconds int      `json:"offset_seconds,omitempty"`
}

func (s *server) injectFault(_ *http.Request, fault Fault) (struct{}, error) {
	return struct{}{}, s.Backend.InjectFault(fault)
}
