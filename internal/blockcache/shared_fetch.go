package blockcache

import (
	"context"
	"sync"

	"github.com/tyto-store/tyto/internal/extent"
)

// FetchGroup lets concurrent misses of a block share one fetch. The zero value is ready, and safe for concurrent use.
type FetchGroup struct {
	mutex sync.Mutex // Guards fetches.
	// fetches has those in progress, by their first block.
	fetches map[blockKey]*sharedFetch
}

type sharedFetch struct {
	done   chan struct{}
	blocks [][]byte // Valid after done is closed; nil after an error.
}

// Fetch returns consecutive blocks from blockIndex, which must not be modified. They are the result of a concurrent
// call for the same block, whose count may differ, or else of fetch. The first of such calls adds its blocks to cache.
func (g *FetchGroup) Fetch(ctx context.Context, cache *Cache, writeID extent.WriteID, blockIndex int64, fetch func() ([][]byte, error)) ([][]byte, error) {
	key := blockKey{writeID, blockIndex}
	g.mutex.Lock()
	shared, isFollower := g.fetches[key]
	if !isFollower {
		if g.fetches == nil {
			g.fetches = make(map[blockKey]*sharedFetch)
		}
		shared = &sharedFetch{done: make(chan struct{})}
		g.fetches[key] = shared
	}
	g.mutex.Unlock()
	if isFollower {
		select {
		case <-shared.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if shared.blocks != nil {
			return shared.blocks, nil
		}
		// The leader's error may come from its own context, or from a location older than this one.
		return fetch()
	}
	blocks, err := fetch()
	for index, block := range blocks {
		cache.Put(writeID, blockIndex+int64(index), block)
	}
	g.mutex.Lock()
	delete(g.fetches, key)
	g.mutex.Unlock()
	shared.blocks = blocks
	close(shared.done)
	return blocks, err
}
