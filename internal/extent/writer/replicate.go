package writer

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/health"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/internal/xp"
)

// A large append crosses to each other zone once: the node of the zone's first disk relays it to the second. Each disk
// still has its own result, so that a slow disk is not confused with its relay. See journal/decisions/append-relay.md.
const (
	// minRelayedBytes is the size from which the relay's hop costs less than sending two more copies.
	minRelayedBytes = 128 << 10
	// An append goes directly to a disk whose relay has reported nothing after relayTimeoutFactor times the latency of
	// the latest response, and at least minRelayTimeout. The response that follows a bypass is late too, and the
	// append stream hedges at four times its latency, so a longer minimum would delay the hedge.
	minRelayTimeout    = 80 * time.Millisecond
	relayTimeoutFactor = 2
	// It also waits for meanRelayFactor times the mean latency of relays, because a bypass adds to an overload.
	meanRelayFactor = 3
)

// sendAppend sends request to each of disks, and returns at once. It overwrites request.Disk, and retains neither
// request nor its data. onResult runs once for each disk, never on the calling goroutine, and must not block.
func (w *Writer) sendAppend(disks []topology.DiskID, request *extent.AppendRequest, class rpc.Class, onResult func(topology.DiskID, error)) {
	if (class == rpc.ClassBulk || xp.Get("seal", 0) > 0) && len(request.Data) >= 64<<10 {
		w.sendLargeAppend(disks, request, onResult)
		return
	}
	for _, disk := range disks {
		request.Disk = disk
		extent.AppendMethod.WithClass(class).Go(w.config.Transport, w.client.FindAddress(disk), request, appendTimeout,
			func(response *extent.ReplicaResponse, err error) {
				onResult(disk, extent.CheckStatus(disk, response.GetStatus(), err))
			})
	}
}

// largeAppend is one append to several disks, with one ciphertext for all.
type largeAppend struct {
	writer    *Writer
	startedAt time.Time
	onResult  func(topology.DiskID, error)

	mutex sync.Mutex // Guards the fields below.
	// relayed has the disks for which a relay's report is awaited. The other fields are in use while it has any.
	relayed []topology.DiskID
	// header is the request without its data, which only sealed has.
	header *extent.AppendRequest
	sealed rpc.SealedData
	timer  *time.Timer
}

func (w *Writer) sendLargeAppend(disks []topology.DiskID, request *extent.AppendRequest, onResult func(topology.DiskID, error)) {
	a := &largeAppend{writer: w, startedAt: time.Now(), onResult: onResult}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sealed.Seal(request.Data)
	data := request.Data
	request.Data = nil
	a.header, request.Data = request.CloneVT(), data
	for index := 0; index < len(disks); index++ {
		request.Disk, request.RelayDisk, request.RelayToken = disks[index], 0, 0
		if index+1 < len(disks) && xp.Get("seal", 0) != 1 && w.canRelay(disks[index], disks[index+1], a.startedAt) {
			index++
			request.RelayDisk, request.RelayToken = disks[index], rand.Uint64()
			a.requestRelayResultLocked(request)
			w.metrics.relayedBytes.Add(float64(len(data)))
		}
		a.sendLocked(request, &a.sealed)
	}
	request.RelayDisk, request.RelayToken = 0, 0
	a.releaseIfDoneLocked()
}

// canRelay reports whether two disks share another zone, and the first is not known to delay the second.
func (w *Writer) canRelay(relay, target topology.DiskID, now time.Time) bool {
	snapshot := w.config.View.Snapshot()
	_, relayNode := snapshot.FindDisk(relay)
	_, targetNode := snapshot.FindDisk(target)
	return snapshot.Supports(topology.FeatureAppendRelay) && relayNode.GetZone() == targetNode.GetZone() &&
		relayNode.GetZone() != w.config.View.Self().GetZone() && w.health.GetCondition(relay, now) == health.Healthy
}

// requestRelayResultLocked must precede the append. Its callback runs on a connection's reader, which can wait for the mutex
// because no holder of that blocks.
func (a *largeAppend) requestRelayResultLocked(request *extent.AppendRequest) {
	disk, address := request.RelayDisk, a.writer.client.FindAddress(request.Disk)
	a.relayed = append(a.relayed, disk)
	extent.RelayResultMethod.Go(a.writer.config.Transport, address, &extent.RelayResultRequest{Token: request.RelayToken}, appendTimeout,
		func(response *extent.ReplicaResponse, err error) {
			if err != nil {
				go a.bypassRelay(disk)
				return
			}
			// One stalled relay must not delay the bypass of the next.
			a.writer.relayLatency.AddSample(min(time.Since(a.startedAt), minRelayTimeout+meanRelayFactor*a.writer.relayLatency.Get()), 8)
			if a.takeRelayedDisk(disk) {
				a.reportResult(disk, extent.CheckStatus(disk, response.Status, nil))
			}
		})
}

func (a *largeAppend) sendLocked(request *extent.AppendRequest, sealed *rpc.SealedData) {
	method, disk, relayDisk := extent.AppendMethod.WithClass(rpc.ClassBulk), request.Disk, request.RelayDisk
	if relayDisk != 0 {
		method = extent.RelayMethod
	}
	method.GoSealed(a.writer.config.Transport, a.writer.client.FindAddress(disk), request, sealed, appendTimeout, func(response *extent.ReplicaResponse, err error) {
		if err == nil && failpoint.IsEnabled("count-relay-twice") && a.takeRelayedDisk(relayDisk) {
			a.onResult(relayDisk, nil)
		}
		a.reportResult(disk, extent.CheckStatus(disk, response.GetStatus(), err))
	})
}

// reportResult passes on the result of disk, and gives the remaining relays a time in proportion to its latency.
func (a *largeAppend) reportResult(disk topology.DiskID, err error) {
	a.onResult(disk, err)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.relayed) == 0 {
		return
	}
	delay := time.Until(a.startedAt.Add(max(minRelayTimeout, relayTimeoutFactor*time.Since(a.startedAt), meanRelayFactor*a.writer.relayLatency.Get())))
	if a.timer == nil {
		a.timer = time.AfterFunc(delay, func() { a.bypassRelay(0) })
	} else {
		a.timer.Reset(delay)
	}
}

// bypassRelay sends the append directly to disk, or to every disk if that is 0, unless its relay has reported its result.
// The relay's copy may arrive too, and then rewrites the same bytes (I10).
func (a *largeAppend) bypassRelay(disk topology.DiskID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var sealed rpc.SealedData
	defer sealed.Release()
	a.relayed = slices.DeleteFunc(a.relayed, func(relayed topology.DiskID) bool {
		if disk != 0 && disk != relayed {
			return false
		}
		if a.header.Disk = relayed; a.header.Data == nil {
			a.header.Data = a.sealed.Decrypt()
		}
		a.writer.metrics.bypassedRelays.Inc()
		a.sendLocked(a.header, &sealed)
		return true
	})
	a.releaseIfDoneLocked()
}

// takeRelayedDisk reports whether the result of disk was still awaited from its relay.
func (a *largeAppend) takeRelayedDisk(disk topology.DiskID) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index := slices.Index(a.relayed, disk)
	if index >= 0 {
		a.relayed = slices.Delete(a.relayed, index, index+1)
		a.releaseIfDoneLocked()
	}
	return index >= 0
}

func (a *largeAppend) releaseIfDoneLocked() {
	if len(a.relayed) > 0 {
		return
	}
	a.sealed.Release()
	if a.timer != nil {
		a.timer.Stop()
	}
}
