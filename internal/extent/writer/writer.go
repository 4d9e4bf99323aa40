// Package writer appends object bytes to extents, and returns once they are durable (I9).
package writer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/tyto-store/tyto/internal/blockcache"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/health"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/md5lanes"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	defaultExtentSize = 256 << 20
	// defaultExtentAge bounds the time from an extent's first append until it is closed, so that
	// repair can complete a missing fifth copy within a minute (I9).
	defaultExtentAge = 30 * time.Second

	smallBudgetTimeout = time.Second
	bulkBudgetTimeout  = 30 * time.Second

	bulkStreamCount = 2
	closeTimeout    = time.Second
)

// Config configures a Writer. The fields from Cache on are optional.
type Config struct {
	Transport *rpc.Transport
	View      *topology.View
	Table     extent.Table
	Clock     clock.Clock
	// Incarnation identifies the process. The map may still name the previous one.
	Incarnation uint64
	// Cache receives the blocks of small bodies.
	Cache      *blockcache.Cache
	Throttle   *flow.Throttle
	Memory     *flow.Memory
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// An extent is closed when it reaches MaxExtentSize, or MaxExtentAge after its first append.
	MaxExtentSize int64
	MaxExtentAge  time.Duration
}

// Writer appends frames to extents that it alone writes. It is safe for concurrent use.
type Writer struct {
	config    Config
	client    *extent.Client
	health    *health.Tracker
	allocator *allocator
	metrics   writerMetrics
	digests   md5lanes.Group

	smallQueue, bulkQueue, backgroundQueue *appendQueue
	smallBudget, bulkBudget, slowBudget    *flow.Pool

	// relocationSlot admits one call of relocateRequests.
	relocationSlot *semaphore.Weighted

	// currentExtents has as its keys each *openExtent that has acknowledged bytes and is not retired.
	currentExtents sync.Map
	// hashedUploadCount is the number of running calls of WriteHashed.
	hashedUploadCount atomic.Int64
	// relayLatency is the time from a large append to the result of a disk that it was relayed to.
	relayLatency flow.MovingMean
	// rotationCount is the number of calls of RotateExtents.
	rotationCount atomic.Uint64
	// lastBulkAppend is when a batch of large bodies last became durable.
	lastBulkAppend atomic.Pointer[time.Time]

	// Append streams stop with ctx. Extents are closed under finishContext, which ends a little later.
	ctx, finishContext   context.Context
	cancel, cancelFinish context.CancelFunc
	workers, finishers   sync.WaitGroup
}

type writerMetrics struct {
	asyncReplicaLag                                           prometheus.Histogram
	batches, frames, bytes, failovers, abandonedAsyncReplicas prometheus.Counter
	relayedBytes, bypassedRelays                              prometheus.Counter
	hedges, duplicateFrames, fourCopyWrites                   prometheus.Counter
}

