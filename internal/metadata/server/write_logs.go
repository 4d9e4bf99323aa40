package server

import (
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/writelog"
)

// VisitLedShards visits the replicas of store that lead a shard of objects. A replica gets a new log whenever its rows
// change without a command, as in a split, a merge or the installation of a snapshot.
func (s *Server) VisitLedShards(store *journal.Store, visit func(replica *journal.Replica, span keys.Span, log *writelog.Log)) {
	for _, shard := range *s.shards.Load() {
		if replica := shard.replica; replica.LeaderTerm() != 0 && store.Replica(replica.ShardID()) == replica {
			if span := shard.Span().Intersect(keys.GetObjectSpan()); !span.IsEmpty() {
				visit(replica, span, &shard.writeLog)
			}
		}
	}
}
