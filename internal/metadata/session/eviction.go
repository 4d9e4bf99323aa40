package session

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A floor of at least MinTimeFloor is the time of the session's creation, in Unix milliseconds. A client leaves a session
// after rotationAge, and a table evicts it only after evictionAge. So the table's floor stays below that of every session
// in use, and no client needs to learn it. Wrong clocks can only make a shard refuse a session.
//
// Replicas must agree on all values but rotationAge, so changing one needs a new protocol version.
const (
	// MinTimeFloor exceeds the floors of release 0.4, which count generations of evictions.
	MinTimeFloor = 1 << 32

	rotationAge = uint64(time.Minute / time.Millisecond)
	// evictionAge leaves time for the last write of a session, and for differences between clocks.
	evictionAge = 3 * rotationAge
	// maxEvictionsPerAdmission lets a table shrink, but not empty itself for one client whose clock is ahead.
	maxEvictionsPerAdmission = 2
	// A table evicts no session below 1/capacityFactor of its capacity, and evicts young ones at capacityFactor times it.
	capacityFactor = 16
)

// makeRoom precedes the admission of a session with floor.
func (t *Table) makeRoom(floor uint64) {
	if floor < MinTimeFloor {
		for len(t.entries) >= t.capacity {
			t.evictEntry(t.findFirst(compareLastUse))
		}
		return
	}
	for range maxEvictionsPerAdmission {
		isFull := len(t.entries) >= t.capacity*capacityFactor
		if len(t.entries) <= t.capacity/capacityFactor || !isFull && t.minFloor+evictionAge > floor {
			return
		}
		oldest := t.findFirst(compareFloor)
		t.minFloor = oldest.floor
		if isFull || oldest.floor+evictionAge <= floor {
			t.evictEntry(oldest)
		}
	}
}

func compareLastUse(left, right *Entry) int {
	return cmp.Or(cmp.Compare(left.lastUsed, right.lastUsed), cmp.Compare(left.id, right.id))
}

func compareFloor(left, right *Entry) int {
	return cmp.Or(cmp.Compare(left.floor, right.floor), compareLastUse(left, right))
}

func (t *Table) findFirst(compare func(left, right *Entry) int) *Entry {
	return slices.MinFunc(slices.Collect(maps.Values(t.entries)), compare)
}

func (t *Table) evictEntry(entry *Entry) {
	t.floor = max(t.floor, entry.floor+1)
	t.remove(entry)
}
