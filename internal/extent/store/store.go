// Package store serves the extent replicas on one node's disks.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/blockcache"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// maxReadSize is the stored size of the largest payload.
	maxReadSize = extent.MaxSegmentSize + extent.MaxSegmentSize/extent.BlockSize*extent.ChecksumSize
	// maxReplicaLength keeps the offsets of requests far from overflow.
	maxReplicaLength = 1 << 40
)

// Config configures a Store. The fields from Cache on are optional.
type Config struct {
	Transport *rpc.Transport
	View      *topology.View
	// Table is consulted before a replica is deleted.
	Table extent.Table
	// IsDeletionSuspended, if not nil, reports whether the node may hold records that Table's history lacks.
	// They may reference any replica.
	IsDeletionSuspended func() bool
	// Cache is the node's block cache, from which the store answers other nodes too.
	Cache *blockcache.Cache
	// MaxOpenFilesPerDisk lowers the concurrency of each disk, if it is below what that needs. Zero means no limit.
	MaxOpenFilesPerDisk int
	// RecentBytes bounds the memory for the latest appends of small objects. Negative means none, and 0 the share in Memory.
	RecentBytes int64
	Memory      *flow.Memory
	Throttle    *flow.Throttle
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Store serves the replicas on one node's disks. It is safe for concurrent use.
type Store struct {
	config Config
	client *extent.Client
	recent *blockcache.RecentAppends
	// relayWaiters maps a relayKey to its *relayWaiter, for at most relayTimeout.
	relayWaiters sync.Map

	fragments *fragmentServer

	appendedBytes, memoryReads, diskReads, restoredBytes, deletedReplicas prometheus.Counter

	ctx     context.Context
	cancel  context.CancelFunc
	readers sync.WaitGroup

	mutex   sync.RWMutex // Guards volumes, and orders additions to readers before Close.
	volumes map[topology.DiskID]*volume
}

// New registers the store's handlers. It has no disks at first.
func New(config Config) *Store {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Store{
		config:          config,
		client:          extent.NewClient(config.Transport, config.View).WithThrottle(config.Throttle),
		recent:          blockcache.NewRecentAppends(cmp.Or(config.RecentBytes, config.Memory.GetBudget().Shares[flow.ShareRecentAppends])),
		volumes:         make(map[topology.DiskID]*volume),
		appendedBytes:   extent.NewCounter(config.Registerer, "stored_bytes", "Bytes that writers appended to local disks."),
		memoryReads:     extent.NewCounter(config.Registerer, "memory_reads", "Reads that the store answered from memory."),
		diskReads:       extent.NewCounter(config.Registerer, "disk_reads", "Reads that the store answered from a file."),
		restoredBytes:   extent.NewCounter(config.Registerer, "restored_bytes", "Bytes that repair copied to local disks."),
		deletedReplicas: extent.NewCounter(config.Registerer, "deleted_replicas", "Replicas removed from local disks."),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	extent.AppendMethod.Handle(config.Transport, serveReplica(s, s.serveAppend))
	extent.RelayMethod.HandleSealed(config.Transport, s.serveRelay)
	extent.RelayResultMethod.HandleInline(config.Transport, s.serveRelayResult)
	extent.FenceMethod.Handle(config.Transport, serveReplica(s, s.serveFence))
	extent.DeleteMethod.Handle(config.Transport, serveReplica(s, s.serveDelete))
	extent.RestoreMethod.Handle(config.Transport, serveReplica(s, s.serveRestore))
	extent.LengthsMethod.Handle(config.Transport, s.serveLengths)
	extent.ReadMethod.HandleInline(config.Transport, s.serveRead)
	s.fragments = newFragmentServer(s)
	return s
}

// AddDisk serves the replicas in the directory "extents" of device under id.
func (s *Store) AddDisk(id topology.DiskID, device *disk.Disk) error {
	added, err := openVolume(device, s.config.MaxOpenFilesPerDisk)
	if err != nil {
		return fmt.Errorf("open the extents of disk %d: %w", id, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.volumes[id] = added
	return nil
}

// RemoveDisk makes later requests for id fail. It does not wait for the disk, which may be stalled.
func (s *Store) RemoveDisk(id topology.DiskID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.volumes, id)
}

// Close removes every disk and waits for the reads in progress. Closing the transport waits for the
// other requests.
func (s *Store) Close() {
	s.cancel()
	s.mutex.Lock()
	clear(s.volumes)
	s.mutex.Unlock()
	s.readers.Wait()
}

// GetRecentAppends returns the latest small appends to the store's disks.
func (s *Store) GetRecentAppends() *blockcache.RecentAppends { return s.recent }

func (s *Store) findVolume(id topology.DiskID) *volume {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.volumes[id]
}

var (
	errFenced     = errors.New("replica is fenced")
	errReferenced = errors.New("the replica may be referenced")
	errBusy       = errors.New("the read has not reached the device within its queue timeout")

	errDeletionDeferred = fmt.Errorf("%w: a diverged or excluded journal store may reference the file", extent.ErrUnavailable)
)

func getStatus(err error) extent.Status {
	switch {
	case err == nil:
		return extent.Status_STATUS_OK
	case errors.Is(err, extent.ErrUnavailable):
		return extent.Status_STATUS_UNAVAILABLE
	case errors.Is(err, disk.ErrFailed):
		return extent.Status_STATUS_DISK_FAILED
	case errors.Is(err, disk.ErrFull):
		return extent.Status_STATUS_DISK_FULL
	case errors.Is(err, fs.ErrNotExist):
		return extent.Status_STATUS_MISSING
	case errors.Is(err, errFenced):
		return extent.Status_STATUS_FENCED
	case errors.Is(err, errReferenced):
		return extent.Status_STATUS_REFERENCED
	case errors.Is(err, errBusy):
		return extent.Status_STATUS_BUSY
	case errors.Is(err, extent.ErrCorrupt):
		return extent.Status_STATUS_CORRUPT
	case errors.Is(err, extent.ErrOverloaded), errors.Is(err, flow.ErrQueueFull):
		return extent.Status_STATUS_OVERLOADED
	default:
		return extent.Status_STATUS_UNAVAILABLE
	}
}

type replicaRequest interface {
	GetDisk() uint32
	GetExtentId() uint64
}

// serveReplica adapts an operation that needs exclusive access to one replica.
func serveReplica[Request replicaRequest](
	s *Store, serve func(context.Context, *volume, Request, *extent.ReplicaResponse) error,
) func(context.Context, rpc.Peer, Request) (*extent.ReplicaResponse, error) {
	return func(ctx context.Context, _ rpc.Peer, request Request) (*extent.ReplicaResponse, error) {
		response := &extent.ReplicaResponse{}
		target := s.findVolume(request.GetDisk())
		response.Status = getStatus(target.runExclusive(ctx, extent.ID(request.GetExtentId()), func() error {
			return serve(ctx, target, request, response)
		}))
		return response, nil
	}
}

func checkAligned(offset, length uint64) error {
	if offset%extent.Alignment != 0 || length%extent.Alignment != 0 || max(offset, length) > maxReplicaLength {
		return fmt.Errorf("offset %d and length %d must be multiples of %d, and at most %d", offset, length, extent.Alignment, uint64(maxReplicaLength))
	}
	return nil
}

func (s *Store) serveAppend(ctx context.Context, target *volume, request *extent.AppendRequest, _ *extent.ReplicaResponse) error {
	if err := checkAligned(request.Offset, uint64(len(request.Data))); err != nil {
		return err
	}
	class, purpose := getAppendClass(request), purposeEvacuation
	if !request.Background {
		purpose = purposeClient
		s.config.Throttle.AddClientBytes(len(request.Data))
	}
	if request.Background && !request.SkipThrottle {
		if err := s.config.Throttle.Wait(ctx, flow.DirectionIn, len(request.Data)); err != nil {
			return err
		}
	}
	startedAt := time.Now()
	if err := target.scheduler.Run(ctx, class, func() error {
		return target.appendBatch(class, extent.ID(request.ExtentId), int64(request.Offset), request.Data, purpose)
	}); err != nil {
		return err
	}
	s.appendedBytes.Add(float64(len(request.Data)))
	if request.KeepInMemory {
		s.config.Throttle.Observe(flow.SignalDiskWrite, time.Since(startedAt))
		s.recent.Add(extent.ID(request.ExtentId), request.Offset, request.Data)
	}
	return nil
}

func (s *Store) serveFence(ctx context.Context, target *volume, request *extent.ReplicaRequest, response *extent.ReplicaResponse) error {
	return target.scheduler.Run(ctx, flow.ClassSmallWrite, func() (err error) {
		response.Length, err = target.fence(extent.ID(request.ExtentId))
		if err == nil && s.findVolume(request.Disk) != target {
			return disk.ErrFailed // The volume that replaced target may have opened the replica before the fence existed.
		}
		return err
	})
}

func (s *Store) serveLengths(ctx context.Context, _ rpc.Peer, request *extent.LengthsRequest) (*extent.LengthsResponse, error) {
	response := &extent.LengthsResponse{Lengths: make([]uint64, len(request.ExtentIds))}
	target := s.findVolume(request.Disk)
	err := target.checkUsable()
	if err == nil {
		err = target.scheduler.Run(ctx, flow.ClassSmallRead, func() (err error) {
			for index := 0; index < len(request.ExtentIds) && err == nil; index++ {
				response.Lengths[index], err = target.getLength(extent.ID(request.ExtentIds[index]))
			}
			return err
		})
	}
	response.Status = getStatus(err)
	return response, nil
}

// serveDelete reads the row while it has exclusive access to the replica. Repair lists a disk in the
// row before it restores the replica, so even a delayed request cannot delete a copy that counts (I12).
func (s *Store) serveDelete(ctx context.Context, target *volume, request *extent.ReplicaRequest, response *extent.ReplicaResponse) error {
	id := extent.ID(request.ExtentId)
	row, err := s.lookUpRow(ctx, id)
	if err != nil {
		return err
	}
	if row != nil && row.GetLayout().NeedsFile(row, request.Disk) {
		return errReferenced
	}
	if response.IsDeferred = s.isDeletionDeferred(id); response.IsDeferred {
		return errDeletionDeferred
	}
	err = target.scheduler.Run(ctx, flow.ClassBackground, func() error { return target.remove(id, request.DeletableLength) })
	if err == nil {
		target.unreferencedLengths.Delete(id)
		s.deletedReplicas.Inc()
	} else if row == nil {
		// With a row, the proof is that other copies exist, which can stop being true.
		target.unreferencedLengths.Store(id, request.DeletableLength)
	}
	return err
}

// lookUpRow returns nil for an absent row.
func (s *Store) lookUpRow(ctx context.Context, id extent.ID) (*extent.Row, error) {
	ctx, cancel := context.WithTimeout(ctx, extent.TableTimeout)
	defer cancel()
	row, err := s.config.Table.GetExtent(ctx, id)
	if err != nil && !errors.Is(err, extent.ErrNotFound) {
		return nil, errors.Join(extent.ErrUnavailable, err)
	}
	return row, nil
}

// isDeletionDeferred must follow lookUpRow, so that it covers the history from which the row was read.
func (s *Store) isDeletionDeferred(id extent.ID) bool {
	isHeld := s.config.View.IsDeletionHeld(id.Epoch()) && !failpoint.IsEnabled("delete-despite-hold")
	return isHeld || s.config.IsDeletionSuspended != nil && s.config.IsDeletionSuspended()
}

// ListDisks returns the disks that the store serves.
func (s *Store) ListDisks() map[topology.DiskID]*disk.Disk {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	disks := make(map[topology.DiskID]*disk.Disk)
	for id, source := range s.volumes {
		disks[id] = source.device
	}
	return disks
}

// ListExtents returns the extents that have a replica or a fence on a local disk, in ascending order.
func (s *Store) ListExtents(ctx context.Context, id topology.DiskID) ([]extent.ID, error) {
	return s.findVolume(id).listExtents(ctx)
}

// ListReplicas is ListExtents for all local disks that answer. unlistedDiskCount leaves out the failed disks,
// whose replicas repair replaces.
func (s *Store) ListReplicas(ctx context.Context) (replicas []extent.Replica, unlistedDiskCount uint64) {
	for diskID, device := range s.ListDisks() {
		ids, err := s.ListExtents(ctx, diskID)
		if err != nil && device.Err() == nil {
			unlistedDiskCount++
			s.config.Logger.Debug("cannot list extents", "disk", diskID, "error", err)
		}
		for _, id := range ids {
			replicas = append(replicas, extent.Replica{Extent: id, Disk: diskID})
		}
	}
	return replicas, unlistedDiskCount
}

// InspectReplica returns the length of a local replica between two appends, and the length of the prefix that a
// failed deletion has proven unreferenced since the process started.
func (s *Store) InspectReplica(ctx context.Context, replica extent.Replica) (length, unreferencedLength uint64, err error) {
	source := s.findVolume(replica.Disk)
	err = source.runExclusive(ctx, replica.Extent, func() (err error) {
		if value, found := source.unreferencedLengths.Load(replica.Extent); found {
			unreferencedLength = value.(uint64)
		}
		length, err = source.getLength(replica.Extent)
		return err
	})
	return length, unreferencedLength, err
}

// serveRead answers from memory on the connection's goroutine, and from a file on another.
func (s *Store) serveRead(_ rpc.Peer, request *extent.ReadRequest, reply func(*extent.ReplicaResponse, error)) {
	if request.Length > maxReadSize || request.Offset > maxReplicaLength {
		reply(nil, fmt.Errorf("cannot read %d bytes at offset %d", request.Length, request.Offset))
		return
	}
	if request.SliceLength > 0 && len(request.WriteId) == len(extent.WriteID{}) {
		reply = replyWithSlice(request, reply)
	}
	if !request.Background && s.readMemory(request, reply) {
		s.memoryReads.Inc()
		return
	}
	source := s.beginRead(request.Disk)
	if source == nil {
		reply(&extent.ReplicaResponse{Status: extent.Status_STATUS_DISK_FAILED}, nil)
		return
	}
	s.config.Transport.RunOnWorker(func() {
		defer s.readers.Done()
		if err := s.readFile(source, request, func(data []byte) { reply(&extent.ReplicaResponse{Data: data}, nil) }); err != nil {
			reply(&extent.ReplicaResponse{Status: getStatus(err)}, nil)
		}
	})
}

// beginRead returns nil if the node does not have the disk. Otherwise the caller must call s.readers.Done.
func (s *Store) beginRead(id topology.DiskID) *volume {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	source := s.volumes[id]
	if source != nil {
		s.readers.Add(1)
	}
	return source
}

// replyWithSlice replaces an intact block by its requested slice. A damaged one is sent whole, for the reader to report.
func replyWithSlice(request *extent.ReadRequest, reply func(*extent.ReplicaResponse, error)) func(*extent.ReplicaResponse, error) {
	return func(response *extent.ReplicaResponse, err error) {
		seed := extent.GetBlockSeed(extent.WriteID(request.WriteId), int64(request.BlockIndex))
		if slice, isIntact := extent.AppendSlice(nil, response.GetData(), seed, int(request.SliceStart), int(request.SliceLength)); isIntact {
			response.Data = slice
		}
		reply(response, err)
	}
}

func (s *Store) readMemory(request *extent.ReadRequest, reply func(*extent.ReplicaResponse, error)) bool {
	if s.recent.Read(extent.ID(request.ExtentId), request.Offset, int(request.Length), func(data []byte) { reply(&extent.ReplicaResponse{Data: data}, nil) }) {
		return true
	}
	if len(request.WriteId) != len(extent.WriteID{}) {
		return false
	}
	writeID, blockIndex := extent.WriteID(request.WriteId), int64(request.BlockIndex)
	block, found := s.config.Cache.Get(writeID, blockIndex)
	if found {
		buffer := getAlignedBuffer(len(block) + extent.ChecksumSize)
		defer putAlignedBuffer(buffer)
		reply(&extent.ReplicaResponse{Data: extent.AppendUnit((*buffer)[:0], extent.GetBlockSeed(writeID, blockIndex), block)}, nil)
	}
	return found
}

// readFile calls consume exactly if it returns nil.
func (s *Store) readFile(source *volume, request *extent.ReadRequest, consume func([]byte)) error {
	if err := source.checkUsable(); err != nil {
		return err
	}
	s.diskReads.Inc()
	id, offset, length := extent.ID(request.ExtentId), int64(request.Offset), int(request.Length)
	if request.Background {
		return s.readBackground(s.ctx, source, id, offset, length, request.IsRepair, func(data []byte, _ bool) { consume(data) })
	}
	// Small reads use the page cache, because other gateways tend to read the same object. Filling it
	// with large reads would cost more than reading them again.
	class := getReadClass(length, request.IsLarge)
	return source.runRead(s.ctx, class, request.QueueTimeoutMs, func(ctx context.Context) error {
		return source.read(ctx, class, id, offset, length, class == flow.ClassLarge, func(data []byte, _ bool) error {
			if len(data) < length {
				return fs.ErrNotExist
			}
			consume(data)
			return nil
		})
	})
}

// runRead runs read in the queue of class. With a queueTimeoutMs other than 0, it returns errBusy if read has not reached the device by then.
func (v *volume) runRead(ctx context.Context, class flow.Class, queueTimeoutMs uint32, read func(context.Context) error) error {
	if queueTimeoutMs == 0 || failpoint.IsEnabled("ignore-queue-timeout") {
		return v.scheduler.Run(ctx, class, func() error { return read(ctx) })
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(queueTimeoutMs)*time.Millisecond)
	defer cancel()
	err := v.scheduler.Run(ctx, class, func() error { return read(ctx) })
	if errors.Is(err, context.DeadlineExceeded) {
		return errBusy
	}
	return err
}

// readBackground reads from the medium, and treats an absent replica as an empty one.
func (s *Store) readBackground(
	ctx context.Context, source *volume, id extent.ID, offset int64, length int, isRepair bool,
	consume func(data []byte, hasUnreadableSector bool),
) error {
	ctx, cancel := context.WithTimeout(ctx, extent.BackgroundReadTimeout)
	defer cancel()
	if err := s.config.Throttle.GetLimiter(isRepair).Wait(ctx, flow.DirectionOut, length); err != nil {
		return err
	}
	err := source.scheduler.Run(ctx, flow.ClassBackground, func() error {
		return source.read(ctx, flow.ClassBackground, id, offset, length, true, func(data []byte, hasUnreadableSector bool) error {
			consume(data, hasUnreadableSector)
			return nil
		})
	})
	if errors.Is(err, fs.ErrNotExist) {
		consume(nil, false)
		return nil
	}
	return err
}
