package server

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/metadata/state"
	"github.com/tyto-store/tyto/internal/metadata/writelog"
	"github.com/tyto-store/tyto/internal/topology"
)

// localShard is the journal.StateMachine of one local replica.
type localShard struct {
	*state.Machine
	server  *Server
	replica *journal.Replica
	// cacheOwner is the rowID.owner of its rows.
	cacheOwner uint64
	batch      recordingBatch
	writeLog   writelog.Log
}

// OpenShard implements journal.Application.
func (s *Server) OpenShard(replica *journal.Replica, reader journal.Reader) (journal.StateMachine, error) {
	machine, err := state.Load(reader)
	if err != nil {
		return nil, fmt.Errorf("load the state of shard %d: %w", reader.Shard().Id, err)
	}
	shard := &localShard{Machine: machine, server: s, replica: replica, cacheOwner: s.records.lastOwner.Add(1)}
	s.replaceShards(func(other *localShard) bool { return !other.Span().Intersect(shard.Span()).IsEmpty() }, shard)
	return shard, nil
}

// RevokeLeases implements journal.StateMachine.
func (s *localShard) RevokeLeases(ctx context.Context) error {
	return s.server.gate.revokeLeases(ctx, s.replica)
}

// Close implements journal.StateMachine.
func (s *localShard) Close() {
	s.endWrites(false)
	s.server.removeShard(s)
}

func (s *Server) removeShard(shard *localShard) {
	s.replaceShards(func(other *localShard) bool { return other == shard }, nil)
}

func (s *Server) replaceShards(isRemoved func(*localShard) bool, added *localShard) {
	s.shardsMutex.Lock()
	defer s.shardsMutex.Unlock()
	shards := slices.DeleteFunc(slices.Clone(*s.shards.Load()), isRemoved)
	if added != nil {
		shards = slices.Insert(shards, countShardsUpTo(shards, added.Span().Start), added)
	}
	s.shards.Store(&shards)
}

func countShardsUpTo(shards []*localShard, key []byte) int {
	return sort.Search(len(shards), func(index int) bool { return bytes.Compare(shards[index].Span().Start, key) > 0 })
}

// findShard returns the local replica that owns key, or nil.
func (s *Server) findShard(key []byte) *localShard {
	shards := *s.shards.Load()
	if count := countShardsUpTo(shards, key); count > 0 && shards[count-1].Span().IsBeforeEnd(key) {
		return shards[count-1]
	}
	return nil
}

// GetFenceWatermark returns the highest state.Machine.GetFenceWatermark of the local replicas.
func (s *Server) GetFenceWatermark() (watermark uint32) {
	for _, shard := range *s.shards.Load() {
		watermark = max(watermark, shard.GetFenceWatermark())
	}
	return watermark
}

func (s *Server) getHint(key []byte) *routing.Hint {
	shard := s.findShard(key)
	if shard == nil {
		return &routing.Hint{}
	}
	status := shard.replica.Status()
	return &routing.Hint{Shard: status.Shard, Leader: topology.GetStoreNode(status.Leader), Term: status.Term}
}
