package cli

import (
	"time"

	"github.com/prometheus/procfs"
)

const (
	cpuUtilizationInterval = 500 * time.Millisecond
	// cpuUtilizationDecay gives the utilization a memory of about two seconds.
	cpuUtilizationDecay = 0.75
)

// cpuUtilizationMeter measures the share of the machine's CPU time that is not idle. That includes the kernel's work
// on packets, and stolen time. It is not safe for concurrent use.
type cpuUtilizationMeter struct {
	lastReading time.Time
	totals      procfs.CPUStat
	utilization float64
}

// getUtilization returns 0 on a system without /proc/stat.
func (m *cpuUtilizationMeter) getUtilization() float64 {
	if time.Since(m.lastReading) >= cpuUtilizationInterval {
		m.lastReading = time.Now()
		if totals, err := readCPUTotals(); err == nil {
			m.recordTotals(totals)
		}
	}
	return m.utilization
}

func (m *cpuUtilizationMeter) recordTotals(totals procfs.CPUStat) {
	previous := m.totals
	m.totals = totals
	demanded := max(0, sumCPUDemand(totals)-sumCPUDemand(previous))
	idle := max(0, totals.Idle+totals.Iowait-previous.Idle-previous.Iowait)
	if sumCPUDemand(previous) > 0 && demanded+idle > 0 {
		m.utilization = cpuUtilizationDecay*m.utilization + (1-cpuUtilizationDecay)*demanded/(demanded+idle)
	}
}

func readCPUTotals() (procfs.CPUStat, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}, err
	}
	stat, err := system.Stat()
	return stat.CPUTotal, err
}

func sumCPUDemand(cpu procfs.CPUStat) float64 {
	return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
}
