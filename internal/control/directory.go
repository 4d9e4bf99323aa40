package control

import (
	"bytes"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

func startsBeforeEnd(shard, other *topology.Shard) bool {
	return len(other.EndKey) == 0 || bytes.Compare(shard.StartKey, other.EndKey) < 0
}

func rangesOverlap(left, right *topology.Shard) bool {
	return startsBeforeEnd(left, right) && startsBeforeEnd(right, left)
}

// isNewerThanDirectory reports whether shard supersedes every entry of directory that it overlaps.
func isNewerThanDirectory(directory []*topology.Shard, shard *topology.Shard) bool {
	return !slices.ContainsFunc(directory, func(entry *topology.Shard) bool {
		return entry.Generation >= shard.Generation && rangesOverlap(entry, shard)
	})
}

// updateDirectory records a descriptor that a shard's leader reported, unless it is outdated.
// Between the reports of the two halves of a split, the directory has a gap, which the replicas'
// redirects cover.
func updateDirectory(clusterMap *topology.Map, shard *topology.Shard) {
	if !isNewerThanDirectory(clusterMap.Shards, shard) {
		return
	}
	clusterMap.Shards = slices.DeleteFunc(clusterMap.Shards, func(entry *topology.Shard) bool {
		return rangesOverlap(entry, shard)
	})
	clusterMap.Shards = append(clusterMap.Shards, shard.CloneVT())
	slices.SortFunc(clusterMap.Shards, func(left, right *topology.Shard) int {
		return bytes.Compare(left.StartKey, right.StartKey)
	})
}
