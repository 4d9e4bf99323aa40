package cli

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	stolenCPUInterval = time.Second
	// stolenCPUDecay gives the share a memory of about three seconds. A burst takes about ten to reach its peak.
	stolenCPUDecay = 0.65
	// minDemandedSeconds keeps a few clock ticks on an idle machine from giving a high share.
	minDemandedSeconds = 0.5
)

// stolenCPUMeter measures the share of the machine's demand for CPU that its hypervisor withholds. Unlike a
// latency, that does not rise with the node's own load. It is safe for concurrent use.
type stolenCPUMeter struct {
	mutex       sync.Mutex
	lastReading time.Time
	totals      procfs.CPUStat
	// stolen and demanded are decaying sums of seconds.
	stolen, demanded float64
}

// getShare returns 0 on a system without /proc/stat.
func (m *stolenCPUMeter) getShare() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.lastReading) >= stolenCPUInterval {
		m.lastReading = time.Now()
		if totals, err := readCPUTotals(); err == nil {
			m.recordTotals(totals)
		}
	}
	return m.stolen / max(m.demanded, minDemandedSeconds)
}

func (m *stolenCPUMeter) recordTotals(totals procfs.CPUStat) {
	if previous := m.totals; sumCPUDemand(previous) > 0 {
		m.stolen = stolenCPUDecay*m.stolen + max(0, totals.Steal-previous.Steal)
		m.demanded = stolenCPUDecay*m.demanded + max(0, sumCPUDemand(totals)-sumCPUDemand(previous))
	}
	m.totals = totals
}
