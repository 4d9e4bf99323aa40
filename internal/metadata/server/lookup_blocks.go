package server

import (
	"context"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

// A gateway that lacks a record usually lacks its bytes too. So the node that proves the record also returns
// the block that the read selects. All gateways of a zone ask the same node about a key, and so share its cache.

// blockFetchTimeout bounds how long a slow disk delays the other keys of a batch. The gateway then fetches the block itself.
const blockFetchTimeout = 200 * time.Millisecond

// BlockSource reads verified blocks. *reader.Reader implements it.
type BlockSource interface {
	ReadCached(writeID extent.WriteID, offset, length int64) ([]byte, bool)
	FetchRange(ctx context.Context, writeID extent.WriteID, segments []*extent.Segment, offset, length int64, age time.Duration) ([]byte, error)
	ChooseReplica(segments []*extent.Segment, blockIndex int64, age time.Duration) (topology.DiskID, *topology.Node)
	ReadLocalBlock(disk topology.DiskID, writeID extent.WriteID, segments []*extent.Segment, blockIndex int64, consume func(block []byte))
}

// missingBlock is a block that result should have, and that is not in memory.
type missingBlock struct {
	result *metadata.LookupResult
	part   *metadata.Part
	length int64
	age    time.Duration
}

// SetBlockSource makes the server return blocks with records.
func (s *Server) SetBlockSource(source BlockSource) { s.lookups.blocks.Store(&source) }

// attachCachedBlocks adds the blocks that are in memory to the results, and returns the others.
func (l *lookup) attachCachedBlocks() (missing []missingBlock) {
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
			missing = append(missing, missingBlock{result: result, part: part, length: length, age: age})
		}
	}
	return missing
}

func (l *lookup) fetchBlocks(missing []missingBlock) {
	if len(missing) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), blockFetchTimeout)
	defer cancel()
	fetchBlock := func(block missingBlock) {
		offset := block.result.BlockIndex * extent.BlockSize
		block.result.Block, _ = (*l.blocks.Load()).FetchRange(ctx, extent.WriteID(block.part.WriteId), block.part.Segments, offset, block.length, block.age)
	}
	var group sync.WaitGroup
	for _, block := range missing[1:] {
		group.Go(func() { fetchBlock(block) })
	}
	fetchBlock(missing[0])
	group.Wait()
}
