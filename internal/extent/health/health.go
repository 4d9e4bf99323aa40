// Package health tracks which disks and nodes are slow, full or down, by the requests of one node.
package health

import (
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

// Condition ranks a disk by one node's recent experience of it. Lower is better.
type Condition int

const (
	Healthy Condition = iota
	Slow
	Full
	// Exhausted has refused a write that may use the reserve.
	Exhausted
	Down
	conditionCount
)

const (
	// errorPenalty is how long a disk is avoided after an error. If the cause lasts, the transport or
	// the cluster map reports it by then.
	errorPenalty = 2 * time.Second
	// slowLagScore is the sum of lags that marks a disk as slow. A timely response halves the sum.
	slowLagScore = 3 * LagSevere
	// Each retry of a slow disk delays requests. So its penalty grows by penaltyGrowth if it is slow again
	// within recoverySuccessCount timely responses, up to maxPenaltyFactor times the first and maxSlowPenalty.
	penaltyGrowth        = 4
	maxPenaltyFactor     = 16
	maxSlowPenalty       = 2 * time.Minute
	recoverySuccessCount = 32
	// A node that stalls intermittently answers most appends in time, because an append stream sends none during a stall.
	// So the time that an append stream waits for one disk is summed too, and marks the disk as slow at slowWaitTime.
	// One append adds at most MaxWaitSample, so that one or two outliers mark no disk.
	slowWaitTime  = 40 * time.Millisecond
	MaxWaitSample = 15 * time.Millisecond
)

// Lag rates one response against those of other disks.
type Lag int

const (
	LagNone   Lag = 0
	LagMild   Lag = 1
	LagSevere Lag = 4
)

// Tracker remembers which disks failed or lagged recently, so that requests avoid them
// without waiting for the controller's failure detection.
type Tracker struct {
	client *extent.Client
	view   *topology.View

	mutex sync.RWMutex
	disks map[topology.DiskID]diskHealth // Has at most one entry for each disk of the map.
}

type diskHealth struct {
	lagScore Lag
	waitTime time.Duration
	expiries [conditionCount]time.Time
	// requiredSuccessCount is the number of timely responses after which penaltyFactor no longer applies.
	requiredSuccessCount int
	penaltyFactor        time.Duration
}

func (d *diskHealth) markSlow(penalty time.Duration) {
	now, expiry := time.Now(), &d.expiries[Slow]
	if d.requiredSuccessCount == 0 {
		d.penaltyFactor = 1
	} else if now.After(*expiry) {
		d.penaltyFactor = min(d.penaltyFactor*penaltyGrowth, maxPenaltyFactor)
	}
	d.requiredSuccessCount = recoverySuccessCount
	if end := now.Add(min(penalty*d.penaltyFactor, maxSlowPenalty)); end.After(*expiry) {
		*expiry = end
	}
}

// NewTracker returns a tracker that finds every reachable disk healthy.
func NewTracker(client *extent.Client, view *topology.View) *Tracker {
	return &Tracker{client: client, view: view, disks: make(map[topology.DiskID]diskHealth)}
}

func (h *Tracker) getHealth(disk topology.DiskID) diskHealth {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.disks[disk]
}

func (h *Tracker) updateHealth(disk topology.DiskID, update func(*diskHealth)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	health := h.disks[disk]
	update(&health)
	h.disks[disk] = health
}

// GetCondition returns the worst condition of disk that has not expired at now.
func (h *Tracker) GetCondition(disk topology.DiskID, now time.Time) Condition {
	if !h.client.IsReachable(disk) {
		return Down
	}
	health := h.getHealth(disk)
	for candidate := Down; candidate > Healthy; candidate-- {
		if now.Before(health.expiries[candidate]) {
			return candidate
		}
	}
	return Healthy
}

// MarkDisk gives disk the condition value for duration.
func (h *Tracker) MarkDisk(disk topology.DiskID, value Condition, duration time.Duration) {
	h.updateHealth(disk, func(health *diskHealth) { health.expiries[value] = time.Now().Add(duration) })
}

func (h *Tracker) markNode(node *topology.Node, value Condition, duration time.Duration) {
	for _, disk := range node.GetDisks() {
		h.MarkDisk(disk.Id, value, duration)
	}
}

// RecordTimeout avoids the disks of a node that has not answered in time.
func (h *Tracker) RecordTimeout(node *topology.Node, penalty time.Duration) {
	for _, disk := range node.GetDisks() {
		h.updateHealth(disk.Id, func(health *diskHealth) { health.markSlow(penalty) })
	}
}

// RecordError marks the disk or the node that err shows to be at fault.
func (h *Tracker) RecordError(disk topology.DiskID, err error) {
	switch {
	case extent.HasStatus(err, extent.Status_STATUS_DISK_FAILED):
		h.MarkDisk(disk, Down, errorPenalty)
	case extent.HasStatus(err, extent.Status_STATUS_DISK_FULL):
		h.MarkDisk(disk, Full, errorPenalty)
	case extent.HasStatus(err, extent.Status_STATUS_FENCED), extent.HasStatus(err, extent.Status_STATUS_MISSING):
		// These concern one extent only.
	case extent.IsQueueFull(err):
		h.MarkDisk(disk, Slow, errorPenalty)
	default:
		// One lost message does not show that the node is down; the transport decides that.
		_, node := h.view.Snapshot().FindDisk(disk)
		h.markNode(node, Slow, errorPenalty)
	}
}

// RecordLag avoids disk for penalty if its recent responses lagged behind those of other disks.
func (h *Tracker) RecordLag(disk topology.DiskID, value Lag, penalty time.Duration) {
	if health := h.getHealth(disk); value == LagNone && health.lagScore == 0 && health.requiredSuccessCount == 0 {
		return
	}
	h.updateHealth(disk, func(health *diskHealth) {
		health.lagScore = min(health.lagScore+value, slowLagScore)
		if value == LagNone {
			if health.requiredSuccessCount == 1 {
				health.waitTime = 0 // The waits that marked the disk do not count towards its next mark.
			}
			health.lagScore, health.requiredSuccessCount = health.lagScore/2, max(health.requiredSuccessCount-1, 0)
		} else if health.lagScore == slowLagScore {
			health.markSlow(penalty)
		}
	})
}

// AddWaitTime adds change, which may be negative, to the time that appends have waited for disk alone, and
// avoids disk for penalty if the sum reaches slowWaitTime.
func (h *Tracker) AddWaitTime(disk topology.DiskID, change, penalty time.Duration) {
	if change <= 0 && h.getHealth(disk).waitTime == 0 {
		return
	}
	h.updateHealth(disk, func(health *diskHealth) {
		if health.waitTime = min(max(health.waitTime+change, 0), slowWaitTime); health.waitTime == slowWaitTime {
			health.markSlow(penalty)
		}
	})
}
