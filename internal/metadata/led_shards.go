package metadata

import (
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

// GetLedExtentShards returns the shards of the extent table that store, which may be nil, leads.
func GetLedExtentShards(store *journal.Store) []*topology.Shard {
	return getLedShards(store, keys.GetExtentSpan())
}

// GetLedObjectShards returns the shards of objects that store, which may be nil, leads.
func GetLedObjectShards(store *journal.Store) []*topology.Shard {
	return getLedShards(store, keys.GetObjectSpan())
}

func getLedShards(store *journal.Store, span keys.Span) (shards []*topology.Shard) {
	if store == nil {
		return nil
	}
	for _, replica := range store.ListLedReplicas() {
		if shard := replica.Shard(); !span.Intersect(routing.GetSpan(shard)).IsEmpty() {
			shards = append(shards, shard)
		}
	}
	return shards
}

// InitialSplitKeys returns the boundaries between the shards of a new cluster.
func InitialSplitKeys() [][]byte { return keys.GetInitialSplits() }
