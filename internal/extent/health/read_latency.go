package health

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// A disk is slow for reads if its mean latency exceeds slowReadFactor times the median over all disks,
	// plus slowReadMargin. The mean over all disks would rise with the slow one.
	slowReadFactor = 3
	slowReadMargin = 2 * time.Millisecond
	// maxSampleFactor bounds one sample as a multiple of that limit, so that one outlier marks no disk.
	maxSampleFactor = 4
	// readProbeInterval is how often a slow disk gets a duplicate of a read that it would have served.
	readProbeInterval = 100 * time.Millisecond
	// estimateLifetime is how long the mean of a disk counts without a new sample.
	estimateLifetime = 10 * time.Second
)

// ReadLatencies estimates each disk's latency for small reads. It finds the slowness that is too mild or too
// intermittent for hedges to reveal. It is safe for concurrent use; racing updates may lose a sample.
type ReadLatencies struct {
	origin time.Time
	median flow.MovingMedian
	// disks maps a topology.DiskID to its *diskLatency.
	disks sync.Map
}

type diskLatency struct {
	mean flow.MovingMean
	// The times are nanoseconds from ReadLatencies.origin.
	sampledAt, probedAt atomic.Int64
}

// NewReadLatencies returns an estimator without samples.
func NewReadLatencies() *ReadLatencies { return &ReadLatencies{origin: time.Now()} }

func (l *ReadLatencies) findDisk(disk topology.DiskID) *diskLatency {
	found, _ := l.disks.Load(disk)
	latency, _ := found.(*diskLatency)
	return latency
}

func (l *ReadLatencies) getLimit() time.Duration {
	return slowReadFactor*l.median.Get() + slowReadMargin
}

// RecordRead takes a read of disk that was sent at sentAt and has just been answered.
func (l *ReadLatencies) RecordRead(disk topology.DiskID, sentAt time.Time) {
	sample := time.Since(sentAt)
	l.median.AddSample(sample)
	latency := l.findDisk(disk)
	if latency == nil {
		latency = new(diskLatency)
		l.disks.Store(disk, latency)
	}
	latency.mean.AddSample(min(sample, maxSampleFactor*l.getLimit()), 8)
	latency.sampledAt.Store(int64(sentAt.Sub(l.origin) + sample))
}

// GetSlowness returns 0 for a disk within the limit, and up to 3 for one that exceeds it.
func (l *ReadLatencies) GetSlowness(disk topology.DiskID, now time.Time) int {
	latency, limit := l.findDisk(disk), l.getLimit()
	if latency == nil || latency.mean.Get() < limit || now.Sub(l.origin)-time.Duration(latency.sampledAt.Load()) > estimateLifetime {
		return 0
	}
	return min(bits.Len64(uint64(latency.mean.Get()/limit)), 3)
}

// StartProbe reports whether a probe of disk is due, and if so counts it as sent.
func (l *ReadLatencies) StartProbe(disk topology.DiskID, now time.Time) bool {
	latency, elapsed := l.findDisk(disk), int64(now.Sub(l.origin))
	previous := latency.probedAt.Load()
	return elapsed-previous >= int64(readProbeInterval) && latency.probedAt.CompareAndSwap(previous, elapsed)
}
