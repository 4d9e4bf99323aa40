package journal

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tyto-store/tyto/internal/topology"
)

// SetUnreplicated writes a key of table 0 to this store alone.
func (s *Store) SetUnreplicated(key, value []byte) error {
	return s.db.Set(appendTableKey(nil, 0, key), value, pebble.NoSync)
}

// CountFlushes returns the number of flushes of the store's database.
func (s *Store) CountFlushes() int64 { return s.db.Metrics().Flush.Count }

// SendSnapshot sends the applied state of any replica.
func (s *Store) SendSnapshot(ctx context.Context, shard topology.ShardID, to topology.StoreID) error {
	_, err := s.sendSnapshot(ctx, shard, to)
	return err
}

// NewUnprovenReader reads the applied state of any replica.
func (r *Replica) NewUnprovenReader() Reader {
	return &stateReader{source: r.group.store.db.DB, shard: r.Shard()}
}

// The methods let a test play the other replicas of a shard.
var (
	DeliverMethod  = deliverMethod
	SnapshotMethod = snapshotMethod
	MergeMethod    = mergeMethod
)

// DeliverReadGrant grants a lease that starts now, in a round that is roundOffset after the newest one received.
func (r *Replica) DeliverReadGrant(roundOffset int64, floorIndex uint64) {
	g := r.group
	g.store.update(func() {
		grant := &ReadGrant{Nonce: g.leaseNonce, Start: int64(g.store.now), FloorIndex: floorIndex}
		g.answerGrant(&Message{Term: g.log.term, Round: int64(g.newestRound.index) + roundOffset, ReadGrant: grant}, &Message{})
	})
}

// HasGroup is also true of a frozen shard, which has no handle.
func (s *Store) HasGroup(shard topology.ShardID) (isFound bool) {
	s.update(func() { isFound = s.groups[shard] != nil })
	return isFound
}

// InjectFatalDatabaseError reports a broken invariant of Pebble from a worker of the store.
func (s *Store) InjectFatalDatabaseError() {
	s.update(func() {
		s.startWorker(func() error {
			s.db.options.Logger.Fatalf("injected")
			return nil
		})
	})
}
