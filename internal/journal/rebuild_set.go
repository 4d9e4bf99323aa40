package journal

import (
	"cmp"
	"slices"
)

// RebuildSet identifies the history of a shard by the IDs of all rebuilds from which it descends, also those of
// the shards from which it has taken keys. It is immutable.
type RebuildSet []uint64

// Hash is independent of the order of the IDs, and is never 0.
func (s RebuildSet) Hash() (hash uint64) {
	for _, id := range s {
		hash += id
	}
	return max(1, hash)
}

// Includes reports whether the history of s descends from that of other, or is the same.
func (s RebuildSet) Includes(other RebuildSet) bool {
	return !slices.ContainsFunc(other, func(id uint64) bool { return !slices.Contains(s, id) })
}

// listRebuilds returns nil for a tentative state, whose last rebuild has no history ID yet.
func (s *ShardState) listRebuilds() *RebuildSet {
	if s.isTentative() {
		return nil
	}
	var rebuilds RebuildSet
	for _, gap := range slices.Concat(s.InheritedTermGaps, s.TermGaps) {
		if !gap.isFromRebuild() {
			continue
		}
		shard := cmp.Or(gap.ShardId, s.Shard.Id)
		// The sum is not 0 for a rebuild of protocol version 2, which has no history ID.
		if id := gap.NextTerm + shard + findRebuildID(s.listTermGaps(shard), gap.NextTerm/rebuildTermStep); !slices.Contains(rebuilds, id) {
			rebuilds = append(rebuilds, id)
		}
	}
	return &rebuilds
}

// GetRebuilds returns false until a rebuilt shard has committed an entry. After that, the result is constant for
// the handle. It takes no lock.
func (r *Replica) GetRebuilds() (RebuildSet, bool) {
	if rebuilds := r.rebuilds.Load(); rebuilds != nil {
		return *rebuilds, true
	}
	return nil, false
}
