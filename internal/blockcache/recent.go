package blockcache

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tyto-store/tyto/internal/extent"
)

// RecentAppends keeps the latest batches of small objects in a ring buffer. Appends bypass the page
// cache, and a new object is often read at once through other gateways.
type RecentAppends struct {
	capacity int

	mutex sync.RWMutex // Guards the fields below, and the bytes of ring.
	// ring is allocated by the first add. A batch that does not fit before its end starts at index 0.
	ring []byte
	// position counts the bytes that were written or skipped. It is an index of ring, modulo capacity.
	position int
	batches  map[extent.ID][]recentBatch // Sorted by offset.
	order    []extent.ID                 // One element for each batch, oldest first.
}

type recentBatch struct {
	offset   uint64
	position int
	data     []byte
}

func NewRecentAppends(capacity int64) *RecentAppends {
	return &RecentAppends{capacity: int(max(capacity, 0)), batches: make(map[extent.ID][]recentBatch)}
}

// Add copies data over the oldest batches.
func (r *RecentAppends) Add(id extent.ID, offset uint64, data []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batches := r.batches[id]
	if len(data) == 0 || len(data) > r.capacity || len(batches) > 0 && batches[len(batches)-1].offset >= offset {
		return
	}
	if r.ring == nil {
		r.ring = make([]byte, r.capacity)
	}
	if room := r.capacity - r.position%r.capacity; room < len(data) {
		r.position += room
	}
	added := recentBatch{offset, r.position, r.ring[r.position%r.capacity:][:len(data)]}
	r.position += len(data)
	r.evictOverwrittenLocked()
	copy(added.data, data)
	r.batches[id], r.order = append(r.batches[id], added), append(r.order, id)
}

func (r *RecentAppends) evictOverwrittenLocked() {
	for ; len(r.order) > 0; r.order = r.order[1:] {
		id := r.order[0]
		batches := r.batches[id]
		if batches[0].position >= r.position-r.capacity {
			return
		}
		if r.batches[id] = batches[1:]; len(batches) == 1 {
			delete(r.batches, id)
		}
	}
}

// Read reports whether the range lies inside one batch, and if so passes it to consume, which must
// neither block nor retain it.
func (r *RecentAppends) Read(id extent.ID, offset uint64, length int, consume func([]byte)) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	batches := r.batches[id]
	next, _ := slices.BinarySearchFunc(batches, offset+1, func(batch recentBatch, target uint64) int { return cmp.Compare(batch.offset, target) })
	if next == 0 {
		return false
	}
	batch := batches[next-1]
	start := offset - batch.offset
	if start+uint64(length) > uint64(len(batch.data)) {
		return false
	}
	consume(batch.data[start:][:length])
	return true
}
