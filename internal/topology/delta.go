package topology

import (
	"bytes"
	"cmp"
	"slices"
)

type keyedEntry[ID comparable, Entry any] interface {
	GetId() ID
	EqualVT(Entry) bool
}

func diffEntries[ID comparable, Entry keyedEntry[ID, Entry]](base, next []Entry) (changed []Entry, removed []ID) {
	remaining := make(map[ID]Entry, len(base))
	for _, entry := range base {
		remaining[entry.GetId()] = entry
	}
	for _, entry := range next {
		if !entry.EqualVT(remaining[entry.GetId()]) {
			changed = append(changed, entry)
		}
		delete(remaining, entry.GetId())
	}
	for id := range remaining {
		removed = append(removed, id)
	}
	return changed, removed
}

// patchEntries keeps the order of base, and appends new entries.
func patchEntries[ID comparable, Entry keyedEntry[ID, Entry]](base, changed []Entry, removed []ID) []Entry {
	entries, indexByID := slices.Clone(base), make(map[ID]int, len(base))
	for index, entry := range base {
		indexByID[entry.GetId()] = index
	}
	for _, entry := range changed {
		if index, found := indexByID[entry.GetId()]; found {
			entries[index] = entry
		} else {
			entries = append(entries, entry)
		}
	}
	return slices.DeleteFunc(entries, func(entry Entry) bool { return slices.Contains(removed, entry.GetId()) })
}

// ComputeDelta returns the changes from base to next.
func ComputeDelta(base, next *Map) *MapDelta {
	changes := next.cloneHeader()
	delta := &MapDelta{BaseVersion: base.Version, Changes: changes}
	changes.Nodes, delta.RemovedNodes = diffEntries[NodeID](base.Nodes, next.Nodes)
	changes.Shards, delta.RemovedShards = diffEntries[ShardID](base.Shards, next.Shards)
	changes.AccessKeys, delta.RemovedAccessKeys = diffEntries[string](base.AccessKeys, next.AccessKeys)
	changes.InitialShards = nil // They never change.
	return delta
}

// ApplyDelta returns the later map, which shares entries with base, or nil if delta has another base.
func ApplyDelta(base *Map, delta *MapDelta) *Map {
	if base.Version != delta.BaseVersion {
		return nil
	}
	next := delta.Changes.CloneVT()
	next.Nodes = patchEntries(base.Nodes, next.Nodes, delta.RemovedNodes)
	next.Shards = patchEntries(base.Shards, next.Shards, delta.RemovedShards)
	next.AccessKeys = patchEntries(base.AccessKeys, next.AccessKeys, delta.RemovedAccessKeys)
	next.InitialShards = base.InitialShards
	slices.SortFunc(next.Nodes, func(left, right *Node) int { return cmp.Compare(left.Id, right.Id) })
	slices.SortFunc(next.Shards, func(left, right *Shard) int { return bytes.Compare(left.StartKey, right.StartKey) })
	return next
}
