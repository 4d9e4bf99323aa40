package journal

import "github.com/tyto-store/tyto/internal/topology"

const MaxRoundWaiters = maxRoundWaiters

var ReadRoundMethod = readRoundMethod

// AddFence is the first step of a rebuild of shard, without the write to the disk.
func (s *Store) AddFence(shard topology.ShardID) (err error) {
	s.update(func() { err = s.addFence(&RebuildFence{ShardId: shard, Number: 1}, false) })
	return err
}

// NoteSuperseded acts on evidence that shard was rebuilt without this store.
func (s *Store) NoteSuperseded(shard topology.ShardID) {
	s.update(func() { s.groups[shard].noteSuperseded(&topology.Shard{}) })
}
