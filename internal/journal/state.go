package journal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tyto-store/tyto/internal/topology"
)

// stateReader implements Reader on a database or on an indexed batch.
type stateReader struct {
	source pebble.Reader
	shard  *topology.Shard
	// load is nil unless the accesses count as a leader's load.
	load *loadMeter
	// compactor is nil unless the scans are those of requests.
	compactor *tombstoneCompactor
	keyBuffer []byte
	// initialBuffer spares a read of a short key an allocation.
	initialBuffer [128]byte
}

func (r *stateReader) Shard() *topology.Shard { return r.shard }

// encodeKey returns the database key, which is valid until the next use of keyBuffer.
func (r *stateReader) encodeKey(table Table, key []byte) ([]byte, error) {
	if table >= TableCount || !r.shard.Contains(key) {
		return nil, fmt.Errorf("journal: key %q of table %d is outside shard %d", key, table, r.shard.Id)
	}
	if r.load != nil && table == 0 {
		r.load.noteKey(func(buffer []byte) []byte { return append(buffer, key...) })
	}
	r.keyBuffer = appendTableKey(r.keyBuffer[:0], table, key)
	return r.keyBuffer, nil
}

func (r *stateReader) encodeLocalKey(key []byte) []byte {
	r.keyBuffer = appendLocalKey(r.keyBuffer[:0], r.shard.Id, key)
	return r.keyBuffer
}

func (r *stateReader) Get(table Table, key []byte) ([]byte, bool, error) {
	encoded, err := r.encodeKey(table, key)
	if err != nil {
		return nil, false, err
	}
	return getValue(r.source, encoded)
}

func (r *stateReader) GetLocal(key []byte) ([]byte, bool, error) {
	return getValue(r.source, r.encodeLocalKey(key))
}

func (r *stateReader) NewIterator(table Table, lower, upper []byte) (Iterator, error) {
	if r.load != nil {
		r.load.scanCount.Add(1)
	}
	bounds := makeTableSpan(r.shard, table, lower, upper)
	if bounds.isEmpty() {
		bounds.upper = bounds.lower
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: bounds.lower, UpperBound: bounds.upper})
	if err != nil {
		return nil, err
	}
	return &tableIterator{Iterator: iterator, table: table, bounds: bounds, compactor: r.compactor}, nil
}

func (r *stateReader) ScanLocal(prefix []byte, visit func(key, value []byte) error) error {
	bounds := makePrefixSpan(appendLocalKey(nil, r.shard.Id, prefix))
	headerLength := len(bounds.lower) - len(prefix)
	return scanSpan(r.source, bounds, func(key, value []byte) error { return visit(key[headerLength:], value) })
}

func (r *stateReader) ReadSnapshot(read func(Reader) error) error {
	db, isShared := r.source.(*pebble.DB)
	if !isShared {
		return read(r) // Only the caller can change a batch.
	}
	snapshot := db.NewSnapshot()
	return errors.Join(read(&stateReader{source: snapshot, shard: r.shard, load: r.load, compactor: r.compactor}), snapshot.Close())
}

// tableIterator hides the table's prefix.
type tableIterator struct {
	*pebble.Iterator
	table     Table
	bounds    span
	compactor *tombstoneCompactor
	keyBuffer []byte
}

func (i *tableIterator) Close() error {
	if i.compactor != nil {
		i.compactor.observeScan(i.Iterator, i.bounds)
	}
	return i.Iterator.Close()
}

func (i *tableIterator) Key() []byte { return i.Iterator.Key()[1:] }

// Next seeks past the older versions of the current key. Pebble's Next steps through them, and the
// memtable holds thousands of a key that is often overwritten.
func (i *tableIterator) Next() bool { return i.NextPrefix() }

func (i *tableIterator) SeekGE(key []byte) bool {
	i.keyBuffer = appendTableKey(i.keyBuffer[:0], i.table, key)
	return i.Iterator.SeekGE(i.keyBuffer)
}

func (i *tableIterator) SeekLT(key []byte) bool {
	i.keyBuffer = appendTableKey(i.keyBuffer[:0], i.table, key)
	return i.Iterator.SeekLT(i.keyBuffer)
}

// stateBatch implements Batch.
type stateBatch struct {
	stateReader
	batch *pebble.Batch
}

func newStateBatch(db *pebble.DB, shard *topology.Shard) *stateBatch {
	batch := db.NewIndexedBatch()
	return &stateBatch{stateReader: stateReader{source: batch, shard: shard}, batch: batch}
}

func (b *stateBatch) Set(table Table, key, value []byte) error {
	encoded, err := b.encodeKey(table, key)
	if err != nil {
		return err
	}
	return b.batch.Set(encoded, value, nil)
}

