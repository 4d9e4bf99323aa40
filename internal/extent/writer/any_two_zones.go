package writer

import (
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// Option A: an extent has two disks in each of three zones, and an append succeeds once any two zones have it. The third
// zone gets the bytes when the append is slow, and otherwise every extent.AsyncReplicaDelay.
//
// This prototype is only for measurement. The row does not list the sixth disk, the seal does not know that a write disk
// can lack acknowledged bytes, and no disk is ever replaced.

// sixDiskExtent is one extent of a twoZoneStream.
type sixDiskExtent struct {
	*openExtent
	signal chan struct{}

	mutex sync.Mutex
	// disks has the two of each zone next to each other.
	disks [6]struct {
		id                topology.DiskID
		requested, synced uint64
		isInFlight        bool
	}
	// backlog has the bytes from backlogOffset, which some disk lacks.
	backlog       []byte
	backlogOffset uint64
}

// requestZone has both disks of zone brought up to the end of the backlog.
func (e *sixDiskExtent) requestZone(zone int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index := 2 * zone; index < 2*zone+2; index++ {
		e.disks[index].requested = e.backlogOffset + uint64(len(e.backlog))
		e.sendLocked(index)
	}
}

func (e *sixDiskExtent) sendLocked(index int) {
	disk := &e.disks[index]
	if disk.isInFlight || disk.synced >= disk.requested {
		return
	}
	disk.isInFlight = true
	end := min(disk.requested, disk.synced+extent.MaxSegmentSize)
	request := &extent.AppendRequest{ExtentId: e.row.Id, Offset: disk.synced, Data: e.backlog[disk.synced-e.backlogOffset : end-e.backlogOffset], KeepInMemory: true}
	e.writer.metrics.replicaAppends.Inc()
	e.writer.sendAppend([]topology.DiskID{disk.id}, request, rpc.ClassData, func(_ topology.DiskID, err error) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if err == nil {
			disk.isInFlight, disk.synced = false, end
			e.sendLocked(index)
			if e.disks[index^1].synced >= end {
				flow.Notify(e.signal)
			}
		}
	})
}

func (e *sixDiskExtent) addBatch(data []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	synced := e.disks[0].synced
	for _, disk := range e.disks {
		synced = min(synced, disk.synced)
	}
	if synced > e.backlogOffset {
		e.backlog, e.backlogOffset = slices.Delete(e.backlog, 0, int(synced-e.backlogOffset)), synced
	}
	e.backlog = append(e.backlog, data...)
}

func (e *sixDiskExtent) listCompleteZones(length uint64) (zones []int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for zone := range topology.ZoneCount {
		if min(e.disks[2*zone].synced, e.disks[2*zone+1].synced) >= length {
			zones = append(zones, zone)
		}
	}
	return zones
}

func (w *Writer) openSixDiskExtent() *sixDiskExtent {
	for w.ctx.Err() == nil {
		if target, err := w.allocator.exchange(nil, nil, false); err == nil {
			target.firstAppendAt = time.Now()
			opened := &sixDiskExtent{openExtent: target, signal: make(chan struct{}, 1)}
			sixth := extent.Replicated.ChooseRepairDisk(w.config.View.Snapshot(), target.row.Disks, func(*topology.Node, *topology.Disk) int { return 0 })
			for index, disk := range append(slices.Clone(target.row.Disks), sixth) {
				opened.disks[index].id = disk
			}
			return opened
		}
		time.Sleep(retryInterval)
	}
	return nil
}

// runTwoZoneStream is an alternative to the append stream for small bodies.
func (w *Writer) runTwoZoneStream() {
	defer w.twoZoneQueue.close()
	var current *sixDiskExtent
	var data []byte
	var lastFlush time.Time
	policy, zones, timer := newHedgePolicy(&smallProfile), []int{0, 1}, time.NewTimer(0)
	for w.ctx.Err() == nil {
		if current != nil && (time.Since(lastFlush) >= extent.AsyncReplicaDelay || current.isExhausted()) {
			for zone := range topology.ZoneCount {
				current.requestZone(zone)
			}
			if lastFlush = time.Now(); current.isExhausted() {
				current.retire()
				current = nil
			}
		}
		if dueAt, isWaiting := w.twoZoneQueue.getDueTime(); !isWaiting || time.Now().Before(dueAt) {
			if timer.Reset(extent.AsyncReplicaDelay); isWaiting {
				timer.Reset(time.Until(dueAt))
			}
			select {
			case <-w.twoZoneQueue.signal:
			case <-timer.C:
			case <-w.ctx.Done():
			}
			continue
		}
		if current == nil {
			if current, zones = w.openSixDiskExtent(), []int{0, 1}; current == nil {
				return
			}
		}
		requests := w.twoZoneQueue.take(nil, smallProfile.maxBatchBytes)
		data = data[:0]
		for _, request := range requests {
			data = extent.AppendFrame(data, &request.owner, request.start, request.blocks)
		}
		data = extent.PadBatch(data)
		extent.StampBatch(data, extent.ID(current.row.Id), current.length)
		current.addBatch(data)
		offset, startedAt := current.length, time.Now()
		current.length += uint64(len(data))
		current.requestZone(zones[0])
		current.requestZone(zones[1])
		timer.Reset(max(policy.hedgeDelay, minHedgeDelay))
		for len(current.listCompleteZones(current.length)) < 2 && w.ctx.Err() == nil {
			select {
			case <-current.signal:
			case <-timer.C:
				current.requestZone(3 - zones[0] - zones[1])
				w.metrics.hedges.Inc()
			case <-w.ctx.Done():
			}
		}
		if zones = current.listCompleteZones(current.length); len(zones) < 2 {
			return
		}
		policy.addSample(time.Since(startedAt), len(data))
		w.metrics.batches.Inc()
		current.references.Add(int64(len(requests)))
		for _, request := range requests {
			segment := &extent.Segment{ExtentId: current.row.Id, Offset: offset, Length: uint32(request.length), Disks: current.row.Disks}
			current.sampler.add(&request.owner, offset, uint64(request.getFrameSize()))
			if offset += uint64(request.getFrameSize()); !request.completeRequest(segment, current.openExtent, nil) {
				current.release()
			}
		}
	}
}
