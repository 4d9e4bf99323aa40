// Package reader selects replicas, hedges reads, and verifies every block (I11).
package reader

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/blockcache"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/health"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/flow"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	readTimeout     = 10 * time.Second
	slowReadPenalty = time.Second
)

// Config configures a Reader. The fields from Cache on are optional.
type Config struct {
	Transport *rpc.Transport
	View      *topology.View
	Table     extent.Table
	Cache     *blockcache.Cache
	// FindRowHint returns a possibly outdated row faster than Table does, or nil.
	FindRowHint func(context.Context, extent.ID) *extent.Row
	// RecentAppends are those of the node's own store, which are read without an RPC.
	RecentAppends *blockcache.RecentAppends
	// OnCorruption reports a replica with a damaged or missing block. It must not block.
	OnCorruption func(extent.ID, topology.DiskID)
	Throttle     *flow.Throttle
	Memory       *flow.Memory
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Reader fetches and verifies blocks. It is safe for concurrent use, and has no goroutine of its own.
type Reader struct {
	config Config
	client *extent.Client
	health *health.Tracker
	// fallbackBudget has the small fetches of the long ranges that budget has no room for.
	budget, fallbackBudget *flow.Pool
	latencies              *health.ReadLatencies

	smallLatency, bulkLatency flow.MovingMean
	congestion                congestionDetector
	// These are separate, so that a small read does not queue behind large ones.
	smallDecodes, bulkDecodes *extent.DecodeLimiter

	fetches, fetchedBytes, hedges, busyReads, corruptReads prometheus.Counter

	locations     *locationCache
	pins          pinTable
	sharedFetches blockcache.FetchGroup
}

// fetchResult holds verified blocks, which are invalid once buffer has been released.
type fetchResult struct {
	blocks [][]byte
	buffer rpc.ResponseBuffer
}

// blockRange is a run of blocks in one segment.
type blockRange struct {
	writeID extent.WriteID
	segment *extent.Segment
	first   int // The index in the segment.
	count   int
	// isNew is set if the fifth copy may lack the blocks.
	isNew bool
	// isStreamed is set for a part of a long range.
	isStreamed bool
	// If sliceLength is not 0, only that part of the single block is needed, and a fetch returns either the part or the block.
	sliceStart, sliceLength int
}

func (b blockRange) getSequenceIndex(index int) int64 {
	return int64(b.segment.Start/extent.BlockSize) + int64(b.first+index)
}

func (b blockRange) isLarge() bool {
	return b.isStreamed || b.count > extent.MaxSmallSize/extent.BlockSize
}

func (b blockRange) getEndIndex() int64 { return b.getSequenceIndex(b.count) }

// getStoredOffset returns the offset of the first block in its extent.
func (b blockRange) getStoredOffset() uint64 {
	return b.segment.Offset + uint64(extent.GetBlockOffset(b.first))
}

// getStoredSize returns the bytes that the blocks and their checksums occupy.
func (b blockRange) getStoredSize() int {
	return min(b.count*extent.BlockSize, int(b.segment.Length)-b.first*extent.BlockSize) + b.count*extent.ChecksumSize
}

// New returns a reader, and registers its handlers.
func New(config Config) *Reader {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	client := extent.NewClient(config.Transport, config.View)
	reader := &Reader{
		config: config, client: client, health: health.NewTracker(client, config.View),
		latencies: health.NewReadLatencies(), pins: pinTable{counts: make(map[extent.ID]int)},
		locations:      newLocationCache(),
		budget:         config.Memory.OpenPool(flow.ShareLargeReads, config.Registerer),
		fallbackBudget: config.Memory.OpenPool(flow.ShareSlowReads, config.Registerer),
		smallDecodes:   extent.NewDecodeLimiter(config.Memory.OpenPool(flow.ShareSmallDecodes, config.Registerer)),
		bulkDecodes:    extent.NewDecodeLimiter(config.Memory.OpenPool(flow.ShareLargeDecodes, config.Registerer)),
		fetches:        extent.NewCounter(config.Registerer, "fetches", "Reads that missed the block cache."),
		fetchedBytes:   extent.NewCounter(config.Registerer, "fetched_bytes", "Bytes of those reads."),
		hedges:         extent.NewCounter(config.Registerer, "hedged_reads", "Reads sent to another replica after a delay."),
		busyReads:      extent.NewCounter(config.Registerer, "busy_reads", "Reads that left the queue of a busy disk for that of another."),
		corruptReads:   extent.NewCounter(config.Registerer, "corrupt_reads", "Responses that failed verification."),
	}
	extent.PinsMethod.Handle(config.Transport, reader.servePins)
	extent.EncodingHintMethod.HandleInline(config.Transport, reader.serveEncodingHint)
	return reader
}

// fetchShared is fetchBlocks through the cache. It may return fewer blocks than requested, or more.
func (r *Reader) fetchShared(ctx context.Context, blocks blockRange) (fetchResult, error) {
	shared, err := r.sharedFetches.Fetch(ctx, r.config.Cache, blocks.writeID, blocks.getSequenceIndex(0), func() ([][]byte, error) {
		fetched, err := r.fetchBlocks(ctx, blocks)
		if len(fetched.blocks) > 1 {
			for index, block := range fetched.blocks {
				fetched.blocks[index] = bytes.Clone(block) // A cached block must not pin the whole response.
			}
			fetched.buffer.Release()
		}
		return fetched.blocks, err
	})
	return fetchResult{blocks: shared}, err
}

// fetchBlocks returns verified blocks. It depends on the extent table only if the known disks fail.
func (r *Reader) fetchBlocks(ctx context.Context, blocks blockRange) (_ fetchResult, fetchError error) {
	if blocks.isLarge() {
		defer func(startedAt time.Time) {
			if fetchError == nil {
				r.congestion.recordFetch(startedAt)
			}
		}(time.Now())
	}
	r.fetches.Inc()
	r.fetchedBytes.Add(float64(cmp.Or(blocks.sliceLength, blocks.getStoredSize())))
	if block := r.readRecentBlock(blocks); block != nil {
		return fetchResult{blocks: [][]byte{block}}, nil
	}
	id, verified := extent.ID(blocks.segment.ExtentId), fetchResult{blocks: make([][]byte, blocks.count)}
	if isRead, _ := r.readFragments(ctx, blocks, &verified); isRead {
		return verified, nil
	}
	disks, found := r.locateSegment(ctx, blocks.segment)
	preferred := disks
	if blocks.isNew && !found {
		preferred = disks[:min(len(disks), extent.Replicated.WriteCopyCount)]
	}
	// Only the fifth copy may lag, so two replicas without the bytes suggest that the extent moved.
	err := r.readReplicas(ctx, blocks, preferred, &verified, 2)
	if err == nil {
		return verified, nil
	}
	if ctx.Err() != nil {
		return fetchResult{}, ctx.Err()
	}
	current, tableError := r.lookUpReplicas(ctx, id)
	if errors.Is(tableError, extent.ErrNotFound) {
		return fetchResult{}, fmt.Errorf("extent %v: %w", id, extent.ErrLocationGone)
	}
	if tableError == nil && !slices.Equal(current, disks) {
		disks = current
		r.locations.setDisks(id, disks)
	}
	isRead, fragmentError := r.readFragments(ctx, blocks, &verified)
	if isRead {
		return verified, nil
	}
	if err = r.readReplicas(ctx, blocks, disks, &verified, len(disks)+1); err == nil {
		return verified, nil
	} else if fragmentError != nil && errors.Is(err, extent.ErrCorrupt) {
		err = fragmentError
	}
	// Compaction may have deleted the extent since the lookup.
	if _, tableError = r.config.Table.GetExtent(ctx, id); errors.Is(tableError, extent.ErrNotFound) {
		err = extent.ErrLocationGone
	} else if errors.Is(tableError, extent.ErrUnknownFormat) {
		err = errors.Join(extent.ErrUnavailable, tableError)
	} else if tableError != nil && errors.Is(err, extent.ErrCorrupt) {
		err = extent.ErrUnavailable
	}
	return fetchResult{}, fmt.Errorf("read extent %v at offset %d: %w", id, blocks.segment.Offset, err)
}

// readRecentBlock returns a single verified block (I11) from the memory of the node's own store, or nil.
func (r *Reader) readRecentBlock(blocks blockRange) (block []byte) {
	if r.config.RecentAppends == nil || blocks.count != 1 {
		return nil
	}
	r.config.RecentAppends.Read(extent.ID(blocks.segment.ExtentId), blocks.getStoredOffset(), blocks.getStoredSize(), func(unit []byte) {
		if extent.VerifyUnit(unit, extent.GetBlockSeed(blocks.writeID, blocks.getSequenceIndex(0))) {
			block = bytes.Clone(unit[:len(unit)-extent.ChecksumSize])
		}
	})
	return block
}

// rankReplicas orders disks by health, then by latency, then by distance. Ties depend on the frame, so
// that one replica in each zone caches it. bypassed is a disk that would be first but for its slowness, or 0.
func (r *Reader) rankReplicas(disks []topology.DiskID, segment *extent.Segment, now time.Time) (ranked []topology.DiskID, bypassed topology.DiskID) {
	snapshot, self := r.config.View.Snapshot(), r.config.View.Self()
	ranks, bestPlainRank := make([]uint64, 0, 8), uint64(math.MaxUint64)
	for _, disk := range disks {
		rank, condition := uint64(extent.GetDistance(snapshot, self, disk)), r.health.GetCondition(disk, now)
		if rank > 0 && r.client.LacksCPU(disk) {
			rank |= 1 << 2 // The lowest bit of the slowness. The forecast needs no probe.
		}
		rank = rank<<56 | uint64(extent.MixSeed(segment.ExtentId, segment.Offset, uint64(disk))>>8)<<32 | uint64(disk)
		ranks = append(ranks, rank|uint64(condition)<<60|uint64(r.latencies.GetSlowness(disk, now))<<58)
		if condition <= health.Slow {
			bestPlainRank = min(bestPlainRank, rank)
		}
	}
	slices.Sort(ranks)
	ranked = make([]topology.DiskID, len(ranks))
	for index, rank := range ranks {
		ranked[index] = topology.DiskID(rank)
	}
	if bestPlainRank != math.MaxUint64 && ranked[0] != topology.DiskID(bestPlainRank) {
		bypassed = topology.DiskID(bestPlainRank)
	}
	return ranked, bypassed
}

// probeReplica repeats a small read at a slow disk, if that is due, only to measure its latency.
func (r *Reader) probeReplica(disk topology.DiskID, request *extent.ReadRequest, now time.Time) {
	if !r.latencies.StartProbe(disk, now) {
		return
	}
	request.Disk = disk
	extent.ReadMethod.Go(r.config.Transport, r.client.FindAddress(disk), request, readTimeout, func(_ *extent.ReplicaResponse, err error) {
		if err == nil {
			r.latencies.RecordRead(disk, now)
		}
	})
}

type readResult struct {
	disk   topology.DiskID
	sentAt time.Time
	data   []byte
	buffer rpc.ResponseBuffer
	err    error
}

// readReplicas fills the nil blocks of verified, each from the first replica whose copy passes
// its checksum (I11). readAttempts decides when it moves to the next replica. It gives up
// once maxMissingCount replicas lack the range.
func (r *Reader) readReplicas(ctx context.Context, blocks blockRange, disks []topology.DiskID, verified *fetchResult, maxMissingCount int) error {
	request := &extent.ReadRequest{
		ExtentId: blocks.segment.ExtentId, Offset: blocks.getStoredOffset(), Length: uint32(blocks.getStoredSize()),
	}
	if blocks.count == 1 {
		request.WriteId, request.BlockIndex = blocks.writeID[:], uint64(blocks.getSequenceIndex(0))
		request.SliceStart, request.SliceLength = uint32(blocks.sliceStart), uint32(blocks.sliceLength)
	}
	method, meanLatency, isSmall := extent.ReadMethod, &r.smallLatency, !blocks.isLarge()
	if request.IsLarge = !isSmall; request.IsLarge {
		method, meanLatency = extent.ReadMethod.WithClass(rpc.ClassBulk), &r.bulkLatency
	}
	startedAt := time.Now()
	if failpoint.IsEnabled("read-from-one-zone") {
		disks = disks[:min(2, len(disks))]
	}
	disks, bypassed := r.rankReplicas(disks, blocks.segment, startedAt)
	if bypassed != 0 && isSmall {
		r.probeReplica(bypassed, request, startedAt)
	}
	attempts := readAttempts{
		candidates: disks, isLarge: !isSmall, startedAt: startedAt,
		hedgeDelay: getHedgeDelay(meanLatency.Get(), !isSmall), tailLatency: r.latencies.GetTailLatency(),
	}
	results := make(chan readResult, len(disks))
	var timer *time.Timer

	failure, hasFirstAnswered := extent.ErrCorrupt, false
	var missing []topology.DiskID
	for sentAt := startedAt; !attempts.isExhausted() && len(missing) < maxMissingCount; sentAt = time.Now() {
		disk, queueTimeout, hedgeDelay := attempts.startNext(sentAt)
		if disk != 0 {
			request.Disk, request.QueueTimeoutMs = disk, uint32(queueTimeout.Milliseconds())
			r.sendRead(method, request, sentAt, results)
		}
		if timer == nil {
			timer = time.NewTimer(hedgeDelay)
			defer timer.Stop()
		} else if hedgeDelay > 0 {
			timer.Reset(hedgeDelay)
		}
		var result readResult
		select {
		case result = <-results:
		case <-timer.C:
			r.hedges.Inc()
			continue
		case <-ctx.Done():
			return ctx.Err()
		}
		isBusy := extent.HasStatus(result.err, extent.Status_STATUS_BUSY)
		attempts.finishAttempt(result.disk, isBusy)
		hasFirstAnswered = hasFirstAnswered || result.disk == disks[0] && !isBusy
		switch {
		case result.err == nil && r.verifyBlocks(blocks, result, verified.blocks):
			verified.buffer = result.buffer
			latency := time.Since(startedAt)
			if isSmall {
				meanLatency.AddSample(min(latency, attempts.hedgeDelay), 16)
				r.config.Throttle.Observe(flow.SignalFetch, latency)
			} else {
				meanLatency.AddSample(min(time.Since(result.sentAt), attempts.hedgeDelay), 16)
			}
			firstLag := health.LagNone
			if !hasFirstAnswered && time.Since(result.sentAt) < latency/2 {
				firstLag = health.LagSevere
			}
			r.health.RecordLag(disks[0], firstLag, slowReadPenalty)
			r.reportMissing(blocks.segment, missing)
			return nil
		case result.err == nil:
		case isBusy:
			r.busyReads.Inc()
			failure = extent.ErrOverloaded
		case extent.HasStatus(result.err, extent.Status_STATUS_MISSING):
			missing = append(missing, result.disk)
		case extent.IsQueueFull(result.err):
			failure = extent.ErrOverloaded
		default:
			r.health.RecordError(result.disk, result.err)
			failure = extent.ErrUnavailable
		}
	}
	return failure
}

func (r *Reader) sendRead(method rpc.Method[extent.ReadRequest, extent.ReplicaResponse], request *extent.ReadRequest, sentAt time.Time, results chan<- readResult) {
	disk, isSmall, timeout := request.Disk, !request.IsLarge, readTimeout+time.Duration(request.QueueTimeoutMs)*time.Millisecond
	method.GoWithBuffer(r.config.Transport, r.client.FindAddress(disk), request, timeout, func(response *extent.ReplicaResponse, buffer rpc.ResponseBuffer, err error) {
		if isSmall && err == nil {
			r.latencies.RecordRead(disk, sentAt)
		}
		results <- readResult{disk, sentAt, response.GetData(), buffer, extent.CheckStatus(disk, response.GetStatus(), err)}
	})
}

// verifyBlocks adds the intact blocks of a response to verified, and reports whether that is now full. It moves each over the
// checksums before it while it is in the CPU's cache, so that a Stream can return them as one chunk.
func (r *Reader) verifyBlocks(blocks blockRange, result readResult, verified [][]byte) bool {
	if blocks.sliceLength > 0 && extent.VerifySlice(result.data, extent.GetBlockSeed(blocks.writeID, blocks.getSequenceIndex(0)), blocks.sliceStart, blocks.sliceLength) {
		verified[0] = result.data[:blocks.sliceLength]
		return true
	}
	isIntact := len(result.data) == blocks.getStoredSize()
	if isIntact {
		index := 0
		for unit := range slices.Chunk(result.data, extent.BlockSize+extent.ChecksumSize) {
			if extent.VerifyUnit(unit, extent.GetBlockSeed(blocks.writeID, blocks.getSequenceIndex(index))) {
				verified[index] = result.data[index*extent.BlockSize:][:len(unit)-extent.ChecksumSize]
				if index > 0 {
					copy(verified[index], unit)
				}
			} else {
				isIntact = false
			}
			index++
		}
	}
	if !isIntact {
		r.corruptReads.Inc()
		if result.disk != 0 { // A decode has no single disk.
			r.reportDamage(extent.ID(blocks.segment.ExtentId), result.disk)
		}
	}
	return !slices.ContainsFunc(verified, func(block []byte) bool { return block == nil })
}

// reportMissing handles the replicas that lacked the bytes of a successful read. They have moved or
// are damaged, unless one is the lagging fifth copy of a recent extent.
func (r *Reader) reportMissing(segment *extent.Segment, missing []topology.DiskID) {
	id := extent.ID(segment.ExtentId)
	for _, disk := range missing {
		index := slices.Index(segment.Disks, disk)
		if index >= 0 && index < extent.Replicated.WriteCopyCount {
			r.reportDamage(id, disk)
		}
		if index < extent.Replicated.WriteCopyCount || id.Epoch() < r.config.View.Snapshot().Epoch {
			r.locations.markStale(id)
		}
	}
}

func (r *Reader) reportDamage(id extent.ID, disk topology.DiskID) {
	r.config.Logger.Debug("a replica has a damaged or missing block", "extent", id, "disk", disk)
	if r.config.OnCorruption != nil {
		r.config.OnCorruption(id, disk)
	}
}