// New starts a writer, which allocates its standby extents in the background.
func New(config Config) *Writer {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.MaxExtentSize = cmp.Or(config.MaxExtentSize, defaultExtentSize)
	config.MaxExtentAge = cmp.Or(config.MaxExtentAge, defaultExtentAge)
	w := &Writer{
		config:          config,
		client:          extent.NewClient(config.Transport, config.View),
		smallQueue:      newAppendQueue(),
		bulkQueue:       newAppendQueue(),
		backgroundQueue: newAppendQueue(),
		smallBudget:     config.Memory.OpenPool(flow.ShareSmallWrites, config.Registerer),
		slowBudget:      config.Memory.OpenPool(flow.ShareSlowWrites, config.Registerer),
		bulkBudget:      config.Memory.OpenPool(flow.ShareLargeWrites, config.Registerer),
		relocationSlot:  semaphore.NewWeighted(1),
		metrics: writerMetrics{
			batches:                extent.NewCounter(config.Registerer, "written_batches", "Appends that four disks acknowledged."),
			frames:                 extent.NewCounter(config.Registerer, "written_frames", "Frames in those appends."),
			bytes:                  extent.NewCounter(config.Registerer, "written_bytes", "Bytes in those appends, with framing and padding."),
			failovers:              extent.NewCounter(config.Registerer, "write_failovers", "Appends that were repeated on a standby extent."),
			relayedBytes:           extent.NewCounter(config.Registerer, "relayed_bytes", "Bytes of appends that a node of another zone was asked to pass on."),
			bypassedRelays:         extent.NewCounter(config.Registerer, "bypassed_relays", "Appends that were sent directly after their relay had failed or was late."),
			hedges:                 extent.NewCounter(config.Registerer, "hedged_appends", "Appends that were among the slowest, and went to a second extent too."),
			duplicateFrames:        extent.NewCounter(config.Registerer, "duplicate_frames", "Written frames that no write needed any more."),
			fourCopyWrites:         extent.NewCounter(config.Registerer, "four_copy_writes", "Writes that did not get their fifth copy before they returned."),
			abandonedAsyncReplicas: extent.NewCounter(config.Registerer, "abandoned_fifth_copies", "Extents whose fifth copy was left to repair."),
			asyncReplicaLag: promauto.With(config.Registerer).NewHistogram(prometheus.HistogramOpts{
				Name:    "tyto_extent_fifth_copy_lag_seconds",
				Help:    "Time for which the oldest bytes of an append to the fifth copy had four copies.",
				Buckets: []float64{0.001, 0.005, 0.02, 0.1, 0.21, 0.25, 0.5, 1, 5},
			}),
		},
	}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	w.finishContext, w.cancelFinish = context.WithCancel(context.Background())
	w.health = health.NewTracker(w.client, config.View)
	w.allocator = newAllocator(w)
	w.workers.Go(w.allocator.run)
	w.workers.Go(newAppendStream(w, w.smallQueue, &smallProfile).run)
	w.workers.Go(newAppendStream(w, w.backgroundQueue, &backgroundProfile).run)
	for range bulkStreamCount {
		w.workers.Go(newAppendStream(w, w.bulkQueue, &bulkProfile).run)
	}
	return w
}

// Close fails pending writes, and spends up to a second on closing extents. Repair seals the rest.
func (w *Writer) Close() {
	w.cancel()
	timer := time.AfterFunc(closeTimeout, w.cancelFinish)
	defer timer.Stop()
	w.workers.Wait()
	w.finishers.Wait()
	w.cancelFinish()
}

// OldestEpoch returns a lower bound on the epoch of every extent that a write, now or later, may
// still be committed into.
func (w *Writer) OldestEpoch() uint32 { return w.allocator.getOldestEpoch() }

// RotateExtents makes the writer leave the extents that it is appending to within a second.
func (w *Writer) RotateExtents() { w.rotationCount.Add(1) }

// LeaveFencedExtents follows a commit that a shard has refused for its fence. It is RotateExtents, and also retires the
// standbys of earlier epochs, which outnumber the attempts of a write.
func (w *Writer) LeaveFencedExtents() {
	w.RotateExtents()
	epoch := w.config.View.Snapshot().Epoch
	w.allocator.dropStandbysIf(func(standby *openExtent) bool { return extent.ID(standby.row.Id).Epoch() < epoch })
}

// GetAcknowledgedLengths returns the length that each replica of the extents being appended to has synced, unless it is 0.
func (w *Writer) GetAcknowledgedLengths() map[extent.Replica]uint64 {
	lengths := make(map[extent.Replica]uint64)
	for key := range w.currentExtents.Range {
		current := key.(*openExtent)
		id := extent.ID(current.row.Id)
		for _, disk := range current.row.WriteDisks {
			lengths[extent.Replica{Extent: id, Disk: disk}] = current.acknowledgedLength.Load()
		}
		if length := current.asyncReplica.acknowledgedLength.Load(); length > 0 {
			lengths[extent.Replica{Extent: id, Disk: current.asyncReplica.disk}] = length
		}
	}
	return lengths
}

