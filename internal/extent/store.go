package extent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	defaultRecentBytes = 64 << 20
	// maxReadSize is the stored size of the largest payload.
	maxReadSize = MaxSegmentSize + MaxSegmentSize/BlockSize*checksumSize
	// maxReplicaLength keeps the offsets of requests far from overflow.
	maxReplicaLength = 1 << 40
)

// StoreConfig configures a Store. The fields from Cache on are optional.
type StoreConfig struct {
	Transport *rpc.Transport
	View      *topology.View
	// Table is consulted before a replica is deleted.
	Table Table
	// Cache is the node's block cache, from which the store answers other nodes too.
	Cache *Cache
	// MaxOpenFilesPerDisk lowers the concurrency of each disk, if it is below what that needs. Zero means no limit.
	MaxOpenFilesPerDisk int
	// RecentBytes bounds the memory for the latest appends of small objects. Negative means none.
	RecentBytes int64
	Throttle    *Throttle
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Store serves the replicas on one node's disks. It is safe for concurrent use.
type Store struct {
	config StoreConfig
	client *Client
	recent *recentAppends

	appendedBytes, memoryReads, diskReads, restoredBytes, deletedReplicas prometheus.Counter

	ctx     context.Context
	cancel  context.CancelFunc
	readers sync.WaitGroup

	mutex   sync.RWMutex // Guards volumes, and orders additions to readers before Close.
	volumes map[topology.DiskID]*volume
}

// NewStore registers the store's handlers. It has no disks at first.
func NewStore(config StoreConfig) *Store {
	config.Logger = getLogger(config.Logger)
	s := &Store{
		config:          config,
		client:          NewClient(config.Transport, config.View).WithThrottle(config.Throttle),
		recent:          newRecentAppends(cmp.Or(config.RecentBytes, defaultRecentBytes)),
		volumes:         make(map[topology.DiskID]*volume),
		appendedBytes:   newCounter(config.Registerer, "stored_bytes", "Bytes that writers appended to local disks."),
		memoryReads:     newCounter(config.Registerer, "memory_reads", "Reads that the store answered from memory."),
		diskReads:       newCounter(config.Registerer, "disk_reads", "Reads that the store answered from a file."),
		restoredBytes:   newCounter(config.Registerer, "restored_bytes", "Bytes that repair copied to local disks."),
		deletedReplicas: newCounter(config.Registerer, "deleted_replicas", "Replicas removed from local disks."),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	appendMethod.Handle(config.Transport, serveReplica(s, s.serveAppend))
	fenceMethod.Handle(config.Transport, serveReplica(s, s.serveFence))
	deleteMethod.Handle(config.Transport, serveReplica(s, s.serveDelete))
	restoreMethod.Handle(config.Transport, serveReplica(s, s.serveRestore))
	lengthsMethod.Handle(config.Transport, s.serveLengths)
	readMethod.HandleInline(config.Transport, s.serveRead)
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

func (s *Store) findVolume(id topology.DiskID) *volume {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.volumes[id]
}

var (
	errFenced     = errors.New("replica is fenced")
	errReferenced = errors.New("the replica may be referenced")
)

func getStatus(err error) Status {
	switch {
	case err == nil:
		return Status_STATUS_OK
	case errors.Is(err, ErrUnavailable):
		return Status_STATUS_UNAVAILABLE
	case errors.Is(err, disk.ErrFailed):
		return Status_STATUS_DISK_FAILED
	case errors.Is(err, disk.ErrFull):
		return Status_STATUS_DISK_FULL
	case errors.Is(err, fs.ErrNotExist):
		return Status_STATUS_MISSING
	case errors.Is(err, errFenced):
		return Status_STATUS_FENCED
	case errors.Is(err, errReferenced):
		return Status_STATUS_REFERENCED
	case errors.Is(err, ErrCorrupt):
		return Status_STATUS_CORRUPT
	case errors.Is(err, ErrOverloaded):
		return Status_STATUS_OVERLOADED
	default:
		return Status_STATUS_UNAVAILABLE
	}
}

type replicaRequest interface {
	GetDisk() uint32
	GetExtentId() uint64
}

// serveReplica adapts an operation that needs exclusive access to one replica.
func serveReplica[Request replicaRequest](
	s *Store, serve func(context.Context, *volume, Request, *ReplicaResponse) error,
) func(context.Context, rpc.Peer, Request) (*ReplicaResponse, error) {
	return func(ctx context.Context, _ rpc.Peer, request Request) (*ReplicaResponse, error) {
		response := &ReplicaResponse{}
		target := s.findVolume(request.GetDisk())
		response.Status = getStatus(target.runExclusive(ctx, ID(request.GetExtentId()), func() error {
			return serve(ctx, target, request, response)
		}))
		return response, nil
	}
}

func checkAligned(offset, length uint64) error {
	if offset%alignment != 0 || length%alignment != 0 || max(offset, length) > maxReplicaLength {
		return fmt.Errorf("offset %d and length %d must be multiples of %d, and at most %d", offset, length, alignment, uint64(maxReplicaLength))
	}
	return nil
}

// IsTransient implements rpc.TransientRequest.
func (r *AppendRequest) IsTransient() bool { return true }

func (s *Store) serveAppend(ctx context.Context, target *volume, request *AppendRequest, _ *ReplicaResponse) error {
	if err := checkAligned(request.Offset, uint64(len(request.Data))); err != nil {
		return err
	}
	queue := target.writeQueue
	if request.Background {
		queue = target.backgroundQueue
	} else {
		s.config.Throttle.addClientBytes(len(request.Data))
	}
	if request.Background && !request.SkipThrottle {
		if err := s.config.Throttle.wait(ctx, directionIn, len(request.Data)); err != nil {
			return err
		}
	}
	startedAt := time.Now()
	if err := queue.run(ctx, func() error { return target.appendBatch(ID(request.ExtentId), int64(request.Offset), request.Data) }); err != nil {
		return err
	}
	s.appendedBytes.Add(float64(len(request.Data)))
	if request.KeepInMemory {
		s.config.Throttle.observe(signalDiskWrite, time.Since(startedAt))
		s.recent.add(ID(request.ExtentId), request.Offset, request.Data)
	}
	return nil
}

func (s *Store) serveFence(ctx context.Context, target *volume, request *ReplicaRequest, response *ReplicaResponse) error {
	return target.writeQueue.run(ctx, func() (err error) {
		response.Length, err = target.fence(ID(request.ExtentId))
		return err
	})
}

func (s *Store) serveLengths(ctx context.Context, _ rpc.Peer, request *LengthsRequest) (*LengthsResponse, error) {
	response := &LengthsResponse{Lengths: make([]uint64, len(request.ExtentIds))}
	target := s.findVolume(request.Disk)
	err := target.checkUsable()
	if err == nil {
		err = target.readQueue.run(ctx, func() (err error) {
			for index := 0; index < len(request.ExtentIds) && err == nil; index++ {
				response.Lengths[index], err = target.getLength(ID(request.ExtentIds[index]))
			}
			return err
		})
	}
	response.Status = getStatus(err)
	return response, nil
}

// serveDelete reads the row while it has exclusive access to the replica. Repair lists a disk in the
// row before it restores the replica, so even a delayed request cannot delete a copy that counts (I12).
func (s *Store) serveDelete(ctx context.Context, target *volume, request *ReplicaRequest, _ *ReplicaResponse) error {
	id := ID(request.ExtentId)
	lookupContext, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	row, err := s.config.Table.GetExtent(lookupContext, id)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return errors.Join(ErrUnavailable, err)
	}
	if slices.Contains(row.GetDisks(), request.Disk) || slices.Contains(row.GetUnexaminedDisks(), request.Disk) {
		return errReferenced
	}
	err = target.backgroundQueue.run(ctx, func() error { return target.remove(id, request.DeletableLength) })
	if err == nil {
		target.unreferencedLengths.Delete(id)
		s.deletedReplicas.Inc()
	} else if row == nil {
		// With a row, the proof is that other copies exist, which can stop being true.
		target.unreferencedLengths.Store(id, request.DeletableLength)
	}
	return err
}

// Replica names the copy of an extent on one disk.
type Replica struct {
	Extent ID
	Disk   topology.DiskID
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
func (s *Store) ListExtents(ctx context.Context, id topology.DiskID) ([]ID, error) {
	return s.findVolume(id).listExtents(ctx)
}

// ListReplicas is ListExtents for all local disks that answer.
func (s *Store) ListReplicas(ctx context.Context) []Replica {
	var replicas []Replica
	for diskID := range s.ListDisks() {
		ids, err := s.ListExtents(ctx, diskID)
		if err != nil {
			s.config.Logger.Debug("cannot list extents", "disk", diskID, "error", err)
		}
		for _, id := range ids {
			replicas = append(replicas, Replica{id, diskID})
		}
	}
	return replicas
}

// InspectReplica returns the length of a local replica between two appends, and the length of the prefix that a
// failed deletion has proven unreferenced since the process started.
func (s *Store) InspectReplica(ctx context.Context, replica Replica) (length, unreferencedLength uint64, err error) {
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
func (s *Store) serveRead(_ rpc.Peer, request *ReadRequest, reply func(*ReplicaResponse, error)) {
	if request.Length > maxReadSize || request.Offset > maxReplicaLength {
		reply(nil, fmt.Errorf("cannot read %d bytes at offset %d", request.Length, request.Offset))
		return
	}
	if !request.Background && s.readMemory(request, reply) {
		s.memoryReads.Inc()
		return
	}
	s.mutex.RLock()
	source := s.volumes[request.Disk]
	if source != nil {
		s.readers.Add(1)
	}
	s.mutex.RUnlock()
	if source == nil {
		reply(&ReplicaResponse{Status: Status_STATUS_DISK_FAILED}, nil)
		return
	}
	go func() {
		defer s.readers.Done()
		if err := s.readFile(source, request, func(data []byte) { reply(&ReplicaResponse{Data: data}, nil) }); err != nil {
			reply(&ReplicaResponse{Status: getStatus(err)}, nil)
		}
	}()
}

func (s *Store) readMemory(request *ReadRequest, reply func(*ReplicaResponse, error)) bool {
	if s.recent.read(ID(request.ExtentId), request.Offset, int(request.Length), func(data []byte) { reply(&ReplicaResponse{Data: data}, nil) }) {
		return true
	}
	if len(request.WriteId) != len(WriteID{}) {
		return false
	}
	writeID, blockIndex := WriteID(request.WriteId), int64(request.BlockIndex)
	block, found := s.config.Cache.Get(writeID, blockIndex)
	if found {
		buffer := getAlignedBuffer(len(block) + checksumSize)
		defer putAlignedBuffer(buffer)
		reply(&ReplicaResponse{Data: appendUnit((*buffer)[:0], getBlockSeed(writeID, blockIndex), block)}, nil)
	}
	return found
}

// readFile calls consume exactly if it returns nil.
func (s *Store) readFile(source *volume, request *ReadRequest, consume func([]byte)) error {
	if err := source.checkUsable(); err != nil {
		return err
	}
	s.diskReads.Inc()
	id, offset, length := ID(request.ExtentId), int64(request.Offset), int(request.Length)
	if request.Background {
		return s.readBackground(s.ctx, source, id, offset, length, func(data []byte, _ bool) { consume(data) })
	}
	// Small reads use the page cache, because other gateways tend to read the same object. Filling it
	// with large reads would cost more than reading them again.
	isDirect := length > maxSmallSize+alignment
	return source.readQueue.run(s.ctx, func() error {
		return source.read(id, offset, length, isDirect, func(data []byte, _ bool) error {
			if len(data) < length {
				return fs.ErrNotExist
			}
			consume(data)
			return nil
		})
	})
}

// readBackground reads from the medium, and treats an absent replica as an empty one.
func (s *Store) readBackground(ctx context.Context, source *volume, id ID, offset int64, length int, consume func(data []byte, hasUnreadableSector bool)) error {
	ctx, cancel := context.WithTimeout(ctx, backgroundReadTimeout)
	defer cancel()
	if err := s.config.Throttle.wait(ctx, directionOut, length); err != nil {
		return err
	}
	err := source.backgroundQueue.run(ctx, func() error {
		return source.read(id, offset, length, true, func(data []byte, hasUnreadableSector bool) error {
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
