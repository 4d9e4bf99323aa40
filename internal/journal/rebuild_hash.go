package journal

import (
	"fmt"
	"hash/fnv"

	"github.com/tyto-store/tyto/internal/topology"
)

// HashRebuilds returns a value that changes when a shard of directory is rebuilt, and is 0 before the first rebuild.
// It also changes when a rebuilt shard merges with another, and once in RebuildGenerationStep other changes of a shard.
func HashRebuilds(directory []*topology.Shard) (sum uint64) {
	hash, previousCount := fnv.New64a(), uint64(0)
	for _, shard := range directory {
		if rebuildCount := shard.Generation / RebuildGenerationStep; rebuildCount != previousCount {
			_, _ = fmt.Fprintf(hash, "%x:%d;", shard.StartKey, rebuildCount) // A hash never fails.
			sum, previousCount = hash.Sum64(), rebuildCount
		}
	}
	return sum
}