// GetLastBulkAppendTime returns when a batch of large bodies last became durable, or the zero time. It tells
// a write that waits for its turn from one that waits for an outage.
func (w *Writer) GetLastBulkAppendTime() time.Time {
	if last := w.lastBulkAppend.Load(); last != nil {
		return *last
	}
	return time.Time{}
}

// Written is a durable byte sequence (I9) that no record references yet.
type Written struct {
	Segments []*extent.Segment
	frames   []heldFrame
	// queue is not nil if it counts the write as in progress.
	queue *appendQueue
}

type heldFrame struct {
	extent *openExtent
	size   int
}

// Release must be called when the commit has ended, in any way. Until then the extents stay open,
// which keeps compaction away from them. Further calls do nothing.
func (w *Written) Release() {
	for _, frame := range w.frames {
		frame.extent.releaseFrame(frame.size)
	}
	if w.queue != nil {
		w.queue.endWrite()
	}
	w.frames, w.queue = nil, nil
}

// collect waits for requests. After an error it releases what they wrote.
func collect(ctx context.Context, requests []*appendRequest) (*Written, error) {
	written := &Written{}
	var firstError error
	for _, request := range requests {
		if firstError != nil && request.abandon() {
			continue
		}
		if err := request.wait(ctx); err != nil {
			firstError = cmp.Or(firstError, err)
			continue
		}
		written.Segments = append(written.Segments, request.segment)
		written.frames = append(written.frames, heldFrame{request.extent, request.getFrameSize()})
	}
	if firstError == nil {
		firstError = waitForFifthCopies(ctx, requests)
	}
	if firstError != nil {
		written.Release()
		return nil, firstError
	}
	return written, nil
}

func checkOwner(owner *extent.Owner) error {
	if len(owner.Key) > extent.MaxKeySize {
		return fmt.Errorf("key has %d bytes, and the limit is %d", len(owner.Key), extent.MaxKeySize)
	}
	return nil
}

// Relocate stores frames again at background priority, and returns one segment for each. It may
// use the space that foreground writes must leave free, so that a full cluster can compact.
func (w *Writer) Relocate(ctx context.Context, frames []*extent.Frame) (*Written, error) {
	requests := make([]*appendRequest, len(frames))
	for index, frame := range frames {
		requests[index] = w.backgroundQueue.submit(frame.Owner, frame.Start, slices.Collect(slices.Chunk(frame.Payload(), extent.BlockSize)))
	}
	return collect(ctx, requests)
}

// appendPaced sends a background batch to one disk in throttled pieces, because a whole frame would
// hold up foreground messages on a slow link. It does not modify batch.
func (w *Writer) appendPaced(ctx context.Context, disk topology.DiskID, batch *extent.AppendRequest) error {
	piece := &extent.AppendRequest{Disk: disk, ExtentId: batch.ExtentId, Offset: batch.Offset, Background: true}
	for piece.Data = range slices.Chunk(batch.Data, w.config.Throttle.GetTransferSize()) {
		if err := w.config.Throttle.Wait(ctx, flow.DirectionOut, len(piece.Data)); err != nil {
			return err
		}
		piece.SkipThrottle = w.config.Throttle.IsReclaiming()
		if _, err := extent.CallDisk(ctx, w.client, extent.AppendMethod.WithClass(rpc.ClassBackground), disk, piece, appendTimeout); err != nil {
			return err
		}
		piece.Offset += uint64(len(piece.Data))
	}
	return nil
}

func acquireBudget(ctx context.Context, budget *flow.Pool, byteCount int, timeout time.Duration) error {
	if budget.AcquireWithin(ctx, int64(byteCount), timeout) != nil {
		return errors.Join(extent.ErrOverloaded, ctx.Err())
	}
	return nil
}
