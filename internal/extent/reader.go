package extent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	readTimeout = 10 * time.Second
	// A read is hedged after hedgeFactor times the mean latency of reads of its class, plus a margin.
	hedgeFactor      = 4
	smallHedgeMargin = 4 * time.Millisecond
	bulkHedgeMargin  = 50 * time.Millisecond
	maxHedgeDelay    = 500 * time.Millisecond
	slowReadPenalty  = time.Second

	// readBudgetBytes bounds the large fetches of all streams, read-ahead included.
	readBudgetBytes = 64 << 20
)

// ReaderConfig configures a Reader. The fields from Cache on are optional.
type ReaderConfig struct {
	Transport *rpc.Transport
	View      *topology.View
	Table     Table
	Cache     *Cache
	// Store is the node's own store, whose latest appends are read without an RPC.
	Store *Store
	// OnCorruption reports a replica with a damaged or missing block. It must not block.
	OnCorruption func(ID, topology.DiskID)
	Throttle     *Throttle
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Reader fetches and verifies blocks. It is safe for concurrent use, and has no goroutine of its own.
type Reader struct {
	config    ReaderConfig
	client    *Client
	health    *healthTracker
	budget    *semaphore.Weighted
	latencies readLatencies
	// Moving averages in nanoseconds.
	smallLatency, bulkLatency atomic.Int64

	fetches, fetchedBytes, hedges, corruptReads prometheus.Counter

	locations *locationCache
	pins      pinTable

	mutex sync.Mutex // Guards flights.
	// flights has the fetches in progress by their first block, for concurrent misses to share.
	flights map[cacheKey]*flight
}

type flight struct {
	done   chan struct{}
	blocks [][]byte // Valid after done is closed; nil after an error.
}

// fetchResult holds verified blocks, which are invalid once buffer has been released.
type fetchResult struct {
	blocks [][]byte
	buffer rpc.ResponseBuffer
}

// blockRange is a run of blocks in one segment.
type blockRange struct {
	writeID WriteID
	segment *Segment
	first   int // The index in the segment.
	count   int
	// isNew is set if the fifth copy probably lacks the blocks.
	isNew bool
}

func (b blockRange) getSequenceIndex(index int) int64 {
	return int64(b.segment.Start/BlockSize) + int64(b.first+index)
}

func (b blockRange) getEndIndex() int64 { return b.getSequenceIndex(b.count) }

// getStoredOffset returns the offset of the first block in its extent.
func (b blockRange) getStoredOffset() uint64 {
	return b.segment.Offset + uint64(getBlockOffset(b.first))
}

// getStoredSize returns the bytes that the blocks and their checksums occupy.
func (b blockRange) getStoredSize() int {
	return min(b.count*BlockSize, int(b.segment.Length)-b.first*BlockSize) + b.count*checksumSize
}

// NewReader returns a reader, and registers the handler that reports its pins.
func NewReader(config ReaderConfig) *Reader {
	config.Logger = getLogger(config.Logger)
	client := NewClient(config.Transport, config.View)
	reader := &Reader{
		config: config, client: client, health: newHealthTracker(client), budget: semaphore.NewWeighted(readBudgetBytes),
		latencies: readLatencies{origin: time.Now()}, pins: pinTable{counts: make(map[ID]int)},
		flights: make(map[cacheKey]*flight), locations: newLocationCache(),
		fetches:      newCounter(config.Registerer, "fetches", "Reads that missed the block cache."),
		fetchedBytes: newCounter(config.Registerer, "fetched_bytes", "Bytes of those reads."),
		hedges:       newCounter(config.Registerer, "hedged_reads", "Reads sent to another replica after a delay."),
		corruptReads: newCounter(config.Registerer, "corrupt_reads", "Responses that failed verification."),
	}
	pinsMethod.Handle(config.Transport, reader.servePins)
	return reader
}

// fetchShared is fetchBlocks through the cache. It may return fewer blocks than requested, or more.
func (r *Reader) fetchShared(ctx context.Context, blocks blockRange) (fetchResult, error) {
	key := cacheKey{blocks.writeID, blocks.getSequenceIndex(0)}
	r.mutex.Lock()
	shared, isFollower := r.flights[key]
	if !isFollower {
		shared = &flight{done: make(chan struct{})}
		r.flights[key] = shared
	}
	r.mutex.Unlock()
	if isFollower {
		select {
		case <-shared.done:
		case <-ctx.Done():
			return fetchResult{}, ctx.Err()
		}
		if shared.blocks != nil {
			return fetchResult{blocks: shared.blocks}, nil
		}
		// The leader's error may come from its own context, or from a location older than this one.
		return r.fetchBlocks(ctx, blocks)
	}
	fetched, err := r.fetchBlocks(ctx, blocks)
	if len(fetched.blocks) > 1 {
		for index, block := range fetched.blocks {
			fetched.blocks[index] = bytes.Clone(block) // A cached block must not pin the whole response.
		}
		fetched.buffer.Release()
	}
	for index, block := range fetched.blocks {
		r.config.Cache.Put(blocks.writeID, blocks.getSequenceIndex(index), block)
	}
	r.mutex.Lock()
	delete(r.flights, key)
	r.mutex.Unlock()
	shared.blocks = fetched.blocks
	close(shared.done)
	return fetchResult{blocks: fetched.blocks}, err
}

// fetchBlocks returns verified blocks. It asks the extent table only if the known disks fail.
func (r *Reader) fetchBlocks(ctx context.Context, blocks blockRange) (fetchResult, error) {
	r.fetches.Inc()
	r.fetchedBytes.Add(float64(blocks.getStoredSize()))
	if block := r.readRecentBlock(blocks); block != nil {
		return fetchResult{blocks: [][]byte{block}}, nil
	}
	id := ID(blocks.segment.ExtentId)
	disks, found := r.locations.findDisks(id)
	if !found {
		disks = blocks.segment.Disks
	}
	preferred := disks
	if blocks.isNew && !found {
		preferred = disks[:min(len(disks), Replicated.WriteCopyCount)]
	}
	verified := fetchResult{blocks: make([][]byte, blocks.count)}
	// Only the fifth copy may lag, so two replicas without the bytes suggest that the extent moved.
	err := r.readReplicas(ctx, blocks, preferred, &verified, 2)
	if err == nil {
		return verified, nil
	}
	if ctx.Err() != nil {
		return fetchResult{}, ctx.Err()
	}
	row, tableError := r.config.Table.GetExtent(ctx, id)
	if errors.Is(tableError, ErrNotFound) {
		return fetchResult{}, fmt.Errorf("extent %v: %w", id, ErrLocationGone)
	}
	if tableError == nil && !slices.Equal(row.Disks, disks) {
		disks = row.Disks
		r.locations.setDisks(id, disks)
	}
	if err = r.readReplicas(ctx, blocks, disks, &verified, len(disks)+1); err == nil {
		return verified, nil
	}
	// Compaction may have deleted the extent since the lookup.
	if _, tableError = r.config.Table.GetExtent(ctx, id); errors.Is(tableError, ErrNotFound) {
		err = ErrLocationGone
	} else if tableError != nil && errors.Is(err, ErrCorrupt) {
		err = ErrUnavailable
	}
	return fetchResult{}, fmt.Errorf("read extent %v at offset %d: %w", id, blocks.segment.Offset, err)
}

// readRecentBlock returns a single verified block (I11) from the memory of the node's own store, or nil.
func (r *Reader) readRecentBlock(blocks blockRange) (block []byte) {
	if r.config.Store == nil || blocks.count != 1 {
		return nil
	}
	r.config.Store.recent.read(ID(blocks.segment.ExtentId), blocks.getStoredOffset(), blocks.getStoredSize(), func(unit []byte) {
		if verifyUnit(unit, getBlockSeed(blocks.writeID, blocks.getSequenceIndex(0))) {
			block = bytes.Clone(unit[:len(unit)-checksumSize])
		}
	})
	return block
}

// rankReplicas orders disks by health, then by latency, then by distance. Ties depend on the frame, so
// that one replica in each zone caches it. bypassed is a disk that would be first but for its latency, or 0.
func (r *Reader) rankReplicas(disks []topology.DiskID, segment *Segment, now time.Time) (ranked []topology.DiskID, bypassed topology.DiskID) {
	snapshot, self := r.config.View.Snapshot(), r.config.View.Self()
	ranks, bestPlainRank := make([]uint64, 0, 8), uint64(math.MaxUint64)
	for _, disk := range disks {
		rank := uint64(r.health.getCondition(disk, now))<<4 | uint64(getDistance(snapshot, self, disk))
		rank = rank<<56 | uint64(mixSeed(segment.ExtentId, segment.Offset, uint64(disk))>>8)<<32 | uint64(disk)
		ranks, bestPlainRank = append(ranks, rank|uint64(r.latencies.getSlowness(disk, now))<<58), min(bestPlainRank, rank)
	}
	slices.Sort(ranks)
	ranked = make([]topology.DiskID, len(ranks))
	for index, rank := range ranks {
		ranked[index] = topology.DiskID(rank)
	}
	if len(ranked) > 0 && ranked[0] != topology.DiskID(bestPlainRank) {
		bypassed = topology.DiskID(bestPlainRank)
	}
	return ranked, bypassed
}

// probeReplica repeats a small read at a slow disk, if that is due, only to measure its latency.
func (r *Reader) probeReplica(disk topology.DiskID, request *ReadRequest, now time.Time) {
	if !r.latencies.startProbe(disk, now) {
		return
	}
	request.Disk = disk
	readMethod.Go(r.config.Transport, r.client.findAddress(disk), request, readTimeout, func(_ *ReplicaResponse, err error) {
		if err == nil {
			r.latencies.recordRead(disk, now)
		}
	})
}

type readResult struct {
	disk   topology.DiskID
	data   []byte
	buffer rpc.ResponseBuffer
	err    error
}

// readReplicas fills the nil blocks of verified, each from the first replica whose copy passes
// its checksum (I11). It moves to the next replica after an error or a short delay, and gives up
// once maxMissingCount replicas lack the range.
func (r *Reader) readReplicas(ctx context.Context, blocks blockRange, disks []topology.DiskID, verified *fetchResult, maxMissingCount int) error {
	request := &ReadRequest{
		ExtentId: blocks.segment.ExtentId, Offset: blocks.getStoredOffset(), Length: uint32(blocks.getStoredSize()),
	}
	if blocks.count == 1 {
		request.WriteId, request.BlockIndex = blocks.writeID[:], uint64(blocks.getSequenceIndex(0))
	}
	method, meanLatency, margin := readMethod, &r.smallLatency, smallHedgeMargin
	isSmall := blocks.count <= maxSmallSize/BlockSize
	if !isSmall {
		method, meanLatency, margin = readMethod.WithClass(rpc.ClassBulk), &r.bulkLatency, bulkHedgeMargin
	}
	hedgeDelay := min(hedgeFactor*time.Duration(meanLatency.Load())+margin, maxHedgeDelay)
	startedAt := time.Now()
	if failpoint.IsEnabled("read-from-one-zone") {
		disks = disks[:min(2, len(disks))]
	}
	disks, bypassed := r.rankReplicas(disks, blocks.segment, startedAt)
	if bypassed != 0 && isSmall {
		r.probeReplica(bypassed, request, startedAt)
	}
	results := make(chan readResult, len(disks))
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()

	failure := ErrCorrupt
	var missing []topology.DiskID
	for sentCount, receivedCount := 0, 0; receivedCount < len(disks) && len(missing) < maxMissingCount; {
		if sentCount < len(disks) {
			disk, sentAt := disks[sentCount], time.Now()
			request.Disk = disk
			method.GoWithBuffer(r.config.Transport, r.client.findAddress(disk), request, readTimeout, func(response *ReplicaResponse, buffer rpc.ResponseBuffer, err error) {
				if isSmall && err == nil {
					r.latencies.recordRead(disk, sentAt)
				}
				results <- readResult{disk, response.GetData(), buffer, checkStatus(disk, response.GetStatus(), err)}
			})
			if sentCount++; sentCount > 1 {
				// Doubling keeps an overloaded cluster from receiving every read five times.
				timer.Reset(hedgeDelay << (sentCount - 1))
			}
		}
		var result readResult
		select {
		case result = <-results:
			receivedCount++
		case <-timer.C:
			r.hedges.Inc()
			continue
		case <-ctx.Done():
			return ctx.Err()
		}
		switch {
		case result.err == nil && r.verifyBlocks(blocks, result, verified.blocks):
			verified.buffer = result.buffer
			latency := time.Since(startedAt)
			meanLatency.Add((int64(min(latency, hedgeDelay)) - meanLatency.Load()) / 16)
			if isSmall {
				r.config.Throttle.observe(signalFetch, latency)
			}
			firstLag := lagNone
			if receivedCount == 1 && result.disk != disks[0] {
				firstLag = lagSevere
			}
			r.health.recordPace(disks[0], firstLag, slowReadPenalty)
			r.reportMissing(blocks.segment, missing)
			return nil
		case result.err == nil:
		case HasStatus(result.err, Status_STATUS_MISSING):
			missing = append(missing, result.disk)
		case HasStatus(result.err, Status_STATUS_OVERLOADED), errors.Is(result.err, rpc.ErrOverloaded):
			failure = ErrOverloaded
		default:
			r.health.recordError(result.disk, result.err)
			failure = ErrUnavailable
		}
	}
	return failure
}

// verifyBlocks copies the intact blocks of a response to verified, and reports whether that is now full.
func (r *Reader) verifyBlocks(blocks blockRange, result readResult, verified [][]byte) bool {
	isIntact := len(result.data) == blocks.getStoredSize()
	if isIntact {
		index := 0
		for unit := range slices.Chunk(result.data, BlockSize+checksumSize) {
			if verifyUnit(unit, getBlockSeed(blocks.writeID, blocks.getSequenceIndex(index))) {
				verified[index] = unit[:len(unit)-checksumSize]
			} else {
				isIntact = false
			}
			index++
		}
	}
	if !isIntact {
		r.corruptReads.Inc()
		r.reportDamage(ID(blocks.segment.ExtentId), result.disk)
	}
	return !slices.ContainsFunc(verified, func(block []byte) bool { return block == nil })
}

// reportMissing handles the replicas that lacked the bytes of a successful read. They have moved or
// are damaged, unless one is the lagging fifth copy of a recent extent.
func (r *Reader) reportMissing(segment *Segment, missing []topology.DiskID) {
	id := ID(segment.ExtentId)
	for _, disk := range missing {
		index := slices.Index(segment.Disks, disk)
		if index >= 0 && index < Replicated.WriteCopyCount {
			r.reportDamage(id, disk)
		}
		if index < Replicated.WriteCopyCount || id.Epoch() < r.config.View.Snapshot().Epoch {
			r.locations.markStale(id)
		}
	}
}

func (r *Reader) reportDamage(id ID, disk topology.DiskID) {
	r.config.Logger.Debug("a replica has a damaged or missing block", "extent", id, "disk", disk)
	if r.config.OnCorruption != nil {
		r.config.OnCorruption(id, disk)
	}
}
