package journal

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tyto-store/tyto/internal/topology"
)

// PinnedState is the applied state of all replicas of a store at one moment. It proves nothing about freshness.
// The database keeps the rows that are replaced meanwhile, so its holder should close it soon.
type PinnedState struct {
	db       *database
	snapshot *pebble.Snapshot
}

// pinnedStates has the open PinnedStates of a database as keys, because Pebble needs them closed before it is.
type pinnedStates struct{ open sync.Map }

func (p *pinnedStates) closeAll() {
	for pinned := range p.open.Range {
		_ = pinned.(*PinnedState).snapshot.Close() // It never fails.
	}
}

// PinState returns ErrClosed once the store is closing.
func (s *Store) PinState() (*PinnedState, error) {
	if !s.db.acquire() {
		return nil, ErrClosed
	}
	defer s.db.release()
	pinned := &PinnedState{s.db, s.db.NewSnapshot()}
	s.db.pinned.open.Store(pinned, nil)
	return pinned, nil
}

// Read calls read with the rows in the range of shard. They are valid only if the store's replica has installed
// no snapshot since PinState.
func (p *PinnedState) Read(shard *topology.Shard, read func(Reader) error) error {
	if !p.db.acquire() {
		return ErrClosed
	}
	defer p.db.release()
	return read(&stateReader{source: p.snapshot, shard: shard})
}

// Close must be the last call. p may be nil.
func (p *PinnedState) Close() {
	if p != nil && p.db.acquire() {
		defer p.db.release()
		p.db.pinned.open.Delete(p)
		_ = p.snapshot.Close() // It never fails.
	}
}
