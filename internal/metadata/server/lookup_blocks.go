package server

import (
	"context"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/xp"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
)

// A gateway that lacks a record usually lacks its bytes too. So the node that proves the record also returns
// the block that the read selects. All gateways of a zone ask the same node about a key, and so share its cache.

// blockFetchTimeout bounds how long a slow disk delays the other keys of a batch. The gateway then fetches the block itself.
const blockFetchTimeout = 200 * time.Millisecond

// BlockSource reads verified blocks. *reader.Reader implements it.
type BlockSource interface {
	ReadCached(writeID extent.WriteID, offset, length int64) ([]byte, bool)
	FetchRange(ctx context.Context, writeID extent.WriteID, segments []*extent.Segment, offset, length int64, age time.Duration) ([]byte, error)
}

// SetBlockSource makes the server return blocks with records.
func (s *Server) SetBlockSource(source BlockSource) { s.lookups.blocks.Store(&source) }

// attachCachedBlocks adds the blocks that are in memory to the results, and returns a fetch for each other one.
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
		part := object.Parts[0]
		result.BlockIndex = offset / extent.BlockSize
		if result.Block, isCached = (*source).ReadCached(extent.WriteID(part.WriteId), offset, length); !isCached {
			age := l.server.gate.clock.Wall().Sub(time.UnixMilli(object.ModifiedTime))
			if xp.On('l') {
				if (*source).(interface{ CountMiss(extent.WriteID, int64) int }).CountMiss(extent.WriteID(part.WriteId), result.BlockIndex) >= 2 {
					l.server.transport.RunOnWorker2(func() {
						_, _ = (*source).FetchRange(l.ctx, extent.WriteID(part.WriteId), part.Segments, offset, length, age)
					})
				}
				continue
			}
			fetches = append(fetches, func(ctx context.Context) {
				result.Block, _ = (*source).FetchRange(ctx, extent.WriteID(part.WriteId), part.Segments, offset, length, age)
			})
		}
	}
	return fetches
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
