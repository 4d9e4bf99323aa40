package state

import (
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
)

const maxCachedAbsences = 256

// absenceCachingBatch remembers keys that are absent from the main table, and neither reads nor deletes them again.
// A read of a deleted key steps over all of its writes in Pebble's memtable, which for a hot key takes quadratic time.
//
// Every command writes through it, so a result never depends on whether a replica has an entry.
type absenceCachingBatch struct {
	journal.Batch
	absentKeys map[string]bool
}

func (b *absenceCachingBatch) isAbsent(table journal.Table, key []byte) bool {
	return table == metadata.MainTable && b.absentKeys[string(key)]
}

func (b *absenceCachingBatch) recordAbsence(table journal.Table, key []byte) {
	if table != metadata.MainTable {
		return
	}
	if len(b.absentKeys) >= maxCachedAbsences {
		clear(b.absentKeys)
	}
	b.absentKeys[string(key)] = true
}

func (b *absenceCachingBatch) Get(table journal.Table, key []byte) ([]byte, bool, error) {
	if b.isAbsent(table, key) {
		return nil, false, nil
	}
	value, found, err := b.Batch.Get(table, key)
	if err == nil && !found {
		b.recordAbsence(table, key)
	}
	return value, found, err
}

func (b *absenceCachingBatch) Set(table journal.Table, key, value []byte) error {
	if table == metadata.MainTable {
		delete(b.absentKeys, string(key))
	}
	return b.Batch.Set(table, key, value)
}

func (b *absenceCachingBatch) Delete(table journal.Table, key []byte) error {
	if b.isAbsent(table, key) {
		return nil
	}
	b.recordAbsence(table, key)
	return b.Batch.Delete(table, key)
}
