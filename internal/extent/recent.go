package extent

import (
	"cmp"
	"slices"
	"sync"
)

// recentAppends keeps the latest batches of small objects in memory, first in, first out. Appends
// bypass the page cache, and a new object is often read at once through other gateways.
type recentAppends struct {
	capacity int64

	mutex   sync.RWMutex // Guards the fields below.
	size    int64
	batches map[ID][]recentBatch // Sorted by offset.
	order   []ID                 // One element for each batch, oldest first.
}

type recentBatch struct {
	offset uint64
	data   []byte
}

func newRecentAppends(capacity int64) *recentAppends {
	return &recentAppends{capacity: max(capacity, 0), batches: make(map[ID][]recentBatch)}
}

// add keeps data, which must not be modified afterwards.
func (r *recentAppends) add(id ID, offset uint64, data []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batches := r.batches[id]
	if len(data) == 0 || len(batches) > 0 && batches[len(batches)-1].offset >= offset {
		return
	}
	r.batches[id] = append(batches, recentBatch{offset, data})
	r.order = append(r.order, id)
	for r.size += int64(len(data)); r.size > r.capacity; r.order = r.order[1:] {
		oldest := r.batches[r.order[0]]
		r.size -= int64(len(oldest[0].data))
		oldest[0].data = nil
		if r.batches[r.order[0]] = oldest[1:]; len(oldest) == 1 {
			delete(r.batches, r.order[0])
		}
	}
}

// find returns a range that lies inside one batch, or nil.
func (r *recentAppends) find(id ID, offset uint64, length int) []byte {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	batches := r.batches[id]
	next, _ := slices.BinarySearchFunc(batches, offset+1, func(batch recentBatch, target uint64) int { return cmp.Compare(batch.offset, target) })
	if next == 0 {
		return nil
	}
	batch := batches[next-1]
	if start := offset - batch.offset; start+uint64(length) <= uint64(len(batch.data)) {
		return batch.data[start:][:length]
	}
	return nil
}
