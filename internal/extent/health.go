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
	expiries [conditionCount]time.Time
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
	if value == lagNone && h.getHealth(disk).lagScore == 0 {
		return
	}
	h.updateHealth(disk, func(health *diskHealth) {
		health.lagScore = min(health.lagScore+value, slowLagScore)
		if value == lagNone {
			health.lagScore /= 2
		} else if health.lagScore == slowLagScore {
			health.expiries[conditionSlow] = time.Now().Add(penalty)
		}
	})
}
