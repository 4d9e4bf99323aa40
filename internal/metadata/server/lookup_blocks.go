package server

import (
	"context"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
)

// A gateway that lacks a record usually lacks its bytes too. So the node that proves the record also returns
// the block that the read selects. All gateways that ask the same node about a key share its cache
// (journal/decisions/blocks-from-leaders.md).

const (
	// blockFetchTimeout bounds how long a slow disk delays the other keys of a batch. The gateway then fetches the block itself.
	blockFetchTimeout = 200 * time.Millisecond
	// An optional block is fetched, for later lookups, from its minFillMisses-th recent miss on. So a scan costs a leader no call.
	minFillMisses = 2
	// maxFillCount bounds such fetches in progress.
	maxFillCount = 16
)

// BlockSource reads verified blocks. *reader.Reader implements it.
type BlockSource interface {
	ReadCached(writeID extent.WriteID, offset, length int64) ([]byte, bool)
	CountShortMiss(writeID extent.WriteID, blockIndex int64) int
	FetchRange(ctx context.Context, writeID extent.WriteID, segments []*extent.Segment, offset, length int64, age time.Duration) ([]byte, error)
}

// SetBlockSource makes the server return blocks with records.
func (s *Server) SetBlockSource(source BlockSource) { s.lookups.blocks.Store(&source) }

// attachCachedBlocks adds the blocks that are in memory to the results, and returns a fetch for each other one
// that is not optional.
func (l *lookup) attachCachedBlocks() (fetches []func(context.Context)) {
	source := l.blocks.Load()
	for index, item := range l.request.Items {
		result := &l.results[index]
		if source == nil || item.RangeLength == 0 || len(result.Record) == 0 {
			continue
		}
		var object metadata.Object
		if metadata.DecodeRecord(result.Record, &object) != nil {
			continue
		}
		offset, length, isFound := metadata.FindBlock(item, &object)
		if !isFound {
			continue
		}
		var isCached bool
		writeID, segments := extent.WriteID(object.Parts[0].WriteId), object.Parts[0].Segments
		result.BlockIndex = offset / extent.BlockSize
		if result.Block, isCached = (*source).ReadCached(writeID, offset, length); isCached ||
			item.IsBlockOptional && (*source).CountShortMiss(writeID, result.BlockIndex) < minFillMisses {
			continue
		}
		age := l.server.gate.clock.Wall().Sub(time.UnixMilli(object.ModifiedTime))
		fetch := func(ctx context.Context) []byte {
			block, _ := (*source).FetchRange(ctx, writeID, segments, offset, length, age)
			return block
		}
		if item.IsBlockOptional {
			l.startFill(fetch)
		} else {
			fetches = append(fetches, func(ctx context.Context) { result.Block = fetch(ctx) })
		}
	}
	return fetches
}

// startFill runs fetch in the background, unless maxFillCount are in progress.
func (s *lookupServer) startFill(fetch func(context.Context) []byte) {
	if !s.fillSlots.TryAcquire(1) {
		return
	}
	s.server.transport.RunOnWorker(func() {
		defer s.fillSlots.Release(1)
		ctx, cancel := context.WithTimeout(s.ctx, blockFetchTimeout)
		defer cancel()
		fetch(ctx)
	})
}

func (l *lookup) runFetches(fetches []func(context.Context)) {
	if len(fetches) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), blockFetchTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, fetch := range fetches[1:] {
		group.Go(func() { fetch(ctx) })
	}
	fetches[0](ctx)
	group.Wait()
}
