package fifocache

import "sync"

const (
	// The probation queue supplies the evictions while it has more than 1/probationDivisor of the capacity.
	probationDivisor = 10
	maxReadCount     = 3
	// One request may add an entry and read it twice. So reads count only once 1/correlationDivisor of the entries are newer.
	correlationDivisor = 128
	// evictionSlotsPerEntry sizes the table of evicted keys.
	evictionSlotsPerEntry = 2
)

// queueID is the index of a queue's sentinel in partition.entries.
type queueID uint8

const (
	probationQueue queueID = iota
	mainQueue
	queueCount
)

// entry is an element of a circular list, whose links are indexes of partition.entries.
type entry[Key comparable, Value any] struct {
	key            Key
	value          Value
	hash           uint64
	previous, next int32
	size           uint32
	// additionNumber is partition.additionCount at the entry's addition.
	additionNumber uint32
	readCount      uint8
	queue          queueID
}

// partition holds the keys with some hashes. Two keys with the same hash replace each other.
type partition[Key comparable, Value any] struct {
	options Options[Value]

	mutex   sync.Mutex // Guards the fields below.
	indexes map[uint64]int32
	entries []entry[Key, Value]
	// freeIndex starts the chain of unused entries, and is 0 without any.
	freeIndex     int32
	queueBytes    [queueCount]int64
	additionCount uint32
	// evictions is a table without chaining, with the fingerprints of keys that the probation queue has evicted.
	evictions []uint32
}

func (p *partition[Key, Value]) initialize(options Options[Value]) {
	p.options, p.indexes = options, map[uint64]int32{}
	for sentinel := range int32(queueCount) {
		p.entries = append(p.entries, entry[Key, Value]{previous: sentinel, next: sentinel})
	}
}

func (p *partition[Key, Value]) findEntry(hash uint64) *entry[Key, Value] {
	if index, isFound := p.indexes[hash]; isFound {
		return &p.entries[index]
	}
	return nil
}

func (p *partition[Key, Value]) countRead(e *entry[Key, Value]) {
	if e.readCount < maxReadCount && p.additionCount-e.additionNumber >= uint32(len(p.indexes))/correlationDivisor {
		e.readCount++
	}
}

func (p *partition[Key, Value]) storeEntry(hash uint64, key Key, value Value) {
	size := p.options.GetSize(value)
	e := p.findEntry(hash)
	if e == nil {
		e = p.addEntry(hash)
	} else {
		p.options.OnRemoval(e.value)
	}
	p.queueBytes[e.queue] += int64(size) - int64(e.size)
	e.key, e.value, e.size = key, value, uint32(size)
	if int64(size) > p.options.CapacityBytes {
		p.removeEntry(p.indexes[hash])
	}
	for p.queueBytes[probationQueue]+p.queueBytes[mainQueue] > p.options.CapacityBytes {
		p.advanceQueue()
	}
}

// addEntry returns an entry of size 0. A key that returns soon after its eviction skips the probation queue.
func (p *partition[Key, Value]) addEntry(hash uint64) *entry[Key, Value] {
	index := p.freeIndex
	if index == 0 {
		index, p.entries = int32(len(p.entries)), append(p.entries, entry[Key, Value]{})
	}
	p.freeIndex = p.entries[index].next
	if slotCount := (len(p.indexes) + 1) * evictionSlotsPerEntry; slotCount > len(p.evictions) {
		p.evictions = make([]uint32, slotCount+slotCount/8)
	}
	p.additionCount++
	p.indexes[hash], p.entries[index] = index, entry[Key, Value]{hash: hash, additionNumber: p.additionCount}
	queue := probationQueue
	if slot, fingerprint := p.findEvictionSlot(hash); *slot == fingerprint {
		*slot, queue = 0, mainQueue
	}
	p.appendToQueue(index, queue)
	return &p.entries[index]
}

func (p *partition[Key, Value]) findEvictionSlot(hash uint64) (slot *uint32, fingerprint uint32) {
	return &p.evictions[(hash>>32)*uint64(len(p.evictions))>>32], uint32(hash) | 1
}

// advanceQueue evicts the oldest entry of one queue, or moves it to the end of the main queue if it has been read.
func (p *partition[Key, Value]) advanceQueue() {
	queue := mainQueue
	if p.queueBytes[probationQueue] > p.options.CapacityBytes/probationDivisor {
		queue = probationQueue
	}
	index := p.entries[queue].next
	e := &p.entries[index]
	if e.readCount == 0 {
		if slot, fingerprint := p.findEvictionSlot(e.hash); queue == probationQueue {
			*slot = fingerprint
		}
		p.removeEntry(index)
		return
	}
	e.readCount--
	p.unlinkEntry(index)
	p.appendToQueue(index, mainQueue)
}

func (p *partition[Key, Value]) removeEntry(index int32) {
	e := &p.entries[index]
	p.options.OnRemoval(e.value)
	p.unlinkEntry(index)
	delete(p.indexes, e.hash)
	*e, p.freeIndex = entry[Key, Value]{next: p.freeIndex}, index
}

func (p *partition[Key, Value]) appendToQueue(index int32, queue queueID) {
	e, sentinel := &p.entries[index], &p.entries[queue]
	e.queue, e.previous, e.next = queue, sentinel.previous, int32(queue)
	p.entries[e.previous].next, sentinel.previous = index, index
	p.queueBytes[queue] += int64(e.size)
}

func (p *partition[Key, Value]) unlinkEntry(index int32) {
	e := &p.entries[index]
	p.entries[e.previous].next, p.entries[e.next].previous = e.next, e.previous
	p.queueBytes[e.queue] -= int64(e.size)
}