func (b *stateBatch) Delete(table Table, key []byte) error {
	encoded, err := b.encodeKey(table, key)
	if err != nil {
		return err
	}
	return b.batch.Delete(encoded, nil)
}

func (b *stateBatch) DeleteRange(table Table, lower, upper []byte) error {
	return deleteSpans(b.batch, makeTableSpan(b.shard, table, lower, upper))
}

func (b *stateBatch) SetLocal(key, value []byte) error {
	return b.batch.Set(b.encodeLocalKey(key), value, nil)
}

func (b *stateBatch) DeleteLocal(key []byte) error {
	return b.batch.Delete(b.encodeLocalKey(key), nil)
}

func getValue(source pebble.Reader, key []byte) ([]byte, bool, error) {
	value, closer, err := source.Get(key)
	if err == nil {
		return bytes.Clone(value), true, closer.Close()
	}
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	return nil, false, err
}

func scanSpan(source pebble.Reader, bounds span, visit func(key, value []byte) error) error {
	iterator, err := source.NewIter(nil)
	if err != nil {
		return err
	}
	return errors.Join(visitSpan(iterator, bounds, visit), iterator.Close())
}

func visitSpan(iterator *pebble.Iterator, bounds span, visit func(key, value []byte) error) error {
	iterator.SetBounds(bounds.lower, bounds.upper)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err == nil {
			err = visit(iterator.Key(), value)
		}
		if err != nil {
			return err
		}
	}
	return iterator.Error()
}

func deleteSpans(batch *pebble.Batch, spans ...span) error {
	for _, bounds := range spans {
		if bounds.isEmpty() {
			continue
		}
		if err := batch.DeleteRange(bounds.lower, bounds.upper, nil); err != nil {
			return err
		}
	}
	return nil
}

// deleteKeysFrom deletes shard's keys from start upwards in every table.
func deleteKeysFrom(batch *pebble.Batch, shard *topology.Shard, start []byte) (err error) {
	for table := range Table(TableCount) {
		err = errors.Join(err, deleteSpans(batch, makeTableSpan(shard, table, start, nil)))
	}
	return err
}

func setShardState(batch *pebble.Batch, state *ShardState) error {
	encoded, err := state.MarshalVT()
	if err != nil {
		return err
	}
	return batch.Set(makeStateKey(state.Shard.Id), encoded, nil)
}

// readShardStates returns the states whose keys are in bounds, as iterator sees them.
func readShardStates(iterator *pebble.Iterator, bounds span) (map[topology.ShardID]*ShardState, error) {
	states := make(map[topology.ShardID]*ShardState)
	return states, visitSpan(iterator, bounds, func(key, value []byte) error {
		state := &ShardState{}
		if err := state.UnmarshalVT(value); err != nil || state.Shard == nil {
			return fmt.Errorf("%w: invalid shard state at key %x", ErrCorrupt, key)
		}
		states[state.Shard.Id] = state
		return nil
	})
}

// setTombstone keeps snapshots up to generation from creating a removed replica again. Otherwise an
// outdated replica could rebuild a majority of an old membership.
func setTombstone(batch *pebble.Batch, shard topology.ShardID, generation uint64) error {
	return batch.Set(makeTombstoneKey(shard), binary.AppendUvarint(nil, generation), nil)
}

func readTombstones(source pebble.Reader) (map[topology.ShardID]uint64, error) {
	generations := make(map[topology.ShardID]uint64)
	return generations, scanSpan(source, makePrefixSpan([]byte{tombstonePrefix}), func(key, value []byte) error {
		generations[binary.BigEndian.Uint64(key[1:])], _ = binary.Uvarint(value)
		return nil
	})
}

func setRemovedState(batch *pebble.Batch, state *ShardState) error {
	encoded, err := state.MarshalVT()
	return errors.Join(err, batch.Set(binary.BigEndian.AppendUint64([]byte{removedPrefix}, state.Shard.Id), encoded, nil))
}

func readRemovedStates(source pebble.Reader) (map[topology.ShardID]*ShardState, error) {
	iterator, err := source.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	return readShardStates(iterator, makePrefixSpan([]byte{removedPrefix}))
}

// checkTombstone returns an error if the store's replica was removed in or after shard's generation.
func checkTombstone(source pebble.Reader, shard *topology.Shard) error {
	value, found, err := getValue(source, makeTombstoneKey(shard.Id))
	if generation, _ := binary.Uvarint(value); found && shard.Generation <= generation {
		return fmt.Errorf("journal: the replica of shard %d was removed in generation %d", shard.Id, generation)
	}
	return err
}
