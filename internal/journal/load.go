package journal

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

const sampleSize = 128

// Load is the use of a leader's state during a period.
type Load struct {
	// KeyCount counts the reads and writes of single keys of table 0, and ScanCount the iterators.
	KeyCount, ScanCount uint64
	// Keys is a sorted uniform sample of those single keys.
	Keys [][]byte
}

type loadMeter struct {
	keyCount, scanCount atomic.Uint64
	mutex               sync.Mutex
	keys                [][]byte
}

// noteKey does reservoir sampling. At a high load, few calls take the mutex or run appendKey.
func (m *loadMeter) noteKey(appendKey func(buffer []byte) []byte) {
	index := rand.Uint64N(m.keyCount.Add(1))
	if index >= sampleSize {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.keys) < sampleSize {
		m.keys = append(m.keys, appendKey(nil))
	} else {
		m.keys[index] = appendKey(m.keys[index][:0])
	}
}

func (m *loadMeter) countAccesses() uint64 {
	return m.keyCount.Load() + m.scanCount.Load()
}

// RecordKeyAccess adds a read that bypasses the Reader to the Load. appendKey appends its key of table 0 to
// buffer, and runs only if the key is sampled.
func (r *Replica) RecordKeyAccess(appendKey func(buffer []byte) []byte) { r.load.noteKey(appendKey) }

// CountAccesses returns the sum of the counts that TakeLoad would return.
func (r *Replica) CountAccesses() uint64 { return r.load.countAccesses() }

// TakeLoad returns the load since the previous call.
func (r *Replica) TakeLoad() Load {
	meter := &r.load
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	load := Load{KeyCount: meter.keyCount.Swap(0), ScanCount: meter.scanCount.Swap(0), Keys: meter.keys}
	meter.keys = nil
	slices.SortFunc(load.Keys, bytes.Compare)
	return load
}

// DependentTable is a table whose rows belong to keys that table 0 may lack.
type DependentTable struct {
	Table Table
	// GetOwner returns the key that a row belongs to, and the first key after all rows of that one.
	GetOwner func(rowKey []byte) (key, end []byte)
}

// keySample holds every stride-th key, and is thinned whenever it is full.
type keySample struct {
	keys          [][]byte
	count, stride int
}

func (s *keySample) add(key []byte) {
	if s.count++; (s.count-1)%s.stride != 0 {
		return
	}
	if s.keys = append(s.keys, bytes.Clone(key)); len(s.keys) == 2*sampleSize {
		for index := range sampleSize {
			s.keys[index] = s.keys[2*index]
		}
		s.keys, s.stride = s.keys[:sampleSize], 2*s.stride
	}
}

// FindMedianKey scans table 0 and the owners in others. It returns a key with about half of the keys below it, or nil if the
// shard has fewer than two.
func (r *Replica) FindMedianKey(ctx context.Context, others ...DependentTable) ([]byte, error) {
	store := r.group.store
	if !store.db.acquire() {
		return nil, store.Err()
	}
	defer store.db.release()
	reader, sample := &stateReader{source: store.db.DB, shard: r.Shard()}, keySample{stride: 1}
	for _, table := range append([]DependentTable{{}}, others...) {
		iterator, err := reader.NewIterator(table.Table, nil, nil)
		if err != nil {
			return nil, err
		}
		for isValid := iterator.First(); isValid && err == nil; err = errors.Join(ctx.Err(), store.Err()) {
			if table.GetOwner == nil {
				sample.add(iterator.Key())
				isValid = iterator.Next()
				continue
			}
			key, end := table.GetOwner(iterator.Key())
			sample.add(key)
			isValid = iterator.SeekGE(end)
		}
		if err = errors.Join(err, iterator.Close()); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(sample.keys, bytes.Compare)
	keys := slices.CompactFunc(sample.keys, bytes.Equal)
	if len(keys) < 2 {
		return nil, nil
	}
	return keys[len(keys)/2], nil
}
