package server

import (
	"slices"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/rpc"
)

// inspectBatch returns the first key of an encoded CommandBatch, the hashes of the objects that it
// may change, and its number of commands.
func inspectBatch(encoded []byte) (firstKey []byte, keyHashes []uint64, commandCount int, err error) {
	err = metadata.VisitCommands(encoded, func(command *metadata.Command) {
		if commandCount++; commandCount == 1 {
			firstKey = command.Key
		}
		if hash, isObjectKey := metadata.HashObjectKey(command.Key); isObjectKey && command.MayChangeObject() {
			keyHashes = append(keyHashes, hash)
		}
	})
	return firstKey, keyHashes, commandCount, err
}

// hasClientWrite reports whether a valid CommandBatch changes an object or a bucket. The other commands concern the cluster
// map and the extents, which a cluster with one zone needs to admit nodes and to repair.
func hasClientWrite(encoded []byte) (found bool) {
	_ = metadata.VisitCommands(encoded, func(command *metadata.Command) {
		isFence := command.Operation == metadata.Operation_OPERATION_FENCE_EXTENTS
		found = found || !isFence && (keys.IsBucket(command.Key) || keys.GetObjectSpan().Contains(command.Key))
	})
	return found
}

// serveCommit decodes the batch before it proposes the same bytes, because a batch that Apply
// cannot decode would fail every replica.
func (s *Server) serveCommit(_ rpc.Peer, request *metadata.CommitRequest, reply func(*metadata.CommitResponse, error)) {
	firstKey, keyHashes, commandCount, err := inspectBatch(request.Batch)
	if err != nil {
		reply(nil, err)
		return
	}
	s.batchCount.Inc()
	s.commandCount.Add(float64(commandCount))
	var leaderRebuilds *metadata.ShardRebuilds
	finish := func(result any, err error) {
		response, _ := result.(*metadata.CommitResponse)
		if err != nil {
			response = &metadata.CommitResponse{Statuses: slices.Repeat([]metadata.Status{classifyJournalError(err)}, commandCount), Rebuilds: leaderRebuilds}
		}
		if slices.ContainsFunc(response.Statuses, metadata.Status.NeedsOtherLeader) {
			response.Hint = s.getHint(firstKey)
		}
		reply(response, nil)
	}
	shard := s.findShard(firstKey)
	if shard == nil {
		finish(nil, &journal.NotLeaderError{})
		return
	}
	if rebuilds, isKnown := shard.replica.GetRebuilds(); request.RebuildsHash != 0 && (!isKnown || request.RebuildsHash != rebuilds.Hash()) {
		// Another history may have acknowledged a later attempt, of which the sessions of this one know nothing (I2).
		if isKnown && shard.replica.LeaderTerm() != 0 {
			leaderRebuilds = &metadata.ShardRebuilds{Ids: rebuilds}
		}
		finish(nil, &journal.NotLeaderError{})
		return
	}
	if !shard.replica.HasSecondZone() && hasClientWrite(request.Batch) {
		// Gateways of every version treat this error as final. NotLeaderError would make them refuse reads too.
		finish(nil, journal.ErrOverloaded)
		return
	}
	s.gate.propose(shard.replica, keyHashes, request.Batch, finish)
}
