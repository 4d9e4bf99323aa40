package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// minReadPartitionSize is the number of keys from which a partition is read. In a smaller one, most writes are in flight.
const minReadPartitionSize = 200

// partitionTable divides the indexes of a key space into partitions. Partition 0 has no prefix of its own.
type partitionTable struct {
	// starts holds the first index of each partition from 1 on. Each is the first index of a directory.
	starts atomic.Pointer[[]int]

	// mutex orders the allocation of keys with the changes of starts, and guards nextStartTime.
	mutex         sync.Mutex
	nextStartTime instant
}

func (t *partitionTable) getStarts() []int {
	if starts := t.starts.Load(); starts != nil {
		return *starts
	}
	return nil
}

func (t *partitionTable) findPartition(index int) int {
	partition, _ := slices.BinarySearch(t.getStarts(), index+1)
	return partition
}

// allocatePartitionKey is allocateKey, but starts a new partition once per interval, unless that is 0.
func (s *keySpace) allocatePartitionKey(now instant, interval time.Duration) key {
	if interval == 0 {
		return s.allocateKey()
	}
	table := &s.partitions
	table.mutex.Lock()
	defer table.mutex.Unlock()
	// The partition is published first, because a listing may name any directory below the count.
	index := s.getCount()
	if index%s.keysPerDirectory == 0 && now >= table.nextStartTime {
		starts := append(slices.Clone(table.getStarts()), index)
		table.starts.Store(&starts)
		table.nextStartTime = now + interval
	}
	return s.allocateKey()
}

// drawPartitionKey returns a key of the newest partition that is large enough, if there is one. Popularity
// is inversely proportional to the position in the partition, so a key stays as popular while it grows.
func (s *keySpace) drawPartitionKey() (k key, found bool) {
	end := s.getCount()
	for _, start := range slices.Backward(s.partitions.getStarts()) {
		if size := end - start; size >= minReadPartitionSize {
			rank := int(math.Pow(float64(size), rand.Float64())) - 1
			return key{s, start + rank}, true
		}
		end = min(end, start)
	}
	return key{}, false
}
