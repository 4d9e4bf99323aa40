package extent

import (
	"errors"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// condition ranks a disk by one node's recent experience of it. Lower is better.
type condition int

const (
	conditionHealthy condition = iota
	conditionSlow
	conditionFull
	conditionDown
	conditionCount
)

const (
	// errorPenalty is how long a disk is avoided after an error. If the cause lasts, the transport or
	// the cluster map reports it by then.
	errorPenalty = 2 * time.Second
	// slowLagScore is the sum of lags that marks a disk as slow. A timely response halves the sum.
	slowLagScore = 3 * lagSevere
	// Each retry of a slow disk delays requests. So its penalty grows by penaltyGrowth if it is slow again
	// within probationCount timely responses, up to maxPenaltyFactor times the first and maxSlowPenalty.
	penaltyGrowth    = 4
	maxPenaltyFactor = 16
	maxSlowPenalty   = 2 * time.Minute
	probationCount   = 32
	// A node that stalls intermittently answers most appends in time, because a lane sends none during a stall.
	// So the time that a lane waits for one disk is summed too, and marks the disk as slow at slowWaitTime.
	// One append adds at most maxWaitSample, so that one or two outliers mark no disk.
	slowWaitTime  = 40 * time.Millisecond
	maxWaitSample = 15 * time.Millisecond
)

// lag rates one response against those of other disks.
type lag int

const (
	lagNone   lag = 0
	lagMild   lag = 1
	lagSevere lag = 4
)

// healthTracker remembers which disks failed or lagged recently, so that requests avoid them
// without waiting for the controller's failure detection.
type healthTracker struct {
	client *Client

	mutex sync.RWMutex
	disks map[topology.DiskID]diskHealth // Has at most one entry for each disk of the map.
}

type diskHealth struct {
	lagScore lag
	waitTime time.Duration
	expiries [conditionCount]time.Time
	// probation is the number of timely responses after which penaltyFactor no longer applies.
	probation     int
	penaltyFactor time.Duration
}

func (d *diskHealth) markSlow(penalty time.Duration) {
	now, expiry := time.Now(), &d.expiries[conditionSlow]
	if d.probation == 0 {
		d.penaltyFactor = 1
	} else if now.After(*expiry) {
		d.penaltyFactor = min(d.penaltyFactor*penaltyGrowth, maxPenaltyFactor)
	}
	d.probation = probationCount
	if end := now.Add(min(penalty*d.penaltyFactor, maxSlowPenalty)); end.After(*expiry) {
		*expiry = end
	}
}

func newHealthTracker(client *Client) *healthTracker {
	return &healthTracker{client: client, disks: make(map[topology.DiskID]diskHealth)}
}

func (h *healthTracker) getHealth(disk topology.DiskID) diskHealth {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.disks[disk]
}

func (h *healthTracker) updateHealth(disk topology.DiskID, update func(*diskHealth)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	health := h.disks[disk]
	update(&health)
	h.disks[disk] = health
}

func (h *healthTracker) getCondition(disk topology.DiskID, now time.Time) condition {
	if !h.client.IsReachable(disk) {
		return conditionDown
	}
	health := h.getHealth(disk)
	for candidate := conditionDown; candidate > conditionHealthy; candidate-- {
		if now.Before(health.expiries[candidate]) {
			return candidate
		}
	}
	return conditionHealthy
}

func (h *healthTracker) markDisk(disk topology.DiskID, value condition, duration time.Duration) {
	h.updateHealth(disk, func(health *diskHealth) { health.expiries[value] = time.Now().Add(duration) })
}

func (h *healthTracker) markNode(node *topology.Node, value condition, duration time.Duration) {
	for _, disk := range node.GetDisks() {
		h.markDisk(disk.Id, value, duration)
	}
}

// recordSilence avoids the disks of a node that has not answered in time.
func (h *healthTracker) recordSilence(node *topology.Node, penalty time.Duration) {
	for _, disk := range node.GetDisks() {
		h.updateHealth(disk.Id, func(health *diskHealth) { health.markSlow(penalty) })
	}
}

// recordError marks the disk or the node that err shows to be at fault.
func (h *healthTracker) recordError(disk topology.DiskID, err error) {
	switch {
	case HasStatus(err, Status_STATUS_DISK_FAILED):
		h.markDisk(disk, conditionDown, errorPenalty)
	case HasStatus(err, Status_STATUS_DISK_FULL):
		h.markDisk(disk, conditionFull, errorPenalty)
	case HasStatus(err, Status_STATUS_FENCED), HasStatus(err, Status_STATUS_MISSING):
		// These concern one extent only.
	case HasStatus(err, Status_STATUS_OVERLOADED), errors.Is(err, rpc.ErrOverloaded):
		h.markDisk(disk, conditionSlow, errorPenalty)
	default:
		// One lost message does not show that the node is down; the transport decides that.
		_, node := h.client.view.Snapshot().FindDisk(disk)
		h.markNode(node, conditionSlow, errorPenalty)
	}
}

// recordPace avoids disk for penalty if its recent responses lagged behind those of other disks.
func (h *healthTracker) recordPace(disk topology.DiskID, value lag, penalty time.Duration) {
	if health := h.getHealth(disk); value == lagNone && health.lagScore == 0 && health.probation == 0 {
		return
	}
	h.updateHealth(disk, func(health *diskHealth) {
		health.lagScore = min(health.lagScore+value, slowLagScore)
		if value == lagNone {
			if health.probation == 1 {
				health.waitTime = 0 // The waits that marked the disk do not count towards its next mark.
			}
			health.lagScore, health.probation = health.lagScore/2, max(health.probation-1, 0)
		} else if health.lagScore == slowLagScore {
			health.markSlow(penalty)
		}
	})
}

// addWaitTime adds change, which may be negative, to the time that appends have waited for disk alone, and
// avoids disk for penalty if the sum reaches slowWaitTime.
func (h *healthTracker) addWaitTime(disk topology.DiskID, change, penalty time.Duration) {
	if change <= 0 && h.getHealth(disk).waitTime == 0 {
		return
	}
	h.updateHealth(disk, func(health *diskHealth) {
		if health.waitTime = min(max(health.waitTime+change, 0), slowWaitTime); health.waitTime == slowWaitTime {
			health.markSlow(penalty)
		}
	})
}
