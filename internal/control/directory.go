package control

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

func startsBeforeEnd(shard, other *topology.Shard) bool {
	return len(other.EndKey) == 0 || bytes.Compare(shard.StartKey, other.EndKey) < 0
}

// findOverlap returns the range of directory, which is sorted and disjoint, that shard overlaps.
func findOverlap(directory []*topology.Shard, shard *topology.Shard) (start, end int) {
	start = sort.Search(len(directory), func(index int) bool { return startsBeforeEnd(shard, directory[index]) })
	for end = start; end < len(directory) && startsBeforeEnd(directory[end], shard); {
		end++
	}
	return start, end
}

// ListDirectoryGaps returns the ranges that no shard of directory covers. A shard is listed only once it has a leader.
func ListDirectoryGaps(directory []*topology.Shard) (gaps []keys.Span) {
	var end []byte
	for _, shard := range directory {
		if !bytes.Equal(shard.StartKey, end) {
			gaps = append(gaps, keys.Span{Start: end, End: shard.StartKey})
		}
		end = shard.EndKey
	}
	if len(end) > 0 {
		gaps = append(gaps, keys.Span{Start: end})
	}
	return gaps
}

// isNewerThanDirectory reports whether shard supersedes every entry of directory that it overlaps.
func isNewerThanDirectory(directory []*topology.Shard, shard *topology.Shard) bool {
	start, end := findOverlap(directory, shard)
	return !slices.ContainsFunc(directory[start:end], func(entry *topology.Shard) bool { return entry.Generation >= shard.Generation })
}

// updateDirectory records a descriptor that a shard's leader reported, unless it is outdated.
// Between the reports of the two halves of a split, the directory has a gap, which the replicas'
// redirects cover.
func updateDirectory(clusterMap *topology.Map, shard *topology.Shard) {
	if !isNewerThanDirectory(clusterMap.Shards, shard) {
		return
	}
	start, end := findOverlap(clusterMap.Shards, shard)
	clusterMap.Shards = slices.Replace(clusterMap.Shards, start, end, shard.CloneVT())
}
